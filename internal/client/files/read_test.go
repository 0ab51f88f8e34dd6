package files

import (
	"bytes"
	"context"
	"testing"
)

// busyFile is a file to which another machine saves between any two of a reader's requests.
type busyFile struct {
	fileKind
	save func()
}

func (f busyFile) relocated(ctx context.Context, s openReply) error {
	defer f.save()
	return f.fileKind.relocated(ctx, s)
}

func TestY3AReadNeedsNoTwoRepliesOfOneGeneration(t *testing.T) {
	g := startGrid(t)
	ctx, want := t.Context(), noise(1, 64<<10)
	h := g.create(t, g.engine(t), want)
	for off := 0; off < len(want); off += 1 << 10 {
		check(t, h.WriteAt(ctx, want[off+500:][:1], int64(off+500)))
	}
	check(t, h.Flush(ctx))
	reader := reopen(t, g.engine(t), h, Flags{Read: true})
	appendLine := func() {
		check(t, h.Append(ctx, []byte("a line")))
		check(t, h.Sync(ctx))
	}
	reader.vnode.mu.Lock()
	reader.vnode.kind = busyFile{reader.vnode.kind, appendLine}
	reader.vnode.mu.Unlock()
	appendLine()
	got := make([]byte, len(want))
	if _, err := reader.ReadAt(ctx, got, 0); err != nil || !bytes.Equal(got, want) {
		t.Errorf("the bytes that nobody changes could not be read: %v", err)
	}
}
