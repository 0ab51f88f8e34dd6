package files

import (
	"bytes"
	"testing"
)

// The range has no append until the read fetches the layout, and so learns of the truncation.
func TestX1122AReadThatLearnsOfATruncationDoesNotEndAtItsOwnAppends(t *testing.T) {
	g := startGrid(t)
	ctx, here, there := t.Context(), g.engine(t), g.engine(t)
	h, appended := g.create(t, here, noise(1, 2000)), noise(2, 900)
	check(t, h.Truncate(ctx, 1500)) // the answer has no layout
	check(t, reopen(t, there, h, readWrite).Truncate(ctx, 0))
	check(t, h.Append(ctx, appended))
	got := make([]byte, 65)
	if n, err := h.ReadPlaced(ctx, got, 266); err != nil || !bytes.Equal(got[:n], appended[266:][:65]) {
		t.Errorf("read %d bytes, %v", n, err)
	}
}
