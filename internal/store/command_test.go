package store

import (
	"slices"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/client/storeclient"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func TestReplicateCopiesOnlyGoodBytes(t *testing.T) {
	r := newRig(t, 0, 1, 0)
	r.nodes[2].stop()
	sizes := []int{small, large, small + 1, large + 1}
	cmd := &wire.StoreCommand{}
	for _, size := range sizes {
		cmd.Replicate = append(cmd.Replicate, &wire.InodeBlob{Ino: ino, Blob: storeclient.BlobOf(r.save(random(size)))})
		r.nodes[0].rot(random(size))
	}
	r.nodes[1].rot(random(sizes[2]))
	r.nodes[1].rot(random(sizes[3]))
	r.nodes[2].start()
	results := r.command(2, cmd).Results
	for i := range 2 {
		r.expectBytes(blobIn(results[i].Receipt), random(sizes[i]))
		r.expectError("replicating a blob that is bad everywhere", results[2+i].Failure.Err(), wire.Damaged)
	}
}

func TestInlineBytesSettleUnlessDamaged(t *testing.T) {
	r := newRig(t, 0, 1)
	data := random(small)
	good := &wire.Blob{Id: &wire.BlobID{Session: session, Number: 1}, Size: small, Checksum: wire.Checksum(0, data), Inline: data}
	bad := good.CloneVT()
	bad.Inline[0]++
	reply := r.command(0, &wire.StoreCommand{Put: []*wire.InodeBlob{{Ino: ino, Blob: good}, {Ino: ino, Blob: bad}, {Ino: ino, Blob: good}}})
	r.expectCopies(&wire.Upload{Receipts: []*wire.Receipt{reply.Results[0].Receipt}}, data, 0)
	r.expectError("damaged inline bytes", reply.Results[1].Failure.Err(), wire.Damaged)
	r.expectCopies(&wire.Upload{Receipts: []*wire.Receipt{reply.Results[2].Receipt}}, data, 0)
}

func TestComposeJoinsLocalRemoteAndInlinePieces(t *testing.T) {
	r := newRig(t, 0, 1)
	contents := [][]byte{random(large), random(large + 1), random(small)}
	c := &wire.ComposeBlob{Ino: ino, Id: &wire.BlobID{Session: session, Number: 99}, Sources: []*wire.Blob{
		storeclient.BlobOf(r.save(contents[0])),
		blobIn(r.save(contents[1]).Receipts[1]),
		{Size: small, Checksum: wire.Checksum(0, contents[2]), Inline: contents[2]},
	}}
	var want []byte
	for i := range 8 { // enough to cross the composer's buffer
		data := contents[i%3]
		c.Pieces = append(c.Pieces, &wire.Extent{Blob: uint32(i % 3), BlobOffset: uint64(i), Length: uint64(len(data) - 2*i)})
		want = append(want, data[i:len(data)-i]...)
	}
	r.expectBytes(blobIn(r.command(0, &wire.StoreCommand{Compose: c}).Results[0].Receipt), want)

	c.Pieces[0].BlobOffset++
	r.expectError("a piece outside its source", r.command(0, &wire.StoreCommand{Compose: c}).Results[0].Failure.Err(), wire.Invalid)
}

func TestUploadingABlobAgainCannotTouchTheFirstCopy(t *testing.T) {
	r := newRig(t, 0, 1)
	first := r.save(random(small))
	for _, data := range [][]byte{random(small), random(small + 1)} {
		again := r.upload(whole(data))
		again.ID = first.Id
		second, err := r.client.Upload(t.Context(), again)
		r.check(err)
		r.expectCopies(first, random(small), 0, 1)
		r.command(0, &wire.StoreCommand{Delete: []*wire.CopyName{nameIn(second.Receipts[0])}})
		r.expectCopies(first, random(small), 0, 1)
	}
}

func TestListVerifyAndDelete(t *testing.T) {
	r := newRig(t, 0, 1)
	var names []*wire.CopyName
	for i := range 4 {
		names = append(names, nameIn(r.save(random(small + i)).Receipts[0]))
	}
	misnamed := names[0].CloneVT()
	misnamed.Ino++
	r.command(0, &wire.StoreCommand{Delete: []*wire.CopyName{misnamed, names[1], names[1]}})
	r.nodes[0].rot(random(small + 2))

	results := r.command(0, &wire.StoreCommand{Verify: names}).Results
	r.check(results[0].Failure.Err())
	r.expectError("a deleted copy", results[1].Failure.Err(), wire.NotFound)
	r.expectError("a rotten copy", results[2].Failure.Err(), wire.Damaged)

	reply := r.command(0, &wire.StoreCommand{List: &wire.ListCopies{After: names[0].Serial - 1, Limit: 2}})
	same := func(c *wire.ListedCopy, name *wire.CopyName) bool { return c.Name.EqualVT(name) }
	if !slices.EqualFunc(reply.Copies, []*wire.CopyName{names[0], names[2]}, same) || !reply.More || reply.LastSerial != names[3].Serial {
		t.Errorf("listed %v", reply)
	}
}

func TestDeposedPrimaryIsRefusedEvenAfterPowerLoss(t *testing.T) {
	r := newRig(t, 0, 1)
	u := r.save(random(small))
	r.command(0, &wire.StoreCommand{Epoch: 5})
	r.nodes[0].powerCycle()
	_, err := r.tryCommand(0, &wire.StoreCommand{Epoch: 4, Delete: []*wire.CopyName{nameIn(u.Receipts[0])}})
	r.expectError("an old epoch", err, wire.OldEpoch)
	r.expectCopies(u, random(small), 0, 1)
}

func TestScrubReportsRotThatNobodyReads(t *testing.T) {
	r := newRig(t, 0)
	r.nodes[0].stop()
	r.grid.Tuning.ScrubRest = 20 * time.Millisecond
	r.nodes[0].start()
	data := random(small)
	blob := &wire.Blob{Size: small, Checksum: wire.Checksum(0, data), Inline: data}
	receipt := r.command(0, &wire.StoreCommand{Put: []*wire.InodeBlob{{Ino: ino, Blob: blob}}}).Results[0].Receipt
	r.nodes[0].rot(data)
	r.awaitReport(receipt.Copy)
}

func TestOneReportOfDamageDoesNotWaitForAnother(t *testing.T) {
	r := newRig(t, 0)
	r.slowReports.Store(true)
	r.nodes[0].stop()
	r.grid.Tuning.ScrubRest = 20 * time.Millisecond
	r.nodes[0].start()
	var copies []*wire.Copy
	for i := range uint64(100) {
		data := random(small)
		blob := &wire.Blob{Size: small, Checksum: wire.Checksum(0, data), Inline: data}
		copies = append(copies, r.command(0, &wire.StoreCommand{Put: []*wire.InodeBlob{{Ino: ino + i, Blob: blob}}}).Results[0].Receipt.Copy)
		r.nodes[0].rot(data)
	}
	for _, c := range copies {
		r.awaitReport(c)
	}
}
