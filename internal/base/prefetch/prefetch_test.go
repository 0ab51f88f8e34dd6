package prefetch

import (
	"testing"
	"unsafe"
)

func TestAListHasEachLineOnceAndIsBounded(t *testing.T) {
	room := make([]byte, 1<<16)
	room = room[-uintptr(unsafe.Pointer(&room[0]))%lineBytes:]
	var l List
	for _, step := range []struct {
		add  []byte
		want int32
	}{{nil, 0}, {room[:1], 1}, {room[8:16], 1}, {room[lineBytes-1 : lineBytes+1], 2}, {room[1<<10:], 2 + objectLines}} {
		if AddSlice(&l, step.add); l.count != step.want {
			t.Fatalf("after %d more bytes there are %d lines, want %d", len(step.add), l.count, step.want)
		}
	}
	for range listLines {
		AddSlice(&l, room)
	}
	if l.Ready(); l.ready.Load() != listLines {
		t.Errorf("%d lines are ready, want %d", l.ready.Load(), listLines)
	}
	l.Fetch()
	Fetch(&l)
}
