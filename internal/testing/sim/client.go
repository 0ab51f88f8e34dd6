package sim

import (
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/twinfs/twinfs/internal/cluster/membership"
	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/namespace"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A client saves one file over and over, and reads the others' from any server.
// Each save makes the file one byte longer, so a size shows both a lost save and
// one that happened twice. Half of the clients append, in the journal; the others
// replace the contents, through the stores. Now and then each saves a side file,
// which it leaves for repair to look after, or removes one.
type client struct {
	world   *World
	machine membership.ID // it is cut off when this one is
	name    []byte
	appends bool

	target  membership.ID
	sites   wire.Sites // where it puts its uploads
	session uint64
	secret  uint64
	id      uint64
	blobs   uint64
	created bool

	sent, saved uint64 // the sizes that it has asked for, and been promised

	upload *wire.Upload // of the save under way, until it is refused
	made   uint64       // how many side files it has begun
	making uint64       // the one whose save or removal is under way
	kept   []uint64     // those that are saved
}

const patience = 300 * time.Millisecond

func newClient(w *World, i int) *client {
	c := &client{world: w, machine: membership.ID(i), name: fmt.Append(nil, "file", i), appends: i%2 == 0, sites: wire.BothSites}
	c.write()
	c.read()
	return c
}

// ask sends a request. The answer may never come, or come twice.
func (c *client) ask(to membership.ID, req *wire.Request, answer func(*wire.Reply)) {
	w := c.world
	req.Caller = &wire.Caller{}
	w.carry(c.machine, to, func() {
		if p := w.nodes[to].process; p != nil {
			p.run(func() {
				p.serve(req, func(reply *wire.Reply) { w.carry(to, c.machine, func() { answer(reply) }) })
			})
		}
	})
}

// change sends a request to one server after another until it works.
func (c *client) change(build func() *wire.Request, done func(*wire.Reply)) {
	c.id++
	id, attempts, over := c.id, 0, false
	var try func()
	try = func() {
		attempts++
		attempt, req := attempts, build()
		req.Session, req.Secret, req.Id, req.LowWater, req.Retry = c.session, c.secret, id, id, attempt > 1
		again := func() {
			if !over && attempts == attempt {
				try()
			}
		}
		c.world.after(patience, func() {
			if !over && attempts == attempt {
				c.target = (c.target + 1) % W
			}
			again()
		})
		c.ask(c.target, req, func(reply *wire.Reply) {
			switch err := reply.Failure.Err(); {
			case over:
			case errors.Is(err, wire.WrongServer) && attempts == attempt:
				c.target = (c.target + 1) % W
				c.world.after(40*time.Millisecond, again)
			case errors.Is(err, wire.NeedsCopy):
				if attempts == attempt {
					c.sites, c.upload = c.sites%wire.BothSites+1, nil
					c.world.after(20*time.Millisecond, again)
				}
			case errors.Is(err, wire.SessionExpired) && c.world.referee.forced:
				over = true
				c.startAgain()
			case !errors.Is(err, wire.WrongServer):
				over, c.upload = true, nil
				c.world.referee.told(c.name, reply)
				done(reply)
			}
		})
	}
	try()
}

// startAgain goes on with a new session and a new file, after a forced promotion has ended the old.
func (c *client) startAgain() {
	c.session, c.created, c.upload, c.making, c.kept = 0, false, nil, 0, nil
	c.name = append(slices.Clip(c.name), '+')
	c.write()
}

func (c *client) write() {
	next := func(reply *wire.Reply) {
		if err := reply.Failure.Err(); err != nil && !c.world.referee.forced {
			c.world.referee.failf("a change to %s failed: %v", c.name, err)
		}
		c.world.after(c.world.between(0, 200*time.Millisecond), c.write)
	}
	switch {
	case c.world.quiet:
	case c.session == 0:
		c.change(func() *wire.Request {
			return &wire.Request{Op: &wire.Request_OpenSession{OpenSession: &wire.OpenSession{}}}
		}, func(reply *wire.Reply) { c.session, c.secret = reply.Session, reply.Secret; next(reply) })
	case !c.created:
		c.change(create(c.name, c.ino()), func(reply *wire.Reply) { c.created = true; next(reply) })
	case c.world.chance(0.06):
		c.saveSideFile(next)
	case len(c.kept) > 0 && c.world.chance(0.03):
		c.removeSideFile(next)
	default:
		c.sent++
		c.blobs++
		c.change(c.save, func(reply *wire.Reply) {
			if size := reply.Attr.GetSize(); size != c.sent && !c.world.referee.forced {
				c.world.referee.failf("save %d of %s left it %d bytes long (error: %v)", c.sent, c.name, size, reply.Failure.Err())
			}
			c.saved = c.sent
			next(reply)
		})
	}
}

func (c *client) ino() uint64 { return c.session<<32 | 1 }

// files returns the inodes whose saves must survive.
func (c *client) files() []uint64 { return append(slices.Clip(c.kept), c.ino()) }

func create(name []byte, ino uint64) func() *wire.Request {
	op := &wire.Create{Dir: &wire.Ref{Ino: wire.RootIno}, Name: name, Ino: ino, Mode: syscall.S_IFREG | 0o644, Exclusive: true}
	return func() *wire.Request { return &wire.Request{Op: &wire.Request_Create{Create: op}} }
}

func sideName(ino uint64) []byte { return fmt.Append(nil, "side", ino) }

func (c *client) saveSideFile(next func(*wire.Reply)) {
	c.made++
	c.blobs++
	c.making = c.ino() + c.made
	c.change(c.createAndSave, func(reply *wire.Reply) {
		if reply.Failure == nil {
			c.kept, c.making = append(c.kept, c.making), 0
		}
		next(reply)
	})
}

// createAndSave makes a side file in one change, as a mount does. Every other one
// carries its contents.
func (c *client) createAndSave() *wire.Request {
	req := create(sideName(c.making), c.making)()
	if c.made%2 == 0 {
		req.GetCreate().Save = c.appendInline(c.making).GetSave()
	} else {
		req.GetCreate().Save = c.replace(c.making, 1).GetSave()
	}
	return req
}

func (c *client) removeSideFile(next func(*wire.Reply)) {
	i := c.world.random.IntN(len(c.kept))
	c.making = c.kept[i]
	c.kept = slices.Delete(c.kept, i, i+1)
	op := &wire.Remove{Dir: &wire.Ref{Ino: wire.RootIno}, Name: sideName(c.making)}
	c.change(func() *wire.Request { return &wire.Request{Op: &wire.Request_Remove{Remove: op}} }, func(reply *wire.Reply) {
		c.making = 0
		next(reply)
	})
}

// save makes the client's main file a byte longer. An appender starts afresh every
// so often, as compaction would, to keep its blobs few.
func (c *client) save() *wire.Request {
	if !c.appends || c.sent%12 == 0 {
		return c.replace(c.ino(), c.sent)
	}
	return c.appendInline(c.ino())
}

func (c *client) appendInline(ino uint64) *wire.Request {
	upload := &wire.Upload{Id: &wire.BlobID{Session: c.session, Number: c.blobs}, Size: 1, Inline: []byte{byte(c.sent)}}
	upload.Checksum = wire.Checksum(0, upload.Inline)
	return saveRequest(ino, upload, &wire.Edit{Kind: wire.Edit_APPEND, Length: 1})
}

// replace uploads once, so the receipts grow old while the save is tried again.
func (c *client) replace(ino, size uint64) *wire.Request {
	if c.upload == nil {
		name := catalog.BlobName{Ino: ino, ID: catalog.BlobID{Session: c.session, Number: c.blobs}}
		c.upload = &wire.Upload{Id: name.ID.Wire(), Size: size, Checksum: uint32(c.blobs)}
		c.upload.Receipts = c.world.upload(c.machine, c.sites, name, size, c.upload.Checksum)
	}
	return saveRequest(ino, c.upload, &wire.Edit{Kind: wire.Edit_TRUNCATE}, &wire.Edit{Kind: wire.Edit_WRITE, Length: size})
}

func saveRequest(ino uint64, upload *wire.Upload, edits ...*wire.Edit) *wire.Request {
	save := &wire.Save{File: &wire.Ref{Ino: ino}, Uploads: []*wire.Upload{upload}, Edits: edits}
	return &wire.Request{Op: &wire.Request_Save{Save: save}}
}

func (c *client) read() {
	w := c.world
	w.after(w.between(0, 60*time.Millisecond), func() {
		writer := w.clients[w.random.IntN(len(w.clients))]
		saved, server := writer.saved, membership.ID(w.random.IntN(int(W)))
		// A real client may hear of a commit from any server that knows of it, before the primary does.
		if f, err := namespace.Inspect(w.referee.state, writer.ino()); err == nil {
			saved = max(saved, f.Attr.Size)
		}
		lookup := &wire.Lookup{Dir: &wire.Ref{Ino: wire.RootIno}, Names: [][]byte{writer.name}, Open: true}
		c.ask(server, &wire.Request{AllowStale: true, Op: &wire.Request_Lookup{Lookup: lookup}}, func(reply *wire.Reply) {
			w.referee.told(writer.name, reply)
			if errors.Is(reply.Failure.Err(), wire.WrongServer) {
				return // no answer; the real client asks another server
			}
			if !reply.Stale {
				w.nodes[server].lastCurrentRead = w.now
				w.referee.marked(server, reply)
			}
			size := reply.Attr.GetSize()
			if size > writer.sent || size < saved && !reply.Stale && !w.referee.forced {
				w.referee.failf("%s said that %s has %d bytes (stale: %v), when %d were saved and %d sent",
					names[server], writer.name, size, reply.Stale, saved, writer.sent)
			}
		})
		if !w.quiet {
			c.read()
		}
	})
}

// Saves returns how many saves have been confirmed to the clients at a site.
func (w *World) Saves(site int) (total uint64) {
	for _, c := range w.clients {
		if c.machine.Site() == site {
			total += c.saved
		}
	}
	return total
}
