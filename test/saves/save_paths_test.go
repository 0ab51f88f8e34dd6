package saves

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/test/gridtest"
)

// A save's path depends on its size, on where its mount is, and on which site that prefers.
func TestASiteIsKilledInEachPathOfASave(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	for name, c := range map[string]struct{ victim, survivor, middling string }{
		gridtest.North:    {gridtest.North, gridtest.South, "false"},
		gridtest.South:    {gridtest.South, gridtest.North, "false"},
		"middling inline": {gridtest.North, gridtest.South, "true"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g, victim, survivor := gridtest.Start(t, "--centres=2", "--set=inline_middling="+c.middling), c.victim, c.survivor
			var saved sync.Map
			var begun, writers sync.WaitGroup
			var killed atomic.Bool
			for _, mount := range []string{gridtest.North, gridtest.South, gridtest.Centre, gridtest.Centre + "-2"} {
				for _, size := range []int{4 << 10, 200 << 10, 300 << 10, 3 << 20} {
					dir, root, data := fmt.Sprint(mount, "-", size), g.Mount(mount)+"/", noise(size+4096)
					succeed(t, os.Mkdir(root+dir, 0o755))
					begun.Add(1)
					writers.Go(func() {
						begin := sync.OnceFunc(begun.Done)
						defer begin()
						for n := 0; !killed.Load(); n++ {
							name, contents := fmt.Sprint(dir, "/", n), data[n%4096:][:size]
							if err := os.WriteFile(root+name, contents, 0o644); err != nil {
								t.Error(err)
								return
							}
							if saved.Store(name, contents); n == 2 {
								begin()
							}
						}
					})
				}
			}
			begun.Wait()
			g.Kill(victim)
			killed.Store(true)
			writers.Wait()
			reader := g.Client(survivor)
			for name, want := range saved.Range {
				if got, err := reader.ReadFile(t.Context(), name.(string)); err != nil || !bytes.Equal(got, want.([]byte)) {
					t.Errorf("%s was saved, and now has %d bytes: %v", name, len(got), err)
				}
			}
		})
	}
}

// Each of two centres' mounts has enough writers to watch the directory's names. Each file is looked for at once through the other.
func TestASiteIsKilledWhileCentresFillOneDirectory(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	const filesBefore, filesAfter = 30, 10
	g := gridtest.Start(t, "--mounts=0", "--centres=2")
	roots := []string{g.Mount(gridtest.Centre) + "/", g.Mount(gridtest.Centre+"-2") + "/"}
	succeed(t, os.Mkdir(roots[0]+"results", 0o755))
	var saved sync.Map
	var begun, writers sync.WaitGroup
	var killed atomic.Bool
	for writer := range 16 {
		begun.Add(1)
		writers.Go(func() {
			begin := sync.OnceFunc(begun.Done)
			defer begin()
			for n, after := 0, 0; after < filesAfter; n++ {
				name := fmt.Sprint("results/", writer, "-", n)
				err := os.WriteFile(roots[writer%2]+name, []byte(name), 0o644)
				if err == nil {
					_, err = os.Stat(roots[1-writer%2] + name)
				}
				if err != nil {
					t.Error(err)
					return
				}
				if saved.Store(name, nil); killed.Load() {
					after++
				} else if n == filesBefore {
					begin()
				}
			}
		})
	}
	begun.Wait()
	g.Kill(gridtest.North)
	killed.Store(true)
	writers.Wait()
	reader := g.Client(gridtest.South)
	for name := range saved.Range {
		if got, err := reader.ReadFile(t.Context(), name.(string)); err != nil || string(got) != name {
			t.Errorf("%s was saved, and now has %q: %v", name, got, err)
		}
	}
}

// Three programs run at a centre until they have outlived the primary's site. One saves and renames files in a tree that is
// written behind. One has threads that fsync one file. One closes a log with nothing written before each append, as a shell does.
func TestASiteIsKilledUnderWriteBehindSharedFsyncsAndEmptyCloses(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	const roundsBefore, roundsAfter, threads = 8, 3, 4
	g := gridtest.Start(t, "--mounts=0", "--centres=1", "--stores=2")
	root := g.Mount(gridtest.Centre) + "/"
	succeed(t, os.Mkdir(root+"behind", 0o755))
	succeed(t, syscall.Setxattr(root+"behind", wire.WriteBehindXattr, []byte("on"), 0))
	table, err := os.Create(root + "table")
	succeed(t, err)
	defer table.Close()
	row := func(n int) []byte { return fmt.Appendf(nil, "%7d\n", n) }
	appendToLog := func(line []byte) error {
		log, err := os.OpenFile(root+"log", os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
		if err != nil {
			return err
		}
		_, err = log.Write(line)
		return errors.Join(err, log.Close())
	}

	// A round returns the file that it has saved, and the number of its row in that file.
	type savedRow struct {
		file   string
		number int
	}
	rounds := []func(n int) (savedRow, error){
		func(n int) (savedRow, error) { // the second file's close makes the first one's new name safe
			name := fmt.Sprint("behind/", n)
			return savedRow{name + "/result", 0}, errors.Join(os.Mkdir(root+name, 0o755), os.WriteFile(root+name+"/new", row(0), 0o644),
				os.Rename(root+name+"/new", root+name+"/result"), os.WriteFile(root+name+"/done", row(0), 0o644))
		},
		func(n int) (savedRow, error) {
			return savedRow{"log", n}, errors.Join(appendToLog(nil), appendToLog(row(n)))
		},
	}
	for thread := range threads {
		rounds = append(rounds, func(n int) (savedRow, error) {
			number := n*threads + thread
			_, err := table.WriteAt(row(number), int64(number*len(row(0))))
			return savedRow{"table", number}, errors.Join(err, table.Sync())
		})
	}
	var saved sync.Map
	var begun, programs sync.WaitGroup
	var killed atomic.Bool
	for _, round := range rounds {
		begun.Add(1)
		programs.Go(func() {
			begin := sync.OnceFunc(begun.Done)
			defer begin()
			for n, after := 0, 0; after < roundsAfter; n++ {
				made, err := round(n)
				if err != nil {
					t.Error(err)
					return
				}
				if saved.Store(made, nil); killed.Load() {
					after++
				} else if n == roundsBefore {
					begin()
				}
			}
		})
	}
	begun.Wait()
	gridtest.Eventually(t, "a change that is written behind", func() error {
		if g.Metric(gridtest.Centre+"-mount", "twinfs_mount_written_behind_total") == 0 {
			return errors.New("all were strict")
		}
		return nil
	})
	g.Kill(gridtest.North)
	killed.Store(true)
	programs.Wait()
	reader, files := g.Client(gridtest.South), map[string][]byte{}
	for key := range saved.Range {
		made := key.(savedRow)
		if files[made.file] == nil {
			files[made.file], err = reader.ReadFile(t.Context(), made.file)
			succeed(t, err)
		}
		if got := files[made.file]; !bytes.HasPrefix(got[min(made.number*len(row(0)), len(got)):], row(made.number)) {
			t.Errorf("row %d of %s was saved, and is not there", made.number, made.file)
		}
	}
}
