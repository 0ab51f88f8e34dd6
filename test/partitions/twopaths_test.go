package partitions

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	gofs "github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/testing/knownbug"
	"github.com/twinfs/twinfs/test/gridtest"
)

// A linkGate is a symbolic link outside the grid, at which the kernel is held the first time that it
// follows it. That fixes where a heal falls among the look-ups of one system call.
type linkGate struct {
	gofs.Inode
	target        string
	once          sync.Once
	reached, open chan struct{}
}

func (g *linkGate) Readlink(context.Context) ([]byte, syscall.Errno) {
	g.once.Do(func() { close(g.reached) })
	<-g.open
	return []byte(g.target), 0
}

// newLinkGate returns the link's path, a channel that is closed once the kernel is held there, and what lets it go on.
func newLinkGate(t *testing.T, target string) (path string, reached <-chan struct{}, open func()) {
	dir, root := t.TempDir(), new(gofs.Inode)
	gate := &linkGate{target: target, reached: make(chan struct{}), open: make(chan struct{})}
	server, err := gofs.Mount(dir, root, &gofs.Options{
		MountOptions: fuse.MountOptions{DirectMount: true},
		OnAdd: func(ctx context.Context) {
			root.AddChild("gate", root.NewPersistentInode(ctx, gate, gofs.StableAttr{Mode: unix.S_IFLNK}), false)
		},
	})
	succeed(t, err)
	open = sync.OnceFunc(func() { close(gate.open) })
	t.Cleanup(func() { open(); _ = server.Unmount() })
	return filepath.Join(dir, "gate"), gate.reached, open
}

func awaitFlaggedAnswer(t *testing.T, mount string) {
	gridtest.Eventually(t, "a flagged answer", func() error {
		value := make([]byte, 8)
		if n, err := unix.Getxattr(mount, "user.twinfs.stale", value); err != nil || string(value[:n]) != "1" {
			return fmt.Errorf("it was not flagged (%v)", err)
		}
		return nil
	})
}

// A rename follows two paths. The first is answered, flagged, at a site that is cut off. The cut heals,
// and the second comes to the same directory by its new name. The first is still in doubt.
func TestR1ARenameWhosePathsStraddleAHealMovesTheFileThatHasTheName(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g, ctx := gridtest.Start(t), t.Context()
	north, mount := g.Client(gridtest.North), g.Mount(gridtest.South)
	// In each story the north does `mv incoming batch1; mkdir incoming`, and saves a new incoming/f.
	// Only then does the south begin to move incoming/f.
	stories := []struct{ name, to string }{
		{"control", "other/f"},
		{"same-name", "batch1/f"},
		{"other-name", "batch1/g"},
	}
	for _, s := range stories {
		succeed(t, errors.Join(north.Mkdir(ctx, s.name, 0o755), north.Mkdir(ctx, s.name+"/incoming", 0o755), north.Mkdir(ctx, s.name+"/other", 0o755),
			north.WriteFile(ctx, s.name+"/incoming/f", []byte("first"), 0o644)))
	}
	g.Cut(gridtest.South, gridtest.North)
	g.Cut(gridtest.South, gridtest.Witness)
	for _, s := range stories {
		succeed(t, errors.Join(north.Rename(ctx, s.name+"/incoming", s.name+"/batch1"), north.Mkdir(ctx, s.name+"/incoming", 0o755),
			north.WriteFile(ctx, s.name+"/incoming/f", []byte("second"), 0o644)))
	}
	results, opens := make([]chan error, len(stories)), make([]func(), len(stories))
	awaitFlaggedAnswer(t, mount)
	var held sync.WaitGroup
	for i, s := range stories {
		gate, reached, open := newLinkGate(t, mount)
		results[i], opens[i] = make(chan error, 1), open
		go func() { results[i] <- unix.Rename(mount+"/"+s.name+"/incoming/f", gate+"/"+s.name+"/"+s.to) }()
		held.Go(func() {
			select {
			case <-reached:
			case <-time.After(time.Second): // a mount may rightly make the first path wait for current answers
			}
		})
	}
	held.Wait()
	g.Heal()
	g.WaitHealthy()
	gridtest.Eventually(t, "the south to write", func() error { return os.WriteFile(mount+"/probe", nil, 0o644) })
	for i, s := range stories {
		t.Run(s.name, func(t *testing.T) {
			opens[i]()
			err := <-results[i]
			t.Logf("the rename gave %v", err)
			want := map[string]string{"incoming/f": "second", "batch1/f": "first", "batch1/g": "", "other/f": ""}
			if err == nil {
				want["incoming/f"], want[s.to] = "", "second"
			}
			for name, contents := range want {
				if data, _ := north.ReadFile(ctx, s.name+"/"+name); string(data) != contents {
					t.Errorf("moving incoming/f to %s gave %v, and %s holds %q, not %q", s.to, err, name, data, contents)
				}
			}
		})
	}
}

// Both paths of a rename are answered, flagged, at a site that is cut off, and lead to one directory.
// The cut heals while the rename waits for a primary. Each path must then be followed again.
func TestR2ARenameThatOutlastsACutFollowsBothItsPathsAgain(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g, ctx := gridtest.Start(t), t.Context()
	north, mount := g.Client(gridtest.North), g.Mount(gridtest.South)
	stories := []struct{ name, to string }{
		{"control", "other/best"},
		{"same-directory", "run1/best"},
	}
	for _, s := range stories {
		for _, dir := range []string{"", "/run1", "/run2", "/other"} {
			succeed(t, north.Mkdir(ctx, s.name+dir, 0o755))
		}
		succeed(t, errors.Join(north.Symlink(ctx, "run1", s.name+"/latest"),
			north.WriteFile(ctx, s.name+"/run1/f", []byte("first"), 0o644), north.WriteFile(ctx, s.name+"/run2/f", []byte("second"), 0o644)))
	}
	g.Cut(gridtest.South, gridtest.North)
	g.Cut(gridtest.South, gridtest.Witness)
	for _, s := range stories {
		succeed(t, errors.Join(north.Remove(ctx, s.name+"/latest"), north.Symlink(ctx, "run2", s.name+"/latest")))
	}
	results := make([]chan error, len(stories))
	for i, s := range stories {
		results[i] = make(chan error, 1)
		go func() { results[i] <- unix.Rename(mount+"/"+s.name+"/latest/f", mount+"/"+s.name+"/"+s.to) }()
	}
	// Heal once look-ups are answered from the south's own state, and before changes give up.
	awaitFlaggedAnswer(t, mount)
	time.Sleep(500 * time.Millisecond)
	g.Heal()
	for i, s := range stories {
		t.Run(s.name, func(t *testing.T) {
			err := <-results[i]
			t.Logf("the rename gave %v", err)
			want := map[string]string{"run1/f": "first", "run2/f": "second", s.to: ""}
			if err == nil {
				want["run2/f"], want[s.to] = "", "second"
			}
			for name, contents := range want {
				if data, _ := north.ReadFile(ctx, s.name+"/"+name); string(data) != contents {
					t.Errorf("moving latest/f to %s gave %v, and %s holds %q, not %q", s.to, err, name, data, contents)
				}
			}
		})
	}
}

// The kernel ends a rename by itself, with success, if both names lead to one file. So at a site that is
// cut off, flagged look-ups alone can make one succeed that did nothing, and had something to do.
func TestR3ARenameAtACutOffSiteDoesNotSucceedOnFlaggedLookUps(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g, ctx := gridtest.Start(t), t.Context()
	north, mount := g.Client(gridtest.North), g.Mount(gridtest.South)
	for _, dir := range []string{"run1", "run2", "other"} {
		succeed(t, errors.Join(north.Mkdir(ctx, dir, 0o755), north.WriteFile(ctx, dir+"/f", []byte(dir), 0o644)))
	}
	succeed(t, north.Symlink(ctx, "run1", "latest"))
	g.Cut(gridtest.South, gridtest.North)
	g.Cut(gridtest.South, gridtest.Witness)
	succeed(t, errors.Join(north.Remove(ctx, "latest"), north.Symlink(ctx, "run2", "latest")))
	awaitFlaggedAnswer(t, mount)
	for _, s := range []struct{ name, to string }{{"control", "other/f"}, {"same-file", "run1/f"}} {
		t.Run(s.name, func(t *testing.T) {
			if err := unix.Rename(mount+"/latest/f", mount+"/"+s.to); !errors.Is(err, unix.EROFS) {
				data, _ := north.ReadFile(ctx, s.to)
				t.Errorf("moving latest/f, which is run2/f, to %s gave %v, not EROFS, and that holds %q", s.to, err, data)
			}
		})
	}
	g.Heal()
}

// The history that test/oracle met, with no gate. A mkdir that waits for a primary holds the parent's lock
// in the kernel. A name that the kernel knows is asked for without that lock, and is answered at once, flagged.
// One that it does not know waits for the mkdir, and so for the heal.
func TestR4ARenameOfAFileThatIsGoneFailsThoughAHealOvertakesIt(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g, ctx := gridtest.Start(t), t.Context()
	north, northMount, mount := g.Client(gridtest.North), g.Mount(gridtest.North), g.AddMount(gridtest.South, "--old-kernel")
	tops := []string{"control", "behind-a-mkdir"}
	for _, top := range tops {
		succeed(t, errors.Join(north.Mkdir(ctx, top, 0o755), north.Mkdir(ctx, top+"/a", 0o755), north.Mkdir(ctx, top+"/b", 0o755),
			north.WriteFile(ctx, top+"/b/file", []byte("precious"), 0o644), unix.Stat(mount+"/"+top+"/b", new(unix.Stat_t))))
	}
	g.Cut(gridtest.South, gridtest.North)
	g.Cut(gridtest.South, gridtest.Witness)
	for _, top := range tops {
		exchange := func(a, b string) error {
			return unix.Renameat2(unix.AT_FDCWD, filepath.Join(northMount, top, a), unix.AT_FDCWD, filepath.Join(northMount, top, b), unix.RENAME_EXCHANGE)
		}
		succeed(t, errors.Join(exchange("a", "b"), north.Mkdir(ctx, top+"/spare", 0o755), exchange("spare", "b")))
	}
	awaitFlaggedAnswer(t, mount)
	var busy sync.WaitGroup
	defer busy.Wait()
	busy.Go(func() { _ = os.Mkdir(mount+"/behind-a-mkdir/unrelated", 0o755) })
	time.Sleep(250 * time.Millisecond)
	results := make([]chan error, len(tops))
	for i, top := range tops {
		results[i] = make(chan error, 1)
		go func() { results[i] <- unix.Rename(mount+"/"+top+"/b/file", mount+"/"+top+"/a/file") }()
	}
	time.Sleep(250 * time.Millisecond)
	g.Heal()
	for i, top := range tops {
		t.Run(top, func(t *testing.T) {
			if err := <-results[i]; !errors.Is(err, unix.ENOENT) && !errors.Is(err, unix.EROFS) {
				t.Errorf("moving b/file, which was gone before the call began, gave %v", err)
			}
		})
	}
}

// An exchange and a link follow two paths too.
func TestR3NoExchangeOrLinkRestsOnAFlaggedLookUp(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g, ctx := gridtest.Start(t), t.Context()
	north, mount := g.Client(gridtest.North), g.Mount(gridtest.South)
	moveLatestDuringACut(t, g, north, mount)
	from, to := mount+"/latest/f", mount+"/run1/f"
	if err := unix.Renameat2(unix.AT_FDCWD, from, unix.AT_FDCWD, to, unix.RENAME_EXCHANGE); !errors.Is(err, unix.EROFS) {
		t.Errorf("exchanging latest/f, which is run2/f, with run1/f gave %v, not EROFS", err)
	}
	succeed(t, north.Remove(ctx, "run1/f"))
	if err := unix.Link(from, to); !errors.Is(err, unix.EROFS) {
		t.Errorf("linking latest/f to run1/f, which is free, gave %v, not EROFS", err)
	}
	g.Heal()
}

// moveLatestDuringACut cuts the south off, and then points the link "latest" from run1 to run2. Each has a
// file f that holds its name. It returns once the mount flags its answers.
func moveLatestDuringACut(t *testing.T, g *gridtest.Grid, north *client.Client, mount string) {
	ctx := t.Context()
	for _, dir := range []string{"run1", "run2"} {
		succeed(t, errors.Join(north.Mkdir(ctx, dir, 0o755), north.WriteFile(ctx, dir+"/f", []byte(dir), 0o644)))
	}
	succeed(t, north.Symlink(ctx, "run1", "latest"))
	g.Cut(gridtest.South, gridtest.North)
	g.Cut(gridtest.South, gridtest.Witness)
	succeed(t, errors.Join(north.Remove(ctx, "latest"), north.Symlink(ctx, "run2", "latest")))
	awaitFlaggedAnswer(t, mount)
}

// A mount in a container cannot see that its caller is in a rename, so it gives both paths flagged answers.
func TestR2ARenameThatTheMountCannotSeeFollowsBothItsPathsAgain(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g, north, mount := gridtest.StartWithMountInContainer(t)
	moveLatestDuringACut(t, g, north, mount)
	// The second path is held at its start, so the heal falls after the first has been followed.
	gate, reached, open := newLinkGate(t, mount+"/run1")
	result := make(chan error, 1)
	go func() { result <- unix.Rename(mount+"/latest/f", gate+"/best") }()
	select {
	case <-reached:
	case err := <-result:
		t.Fatalf("the rename gave %v before it had followed its paths", err)
	}
	g.Heal()
	gridtest.Eventually(t, "the south to write", func() error { return os.WriteFile(mount+"/probe", nil, 0o644) })
	open()
	succeed(t, <-result)
	if data, _ := north.ReadFile(t.Context(), "run1/best"); string(data) != "run2" {
		t.Errorf("latest/f was run2/f, but moving it moved the file that holds %q", data)
	}
}

// As in R3, but the mount cannot tell these look-ups from those of a read, and hears nothing after them. The kernel
// ends the rename by itself, as it would have just before the cut.
func TestX190ARenameThatTheMountCannotSeeChangesNothingOnFlaggedLookUps(t *testing.T) {
	gridtest.Long(t)
	if err := renameUnseenDuringACut(t); !errors.Is(err, unix.EROFS) {
		succeed(t, err)
	}
}

func TestX190ARenameThatTheMountCannotSeeIsRefusedInACut(t *testing.T) {
	knownbug.Open(t, "X190")
	gridtest.Long(t)
	if err := renameUnseenDuringACut(t); !errors.Is(err, unix.EROFS) {
		t.Errorf("a rename that moved nothing gave %v", err)
	}
}

// renameUnseenDuringACut checks that nothing moves, and returns what the rename gave.
func renameUnseenDuringACut(t *testing.T) error {
	t.Parallel()
	g, north, mount := gridtest.StartWithMountInContainer(t)
	moveLatestDuringACut(t, g, north, mount)
	if data, err := os.ReadFile(mount + "/run1/f"); string(data) != "run1" {
		t.Errorf("reading at the cut-off site gave %q, %v", data, err)
	}
	renaming := unix.Rename(mount+"/latest/f", mount+"/run1/f")
	g.Heal()
	for _, dir := range []string{"run1", "run2"} {
		if data, err := north.ReadFile(t.Context(), dir+"/f"); string(data) != dir {
			t.Errorf("%s/f has %q, %v", dir, data, err)
		}
	}
	return renaming
}

func TestX190CallersOutsideTheMountsPIDNamespaceAreRefused(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g, north, _ := gridtest.StartWithMountInContainer(t)
	succeed(t, north.WriteFile(t.Context(), "f", []byte("f"), 0o644))
	mount := g.AddMountWith(&syscall.SysProcAttr{Cloneflags: unix.CLONE_NEWPID}, gridtest.South, "--allow-unseen=false")
	_, reading := os.ReadFile(mount + "/f")
	_, listing := os.ReadDir(mount)
	for call, err := range map[string]error{
		"a read": reading, "a listing": listing, "a rename": unix.Rename(mount+"/f", mount+"/g"),
		"mkdir": unix.Mkdir(mount+"/d", 0o755), "chmod": unix.Chmod(mount, 0o700),
	} {
		if !errors.Is(err, unix.EACCES) {
			t.Errorf("%s gave %v", call, err)
		}
	}
	succeed(t, errors.Join(unix.Stat(mount, new(unix.Stat_t)), unix.Statfs(mount, new(unix.Statfs_t)))) // for df and umount
}
