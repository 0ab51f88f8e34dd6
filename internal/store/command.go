package store

import (
	"cmp"
	"context"
	"errors"
	"hash"
	"math"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/client/storeclient"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/internal/store/disk"
)

const (
	maxItems = 4096

	// The items of all commands run together as far as this memory allows: about
	// a thousand small ones, or eight large.
	commandMemory = 64 << 20
	itemCost      = 64 << 10
	largeItemCost = 8 << 20
)

func mayCommand(peer auth.Identity) error {
	if peer.Role != auth.RoleMeta {
		err := wire.Errorf(wire.Unauthorized, "%s may not command a store", peer.Holder())
		auditRefusal(peer, "command", err)
		return err
	}
	return nil
}

// Command implements wire.StoreServer.
func (s *server) Command(ctx context.Context, cmd *wire.StoreCommand) (*wire.StoreCommandReply, error) {
	reply, err := s.command(ctx, cmd)
	return reply, transport.Error(err)
}

func (s *server) command(ctx context.Context, cmd *wire.StoreCommand) (reply *wire.StoreCommandReply, err error) {
	if err := mayCommand(transport.Peer(ctx)); err != nil {
		return nil, err
	}
	if n := max(len(cmd.Replicate), len(cmd.Put), len(cmd.Delete), len(cmd.Verify)); n > maxItems {
		return nil, wire.Errorf(wire.TooLarge, "a command of %d items", n)
	}
	// Any metadata server may look, even one that has not heard of the newest epoch.
	if looks := len(cmd.Replicate)+len(cmd.Put)+len(cmd.Delete) == 0 && cmd.Compose == nil; cmd.Epoch != 0 || !looks {
		if err := s.disk.Fence(cmd.Epoch); err != nil {
			return nil, err
		}
	}
	memory := s.repair
	if cmd.Urgent {
		memory = s.urgent
	}
	reply = &wire.StoreCommandReply{LastSerial: s.disk.LastSerial(), Epoch: s.disk.Epoch()}
	if cmd.Epoch == 0 {
		reply.Milestone = s.milestones.last()
	}
	switch {
	case cmd.Remember != nil:
		reply.Milestone, err = s.remember(ctx, cmd.Remember)
	case len(cmd.Replicate) > 0:
		reply.Results = s.replicate(ctx, memory, cmd)
	case len(cmd.Put) > 0:
		reply.Results = s.destage(cmd.Put)
	case cmd.Compose != nil:
		reply.Results = eachItem(ctx, memory, 1, fixedCost(largeItemCost), func(int) (*wire.Receipt, error) {
			return s.compose(ctx, cmd.Compose, !cmd.Urgent)
		})
	case len(cmd.Verify) > 0:
		reply.Results = s.verifyAll(ctx, memory, cmd)
	case len(cmd.Delete) > 0:
		err = s.within(cmd.Incarnation, func() (err error) {
			reply.Results, err = s.delete(cmd)
			return err
		})
	case cmd.List != nil:
		if err := s.checkDisk(); err != nil { // the index might answer from memory, or hang
			return nil, err
		}
		reply.Disk = s.disk.Fault()
		err = s.within(cmd.Incarnation, func() (err error) {
			reply.Copies, reply.More, err = s.list(cmd.List)
			return err
		})
	}
	return reply, err
}

func (s *server) verifyAll(ctx context.Context, memory *semaphore.Weighted, cmd *wire.StoreCommand) []*wire.Placed {
	digests := make([][]byte, len(cmd.Verify))
	results := eachItem(ctx, memory, len(cmd.Verify), fixedCost(largeItemCost/2), func(i int) (_ *wire.Receipt, err error) {
		name := nameOf(cmd.Verify[i])
		if err = s.verify(ctx, name); err == nil && cmd.Digest {
			digests[i], err = s.digest(ctx, name, s.anyHash())
		}
		return nil, err
	})
	for i, result := range results {
		result.Digest = digests[i]
	}
	return results
}

func (s *server) digest(ctx context.Context, name disk.Name, digest hash.Hash) ([]byte, error) {
	r, err := s.disk.Reader(name)
	if err != nil {
		return nil, err
	}
	defer r.Close()
	room := transport.NewBuffer(storeclient.PartSize)
	buffer := room.ReadOnlyData()
	defer room.Free()
	for offset := int64(0); offset < r.Size; offset += int64(len(buffer)) {
		data := buffer[:min(int64(len(buffer)), r.Size-offset)]
		if err := cmp.Or(ctx.Err(), r.Fill(data, offset)); err != nil {
			return nil, err
		}
		digest.Write(data)
	}
	return digest.Sum(nil), nil
}

// verify tells the primary of a copy that is missing, as the disk does of one that is
// damaged. So whatever fsck finds is repaired.
func (s *server) verify(ctx context.Context, name disk.Name) error {
	err := s.disk.Verify(ctx, name)
	if errors.Is(err, wire.NotFound) {
		s.noteDamage(name)
	}
	return err
}

func fixedCost(cost int64) func(int) int64 { return func(int) int64 { return cost } }

func costOf(items []*wire.InodeBlob) func(int) int64 {
	return func(i int) int64 { return fetchCost(items[i].Blob.GetSize()) }
}

// fetchCost is about the most memory that fetching a blob takes.
func fetchCost(size uint64) int64 { return itemCost + int64(min(size, largeItemCost-itemCost)) }

// eachItem does n items at once, within memory, so that they share syncs and round trips.
func eachItem(ctx context.Context, memory *semaphore.Weighted, n int, cost func(int) int64, do func(int) (*wire.Receipt, error)) []*wire.Placed {
	results := make([]*wire.Placed, n)
	var workers sync.WaitGroup
	defer workers.Wait()
	for i := range n {
		if err := memory.Acquire(ctx, cost(i)); err != nil {
			results[i] = placed(nil, err)
			continue
		}
		workers.Go(func() {
			defer memory.Release(cost(i))
			results[i] = placed(do(i))
		})
	}
	return results
}

func (s *server) replicate(ctx context.Context, memory *semaphore.Weighted, cmd *wire.StoreCommand) []*wire.Placed {
	items := cmd.Replicate
	return eachItem(ctx, memory, len(items), costOf(items), func(i int) (*wire.Receipt, error) {
		return s.fetch(ctx, storeclient.Range{Ino: items[i].Ino, Blob: items[i].Blob, Repair: !cmd.Urgent}, s.anyHash())
	})
}

// destage keeps blobs that have so far been inline in the journal.
func (s *server) destage(items []*wire.InodeBlob) []*wire.Placed {
	results, sound := make([]*wire.Placed, len(items)), make([]disk.Small, 0, len(items))
	for i, item := range items {
		switch data := item.Blob.GetInline(); {
		case len(data) > storeclient.SmallBlob || uint64(len(data)) != item.Blob.GetSize():
			results[i] = placed(nil, wire.Errorf(wire.Invalid, "a blob of %d bytes with %d inline", item.Blob.GetSize(), len(data)))
		case wire.Checksum(0, data) != item.Blob.GetChecksum():
			results[i] = placed(nil, errChecksum)
		default:
			sound = append(sound, disk.Small{Blob: blobOf(item.Ino, item.Blob.GetId()), Data: data, Checksum: item.Blob.GetChecksum()})
		}
	}
	copies, err := s.disk.PutAll(sound)
	for i := range results {
		switch {
		case results[i] != nil:
		case len(copies) == 0:
			results[i] = placed(s.receipt(disk.Copy{}, err))
		default:
			results[i], copies = placed(s.receipt(copies[0], nil)), copies[1:]
		}
	}
	return results
}

func (s *server) delete(cmd *wire.StoreCommand) ([]*wire.Placed, error) {
	names, results := make([]disk.Name, len(cmd.Delete)), make([]*wire.Placed, len(cmd.Delete))
	for i, name := range cmd.Delete {
		names[i], results[i] = nameOf(name), &wire.Placed{}
	}
	return results, s.disk.Delete(cmd.Epoch, names)
}

func (s *server) list(req *wire.ListCopies) ([]*wire.ListedCopy, bool, error) {
	copies, more, err := s.disk.List(req.After, cmp.Or(req.Through, math.MaxUint64), int(min(cmp.Or(req.Limit, maxItems), maxItems)))
	listed := make([]*wire.ListedCopy, len(copies))
	for i, c := range copies {
		name := &wire.CopyName{Ino: c.Ino, Blob: idOf(c.Blob), Serial: c.Serial}
		listed[i] = &wire.ListedCopy{Name: name, Size: uint64(c.Size), Checksum: c.Checksum, Damaged: c.Damaged}
	}
	return listed, more, err
}
