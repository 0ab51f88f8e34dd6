package main

import (
	"os"

	"github.com/vbauerster/mpb/v8"
	"github.com/vbauerster/mpb/v8/decor"
	"golang.org/x/term"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/base/human"
)

func isTerminal(f *os.File) bool { return term.IsTerminal(int(f.Fd())) }

// showWalk counts on a terminal the files that a walk has come to, until hide is called. A walk does not know how many are left.
func showWalk(c *client.Client) (hide func()) {
	if !isTerminal(os.Stderr) {
		return func() {}
	}
	before, display := c.Listed(), mpb.New(mpb.WithOutput(os.Stderr), mpb.WithWidth(1))
	spinner := display.AddSpinner(0, mpb.AppendDecorators(decor.Any(func(decor.Statistics) string {
		return human.Count(c.Listed()-before, "file") + " so far"
	})))
	return func() {
		spinner.Abort(true)
		display.Wait()
	}
}
