package figures

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"math"
	"os"
	"os/exec"
	"strings"
	"time"

	"github.com/twinfs/twinfs/internal/base/wait"
)

// A trial is one run of an experiment. It keeps its first error, and after that runs and
// records nothing, so an experiment can be written as a plain list of steps.
type trial struct {
	*Rig
	ctx     context.Context
	figures []Figure
	err     error
}

func (t *trial) check(err error) { t.err = cmp.Or(t.err, err, t.ctx.Err()) }

func (t *trial) record(which, name string, value float64) {
	if t.err == nil {
		t.figures = append(t.figures, Figure{which, name, math.Round(value*100) / 100})
		fmt.Fprintf(t.Progress, "  %s: %s: %.2f\n", which, name, value)
	}
}

// scale returns how much of a load to make.
func (t *trial) scale(amount int) int {
	if t.Quick {
		return max(amount/10, 1)
	}
	return amount
}

func (t *trial) sleep(d time.Duration) {
	if t.err == nil {
		wait.Sleep(t.ctx, d)
		t.check(nil)
	}
}

// await returns how long it was until something had happened.
func (t *trial) await(what string, happened func() bool) time.Duration {
	const poll, patience = 100 * time.Millisecond, 30 * time.Minute
	began := time.Now()
	for t.err == nil && !happened() {
		if t.sleep(poll); time.Since(began) > patience {
			t.check(fmt.Errorf("waited %v for %s", patience, what))
		}
	}
	return time.Since(began)
}

// timed returns how long some work took.
func timed(work func()) time.Duration {
	began := time.Now()
	work()
	return time.Since(began)
}

func ms(d time.Duration) float64 { return d.Seconds() * 1000 }

// start starts a program. The function that it returns waits for that, and gives its output.
func (t *trial) start(words ...string) (finish func() []byte) {
	var output, complaints bytes.Buffer
	cmd := exec.CommandContext(t.ctx, words[0], words[1:]...)
	cmd.Stdout, cmd.Stderr = &output, &complaints
	cmd.Env = append(os.Environ(), "TWINFS_SITE=", "TWINFS_CREDENTIAL=")
	if t.err == nil {
		t.check(cmd.Start())
	}
	return func() []byte {
		if cmd.Process == nil {
			return nil
		}
		if err := cmd.Wait(); err != nil {
			why := cmp.Or(strings.TrimSpace(complaints.String()), output.String()) // go test complains in its output
			t.check(fmt.Errorf("%s: %w: %s", strings.Join(words, " "), err, why))
		}
		return output.Bytes()
	}
}

func (t *trial) exec(words ...string) []byte { return t.start(words...)() }

func (t *trial) decode(output []byte, into any) {
	if t.err == nil {
		t.check(json.Unmarshal(output, into))
	}
}

// tempDir makes a folder that other users can enter, as some loads need.
func (t *trial) tempDir(under string) string {
	dir, err := os.MkdirTemp(under, "twinfs-figures-")
	t.check(cmp.Or(err, os.Chmod(dir, 0o755)))
	return dir
}

func flag(name string, value any) string { return fmt.Sprint("--", name, "=", value) }
