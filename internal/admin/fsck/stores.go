package fsck

import (
	"context"
	"slices"

	"github.com/twinfs/twinfs/internal/base/diskhealth"
	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	// pageCopies is how many of a store's copies are compared at a time.
	pageCopies = 2048
	// maxRuns bounds the memory for copies that are not as the catalog says.
	maxRuns = 1 << 20
	// A store verifies this much at a time, so that it has room for other work.
	verifyBytes  = 64 << 20
	verifyCopies = 256
)

type commander interface {
	Command(context.Context, *wire.StoreInfo, *wire.StoreCommand) (*wire.StoreCommandReply, error)
}

func hasCopy(b *catalog.Blob, held *wire.Copy) bool {
	return slices.ContainsFunc(b.Copies, func(c catalog.Copy) bool { return c.Store == held.Store && c.Serial == held.Serial })
}

// compareStore walks the catalog's index of a store beside the store's own. Both
// are in order of serial. A copy that only the store has is an upload in progress,
// or an orphan.
func (c *checker) compareStore(ctx context.Context, store *seenStore) error {
	for after := uint64(0); c.runs < maxRuns; {
		reply, err := c.stores.Command(ctx, store.Info(), &wire.StoreCommand{List: &wire.ListCopies{After: after, Limit: pageCopies}})
		if err != nil {
			return err
		}
		if fault := reply.Disk; fault != nil && fault.Kind != wire.DiskFault_FULL {
			return diskhealth.Err(fault) // the grid does not count on its copies, so neither does this
		}
		listed, more := reply.Copies, reply.More && len(reply.Copies) > 0
		var through uint64
		if more {
			through = listed[len(listed)-1].GetName().GetSerial()
		}
		var present []*wire.ListedCopy
		var missing []*wire.CopyName
		exhausted := true
		c.inconsistent(0, catalog.EachEntry(c.state, store.ID, after, func(e catalog.Entry) bool {
			if more && e.Serial > through {
				exhausted = false
				return false
			}
			for len(listed) > 0 && listed[0].GetName().GetSerial() < e.Serial {
				listed = listed[1:]
			}
			switch {
			case e.Dead():
			case len(listed) == 0 || listed[0].GetName().GetSerial() != e.Serial:
				fault := c.unlessLetGo(store, e, "missing")
				c.runs += store.listing.note(e.Serial, fault)
				// A bulk load's copies never existed, so there is nothing to repair.
				if fault != "" && e.Serial > catalog.FirstSerial && len(missing) < pageCopies {
					missing = append(missing, &wire.CopyName{Ino: e.Ino, Blob: e.ID.Wire(), Serial: e.Serial})
				}
			case listed[0].Damaged:
				c.runs += store.listing.note(e.Serial, "damaged")
			case !c.matches(e, listed[0]):
				c.runs += store.listing.note(e.Serial, c.unlessLetGo(store, e, "of other bytes"))
			default:
				store.listing.note(e.Serial, "")
				present = append(present, listed[0])
				c.totals.Copies, c.totals.Bytes = c.totals.Copies+1, c.totals.Bytes+listed[0].Size
			}
			return true
		}))
		if len(missing) > 0 { // a store that is asked for a copy which it lacks tells the primary
			if _, err := c.stores.Command(ctx, store.Info(), &wire.StoreCommand{Verify: missing, Urgent: true}); err != nil {
				return err
			}
		}
		if err := c.verify(ctx, store, present); err != nil || exhausted {
			return err
		}
		after = through
	}
	return wire.Errorf(wire.OverLimit, "too many copies are bad to keep track of more")
}

func (c *checker) matches(e catalog.Entry, listed *wire.ListedCopy) bool {
	b, err := catalog.FindBlob(c.state, e.BlobName)
	if err != nil || b == nil {
		return true // it is the catalog that is wrong, and its own check says so
	}
	return nameOf(listed) == e.BlobName && listed.Size == b.Size && listed.Checksum == b.Checksum
}

func nameOf(listed *wire.ListedCopy) catalog.BlobName {
	return catalog.BlobName{Ino: listed.GetName().GetIno(), ID: catalog.IDOf(listed.GetName().GetBlob())}
}

func (c *checker) verify(ctx context.Context, store *seenStore, copies []*wire.ListedCopy) error {
	for c.step.Verify && len(copies) > 0 {
		var names []*wire.CopyName
		for size := uint64(0); len(names) < min(len(copies), verifyCopies) && size < verifyBytes; {
			size += copies[len(names)].Size
			names = append(names, copies[len(names)].Name)
		}
		reply, err := c.stores.Command(ctx, store.Info(), &wire.StoreCommand{Verify: names, Urgent: true})
		if err != nil {
			return err
		}
		if len(reply.Results) != len(names) {
			return wire.Errorf(wire.Internal, "it gave %d answers for %d copies", len(reply.Results), len(names))
		}
		for i, result := range reply.Results {
			e := catalog.Entry{BlobName: nameOf(copies[i]), Serial: names[i].Serial}
			var fault string
			switch err := result.GetFailure().Err(); {
			case err == nil:
			case wire.KindOf(err) == wire.NotFound:
				fault = c.unlessLetGo(store, e, "missing")
			case wire.KindOf(err) == wire.Damaged:
				fault = "damaged"
			default:
				return err
			}
			c.runs += store.reading.note(e.Serial, fault)
		}
		copies = copies[len(names):]
	}
	return nil
}

// unlessLetGo excuses a store for lacking a copy that the grid has since let go.
func (c *checker) unlessLetGo(store *seenStore, e catalog.Entry, fault string) string {
	if !c.stillWanted(e.BlobName, &wire.Copy{Store: store.ID, Serial: e.Serial}) {
		return ""
	}
	return fault
}
