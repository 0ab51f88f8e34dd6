package disk

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinfs/twinfs/internal/base/diskhealth"
	"github.com/twinfs/twinfs/internal/store/disk/device"
)

const (
	maxJobRecords = 4096
	groupBytes    = 2 << 20 // a group takes no more jobs once it is this large

	// While at least busyJobs come in each busySpan, frames are frameGap apart. A frame costs a sync, and a message
	// to each store and server that waits, however little it holds. No lone writer comes near that rate.
	// See journal/523-stores-under-many-small-puts.md.
	busyJobs, busySpan = 48, 32 * time.Millisecond
	frameGap           = time.Millisecond
)

// A job is some records on their way into the log. The log fills in the serials of
// new packed copies.
type job struct {
	records []record
	data    [][2][]byte // of each record that has any, in two pieces
	epoch   uint64
	done    chan error
	// background says that no save waits for it, so that others may pass it.
	background bool
	// frees says that it is a step towards more room, and so may use the ballast.
	frees bool

	pack  uint64 // where its frame went
	start int64
}

func (j *job) add(s Small) {
	sums := blockSums{blob: s.Blob}
	if len(s.Data) <= blockSize {
		sums.sum, sums.filled = s.Checksum, len(s.Data)
	} else {
		sums.write(s.Data)
	}
	c := Copy{Name: Name{Blob: s.Blob}, Size: int64(len(s.Data)), Checksum: s.Checksum}
	j.records = append(j.records, record{op: opPack, place: place{Copy: c}})
	j.data = append(j.data, [2][]byte{s.Data, sums.finish()})
}

func (j *job) size() int {
	size := len(j.records) * headerSize
	for _, pieces := range j.data {
		size += len(pieces[0]) + len(pieces[1])
	}
	return size
}

// A packLog appends to the newest pack, and then brings the index up to date.
type packLog struct {
	folder    *folder
	index     *index
	packBytes int64
	ballast   *diskhealth.Ballast
	serials   serials

	jobs, background chan *job
	stopped          chan struct{} // closed when commitGroups has returned
	writing          atomic.Uint64 // the pack that may still grow, or zero

	mu     sync.Mutex // held across writes
	newest uint64     // the highest pack number known
	active *activePack
	buffer []byte
}

type activePack struct {
	vfs.File
	framing
	path string
	size int64
}

func startLog(f *folder, x *index, packBytes int64, ballast *diskhealth.Ballast) *packLog {
	l := &packLog{folder: f, index: x, packBytes: packBytes, ballast: ballast, jobs: make(chan *job, 1024), stopped: make(chan struct{})}
	l.background = make(chan *job, 1024)
	l.serials.pending, l.serials.foundHole = map[uint64]bool{}, x.summarize().hole
	x.eachPack(func(number uint64, _ packUse) { l.newest = max(l.newest, number) })
	go l.commitGroups()
	return l
}

func (l *packLog) stop() {
	close(l.jobs)
	<-l.stopped
	l.closePack()
}

// submit returns once the job is durable and in the index.
func (l *packLog) submit(j *job) error {
	j.done = make(chan error, 1)
	if j.background {
		l.background <- j
	} else {
		l.jobs <- j
	}
	return <-j.done
}

// suspend ends the incarnation. When it returns, no new copy is on its way into the index.
func (l *packLog) suspend() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.serials.suspend()
}

// commitGroups commits, as one frame, whatever arrived during the last sync. It waits
// for a group to fill only while jobs come thick and fast. Background jobs get the room that others leave,
// and one place in any case.
func (l *packLog) commitGroups() {
	defer close(l.stopped)
	var pace framePace
	for {
		var first *job
		select {
		case first = <-l.jobs:
		case first = <-l.background:
		}
		if first == nil {
			return
		}
		group, size := []*job{first}, first.size()
		take := func(from chan *job) {
			next := <-from
			group, size = append(group, next), size+next.size()
		}
		for (size < groupBytes || len(group) == 1 && first.background) && len(l.jobs) > 0 {
			take(l.jobs)
		}
		for owed := !first.background; (owed || size < groupBytes) && len(l.background) > 0; owed = false {
			take(l.background)
		}
		next := pace.next(time.Now(), len(group), size >= groupBytes)
		l.commit(group)
		time.Sleep(time.Until(next))
	}
}

// A framePace counts the jobs of the present span, and remembers whether the last was busy.
type framePace struct {
	since   time.Time
	jobs    int
	wasBusy bool
}

// next is told of a frame as it begins, and returns when the next one may.
func (p *framePace) next(now time.Time, jobs int, full bool) time.Time {
	if age := now.Sub(p.since); age >= busySpan {
		*p = framePace{since: now, wasBusy: p.jobs >= busyJobs && age < 2*busySpan}
	}
	if p.jobs += jobs; p.wasBusy && !full {
		return now.Add(frameGap)
	}
	return now
}

func (l *packLog) commit(group []*job) {
	defer l.folder.Waits.End(l.folder.Waits.Begin())
	l.mu.Lock()
	defer l.mu.Unlock()
	frame := record{op: opFrame, marks: l.index.summarize().marks}
	frame.marks.frame++
	taken := group[:0]
	for _, j := range group {
		if err := l.serials.number(j.records); err != nil {
			j.done <- err
			continue
		}
		frame.marks.raise(marks{epoch: j.epoch})
		taken = append(taken, j)
	}
	if len(taken) == 0 {
		return
	}
	frame.hole = l.serials.hole() // after the numbering, so that no lower serial is still to be reserved
	keep, bytes := int64(ballastBytes), int64(headerSize)
	for _, j := range taken {
		if j.frees {
			keep, bytes = ballastBytes/2, bytes+int64(j.size())
		}
	}
	err := l.ballast.Lend(bytes, keep, func() error { return l.append(&frame, taken) })
	for _, j := range taken {
		j.done <- err
	}
}

// append writes one frame, syncs it and applies it.
func (l *packLog) append(frame *record, jobs []*job) error {
	if err := l.readyPack(); err != nil {
		return fmt.Errorf("start a pack: %w", err)
	}
	pack := l.active
	l.buffer = pack.encode(l.buffer[:0], frame, jobs)
	end := pack.size + int64(len(l.buffer))
	_, err := pack.Write(l.buffer)
	if err == nil {
		err = pack.SyncData()
	}
	if err == nil {
		l.folder.Waits.Wrote()
		err = l.index.update(func(u *update) error {
			u.advance(pack.pack, end)
			return applyFrame(u, pack.pack, frame, jobs)
		})
	}
	if err != nil {
		l.abandonPack(end)
		return fmt.Errorf("append to pack %x: %w", pack.pack, err)
	}
	pack.size = end
	if pack.size >= l.packBytes {
		l.closePack()
	}
	return nil
}

// encode appends a frame to b, and tells the jobs and their records where they will be.
func (p *activePack) encode(b []byte, frame *record, jobs []*job) []byte {
	b = p.append(b, frame, p.size)
	for _, j := range jobs {
		j.pack, j.start = p.pack, p.size
		for i := range j.records {
			r := &j.records[i]
			b = p.append(b, r, p.size+int64(len(b)))
			if r.hasData() { // then all of the job's have
				r.pack, r.offset = p.pack, p.size+int64(len(b))
				b = append(append(b, j.data[i][0]...), j.data[i][1]...)
			}
		}
	}
	return b
}

func applyFrame(u *update, pack uint64, frame *record, jobs []*job) error {
	if _, err := u.apply(pack, frame); err != nil {
		return err
	}
	for _, j := range jobs {
		if err := applyJob(u, pack, j); err != nil {
			return err
		}
	}
	return nil
}

func applyJob(u *update, pack uint64, j *job) error {
	for i := range j.records {
		if ok, err := u.apply(pack, &j.records[i]); err != nil {
			return err
		} else if !ok {
			return fmt.Errorf("serial %#x already names another blob", j.records[i].Serial)
		}
	}
	return nil
}

// readyPack starts a pack if there is none, or if the present one was removed or cut
// short: writes to its descriptor would still succeed, and be lost.
func (l *packLog) readyPack() error {
	f := l.folder
	if l.active != nil {
		if info, err := f.FS.Stat(l.active.path); err == nil && info.Size() == l.active.size {
			return nil
		}
		l.closePack()
	}
	number := l.newest
	for size := int64(0); size >= 0; { // someone may have put a pack back
		number++
		var err error
		if size, err = f.SizeOf(f.packPath(number)); err != nil {
			return err
		}
	}
	// The folder may hold another disk by now, or be a bare mount point.
	if err := f.present(); err != nil {
		return err
	}
	l.writing.Store(number)
	file, err := f.FS.Create(f.packPath(number), device.WriteCategory)
	if err != nil {
		l.closePack()
		return err
	}
	l.newest, l.active = number, &activePack{File: file, framing: framing{f.marker, number}, path: f.packPath(number)}
	if err := f.SyncDir(f.Path(packsDir)); err != nil {
		l.abandonPack(0)
		return err
	}
	return nil
}

// abandonPack leaves a pack for good after a failure, since a later sync of it would
// prove nothing. Whatever it holds up to end was never acknowledged, and must not be
// mistaken for a find.
func (l *packLog) abandonPack(end int64) {
	defer l.closePack()
	pack := l.active
	if pack.size == 0 && l.folder.remove(pack.path) == nil {
		return
	}
	_ = l.index.update(func(u *update) error { // if it fails, the disk is opened again
		u.advance(pack.pack, end)
		return nil
	})
}

func (l *packLog) closePack() {
	if l.active != nil {
		_ = l.active.Close() // all that counts was synced
		l.active = nil
	}
	l.writing.Store(0)
}

// leave moves the head of the log out of a pack, if it is there.
func (l *packLog) leave(pack uint64) error {
	l.mu.Lock()
	if l.writing.Load() == pack {
		l.closePack()
	}
	l.mu.Unlock()
	if l.index.summarize().lastPack != pack {
		return nil
	}
	return l.submit(&job{frees: true})
}

// probe sends an empty frame the way that every copy goes, and reads it back from the
// device. The frame also shows a later replay that the one before it was not torn.
func (l *packLog) probe() error {
	var j job
	if err := l.submit(&j); err != nil {
		return err
	}
	b, err := l.folder.ReadUncached(l.folder.packPath(j.pack), j.start, headerSize)
	if _, ok := (framing{l.folder.marker, j.pack}).decode(b, j.start); ok {
		return nil
	} else if err == nil {
		err = fmt.Errorf("pack %x does not hold what was just written to it", j.pack)
	}
	return err
}
