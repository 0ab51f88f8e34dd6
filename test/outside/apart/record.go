package main

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/test/outside/way"
)

const (
	rewritten    = 3 // the files of each worker that it overwrites, and everyone reads
	sharedPrefix = "/shared-"
	stepEvery    = 25 * time.Millisecond
)

var kinds = []string{"mount", "client", "gateway"}

// A machine makes calls, and writes each out as it ends, so that a kill loses none.
type machine struct {
	ways    map[string]way.Way
	gateway *way.Gateway
	began   time.Time
	open    sync.Map // the paths that are in use through the mount

	mu  sync.Mutex
	out *json.Encoder
	err error
}

func newMachine(out io.Writer, mount, client way.Way, gateway *way.Gateway) *machine {
	m := &machine{
		ways:    map[string]way.Way{"mount": mount, "client": client, "gateway": gateway},
		gateway: gateway, began: time.Now(), out: json.NewEncoder(out),
	}
	m.write(line{Version: 1})
	return m
}

func (m *machine) now() int64 { return m.began.UnixNano() + int64(time.Since(m.began)) }

func (m *machine) write(l line) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.err == nil {
		m.err = m.out.Encode(l)
	}
}

func (m *machine) do(kind, op, path string, body func(*call) error) *call {
	c := &call{Client: *name + "-" + kind, Site: *site, Op: op, Path: path, Start: m.now()}
	if err := body(c); err != nil {
		c.Errno, c.Detail = c.errnoOf(err), err.Error()
	}
	c.End = m.now()
	m.write(line{Call: c})
	return c
}

func (c *call) errnoOf(err error) string {
	// The client flags a "not found" by adding ErrStale to it, which by itself is an EIO.
	if c.Op == "mark" && errors.Is(err, client.ErrStale) && errors.Is(err, syscall.ENOENT) {
		return "ENOENT"
	}
	for _, errno := range []syscall.Errno{syscall.EROFS, syscall.EIO, syscall.ENOSPC, syscall.ENOENT, syscall.ENOTCONN} {
		if errors.Is(err, errno) {
			return unix.ErrnoName(errno)
		}
	}
	return "other"
}

// contents follow from the path and the number. Most are small enough to ride in the journal.
func contents(path string, value uint64) []byte {
	source := rand.NewChaCha8(sha256.Sum256(fmt.Append(nil, path, " ", value)))
	limit, random := 4096, rand.New(source)
	switch dice := random.IntN(4000); {
	case dice == 0:
		limit = 32 << 20 // stores write most of such a file past the page cache
	case dice < 10:
		limit = 2 << 20
	case dice < 250:
		limit = 150 << 10
	}
	data := make([]byte, 16+random.IntN(limit))
	source.Read(data)
	copy(data, fmt.Sprintf("%015d ", value))
	return data
}

func (m *machine) save(kind, path string, value uint64) *call {
	return m.do(kind, "save", path, func(c *call) error {
		c.Value = value
		m.write(line{Begun: c})
		return m.ways[kind].Save(path, contents(path, value), false)
	})
}

func (m *machine) read(kind, path string, audit bool) {
	m.do(kind, "read", path, func(c *call) error {
		a, err := m.ways[kind].Read(path)
		if c.Stale, c.Audit = a.Stale, audit; errors.Is(err, fs.ErrNotExist) {
			return nil
		} else if err != nil || len(a.Data) == 0 {
			return err
		}
		if fmt.Sscanf(string(a.Data[:min(16, len(a.Data))]), "%d", &c.Value); !bytes.Equal(a.Data, contents(path, c.Value)) {
			c.Torn = fmt.Sprintf("%d bytes that nobody saved", len(a.Data))
		}
		return nil
	})
}

func (m *machine) mark(kind string, save *call) {
	m.do(kind, "mark", save.Path, func(c *call) error {
		a, err := m.ways[kind].Read(c.Path)
		c.Start, c.Stale, c.Sites = save.Start, a.Stale, strings.Split(a.Sites, ",")
		return err
	})
}

// count adds one to a number that every gateway changes, guarded only by its ETag.
func (m *machine) count() {
	m.do("gateway", "count", *folder+"/counter", func(c *call) error {
		a, err := m.gateway.Read(c.Path)
		if errors.Is(err, fs.ErrNotExist) {
			c.Value, err = 1, m.gateway.Save(c.Path, []byte("1"), true)
		} else if err == nil {
			fmt.Sscan(string(a.Data), &c.Value)
			c.Value++
			err = m.gateway.Replace(c.Path, fmt.Append(nil, c.Value), a.ETag)
		}
		if c.Negative = errors.Is(err, fs.ErrExist); c.Negative {
			return nil
		}
		return err
	})
}

func home(machine, kind string, worker int) string {
	return fmt.Sprint(*folder, "/", machine, "-", kind, worker)
}

func (m *machine) work(ctx context.Context, machines []string) error {
	var running errgroup.Group
	for _, kind := range kinds {
		for worker := range *workers {
			own := home(*name, kind, worker)
			running.Go(func() error {
				if err := m.ways[kind].Mkdir(own); err != nil {
					return err
				}
				for value := uint64(1); ctx.Err() == nil; value++ {
					next := time.After(stepEvery)
					m.step(kind, own, value, machines)
					<-next
				}
				return nil
			})
		}
	}
	return errors.Join(running.Wait(), m.err)
}

func (m *machine) step(kind, own string, value uint64, machines []string) {
	switch dice := rand.N(100); {
	case dice < 20:
		if save := m.save(kind, fmt.Sprint(own, "/new", value), value); save.confirmed() && dice < 8 {
			m.mark(pick(kinds), save)
		}
	case dice < 50:
		m.save(kind, fmt.Sprint(own, "/", rand.N(rewritten)), value)
	case dice < 55 && kind == "gateway":
		m.count()
	case 55 <= dice && dice < 75:
		// Each shared file is saved for a second, and again when a save that was cut off in
		// that second has just failed. Then it is left alone, so that a straggler would stay.
		ago := pick([]time.Duration{0, 0, 0, 8 * time.Second, 10 * time.Second})
		m.alone(kind, m.sharedPath(kind, ago), func(path string) { m.save(kind, path, 1+rand.Uint64N(1e15-1)) })
	case 75 <= dice && dice < 80:
		m.readAlone(kind, m.sharedPath(pick(kinds), rand.N(30*time.Second)))
	default:
		// A mount shares one view of a file among its programs, so it reads only others' files.
		if machine, author := pick(machines), pick(kinds); machine != *name || kind != "mount" || author != kind {
			m.readAlone(kind, fmt.Sprint(home(machine, author, rand.N(*workers)), "/", rand.N(rewritten)))
		}
	}
}

// sharedPath picks one of the files of some second that has passed. Mounts have their
// own, as they may act for another user than the credential's.
func (m *machine) sharedPath(kind string, ago time.Duration) string {
	n := rand.N(4)
	if kind == "mount" {
		n = 4 + rand.N(2)
	}
	return fmt.Sprint(*folder, sharedPrefix, (m.now()-int64(ago))/int64(time.Second), "-", n)
}

func shared(path string) bool { return strings.Contains(path, sharedPrefix) }

func (m *machine) readAlone(kind, path string) {
	m.alone(kind, path, func(path string) { m.read(kind, path, false) })
}

// alone keeps two workers from having one file open on the mount, where they would share
// one view of it.
func (m *machine) alone(kind, path string, use func(path string)) {
	if kind == "mount" {
		if _, busy := m.open.LoadOrStore(path, true); busy {
			return
		}
		defer m.open.Delete(path)
	}
	use(path)
}

// readBack reads every file that a history tried to save.
func (m *machine) readBack(ctx context.Context, h *history) error {
	var readers errgroup.Group
	readers.SetLimit(48)
	seen := map[string]bool{}
	for _, c := range h.calls {
		if c.Op == "save" && !seen[c.Path] && ctx.Err() == nil {
			seen[c.Path] = true
			readers.Go(func() error { m.read(pick(kinds), c.Path, true); return nil })
		}
	}
	return errors.Join(readers.Wait(), m.err, ctx.Err())
}

func pick[T any](from []T) T { return from[rand.N(len(from))] }
