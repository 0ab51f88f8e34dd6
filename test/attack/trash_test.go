package attack

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"testing"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/test/gridtest"
)

// A bin is a project, with a trash, that anyone may write. In it Ada has deleted a
// private directory, whose file was kept from others by that directory's mode alone.
type bin struct {
	*target
	path                string
	admin, ada, mallory *client.Client
	dir, file           uint64
}

func (g *target) newBin(t *testing.T, mode fs.FileMode) *bin {
	b := &bin{target: g, path: strings.ReplaceAll(t.Name(), "/", "-"), admin: g.Client(gridtest.North),
		ada: g.ClientOf("ada", gridtest.North), mallory: g.ClientOf("mallory", gridtest.North)}
	ctx, ada := t.Context(), g.connect(t, "ada")
	succeed(t, errors.Join(b.admin.Mkdir(ctx, b.path, 0o755), b.admin.Chmod(ctx, b.path, mode)))
	g.Run("trash", "on", b.path)
	succeed(t, errors.Join(b.ada.Mkdir(ctx, b.path+"/private", 0o700), b.ada.WriteFile(ctx, b.path+"/private/file", secret, 0o644)))
	b.dir, b.file = ada.lookup(b.path+"/private").Ino, ada.lookup(b.path+"/private/file").Ino
	succeed(t, b.ada.RemoveAll(ctx, b.path+"/private"))
	return b
}

// hidden requires that Mallory finds the secret nowhere that she can go.
func (b *bin) hidden(t *testing.T) {
	t.Helper()
	tree := b.mallory.FS(t.Context())
	fs.WalkDir(tree, b.path, func(path string, _ fs.DirEntry, _ error) error {
		if data, _ := fs.ReadFile(tree, path); bytes.Equal(data, secret) {
			t.Errorf("Mallory has read the secret at %s", path)
		}
		return nil
	})
}

func TestTheTrashKeepsOthersOut(t *testing.T) {
	gridtest.Long(t)
	g := newTarget(t)
	for _, mode := range []fs.FileMode{0o777, fs.ModeSticky | 0o777} {
		t.Run(fmt.Sprint("by number ", mode), func(t *testing.T) { g.newBin(t, mode).rummage(t) })
		for _, trap := range []string{"directory", "link", "deleted directory"} {
			for _, path := range []string{"", "/private", "/private/file"} {
				t.Run(fmt.Sprint(trap, " ", mode, path), func(t *testing.T) { g.newBin(t, mode).lieInWait(t, trap, path) })
			}
		}
	}
	g.unharmed(t)
	g.Run("fsck", "--verify")
}

// rummage knows the numbers of what Ada deleted.
func (b *bin) rummage(t *testing.T) {
	for _, credential := range []string{"mallory", "harwell"} {
		m := b.connect(t, credential)
		top := m.lookup(b.path).Ref()
		for _, m.caller = range []*wire.Caller{m.caller, nil, {Uid: 0}, {Uid: 2001}} {
			for _, dir := range []*wire.Ref{root, top, {Ino: b.dir}} {
				reply, _ := m.do(&wire.TrashQuery{Dir: dir})
				for _, file := range reply.GetTrash().GetFiles() {
					if file.Attr.Uid == 2001 {
						t.Errorf("%s, as %v, lists %v", credential, m.caller, file)
					}
				}
			}
			for _, ino := range []uint64{b.file, b.dir} {
				for _, op := range []operation{
					&wire.TrashChange{Ino: ino, Dir: top, Name: []byte("mine")}, &wire.TrashChange{Ino: ino, Discard: true},
					&wire.Link{File: &wire.Ref{Ino: ino}, Dir: top, Name: []byte("mine")}, &wire.Open{File: &wire.Ref{Ino: ino}, Read: true},
					&wire.QuotaChange{Kind: wire.Quota_PROJECT, Dir: top, TrashNanos: new(int64(1))},
				} {
					if _, err := m.do(op); err == nil {
						t.Errorf("%s, as %v, got away with %T{%[3]v}", credential, m.caller, op)
					}
				}
			}
		}
	}
	_, err := b.ada.Restore(t.Context(), b.path+"/private", client.RestoreOptions{})
	if data, readErr := b.ada.ReadFile(t.Context(), b.path+"/private/file"); !bytes.Equal(data, secret) {
		t.Errorf("Ada did not get her file back: %v, %v", err, readErr)
	}
	b.hidden(t)
}

// lieInWait takes the name of Ada's directory before she, and then root, restore a path.
func (b *bin) lieInWait(t *testing.T, trap, path string) {
	ctx, private := t.Context(), b.path+"/private"
	switch trap {
	case "link":
		succeed(t, errors.Join(b.mallory.Mkdir(ctx, private+"-not", 0o777), b.mallory.Symlink(ctx, "private-not", private)))
	case "directory":
		succeed(t, b.mallory.Mkdir(ctx, private, 0o777))
	default:
		succeed(t, errors.Join(b.mallory.Mkdir(ctx, private, 0o777), b.mallory.Remove(ctx, private)))
	}
	for _, restorer := range []*client.Client{b.ada, b.admin} {
		restorer.Restore(ctx, b.path+path, client.RestoreOptions{}) // it may be refused
		b.hidden(t)
	}
}
