package test

import (
	"fmt"
	"io"
	"os"
	"sync"
	"testing"

	"github.com/twinfs/twinfs/test/gridtest"
)

func TestX1087AReaderWhoFollowsALogOfTwoMachinesGetsWhatItEndsUpHolding(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g := gridtest.Start(t, "--stores=2", "--rtt=1ms")
	here, there := g.Mount(gridtest.North), g.Mount(gridtest.South)
	shell(t, there, "echo start > log")
	job, err := os.OpenFile(here+"/log", os.O_WRONLY|os.O_APPEND, 0)
	succeed(t, err)
	tail, err := os.Open(here + "/log")
	succeed(t, err)
	defer tail.Close()
	var seen []byte
	follow := func() {
		more, err := io.ReadAll(tail)
		succeed(t, err)
		seen = append(seen, more...)
	}
	for step := range 3 {
		_, err := fmt.Fprintln(job, "step", step)
		succeed(t, err)
		before := len(seen)
		if follow(); len(seen) == before {
			t.Error("an append on the same mount was not seen")
		}
		shell(t, there, "echo the other job >> log")
		follow()
	}
	var busy sync.WaitGroup
	busy.Go(func() {
		for step := range 5000 {
			if _, err := fmt.Fprintln(job, "quick step", step); err != nil {
				t.Error(err)
			}
		}
	})
	for range 20 {
		more := make([]byte, 1<<20)
		n, _ := tail.Read(more)
		seen = append(seen, more[:n]...)
		shell(t, there, "echo the other job >> log")
	}
	busy.Wait()
	succeed(t, job.Close())
	follow()
	follow()
	if whole := fileText(t, there+"/log"); string(seen) != whole {
		t.Errorf("it read %d bytes, %.90q, and the log has %d, %.90q", len(seen), seen, len(whole), whole)
	}
}
