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

func TestARowInUseOutlastsKeysThatAreReadOnce(t *testing.T) {
	var s rowSlot
	dir := []byte("dir")
	s.offer(dir, []byte{}, 1)
	for _, file := range []string{"a", "b", "c"} {
		if s.find(dir, 1) == nil {
			t.Fatalf("the directory had gone before %s was read", file)
		}
		if value := s.offer([]byte(file), []byte{}, 1); value == nil {
			t.Fatal("an empty value came back as none")
		}
	}
	if s.offer([]byte("d"), nil, 1); s.find([]byte("d"), 1) == nil {
		t.Error("a row that was no longer used kept its slot")
	}
}
