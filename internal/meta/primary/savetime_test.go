package primary

import (
	"crypto/sha256"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/base/procs"
	"github.com/twinfs/twinfs/internal/meta/metadb"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A batchJob is many mounts, whose writers each fill a directory three deep. Its kind has any of these words:
//
//	project  it is in a project with quotas, a trash, versions and a snapshot, under a centre's credential
//	inline   the contents are in the records
//	in turn  nothing is run ahead, as under a light load
//	alone    the other site has been dropped
//	compared a store's inventory is recorded while each 768 saves wait for their turns
//	shared   each directory has a writer on every mount; otherwise it has one, whose mount holds it
type batchJob struct {
	*crowd
	kind    string
	random  *rand.Rand
	serials [2]uint64
	files   uint64
}

func (j *batchJob) is(word string) bool { return strings.Contains(j.kind, word) }

func newBatchJob(r *rig, kind string, mounts, writers int) *batchJob {
	j := &batchJob{crowd: &crowd{rig: r}, kind: kind, random: rand.New(rand.NewPCG(1, 2))}
	r.clock += time.Minute // a new primary waits for the leases of the last
	admin := r.connect()
	j.streams, j.top = []*stream{admin}, admin.mkdir(&wire.Ref{Ino: wire.RootIno})
	peer := admin.Peer
	if j.is("project") {
		peer = j.makeProject(admin)
	}
	var mounted []*stream
	var parents []*wire.Ref
	for range mounts {
		s := r.connectAs(peer)
		s.joinLeases(r.Primary)
		top := &wire.Ref{Ino: j.top.Ino, Signature: r.rules.Seal.Signature(peer.Holder(), j.top.Ino)}
		mounted, parents = append(mounted, s), append(parents, s.mkdir(top))
	}
	for i := range writers {
		if j.is("shared") && i%mounts > 0 {
			j.dirs = append(j.dirs, j.dirs[i-1])
		} else {
			j.dirs = append(j.dirs, mounted[i%mounts].mkdir(parents[i%mounts]))
		}
		mounted[i%mounts].forget()
	}
	if j.is("project") {
		j.snapshot("before")
	}
	if j.is("alone") {
		r.dropSouth()
	}
	if j.streams = mounted; !j.is("shared") {
		j.takeHolds()
	}
	return j
}

func (j *batchJob) makeProject(admin *stream) (centre auth.Identity) {
	for _, change := range []*wire.AccountChange{
		{Op: &wire.AccountChange_AddUser_{AddUser: &wire.AccountChange_AddUser{Name: "ada", Uid: caller.Uid}}},
		{Op: &wire.AccountChange_AddCentre{AddCentre: &wire.Centre{Name: "harwell"}}},
		{Op: &wire.AccountChange_Map_{Map: &wire.AccountChange_Map{Centre: "harwell", Name: "ada", Local: 500}}},
	} {
		admin.do(&wire.Request{Op: &wire.Request_AccountChange{AccountChange: change}})
	}
	hard, soft := new(int64(1<<50)), new(int64(1<<49))
	for _, change := range []*wire.QuotaChange{
		{Kind: wire.Quota_USER, Defaults: true, MaxBytes: hard, SoftBytes: soft},
		{Kind: wire.Quota_PROJECT, Dir: j.top, MaxBytes: hard, MaxFiles: hard, TrashNanos: new(int64(time.Hour)), Versions: new(true)},
	} {
		admin.do(&wire.Request{Op: &wire.Request_QuotaChange{QuotaChange: change}})
	}
	return auth.Identity{Role: auth.RoleCentre, Name: "harwell"}
}

func (j *batchJob) takeHolds() {
	for i, dir := range j.dirs {
		s := j.streams[i%len(j.streams)]
		first := s.createOf(dir, syscall.S_IFREG|0o644)
		if first.GetCreate().Hold = true; s.do(first).Dependencies == nil {
			j.Fatal("no hold was given")
		}
		s.forget()
	}
}

// forget checks the replies that have come, and lets the primary forget their outcomes.
func (s *stream) forget() {
	for _, reply := range s.replies {
		s.rig.must(reply.Failure.Err())
	}
	clear(s.replies)
	s.lowWater = s.last + 1
}

// nextSaves returns a save for each writer, as a mount would send it.
func (j *batchJob) nextSaves() (saves []*wire.Request) {
	for _, s := range j.streams {
		s.forget()
		s.NoteAwaited(int64(j.clock), nil)
	}
	for i, dir := range j.dirs {
		s := j.streams[i%len(j.streams)]
		j.files++
		s.files++
		ino := wire.FirstIno(s.session) + 1<<16 + s.files
		u := j.upload(ino, &wire.BlobID{Session: s.session, Number: 1<<26 + s.files})
		saves = append(saves, &wire.Request{Caller: caller, Op: &wire.Request_Create{Create: &wire.Create{
			Dir: dir, Name: fmt.Appendf(nil, "out-%07d", j.files), Ino: ino, Mode: syscall.S_IFREG | 0o666, Umask: 0o22, Exclusive: true, Answered: !j.is("shared"),
			Save: &wire.Save{Brief: true, Uploads: []*wire.Upload{u}, Edits: []*wire.Edit{{Length: u.Size}}, Lease: &wire.RangeLease{Id: 7, Last: true}},
		}}})
	}
	return saves
}

func (j *batchJob) upload(ino uint64, id *wire.BlobID) *wire.Upload {
	if j.is("inline") { // few bytes, since nothing here moves them to the stores
		inline := contents[:1+j.random.IntN(200)]
		return &wire.Upload{Id: id, Size: uint64(len(inline)), Checksum: wire.Checksum(0, inline), Inline: inline}
	}
	u := &wire.Upload{Id: id, Size: 1 + j.random.Uint64N(64<<10), Checksum: j.random.Uint32()}
	digest := sha256.Sum256(fmt.Append(nil, ino))
	for site, store := range j.stores {
		j.serials[site]++
		receipt := &wire.Receipt{
			Ino: ino, Blob: id, Size: u.Size, Checksum: u.Checksum, Digest: digest[:], Copy: &wire.Copy{Store: store.ID, Serial: store.Began() | j.serials[site]},
		}
		j.rules.Seal.SealReceipt(receipt)
		u.Receipts = append(u.Receipts, receipt)
	}
	return u
}

func (j *batchJob) send(saves []*wire.Request) {
	for i, req := range saves {
		j.streams[i%len(j.streams)].send(req)
	}
}

func processorTime(clock int32) time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(clock, &t) // it knows both clocks
	return time.Duration(t.Nano())
}

// A stage is a thread, and the processor time that its work has taken.
type stage struct {
	work chan func()
	took time.Duration
}

func newStage(t testing.TB) *stage {
	s := &stage{work: make(chan func())}
	t.Cleanup(func() { close(s.work) })
	go func() {
		runtime.LockOSThread()
		for do := range s.work {
			do()
		}
	}()
	return s
}

func (s *stage) run(do func()) {
	done := make(chan struct{})
	s.work <- func() {
		defer close(done)
		began := processorTime(unix.CLOCK_THREAD_CPUTIME_ID)
		do()
		s.took += processorTime(unix.CLOCK_THREAD_CPUTIME_ID) - began
	}
	<-done
}

// BenchmarkASave reports the processor time that a save takes in the sequencer, on the goroutines beside that, and in
// the database and the collector. It leaves out the network, which package test/saves times. Give it -benchtime 400000x.
func BenchmarkASave(b *testing.B) {
	const cacheBytes = 1 << 30
	procs.LeaveRoom(procs.MetaRoom)
	procs.PaceCollector()
	procs.PreferHugePages(cacheBytes)
	for _, kind := range []string{"held", "held,project", "held,inline", "held,project,inline", "held,alone", "held,alone,inline", "held,compared", "shared", "held,in turn", "held,project,in turn"} {
		b.Run(kind, func(b *testing.B) {
			database, err := metadb.Open(vfs.Default, b.TempDir(), metadb.Options{CacheBytes: cacheBytes, JournalBytes: 256 << 20})
			if err != nil {
				b.Fatal(err)
			}
			timeSaves(b, newBatchJob(newRigOn(b, database), kind, 24, min(3072, 24*b.N)))
		})
	}
}

func timeSaves(b *testing.B, j *batchJob) {
	making, beside, sequencer := newStage(b), newStage(b), newStage(b)
	j.database.Commit(math.MaxUint64)
	var allocations uint64
	var before, after runtime.MemStats
	began, read, written := processorTime(unix.CLOCK_PROCESS_CPUTIME_ID), j.database.Stats().KeysRead, j.keysWritten
	started, clock := time.Now(), j.clock
	for j.files < uint64(b.N) {
		j.clock = clock + time.Since(started) // or the rules would take the time of day for wrong
		var saves []*wire.Request
		making.run(func() { saves = j.nextSaves() })
		runtime.ReadMemStats(&before)
		for ; len(saves) > 0; saves = saves[min(len(saves), 768):] { // three records' worth, with as many from each mount
			var batches []*batch
			beside.run(func() {
				j.send(saves[:min(len(saves), 768)])
				if j.is("in turn") {
					j.ahead.changes = nil
				}
				if j.ahead.drain(j.runAhead); j.is("compared") {
					j.compare(j.stores[0].ID, j.stores[0].Began()|(j.serials[0]-uint64(len(j.dirs))))
				}
			})
			sequencer.run(func() { batches = j.number() })
			beside.run(func() { j.confirm(batches) })
			j.database.Commit(math.MaxUint64)
		}
		runtime.ReadMemStats(&after)
		allocations += after.Mallocs - before.Mallocs
	}
	rest := processorTime(unix.CLOCK_PROCESS_CPUTIME_ID) - began - making.took - beside.took - sequencer.took
	j.nextSaves()
	report := func(total float64, unit string) { b.ReportMetric(total/float64(j.files-uint64(len(j.dirs))), unit) }
	report(0, "ns/op")
	report(float64(sequencer.took)/1e3, "sequencer-µs")
	report(float64(beside.took)/1e3, "beside-µs")
	report(float64(rest)/1e3, "rest-µs")
	report(float64(allocations), "allocations")
	report(float64(j.database.Stats().KeysRead-read), "keys-read")
	report(float64(j.keysWritten-written), "keys-written")
}

// BenchmarkAFilesLife is the changes of `twinfs-test bench meta`: many callers each make an empty file in one of a few
// directories, rename it, and remove it. It reports each step's time in the sequencer. Give it -benchtime 50000x.
func BenchmarkAFilesLife(b *testing.B) {
	const callers = 768
	j := newBatchJob(newRig(b), "shared", 24, 8*24)
	steps := []string{"create", "rename", "remove"}
	stages := []*stage{newStage(b), newStage(b), newStage(b)}
	var stood [3]float64
	for ; j.files < uint64(b.N); j.files += callers {
		for step, sequencer := range stages {
			for i := range callers {
				s := j.streams[i%len(j.streams)]
				s.send(s.stepOfLife(step, j.dirs[i%len(j.dirs)], fmt.Append(nil, j.files+uint64(i))))
			}
			j.ahead.drain(j.runAhead)
			var batches []*batch
			before := stoodSoFar()
			sequencer.run(func() { batches = j.number() })
			stood[step] += stoodSoFar() - before
			j.confirm(batches)
			j.database.Commit(math.MaxUint64)
			for _, s := range j.streams {
				s.forget()
				s.NoteAwaited(int64(j.clock), nil)
			}
			j.clock += time.Millisecond
		}
	}
	b.ReportMetric(0, "ns/op")
	for step, name := range steps {
		b.ReportMetric(float64(stages[step].took)/1e3/float64(j.files), name+"-µs")
		b.ReportMetric(100*stood[step]/float64(j.files), name+"-stood-%")
	}
}

func (s *stream) stepOfLife(step int, dir *wire.Ref, name []byte) *wire.Request {
	req, temporary := &wire.Request{Caller: caller}, fmt.Appendf(nil, "%s.tmp", name)
	switch step {
	case 0:
		req = s.createOf(dir, syscall.S_IFREG|0o644)
		req.GetCreate().Name = temporary
	case 1:
		req = renameIn(dir, temporary, string(name))
	default:
		req.Op = &wire.Request_Remove{Remove: &wire.Remove{Dir: dir, Name: name}}
	}
	return req
}
