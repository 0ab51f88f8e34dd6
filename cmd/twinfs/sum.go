package main

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io"
	"math"
	"os"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/base/parallel"
	"github.com/twinfs/twinfs/internal/client/agent"
)

func init() { register(groupFiles, sumCommand) }

// sumsAhead is how many files are read at once, or are waiting for their turn to be printed.
const sumsAhead = 128

func sumCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "sum PATH...",
		Short: "Print files' SHA-256 sums, as sha256sum does",
		Long: `Print files' SHA-256 sums, in the form that "sha256sum -c" reads. It reads every
byte, of many files at a time, and each sum is of one generation.

With -r it lists a tree's regular files in order of name, and follows no symbolic
link in it. It goes on past a file that it cannot read, and then fails.
Paths are the grid's, or those on a mount, whose users need no credential.`,
		Example: "  twinfs sum -r results >SHA256SUMS\n  twinfs sum -r --relative twinfs:/ada/run7 | (cd /lustre/run7 && sha256sum -c)",
		Args:    argCount(1, -1),
	}
	var m manifest
	recursiveFlag(cmd, &m.recursive, "take directories and all that is in them")
	relative := cmd.Flags().Bool("relative", false, "print paths from the directory that is given")
	asJSON := cmd.Flags().Bool("json", false, "print each file as a line of JSON")
	a.fileCommand(cmd, func(ctx context.Context, c *client.Client, written []string) error {
		starts, refusals, err := a.gridPaths(ctx, written, followsLink, true)
		if err != nil {
			return err
		}
		out := a.newPrinter(ctx, cmd, c, format{json: *asJSON})
		if info, err := os.Stdout.Stat(); err == nil && info.Mode().IsRegular() {
			m.output = info
			defer showWalk(c)()
		}
		ctx, stop := context.WithCancel(ctx)
		defer stop()
		m.lines = make(chan chan sumLine, sumsAhead)
		go func() {
			defer close(m.lines)
			for i, found := range parallel.Ordered(len(starts), sumsAhead, func(i int) (found statted) {
				if found.err = refusals[i]; found.err == nil {
					found.info, found.err = c.Stat(ctx, gridPath(starts[i]))
				}
				return found
			}) {
				if m.fail(found.err); found.err != nil {
					continue
				}
				label := written[i]
				if agent.From(ctx) == nil || onGrid(label) {
					label = a.shown(gridPath(label))
				}
				m.fail(m.addStart(ctx, c, gridPath(starts[i]), found.info, label, *relative))
			}
		}()
		for next := range m.lines {
			if line := <-next; err == nil && line.err != nil {
				out.note(line.err)
			} else if err == nil {
				if err = line.print(out); err != nil {
					stop()
				}
			}
		}
		return cmp.Or(err, out.finish())
	})
	return deferBrokenPipe(a.orOnMount(cmd, a.agentOfCopy))
}

// A manifest is one run of sum.
type manifest struct {
	recursive bool
	output    os.FileInfo       // nil unless standard output is a file
	lines     chan chan sumLine // in the order in which they are to be printed
}

type sumLine struct {
	Path       string `json:"path"`
	SHA256     string `json:"sha256"`
	Size       int64  `json:"size"`
	Generation uint64 `json:"generation"`
	Stale      bool   `json:"stale"`
	err        error
}

var sumEscapes = strings.NewReplacer(`\`, `\\`, "\n", `\n`, "\r", `\r`)

// print starts a line with a backslash if its path has escapes, as sha256sum does.
func (l sumLine) print(p *printer) error {
	if p.as.json {
		return writeJSON(p.out, l)
	}
	mark, escaped := "", sumEscapes.Replace(l.Path)
	if escaped != l.Path {
		mark = `\`
	}
	_, err := fmt.Fprintf(p.out, "%s%s  %s\n", mark, l.SHA256, escaped)
	return err
}

func (m *manifest) queue(work func() sumLine) {
	line := make(chan sumLine, 1)
	m.lines <- line
	go func() { line <- work() }()
}

func (m *manifest) fail(err error) {
	if err != nil {
		m.queue(func() sumLine { return sumLine{err: err} })
	}
}

func (m *manifest) addStart(ctx context.Context, c *client.Client, name string, info *client.Info, label string, relative bool) error {
	switch {
	case !info.IsDir():
		if relative {
			label = "./" + info.Name()
		}
		m.addFile(label, func() (*client.File, error) { return c.Open(ctx, name) })
		return nil
	case !m.recursive:
		return fmt.Errorf("%s is a directory; give -r to take all that is in it", label)
	case relative:
		label = "."
	}
	dir, err := c.OpenDir(ctx, name)
	if err != nil {
		return err
	}
	dir, stop := dir.ListingAhead(ctx, math.MaxInt)
	defer stop()
	return m.addTree(ctx, dir, strings.TrimRight(label, "/"))
}

func (m *manifest) addTree(ctx context.Context, dir *client.Dir, label string) error {
	for info, err := range dir.ReadDir(ctx, ".") {
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		switch entry, label := dir.Entry(info), label+"/"+info.Name(); {
		case info.IsDir():
			below, err := entry.Dir(ctx)
			if err == nil {
				err = m.addTree(ctx, below, label)
			}
			m.fail(err)
		case info.Mode().IsRegular() && !m.isOutput(ctx, info):
			m.addFile(label, func() (*client.File, error) { return entry.Open(ctx) })
		}
	}
	return nil
}

// isOutput reports whether a file is the manifest itself, whose sum could never be right.
func (m *manifest) isOutput(ctx context.Context, info *client.Info) bool {
	through := agent.From(ctx)
	if m.output == nil || through == nil {
		return false
	}
	var top syscall.Stat_t
	output := m.output.Sys().(*syscall.Stat_t)
	return output.Ino == info.ShownInode() && syscall.Stat(through.Mount.Dir, &top) == nil && top.Dev == output.Dev
}

func (m *manifest) addFile(label string, open func() (*client.File, error)) {
	m.queue(func() sumLine {
		f, err := open()
		if err != nil {
			return sumLine{err: err}
		}
		defer f.Close()
		hash := sha256.New()
		if _, err := io.CopyBuffer(hash, f, make([]byte, 128<<10)); err != nil {
			return sumLine{err: err}
		}
		info, err := f.Stat()
		if err != nil {
			return sumLine{err: err}
		}
		return sumLine{Path: label, SHA256: hex.EncodeToString(hash.Sum(nil)), Size: info.Size(), Generation: info.Generation(), Stale: info.Stale()}
	})
}
