package store

import (
	"testing"

	"github.com/twinfs/twinfs/internal/client/storeclient"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func TestX1641BackgroundRepairLeavesRoomForSaves(t *testing.T) {
	r := newRig(t, 0, 1, 0)
	r.nodes[2].stop()
	blob := storeclient.BlobOf(r.save(random(large)))
	r.nodes[2].capacity = large + large/64
	r.nodes[2].start()
	cmd := &wire.StoreCommand{Replicate: []*wire.InodeBlob{{Ino: ino, Blob: blob}}}
	r.expectError("a copy that nobody waits for", r.command(2, cmd).Results[0].Failure.Err(), wire.NoSpace)
	cmd.Urgent = true
	r.expectBytes(blobIn(r.command(2, cmd).Results[0].Receipt), random(large))
}
