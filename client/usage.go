package client

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/twinfs/twinfs/internal/base/parallel"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// Usage is the size of a tree, measured as a [Quota] is, less deleted files.
type Usage struct {
	Bytes, Files int64
	Unreadable   int64 // directories whose contents are left out, for want of permission
}

// Usage measures a tree. Projects are answered from their counts, at once. The
// rest is walked, many directories at a time.
func (d *Dir) Usage(ctx context.Context, name string) (u Usage, err error) {
	defer d.describe(ctx, &err, "du", name)
	at, err := d.walk(ctx, name, true)
	if err != nil {
		return Usage{}, err
	}
	top, err := at.info(ctx, name)
	if err != nil {
		return Usage{}, err
	}
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	m := &measure{client: d.client, workers: parallel.New(), fail: fail, counted: map[uint64]bool{}}
	if top.IsDir() && !top.InSnapshot() {
		if err := m.addProjects(ctx, at.ref); err != nil {
			return Usage{}, err
		}
	}
	if m.add(top.attr) && top.IsDir() {
		m.contents(ctx, at.ref)
	}
	return m.sum, context.Cause(ctx)
}

// A measure is one call of Usage.
type measure struct {
	client  *Client
	workers *parallel.Group
	fail    context.CancelCauseFunc

	mu      sync.Mutex
	sum     Usage
	counted map[uint64]bool // projects, and files with several names
}

// addProjects adds nothing if their counts are incomplete, or beyond a token's scopes.
func (m *measure) addProjects(ctx context.Context, dir *wire.Ref) error {
	projects, err := m.client.quotas(ctx, wire.QuotaQuery_PROJECTS, dir)
	if errors.Is(err, wire.AccessDenied) || slices.ContainsFunc(projects, func(p Quota) bool { return p.Counting }) {
		return nil
	}
	for _, p := range projects {
		m.counted[p.ID] = true
		m.sum.Bytes += p.Bytes - p.DeletedBytes
		m.sum.Files += p.Files - p.DeletedFiles
	}
	return err
}

// add counts an inode, and reports whether it was new.
func (m *measure) add(a *wire.Attr) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.counted[a.Identity()] {
		return false
	}
	m.sum.Files++
	if !fileMode(a.Mode).IsDir() {
		m.sum.Bytes += int64(a.Stored)
		if a.Nlink > 1 {
			m.counted[a.Identity()] = true
		}
	}
	return true
}

func (m *measure) contents(ctx context.Context, dir *wire.Ref) {
	var children sync.WaitGroup
	defer children.Wait()
	for l := (listing{at: &place{Dir: Dir{client: m.client, ref: dir}}}); ; {
		child, err := l.next(ctx)
		switch {
		// A directory that may be read but not searched gives names, with no handle signatures.
		case errors.Is(err, wire.AccessDenied), child != nil && child.attr.Signature == 0:
			m.mu.Lock()
			m.sum.Unreadable++
			m.mu.Unlock()
			return
		case err != nil && (!errors.Is(err, wire.Gone) || dir.Snapshot != 0):
			m.fail(err)
			return
		case child == nil:
			return
		case m.add(child.attr) && child.IsDir():
			m.workers.Branch(&children, func() { m.contents(ctx, child.attr.Ref()) })
		}
	}
}
