package sim

import (
	"bytes"
	"slices"

	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A disk is a voter's membership and, for a metadata server, its replication.Journal.
type disk struct {
	membership *wire.MembershipLog

	records []*wire.Record // records[i] has sequence i+1
	states  []*kv.Memory   // states[i] is the namespace after i records
	epochs  []*wire.Position
	// known has the state after each record, for all disks, since it is the same on all.
	known map[*wire.Record]*kv.Memory

	first, synced, committed, retained uint64
	whole                              bool

	checkpointed []uint64 // where the journal ended each time that it began to catch up

	full, suspect bool // as its probe says
}

func (w *World) newDisk() *disk { return &disk{states: []*kv.Memory{{}}, known: w.states, first: 1} }

// image returns what the disk would hold after a power cut that spared the records
// through keep, and the commit marks through commit.
func (d *disk) image(keep, commit uint64) *disk {
	image := *d
	image.truncate(keep)
	image.synced, image.committed = keep, min(commit, keep)
	return &image
}

func (d *disk) truncate(after uint64) {
	d.records, d.states = slices.Clip(d.records[:after]), slices.Clip(d.states[:after+1])
	d.epochs = slices.DeleteFunc(slices.Clone(d.epochs), func(p *wire.Position) bool { return p.Seq > after })
	d.synced = min(d.synced, after)
}

// has reports whether a record is here, synced or not.
func (d *disk) has(epoch, seq uint64) bool {
	return seq == 0 || seq <= d.end() && d.records[seq-1].Epoch == epoch
}

func (d *disk) end() uint64 { return uint64(len(d.records)) }

func (d *disk) Last() (epoch, seq uint64) {
	if d.end() == 0 {
		return 0, 0
	}
	return d.records[d.end()-1].Epoch, d.end()
}

func (d *disk) Synced() uint64           { return d.synced }
func (d *disk) Committed() uint64        { return d.committed }
func (d *disk) First() uint64            { return d.first }
func (d *disk) Epochs() []*wire.Position { return slices.Clip(d.epochs) }
func (d *disk) Commit(seq uint64)        { d.committed = seq }
func (d *disk) Retain(seq uint64)        { d.retained = seq }
func (d *disk) Retained() uint64         { return d.retained }
func (d *disk) Whole() bool              { return d.whole }
func (d *disk) NearlyFull() bool         { return d.full }
func (d *disk) DiskStalled() bool        { return d.suspect }
func (d *disk) Checkpointed() []uint64   { return d.checkpointed }
func (d *disk) SetWhole() error          { d.whole = true; return nil }

func (d *disk) Check(r *wire.Record) error { return kv.Changes(r.Changes).Check() }

func (d *disk) Append(records []*wire.Record) {
	for _, record := range records {
		if epoch, _ := d.Last(); record.Epoch != epoch {
			d.epochs = append(slices.Clip(d.epochs), &wire.Position{Epoch: record.Epoch, Seq: record.Seq})
		}
		if record.Seq != d.end()+1 {
			panic("a misplaced record was appended")
		}
		state := d.known[record]
		if state == nil {
			state = d.states[d.end()].Clone()
			if err := state.Apply(record.Changes); err != nil {
				panic("a malformed record was appended")
			}
			d.known[record] = state
		}
		d.records, d.states = append(d.records, record), append(d.states, state)
	}
}

func (d *disk) Cut(after uint64) error {
	if after < d.committed {
		return wire.Errorf(wire.Internal, "cut after %d, with %d committed", after, d.committed)
	}
	d.truncate(after)
	return nil
}

// Recent keeps few committed records in memory, so that fetching is exercised.
func (d *disk) Recent(from uint64, _ int) []*wire.Record {
	if from+8 <= d.committed {
		return nil
	}
	return d.read(from)
}

func (d *disk) read(from uint64) []*wire.Record {
	if from < d.first || from > d.end() {
		return nil
	}
	return slices.Clone(d.records[from-1 : min(d.end(), from+15)])
}

// A view reads the whole journal's state, and notes the newest record that is not
// known to be committed and that the answer rests on.
type view struct {
	*kv.Memory
	disk  *disk
	needs uint64
}

func (d *disk) view() *view { return &view{Memory: d.states[d.end()], disk: d} }

func (v *view) Get(key []byte) ([]byte, bool) {
	v.touch(key, append(slices.Clip(key), 0))
	return v.Memory.Get(key)
}

func (v *view) Peek(key []byte) ([]byte, bool) { return v.disk.states[v.disk.committed].Get(key) }

func (v *view) Scan(lo, hi []byte, visit func(key, value []byte) bool) {
	v.touch(lo, hi)
	v.Memory.Scan(lo, hi, visit)
}

func (v *view) touch(lo, hi []byte) {
	for _, record := range v.disk.records[max(v.needs, v.disk.committed):] {
		kv.Changes(record.Changes).Each(func(key, _ []byte) {
			if bytes.Compare(lo, key) <= 0 && bytes.Compare(key, hi) < 0 {
				v.needs = record.Seq
			}
		})
	}
}
