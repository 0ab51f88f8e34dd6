package namespace

import (
	"bytes"
	"math"

	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/kv/codec"
)

// This file records the arrivals by which scopepast.go judges. An arrival is dated later than the end of
// anything that it brings along, whatever the clocks say. A name's is nearly always its stamp, and then has no key.
// See journal/409-an-arrival-is-later-than-what-it-brings.md.

// lastEndKey has the latest date of any version, former entry or snapshot so far.
var lastEndKey = kv.ArrivalTable.Key()

func arrivalKey(ino, dir uint64, name []byte) []byte {
	return append(kv.ArrivalTable.Key(ino, dir), name...)
}

// splitKey has the time before which a directory's tree may have had a past outside that directory's own project.
func splitKey(top uint64) []byte { return kv.ArrivalTable.Key(top) }

func raiseDate(tx kv.Txn, key []byte, to int64) error {
	date, err := loadNumber(tx, key)
	if err == nil && to > int64(date) {
		storeNumber(tx, key, uint64(to))
	}
	return err
}

func noteEnd(tx kv.Txn, until int64) error {
	return kv.Add(tx, func(tx kv.Txn) error { return raiseDate(tx, lastEndKey, until) })
}

// afterPastOf returns the time, or the first that is later than all the past which moves with an inode.
func (c *call) afterPastOf(n *inode) (int64, error) {
	if !n.isDir() {
		return max(c.now, n.kept.newest+1), nil
	}
	last, err := loadNumber(c.r, lastEndKey)
	if int64(last) > c.now { // one that is equal is this change's own
		return int64(last) + 1, err
	}
	return c.now, err
}

// arrivedAt is namedAt for a token's scopes. Release 0.3.0 keeps no keys up to date, so one counts only for the stamp that it has.
func arrivedAt(r kv.Reader, p place) int64 {
	named := namedAt(r, p)
	if !p.file.mayHavePast() {
		return named
	}
	value, differs := r.Get(arrivalKey(p.file.ino, p.dir.ino, p.name))
	if !differs {
		return named
	}
	fields := codec.NewReader(value)
	if stamp, arrived := fields.Int(), fields.Int(); fields.Close("arrival") != nil {
		return math.MaxInt64
	} else if stamp == named {
		return arrived
	}
	return named
}

// noteArrival is for an inode that is about to get another name. One that returns to where it was deleted has never left.
func (c *call) noteArrival(p place) (err error) {
	n := p.file
	if !n.mayHavePast() {
		return nil
	}
	var arrived int64
	if n.links == 0 && n.parent == p.dir.ino && bytes.Equal(n.name, p.name) {
		arrived = arrivedAt(c.r, p)
	} else if arrived, err = c.afterPastOf(n); err != nil {
		return err
	}
	if n.links == 0 {
		n.forgetArrival(c.tx, n.parent, n.name)
	}
	if arrived != c.now {
		c.tx.Put(arrivalKey(n.ino, p.dir.ino, p.name), codec.NewWriter(20).Int(c.now).Int(arrived))
	}
	return nil
}

func (n *inode) forgetArrival(tx kv.Txn, dir uint64, name []byte) {
	if n.mayHavePast() {
		deleteIfThere(tx, arrivalKey(n.ino, dir, name))
	}
}

func deleteIfThere(tx kv.Txn, key []byte) {
	if _, there := tx.Get(key); there {
		tx.Delete(key)
	}
}

// noteSplit is for a directory that becomes a project's top, or ceases to be one.
func (c *call) noteSplit(dir *inode) error {
	after, err := c.afterPastOf(dir)
	if err != nil {
		return err
	}
	return raiseDate(c.tx, splitKey(dir.ino), after)
}
