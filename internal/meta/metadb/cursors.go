package metadb

import "github.com/cockroachdb/pebble/v2"

// cursorReads is how many look-ups one set of cursors serves. An iterator keeps
// memtables and files alive, so none may live long.
const cursorReads = 1 << 16

// cursors answers look-ups with an iterator for each first byte of a key. A walk's
// next key in a table is usually in the block that the iterator already has.
type cursors struct {
	open  [256]*pebble.Iterator
	reads int
}

// ExpectWalk prepares the view for a great many look-ups in roughly rising order.
func (v *View) ExpectWalk() {
	if v.cursors == nil {
		v.cursors = &cursors{}
	}
}

func (v *View) seek(key []byte) ([]byte, bool) {
	c := v.cursors
	c.reads++
	if c.reads%cursorReads == 0 {
		v.closeCursors()
	}
	cursor := c.open[key[0]]
	if cursor == nil {
		var err error
		if cursor, err = v.base.snapshot.NewIter(nil); err != nil {
			v.fail(err)
			return nil, false
		}
		c.open[key[0]] = cursor
	}
	if !cursor.SeekPrefixGE(key) {
		v.fail(cursor.Error())
		return nil, false
	}
	value, err := cursor.ValueAndErr()
	v.fail(err)
	return append([]byte{}, value...), err == nil
}

func (v *View) closeCursors() {
	if v.cursors == nil {
		return
	}
	for table, cursor := range v.cursors.open {
		if cursor != nil {
			v.fail(cursor.Close())
			v.cursors.open[table] = nil
		}
	}
}
