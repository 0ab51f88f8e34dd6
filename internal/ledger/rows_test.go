package ledger

import "testing"

func TestARowServesOnlySnapshotsOnItsSideOfAWrite(t *testing.T) {
	r, key := newRows(0), []byte("key")
	s := r.slot(key)
	r.apply(key, []byte("new"), 10)
	if s.find(key, 9) != nil || s.find(key, 10) == nil || s.find(key, 11) == nil {
		t.Error("a written row should serve from its record on, and only then")
	}
	s.keep(key, []byte("old"), 9)
	if s.find(key, 10) != nil {
		t.Error("a slow reader's row was believed")
	}
	r.apply(key, []byte("put"), 12)
	r.apply(key, nil, 12)
	if s.find(key, 12) != nil {
		t.Error("a put outlived a delete in the same record")
	}
}
