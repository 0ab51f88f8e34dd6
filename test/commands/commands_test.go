package commands

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/internal/testing/bench"
	"github.com/twinfs/twinfs/test/gridtest"
)

func TestFileCommands(t *testing.T) {
	t.Parallel()
	g := gridtest.Start(t, "--mounts=0", "--rtt=2ms")
	t.Run("a killed copy leaves only whole files, and is finished by another", func(t *testing.T) {
		gridtest.Long(t)
		killAndResumeCopy(t, g)
	})
	testscript.Run(t, testscript.Params{Dir: "testdata/commands", Setup: func(env *testscript.Env) error {
		env.Setenv("PATH", filepath.Dir(gridtest.Binary(t)))
		env.Setenv("TWINFS_CONFIG", g.ConfigPath())
		env.Setenv("GORACE", "atexit_sleep_ms=0")
		return nil
	}})
}

func killAndResumeCopy(t *testing.T, g *gridtest.Grid) {
	const files = 1200
	source := t.TempDir()
	contents := func(name string) string { return strings.Repeat(name, 500) }
	for i := range files {
		name := fmt.Sprintf("%04d", i)
		if err := os.WriteFile(filepath.Join(source, name), []byte(contents(name)), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	first := g.Command("cp", "-rv", source, "twinfs:/killed")
	output, err := first.StdoutPipe()
	if err = errors.Join(err, first.Start()); err != nil {
		t.Fatal(err)
	}
	for lines := bufio.NewScanner(output); lines.Scan() && !strings.HasPrefix(lines.Text(), "copy"); {
	}
	first.Process.Kill()
	first.Wait()

	far := g.Client(gridtest.South).FS(t.Context())
	countWhole := func() int {
		names, err := fs.Glob(far, "killed/*")
		if err != nil {
			t.Fatal(err)
		}
		for _, name := range names {
			if got, err := fs.ReadFile(far, name); err != nil || string(got) != contents(filepath.Base(name)) {
				t.Fatalf("%s is not whole: %d bytes, %v", name, len(got), err)
			}
		}
		return len(names)
	}
	arrived := countWhole()
	summary, err := g.Try("cp", "-r", "--json", source, "twinfs:/killed")
	var totals struct{ Unchanged int }
	if err = errors.Join(err, json.Unmarshal([]byte(summary), &totals)); err != nil {
		t.Fatal(err)
	}
	if now := countWhole(); now != files || totals.Unchanged < arrived {
		t.Errorf("%d files had arrived, %d were skipped, and %d of %d are there now", arrived, totals.Unchanged, now, files)
	}
}

func TestCommandsFlagOrRefuseAnswersAtACutOffSite(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g := gridtest.Start(t, "--mounts=0", "--rtt=2ms")
	north, south := g.Client(gridtest.North), g.Client(gridtest.South)
	if err := north.WriteFile(t.Context(), "/f", []byte("old"), 0o644); err != nil {
		t.Fatal(err)
	}
	g.Cut(gridtest.South, gridtest.Witness)
	g.Cut(gridtest.North, gridtest.South)
	g.WaitFor("single-site mode", func(r *status.Report) bool { return r.Mode == status.SingleSite })
	if err := writeInPlace(t.Context(), north, "/f", []byte("new"), 0o644); err != nil {
		t.Fatal(err)
	}
	wantPhrases(t, g.Run("status", "--site=southmere"), "single-site", "southmere is running, but cut off from northgate")

	if _, err := south.Stat(t.Context(), "/none"); !errors.Is(err, fs.ErrNotExist) || !errors.Is(err, client.ErrStale) {
		t.Errorf("a missing name gives %v, want that flagged as stale", err)
	}
	// These run together, as each may first wait to see whether a failover ends.
	for command, phrases := range map[string][]string{
		"cat /f":                {"old", "possibly stale"},
		"stat --json /f":        {`"stale":true`},
		"cat --stale=refuse /f": {"might be stale", "exit status 1"},
		"mkdir /d":              {"read-only", "twinfs status", "exit status 1"},
	} {
		cmd := g.Command(append(strings.Fields(command), "--site=southmere")...)
		t.Run(command, func(t *testing.T) {
			t.Parallel()
			output, err := cmd.CombinedOutput()
			wantPhrases(t, fmt.Sprint(string(output), err), phrases...)
		})
	}
}

func TestOperatorMovesTheLeaseAndAcceptsALossOnlyByName(t *testing.T) {
	t.Parallel()
	g := gridtest.Start(t, "--mounts=0", "--rtt=2ms")
	g.Run("mkdir", "/shared")
	wantPhrases(t, g.Run("switchover", gridtest.South), "southmere holds the lease")
	g.WaitHealthy()

	g.Kill(gridtest.North)
	g.WaitFor("single-site mode", func(r *status.Report) bool { return r.Mode == status.SingleSite })
	g.Run("mkdir", "/lost", "--site=southmere")
	g.Kill(gridtest.South)
	g.Start(gridtest.North)
	g.WaitFor("advice to promote", func(r *status.Report) bool {
		return strings.Contains(strings.Join(r.ToDo, " "), "twinfs promote northgate --lose southmere")
	})

	loss, err := g.Try("promote", gridtest.North)
	wantPhrases(t, fmt.Sprint(loss, err), "gives up every change that only southmere has", "add --lose southmere")
	if r := g.Status(); r.Mode != status.ReadOnly {
		t.Fatalf("the grid is %s though no loss was accepted", r.Mode)
	}
	wantPhrases(t, g.Run("promote", gridtest.North, "--lose", gridtest.South), "northgate holds the lease")
	g.Run("mkdir", "/after")
	if got := g.Run("ls"); got != "after\nshared\n" {
		t.Errorf("the root holds %q", got)
	}
}

func TestBenchFindsTheMountsAndLeavesNothing(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g := gridtest.Start(t, "--rtt=2ms")
	var result bench.Result
	if err := json.Unmarshal([]byte(g.Run("bench", "--json", "--files=200", "--dirs=4", "--census", "--size=64KiB")), &result); err != nil {
		t.Fatal(err)
	}
	if !strings.HasPrefix(result.Folder, g.Mount(gridtest.North)) || result.Latencies["read"].Count != 200 {
		t.Errorf("the result is %+v", result)
	}
	if left := g.Run("ls"); left != "" {
		t.Errorf("it left %q", left)
	}
}
