package client

import (
	"context"
	"io"
	"iter"
	"strconv"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// A Multipart is a file that is uploaded in parts, by any number of the user's clients at
// once. It has no name until Join, but it outlives its clients, and counts against quotas. If
// nothing is added to it for a week, it is deleted. Once it has ended, its methods fail with
// syscall.ESTALE.
type Multipart struct {
	ID    uint64
	Begun time.Time
	Label []byte

	file *Entry
}

func (c *Client) multipart(m *wire.Multipart, stale bool) *Multipart {
	info := &Info{name: "(upload " + strconv.FormatUint(m.Attr.GetIno(), 16) + ")", attr: m.Attr, stale: stale}
	return &Multipart{ID: info.Inode(), Begun: time.Unix(0, m.Begun), Label: m.Label, file: c.Entry(info)}
}

// BeginMultipart begins an upload that is meant for a plain path below d, whose directories need
// not exist yet. The caller must be allowed to make files in d. The label, which must not be
// empty, is for the caller's own use.
func (d *Dir) BeginMultipart(ctx context.Context, name string, label []byte) (id uint64, err error) {
	defer d.describe(ctx, &err, "upload", name)
	if len(label) == 0 {
		return 0, wire.Errorf(wire.Invalid, "an upload needs a label")
	}
	dir, err := d.toChange().openDir(ctx, ".")
	if err != nil {
		return 0, err
	}
	create := &wire.Create{Dir: dir.ref, Name: []byte(name), Exclusive: true, Multipart: label}
	reply, err := d.client.do(ctx, &wire.Request{Op: &wire.Request_Create{Create: create}})
	return reply.GetAttr().GetIno(), err
}

// Multipart finds one of the caller's unfinished uploads, or fails with syscall.ESTALE.
func (c *Client) Multipart(ctx context.Context, id uint64) (m *Multipart, err error) {
	defer c.describe(ctx, &err, "find upload", strconv.FormatUint(id, 16))
	reply, err := c.do(ctx, &wire.Request{Op: &wire.Request_MultipartQuery{MultipartQuery: &wire.MultipartQuery{Only: id}}})
	switch {
	case err != nil:
		return nil, err
	case id == 0 || len(reply.Multiparts) == 0 || reply.Multiparts[0].Label == nil:
		return nil, flagged(wire.Gone, reply.Stale)
	}
	return c.multipart(reply.Multiparts[0], reply.Stale), nil
}

// Multiparts lists the caller's unfinished uploads. An error is the last thing yielded.
func (c *Client) Multiparts(ctx context.Context) iter.Seq2[*Multipart, error] {
	return func(yield func(*Multipart, error) bool) {
		for after, more := uint64(0), true; more; {
			reply, err := c.do(ctx, &wire.Request{Op: &wire.Request_MultipartQuery{MultipartQuery: &wire.MultipartQuery{After: after}}})
			if err != nil {
				c.describe(ctx, &err, "list uploads", "/")
				yield(nil, err)
				return
			}
			for _, m := range reply.Multiparts {
				after = m.Attr.GetIno()
				// One with no label is beyond a token's scopes.
				if m.Label != nil && !yield(c.multipart(m, reply.Stale), nil) {
					return
				}
			}
			more = reply.More
		}
	}
}

// Append adds all that r yields to the end of the upload, in one piece, and makes it safe. An error from
// r, or the end of ctx, adds nothing, unless the error is ErrUnknownOutcome.
func (m *Multipart) Append(ctx context.Context, r io.Reader) (err error) {
	defer m.file.describe(ctx, &err, "save")
	c := m.file.at.client
	put, err := c.engine.AppendWhole(ctx, c.caller, m.file.at.ref)
	if err != nil {
		return err
	}
	defer put.Abort()
	if err := fill(ctx, ownPut{put}, r); err != nil {
		return err
	}
	put.Expect = &wire.Expect{Ino: m.ID, Multipart: true} // a late part must not change the finished file
	_, err = put.Commit(ctx)
	return saveOutcome(ctx, err)
}

// Open opens what has been appended so far.
func (m *Multipart) Open(ctx context.Context) (*File, error) { return m.file.Open(ctx) }

// A Range is some of a file's bytes.
type Range struct{ Offset, Length int64 }

// JoinOptions say what a Multipart is to become.
type JoinOptions struct {
	// Ranges are the contents, in order. They must not overlap.
	Ranges []Range
	// Of is the version of the upload, as Open showed it, that the ranges are of. If a part has been
	// added since, Join fails with ErrChanged.
	Of Version
	// Of As, only Mode, Umask, Replace and Xattrs are used.
	As NewFile
	// IfVersion, unless zero, makes Join fail with ErrChanged if the name does not have that version.
	IfVersion Version
}

// Join ends the upload, and gives the file a name, in one step that copies nothing.
func (m *Multipart) Join(ctx context.Context, d *Dir, name string, o JoinOptions) (info *Info, err error) {
	defer d.describe(ctx, &err, "save", name)
	dir, last, err := d.fileEntry(ctx, name, false)
	switch {
	case err != nil:
		return nil, err
	case o.Of.stale:
		return nil, flagged(wire.Changed, true)
	}
	join := &wire.Join{Generation: o.Of.Generation, As: o.As.request()}
	join.As.Recoverable = dir.recoverable
	for _, r := range o.Ranges {
		join.Ranges = append(join.Ranges, &wire.Join_Range{Offset: uint64(r.Offset), Length: uint64(r.Length)})
	}
	link := &wire.Link{File: m.file.at.ref, Dir: dir.ref, Name: last, Join: join}
	reply, err := d.client.do(ctx, &wire.Request{Expect: o.IfVersion.expectedAt(dir, last), Op: &wire.Request_Link{Link: link}})
	if err != nil {
		return nil, err
	}
	return &Info{name: string(last), attr: reply.Attr, sites: d.client.siteNames(wire.Sites(reply.Layout.GetSites()))}, nil
}

// Abort ends the upload, and deletes its parts.
func (m *Multipart) Abort(ctx context.Context) (err error) {
	defer m.file.describe(ctx, &err, "abort")
	_, err = m.file.at.client.do(ctx, &wire.Request{Op: &wire.Request_AbortMultipart{AbortMultipart: &wire.AbortMultipart{Ino: m.ID}}})
	return err
}
