package saves

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/test/gridtest"
)

// The creates reach the far site, which takes over. By the time that they are sent again and
// answered, another client has saved each file.
// The Go client replaces the file whole, so no tail of that may stay. A mount's truncation
// happens once, before or after the other's save, and is not repeated by the close.
func TestAMakerWhoseAnswerIsLateStillTruncates(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g, ctx := gridtest.Start(t), t.Context()
	north, south := g.Client(gridtest.North), g.Client(gridtest.South)
	opens := map[string]func(string) (io.WriteCloser, error){
		"client": func(name string) (io.WriteCloser, error) { return north.Create(ctx, name) },
		"mount":  func(name string) (io.WriteCloser, error) { return os.Create(g.Mount(gridtest.North) + "/" + name) },
	}
	if err := errors.Join(north.Mkdir(ctx, "a", 0o755), os.Mkdir(g.Mount(gridtest.North)+"/b", 0o755)); err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(g.Lab.Cut(ctx, gridtest.South, gridtest.North, true), g.Lab.Cut(ctx, gridtest.Witness, gridtest.North, true)); err != nil {
		t.Fatal(err)
	}
	var makers, rivals sync.WaitGroup
	var names []string
	for kind, open := range opens {
		for i := range 20 {
			name := fmt.Sprint(kind, i)
			names = append(names, name)
			makers.Go(func() {
				time.Sleep(time.Duration(i) * 100 * time.Millisecond)
				f, err := open(name)
				if err == nil {
					time.Sleep(20 * time.Millisecond)
					_, err = f.Write([]byte("short"))
					err = errors.Join(err, f.Close())
				}
				if err != nil {
					t.Error(err)
				}
			})
		}
	}
	time.Sleep(2200 * time.Millisecond)
	madeFirst := make([]bool, len(names))
	for i, name := range names {
		rivals.Go(func() {
			_, err := south.Stat(ctx, name)
			madeFirst[i] = err == nil
			if err := writeInPlace(ctx, south, name, []byte("a much longer save"), 0o644); err != nil {
				t.Error(err)
			}
		})
	}
	rivals.Wait()
	g.Heal()
	makers.Wait()
	for i, name := range names {
		want := []string{"short"}
		if strings.HasPrefix(name, "mount") && madeFirst[i] {
			want = []string{"shorth longer save"}
		} else if strings.HasPrefix(name, "mount") {
			want = append(want, "shorth longer save")
		}
		if data, err := north.ReadFile(ctx, name); !slices.Contains(want, string(data)) {
			t.Errorf("%s holds %q (%v)", name, data, err)
		}
	}
}

// A save that is answered late must not be given the version of a later one. Its writer
// would then replace, on that condition, what it had never seen.
func TestALateAnswerNamesTheVersionThatWasSaved(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g, ctx := gridtest.Start(t, "--mounts=0"), t.Context()
	north, south := g.Client(gridtest.North), g.Client(gridtest.South)
	const files = 10
	for i := range files / 2 {
		if err := north.WriteFile(ctx, fmt.Sprint(i), []byte("old"), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if err := errors.Join(g.Lab.Cut(ctx, gridtest.South, gridtest.North, true), g.Lab.Cut(ctx, gridtest.Witness, gridtest.North, true)); err != nil {
		t.Fatal(err)
	}
	var writers sync.WaitGroup
	var saved [files]*client.Info
	for i := range files {
		writers.Go(func() {
			var err error
			if saved[i], err = north.PutStat(ctx, fmt.Sprint(i), strings.NewReader("mine"), client.PutOptions{}); err != nil {
				t.Error(err)
			}
		})
	}
	time.Sleep(time.Second)
	for i := range files {
		if err := writeInPlace(ctx, south, fmt.Sprint(i), []byte("a rival's"), 0o644); err != nil {
			t.Error(err)
		}
	}
	g.Heal()
	if writers.Wait(); t.Failed() {
		return
	}
	for i, info := range saved {
		before, _ := south.ReadFile(ctx, fmt.Sprint(i))
		err := north.Put(ctx, fmt.Sprint(i), strings.NewReader("mine again"), client.PutOptions{IfVersion: info.Version()})
		if string(before) != "mine" && !errors.Is(err, client.ErrChanged) {
			t.Errorf("file %d: a save of 4 bytes was described as %v, of %d bytes; replacing %q on that condition gave %v", i, info.Version(), info.Size(), before, err)
		}
	}
}
