package mount

import (
	"errors"
	"time"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/access/mount/caller"
	"github.com/twinfs/twinfs/internal/access/mount/nodes"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// changeError passes on the error of a call that changes something. ESTALE has the kernel follow the call's path again,
// which it does only once. So whatever the reason, the next try is the last. See journal/120-the-last-try-and-the-flag.md.
func (m *namer) changeError(c *call, err error) error {
	if err == nil || wire.KindOf(err).Errno() != unix.ESTALE {
		return err
	}
	in, name := c.systemCall(), nodes.NoName
	if flags, _ := in.OpenFlags(); flags&unix.O_CREAT != 0 {
		name = nodes.AnyName
	}
	m.retries.Begin(c.from.Pid, in, name, nodes.RetryLife)
	return err
}

// lookError is changeError for a request that may be part of an open that writes.
func (m *namer) lookError(c *call, err error) error {
	if errors.Is(err, wire.Gone) && c.systemCall().OpensToWrite() {
		return m.changeError(c, err)
	}
	return err
}

// isLastTryToChange reports whether the thread is in a change that has had its one ESTALE.
func (m *namer) isLastTryToChange(c *call) bool {
	first, ok := m.retries.Of(c.from.Pid)
	if !ok {
		return false
	}
	in := c.systemCall()
	flags, _ := in.OpenFlags()
	return flags&unix.O_CREAT != 0 || in == first && in != caller.Unknown
}

// lookUpAgain follows the look-up of a name at which a second try may end. It returns what
// has the name, having reserved it if it is free. If that fails, the creation will too.
func (m *namer) lookUpAgain(c *call, dir *node, name string, found *wire.Attr) *wire.Attr {
	in := c.systemCall()
	if flags, _ := in.OpenFlags(); flags&unix.O_CREAT == 0 && in.LetsGo() {
		m.retries.End(c.from.Pid) // it has gone on to another call
		return found
	}
	if found == nil {
		reserve := &wire.Reserve{Dir: dir.ref(), Name: []byte(name), Brief: in == caller.Unknown}
		reply, _ := c.ask(dir, &wire.Request{Op: &wire.Request_Reserve{Reserve: reserve}})
		found = reply.GetAttr()
	}
	switch kind := found.GetMode() & unix.S_IFMT; {
	case kind == unix.S_IFLNK:
		m.retries.Begin(c.from.Pid, in, nodes.AnyName, nodes.RetryLife)
	case kind == unix.S_IFREG && c.from.Pid != 0:
		// The OPEN ends it, but if the kernel knew the name for another file it first asks once more.
		m.retries.Begin(c.from.Pid, in, name, nodes.BriefRetryLife)
	case found != nil && kind != unix.S_IFDIR:
		m.retries.End(c.from.Pid)
	}
	return found
}

// changeByName sends a change of attributes. If the thread has just come by a name, and the file has since been overwritten,
// that fails with ESTALE, and the kernel follows the path again. A path through /proc leads back to the file, but with no look-up.
// The kernel does that only once, so a last try follows the name by itself, and may change another file than the node's.
func (m *namer) changeByName(c *call, n *node, send func(file *wire.Ref, byName bool, last *wire.LastName) error) error {
	seen := m.sightings.Last(c.from.Pid)
	byName := (seen.Node == n.ID || c.from.Pid == 0) && (!n.kernel.IsOpen() || c.systemCall().ChangesAttrsOfPath())
	named := byName && c.from.Pid != 0
	isLast := named && m.isLastTryToChange(c)
	follows := isLast && c.systemCall().ChangesAttrsOfPath()
	// Only the name shows that one of several links was overwritten. It is refused for a removal too.
	lastName := func(a *wire.Attr) *wire.LastName {
		if named && a.Nlink > 1 && (!isLast || follows) {
			return &wire.LastName{Dir: seen.Dir.Ino, Name: []byte(seen.Name)}
		}
		return nil
	}
	if c.from.Pid != 0 {
		m.retries.End(c.from.Pid)
	}
	file := n.ref()
	err := send(file, byName, lastName(n.Attr.Load()))
	for began := time.Now(); follows && errors.Is(err, wire.Gone) && time.Since(began) < followNameFor; {
		lookup := &wire.Lookup{Dir: whole(seen.Dir).ref(), Names: [][]byte{[]byte(seen.Name)}}
		found, failure := c.fs.router.DoBeforeChange(c, &wire.Request{Caller: c.caller(), Op: &wire.Request_Lookup{Lookup: lookup}})
		if failure != nil {
			return inDir(failure)
		}
		if a := found.Attr; a.Ino == file.Ino || a.Mode&unix.S_IFMT != unix.S_IFREG {
			break
		}
		file = found.Attr.Ref()
		err = send(file, true, lastName(found.Attr))
	}
	if errors.Is(err, wire.Gone) {
		m.sightings.Forget(c.from.Pid)
	}
	return m.changeError(c, err)
}

// followNameFor bounds a change's race with those who keep overwriting its file.
const followNameFor = time.Minute
