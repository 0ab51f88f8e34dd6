package gridsim

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"path"
	"slices"
	"time"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/base/wait"
)

// revivedDir is a project in sideDir that keeps its trash and versions beyond the run.
const revivedDir = "revived"

// A revival confirms contents that were stored some time before, and sends none of their bytes.
type revival struct {
	name string
	// prepare stores the data, and returns the call that confirms it as the contents of a path.
	prepare func(ctx context.Context, c *client.Client, name string, data []byte) (confirm func() error, err error)
}

var revivals = []revival{
	{"trash", prepareTrashRestore},
	{"version", prepareVersionRestore},
	{"snapshot", prepareSnapshotRestore},
	{"upload", prepareJoin},
}

func (r *run) prepareRevivals(ctx context.Context) error {
	const keep = 1000 * time.Hour
	top := path.Join(sideDir, revivedDir)
	return errors.Join(r.library.Mkdir(ctx, top, 0o755), r.library.SetTrash(ctx, top, keep), r.library.KeepVersions(ctx, top, keep))
}

// revive is save for a brood of revivals.
func (c *canaries) revive(ctx context.Context, k *canary) error {
	began := time.Now()
	confirm, err := k.revival.prepare(ctx, oneOf(c.libraries...), path.Join(sideDir, k.name), slices.Concat(k.pieces[0], k.padding))
	if err != nil {
		return err
	}
	wait.Sleep(ctx, rand.N(k.keptOpen))
	asked := time.Now()
	if err = confirm(); err == nil && c.lastHarm.Before(began) {
		c.checkConfirmed(ctx, k, asked, asked)
	}
	return err
}

func prepareTrashRestore(ctx context.Context, c *client.Client, name string, data []byte) (func() error, error) {
	if err := c.WriteFile(ctx, name, data, 0o644); err != nil {
		return nil, err
	}
	return func() error {
		_, err := c.Restore(ctx, name, client.RestoreOptions{})
		return err
	}, c.Remove(ctx, name)
}

func prepareVersionRestore(ctx context.Context, c *client.Client, name string, data []byte) (func() error, error) {
	if err := c.WriteFile(ctx, name, data, 0o644); err != nil {
		return nil, err
	}
	return func() error {
		versions, err := c.EarlierVersions(ctx, name)
		i := slices.IndexFunc(versions, func(v client.Earlier) bool { return v.Size == int64(len(data)) })
		if i < 0 {
			return errors.Join(err, errors.New("the version is not listed"))
		}
		return c.RestoreEarlier(ctx, path.Join(path.Dir(name), versions[i].Label))
	}, c.Truncate(ctx, name, 0)
}

func prepareSnapshotRestore(ctx context.Context, c *client.Client, name string, data []byte) (func() error, error) {
	top, snapshot := path.Dir(name), path.Base(name)
	if err := c.WriteFile(ctx, name, data, 0o644); err != nil {
		return nil, err
	}
	if err := c.CreateSnapshot(ctx, top, snapshot, 0); err != nil {
		return nil, err
	}
	return func() error {
		_, err := c.RestoreSnapshot(ctx, name, snapshot)
		return err
	}, oneOf(func() error { return c.Remove(ctx, name) }, func() error { return c.Truncate(ctx, name, 0) })()
}

func prepareJoin(ctx context.Context, c *client.Client, name string, data []byte) (func() error, error) {
	id, err := c.BeginMultipart(ctx, name, []byte(name))
	if err != nil {
		return nil, err
	}
	upload, err := c.Multipart(ctx, id)
	if err != nil {
		return nil, err
	}
	return func() error {
		parts, err := upload.Open(ctx)
		if err != nil {
			return err
		}
		info, err := parts.Stat()
		if err = errors.Join(err, parts.Close()); err != nil {
			return err
		}
		whole := client.JoinOptions{Ranges: []client.Range{{Length: int64(len(data))}}, Of: info.Version(), As: client.NewFile{Mode: 0o644}}
		_, err = upload.Join(ctx, c.Dir, name, whole)
		return err
	}, upload.Append(ctx, bytes.NewReader(data))
}
