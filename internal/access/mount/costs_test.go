package mount

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/access/mount/caller"
)

// saveCosts are counts that do not depend on the machine's speed.
type saveCosts struct{ requests, allocations, bytes int64 }

// costsSoFar counts what the mount's handlers and its files have allocated. The servers share the process, so it goes by the stacks.
func costsSoFar() (total saveCosts) {
	runtime.GC()
	n, _ := runtime.MemProfile(nil, true)
	records := make([]runtime.MemProfileRecord, 2*n+4096)
	n, _ = runtime.MemProfile(records, true)
	for _, r := range records[:min(n, len(records))] {
		var stack []string
		for frames, more := runtime.CallersFrames(r.Stack()), true; more; {
			var frame runtime.Frame
			if frame, more = frames.Next(); !strings.HasSuffix(frame.File, "_test.go") {
				stack = append(stack, frame.Function)
			}
		}
		all := strings.Join(stack, " ")
		if !strings.Contains(all, "access/mount") && !strings.Contains(all, "client/files") {
			continue
		}
		total.allocations += r.AllocObjects
		total.bytes += r.AllocBytes
		if strings.Contains(all, "runtime.makechan") && strings.Contains(all, "newCall") { // each request has one channel
			total.requests += r.AllocObjects
		}
	}
	return total
}

// If this fails, a change has made every save dearer. Raise a limit only with a measurement of what that costs.
// A busy machine can cost the mount its hold, and so a second commit for each file. Therefore the cheapest round counts.
func TestWhatASaveCostsAMount(t *testing.T) {
	const files = 10
	most := saveCosts{requests: 1, allocations: 140, bytes: 16_500}
	m := startMount(t, startServers(t))
	defer func(rate int) { runtime.MemProfileRate = rate }(runtime.MemProfileRate)
	runtime.MemProfileRate = 1
	const flags = unix.O_WRONLY | unix.O_CREAT | unix.O_TRUNC
	m.with(func() { m.call = caller.Call{Number: unix.SYS_OPENAT, Args: [6]uint64{2: flags}} })
	var dir, file fuse.EntryOut
	check(m.fs.Mkdir(nil, &fuse.MkdirIn{InHeader: from(1, fuse.FUSE_ROOT_ID), Mode: 0o755}, "results", &dir))
	saved, data := 0, make([]byte, 1000)
	eventually(t, fmt.Sprintf("a save to cost at most %+v", most), func() bool {
		before := costsSoFar()
		for range files {
			saved++
			var opened fuse.OpenOut
			m.fs.Lookup(nil, new(from(1, dir.NodeId)), fmt.Sprint(saved), &file)
			check(m.fs.Mknod(nil, &fuse.MknodIn{InHeader: from(1, dir.NodeId), Mode: unix.S_IFREG | 0o644}, fmt.Sprint(saved), &file))
			in := from(1, file.NodeId)
			check(m.fs.Open(nil, &fuse.OpenIn{InHeader: in, Flags: unix.O_WRONLY}, &opened))
			_, status := m.fs.Write(nil, &fuse.WriteIn{InHeader: in, Fh: opened.Fh, Size: uint32(len(data))}, data)
			check(status)
			check(m.fs.Flush(nil, &fuse.FlushIn{InHeader: in, Fh: opened.Fh}))
			m.fs.Release(nil, &fuse.ReleaseIn{InHeader: in, Fh: opened.Fh})
		}
		after := costsSoFar()
		got := saveCosts{(after.requests - before.requests) / files, (after.allocations - before.allocations) / files, (after.bytes - before.bytes) / files}
		t.Logf("%+v", got)
		return got.requests == most.requests && got.allocations <= most.allocations && got.bytes <= most.bytes
	})
}
