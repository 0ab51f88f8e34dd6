package upgrades

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/admin/provision/ports"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/test/gridtest"
)

// Each release fills a grid and loses power, so that this build has journals to replay too.
func TestTheDisksOfEveryReleaseOpenWhole(t *testing.T) {
	t.Parallel()
	gridtest.Long(t)
	for _, r := range gridtest.Releases(t) {
		t.Run(r.Version, func(t *testing.T) {
			t.Parallel()
			g, released := gridtest.New(t), r.Build(t)
			g.Program = released
			g.Up()
			filled := fillWithEverything(t, g)
			if protocol, _ := strconv.Atoi(r.Protocol); protocol >= 8 {
				filled.addFormsOfProtocol8()
			}
			g.Stop()
			g.Up()
			filled.write("last", 100<<10)
			filled.attrs = filled.describe()
			g.Crash()

			g.Program = ""
			g.Up()
			filled.check()
			g.WaitHealthy()
			g.Run("finish-upgrade", "--force") // the mounts that lost power may only be cut off, for all that the grid knows
			for _, n := range g.Config().Nodes {
				gridtest.Eventually(t, n.Name+"'s disk to be marked", func() error { return isMarked(g, n.Name) })
			}
			g.Stop()

			if r.Protocol != strconv.Itoa(wire.NewestProtocol) {
				g.Program = released
				wantEveryDiskRefused(t, g)
			}
			g.Program = ""
			g.Up()
			filled.check()
			filled.use()
		})
	}
}

// wantEveryDiskRefused runs each node of a stopped grid. The lab has given up its ports, which other grids may have taken.
func wantEveryDiskRefused(t *testing.T, g *gridtest.Grid) {
	var reserved ports.Set
	defer reserved.Release()
	grid := g.Config()
	for i := range grid.Nodes {
		for _, address := range []*string{&grid.Nodes[i].Address, &grid.Nodes[i].Metrics} {
			if *address != "" && !reserved.Keep(*address) {
				var err error
				*address, err = reserved.Any()
				succeed(t, err)
			}
		}
	}
	succeed(t, grid.Save())
	for _, n := range grid.Nodes {
		if output, err := g.Try(n.Role, n.Name); err == nil || !strings.Contains(err.Error(), "run the version that wrote it") {
			t.Errorf("the release's %s gave %q and %v", n.Name, output, err)
		}
	}
}

func TestTheLastReleaseReadsAllThatIsWrittenBeforeAnUpgradeIsFinished(t *testing.T) {
	u := startUpgrade(t)
	u.Stop()
	u.Up()
	filled := fillWithEverything(t, u.Grid)
	u.Stop()
	u.Program = u.release
	u.Up()
	filled.check()
	filled.use()
}

// isMarked fails unless a node's disk says that the old protocol is retired.
func isMarked(g *gridtest.Grid, node string) error {
	stamp, err := os.ReadFile(filepath.Join(g.Disk(node), config.StampFile))
	if err == nil && !bytes.HasPrefix(stamp, []byte("twinfs disk 6\n")) {
		err = fmt.Errorf("its stamp is %q", stamp)
	}
	return err
}

// A filling is a tree that has something of every kind that a grid stores.
type filling struct {
	t     *testing.T
	g     *gridtest.Grid
	files map[string][]byte
	attrs map[string]string // as the build that made the tree showed them

	hasProtocol8 bool
}

const (
	sparseSize = 1 << 40
	savesKept  = 3 // of the file with versions
)

var sparseOffsets = []int64{0, 5 << 30, sparseSize - 4096}

func (f *filling) path(name string) string {
	return filepath.Join(f.g.Mount(gridtest.North), "all", name)
}

func (f *filling) write(name string, size int) {
	f.files[name] = gridtest.ContentsOf(name, size)
	succeed(f.t, os.WriteFile(f.path(name), f.files[name], 0o644))
}

func (f *filling) writeAt(name string, data []byte, offset int64) {
	file, err := os.OpenFile(f.path(name), os.O_WRONLY|os.O_CREATE, 0o644)
	succeed(f.t, err)
	_, err = file.WriteAt(data, offset)
	succeed(f.t, errors.Join(err, file.Close()))
}

func fillWithEverything(t *testing.T, g *gridtest.Grid) *filling {
	gridtest.Need(t, "setfacl")
	f := &filling{t: t, g: g, files: map[string][]byte{}}
	for _, dir := range []string{"dir/deeper", "versions", "trash/tree"} {
		succeed(t, os.MkdirAll(f.path(dir), 0o755))
	}
	g.Run("user", "add", "ada", "--home", "/ada")
	g.Run("quota", "set", "user", "ada", "--bytes", "2TiB")
	g.Run("quota", "set", "project", "/all/dir", "--bytes", "3GiB")
	g.Run("versions", "on", "/all/versions", "--keep", "24h")
	g.Run("trash", "on", "/all/trash", "--keep", "24h")

	for _, size := range append([]int{40 << 20}, gridtest.SampleSizes...) {
		f.write("dir/size-"+strconv.Itoa(size), size)
	}
	f.write("pieces", 2<<20)
	for i := range 100 { // more extents than the first page of a layout has
		at := int64(i) * 20_000
		copy(f.files["pieces"][at:], "edited")
		f.writeAt("pieces", []byte("edited"), at)
	}
	for _, at := range sparseOffsets {
		f.writeAt("sparse", gridtest.ContentsOf(fmt.Sprint(at), 4096), at)
	}

	f.write("dir/deeper/linked", 5000)
	f.files["dir/link"] = f.files["dir/deeper/linked"]
	succeed(t, os.Link(f.path("dir/deeper/linked"), f.path("dir/link")))
	succeed(t, os.Symlink("deeper/linked", f.path("dir/symlink")))
	succeed(t, unix.Mkfifo(f.path("dir/fifo"), 0o640))
	succeed(t, unix.Setxattr(f.path("dir/link"), "user.note", gridtest.ContentsOf("note", 3000), 0))
	succeed(t, os.Chmod(f.path("dir/deeper"), 0o750|fs.ModeSetgid))
	gridtest.RunTool(t, "", "setfacl", "-m", "u:1003:rw,g:1004:r", f.path("dir/link"))
	gridtest.RunTool(t, "", "setfacl", "-m", "d:g:1004:rwx,u:1003:rx", f.path("dir/deeper"))

	for i := range savesKept {
		f.writeAt("versions/f", gridtest.ContentsOf(strconv.Itoa(i), 300<<10), 0)
	}
	f.files["versions/f"] = gridtest.ContentsOf(strconv.Itoa(savesKept-1), 300<<10)
	succeed(t, os.WriteFile(f.path("trash/tree/f"), gridtest.ContentsOf("trashed", 300<<10), 0o644))
	succeed(t, os.RemoveAll(f.path("trash/tree")))
	f.attrs = f.describe()
	return f
}

// describe returns all that stat, readlink and getxattr show of each file, but for its number.
func (f *filling) describe() map[string]string {
	attrs := map[string]string{}
	root := filepath.Join(f.g.Mount(gridtest.South), "all")
	succeed(f.t, filepath.WalkDir(root, func(path string, _ fs.DirEntry, err error) error {
		var s syscall.Stat_t
		if err = errors.Join(err, syscall.Lstat(path, &s)); err != nil {
			return err
		}
		target, _ := os.Readlink(path) // most are not links
		text := fmt.Sprint(s.Mode, s.Uid, s.Gid, s.Nlink, s.Size, s.Blocks, s.Mtim, s.Ctim, target)
		for _, name := range []string{"user.note", "system.posix_acl_access", "system.posix_acl_default"} {
			value := make([]byte, 4096)
			n, _ := unix.Lgetxattr(path, name, value) // most have none
			text += fmt.Sprintf(" %x", value[:max(n, 0)])
		}
		attrs[strings.TrimPrefix(path, root)] = text
		return nil
	}))
	return attrs
}

// check reads it all at the other site, and changes nothing.
func (f *filling) check() {
	t, root := f.t, filepath.Join(f.g.Mount(gridtest.South), "all")
	if got := f.describe(); !maps.Equal(got, f.attrs) {
		t.Errorf("the attributes are\n%v\nand were\n%v", got, f.attrs)
	}
	for name, want := range f.files {
		if got, err := os.ReadFile(filepath.Join(root, name)); err != nil || !bytes.Equal(got, want) {
			t.Errorf("%s was read as %d bytes, which are not those saved (%v)", name, len(got), err)
		}
	}
	sparse, err := os.Open(filepath.Join(root, "sparse"))
	succeed(t, err)
	defer sparse.Close()
	for _, at := range sparseOffsets {
		got := make([]byte, 4096)
		if _, err := sparse.ReadAt(got, at); err != nil || !bytes.Equal(got, gridtest.ContentsOf(fmt.Sprint(at), 4096)) {
			t.Errorf("the sparse file has other bytes at %d (%v)", at, err)
		}
	}
	if at, err := sparse.Seek(4096, unix.SEEK_DATA); err != nil || at != sparseOffsets[1] {
		t.Errorf("the sparse file's first hole ends at %d (%v)", at, err)
	}
	wantPhrases(t, f.g.Run("quota"), "ada", "2.0 TiB", "/all/dir", "3.0 GiB")
	wantPhrases(t, f.g.Run("trash", "list", "/all/trash"), "/all/trash/tree")
	if f.hasProtocol8 {
		f.checkFormsOfProtocol8()
	}
	f.g.Run("fsck", "--verify")
}

// use brings back what is in the trash and each earlier version, and changes an old file.
func (f *filling) use() {
	t, ctx, c := f.t, f.t.Context(), f.g.Client(gridtest.South)
	wantFile := func(name string, want []byte) {
		t.Helper()
		if got, err := os.ReadFile(f.path(name)); err != nil || !bytes.Equal(got, want) {
			t.Errorf("%s was read as %d bytes, which are not those saved (%v)", name, len(got), err)
		}
	}
	f.g.Run("trash", "restore", "/all/trash/tree")
	wantFile("trash/tree/f", gridtest.ContentsOf("trashed", 300<<10))

	versions, err := c.EarlierVersions(ctx, "/all/versions/f")
	if err != nil || len(versions) != savesKept-1 {
		t.Fatalf("the earlier versions are %v (%v)", versions, err)
	}
	for i, v := range versions {
		succeed(t, c.RestoreEarlier(ctx, "/all/versions/"+v.Label))
		wantFile("versions/f", gridtest.ContentsOf(strconv.Itoa(savesKept-2-i), 300<<10)) // the newest comes first
	}

	f.writeAt("dir/link", []byte("more"), 5000)
	wantFile("dir/deeper/linked", append(f.files["dir/link"], "more"...))
	f.g.Run("fsck", "--verify")
}
