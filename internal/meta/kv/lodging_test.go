package kv

import (
	"bytes"
	"testing"
)

func TestAnInodeAndItsHeadComeAndGoApart(t *testing.T) {
	tx, key := NewDraft(new(Memory)), InodeKey(7)
	var inode, head []byte
	for i, step := range []struct {
		part  *[]byte
		value []byte
	}{
		{&head, []byte("\x01head")}, {&inode, []byte("\x01inode")}, {&head, bytes.Repeat([]byte{1}, 300)}, {&inode, []byte("\x01other")},
		{&head, nil}, {&head, []byte("\x01again")}, {&inode, nil}, {&head, nil},
	} {
		if *step.part = step.value; step.part == &head {
			PutHead(tx, key, head)
		} else {
			PutInode(tx, key, inode)
		}
		value, found := tx.Get(key)
		gotInode, gotHead, sound := SplitInode(value)
		if !sound || !bytes.Equal(gotInode, inode) || !bytes.Equal(gotHead, head) || found != (inode != nil || head != nil) || head == nil && !bytes.Equal(value, inode) {
			t.Fatalf("after step %d the value is %q", i, value)
		}
	}
}

func FuzzSplitInode(f *testing.F) {
	for _, seed := range []string{"", "\x01inode", "\x02\x02hhinode", "\x02", "\x02\x00", "\x02\x09short", "\x03newer"} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, value []byte) {
		inode, head, sound := SplitInode(value)
		if !bytes.HasSuffix(value, inode) || !sound && (head != nil || len(inode) != len(value)) {
			t.Errorf("%q gave %q, %q and %v", value, inode, head, sound)
		}
	})
}
