package main

import (
	"fmt"
	"os"
	"strings"

	"github.com/vbauerster/mpb/v8"
	"github.com/vbauerster/mpb/v8/decor"
	"golang.org/x/term"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/base/human"
)

func isTerminal(f *os.File) bool { return term.IsTerminal(int(f.Fd())) }

// showWalk counts on a terminal the files that a walk has come to, until hide is called. A walk does not know how many are left.
func showWalk(c *client.Client) (hide func()) {
	before := c.Listed()
	return showProgress(func() (int64, int64) { return c.Listed() - before, 0 })
}

// showProgress is showWalk for any count of files. It draws a bar while it is told how many there are.
func showProgress(count func() (done, of int64)) (hide func()) {
	return showText(func() string { return progressText(count()) })
}

func showText(text func() string) (hide func()) {
	if !isTerminal(os.Stderr) {
		return func() {}
	}
	display := mpb.New(mpb.WithOutput(os.Stderr), mpb.WithWidth(1))
	spinner := display.AddSpinner(0, mpb.AppendDecorators(decor.Any(func(decor.Statistics) string { return text() })))
	return func() {
		spinner.Abort(true)
		display.Wait()
	}
}

func progressText(done, of int64) string {
	const width = 30
	if of == 0 {
		return human.Count(done, "file") + " so far"
	}
	of = max(of, done)
	return fmt.Sprintf("[%-*s] %d of %s", width, strings.Repeat("=", int(width*done/of)), done, human.Count(of, "file"))
}
