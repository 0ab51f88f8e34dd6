package posix

import (
	"bytes"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/twinfs/twinfs/test/gridtest"
)

// The kernel sends one write as two, and another machine's write may have the first saved before the second comes.
// What is saved is then a write that has got as far as a page's end. Once the writer has synced, it is whole.
func TestX1683AWriteThatTheKernelCutsIsSavedInOrder(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	const at, size = 107_332, 70_001
	g := gridtest.Start(t, "--stores=2", "--rtt=1ms", "--mounts=0")
	here, there, client := g.AddMount(gridtest.North, "--old-kernel"), g.AddMount(gridtest.South), g.Client(gridtest.South)
	save(t, here+"/f", filled(0, 500_000))
	writer, rival := open(t, here+"/f", os.O_RDWR), open(t, there+"/f", os.O_WRONLY)
	saved := func() []byte {
		all, err := client.ReadFile(t.Context(), "f")
		if err != nil {
			t.Error(err)
			return make([]byte, size)
		}
		return all[at : at+size]
	}
	var busy sync.WaitGroup
	until := time.Now().Add(2 * time.Second)
	repeat := func(step func() error) {
		busy.Go(func() {
			for time.Now().Before(until) && !t.Failed() {
				if err := step(); err != nil {
					t.Error(err)
				}
			}
		})
	}
	repeat(func() error {
		_, err := rival.WriteAt([]byte("x"), 0)
		time.Sleep(time.Millisecond)
		return err
	})
	repeat(func() error {
		got, first := saved(), os.Getpagesize()-at%os.Getpagesize()
		lags := got[0]-got[first] == 1
		return expect(bytes.Count(got[:first], got[:1]) == first && bytes.Count(got[first:], got[first:first+1]) == size-first && (lags || got[0] == got[first]), true)
	})
	var fill byte
	repeat(func() error {
		fill++
		data := bytes.Repeat([]byte{fill}, size)
		if _, err := writer.WriteAt(data, at); err != nil || fill%8 != 0 {
			return err
		}
		if err := writer.Sync(); err != nil {
			return err
		}
		return expect(bytes.Equal(saved(), data), true)
	})
	busy.Wait()
}
