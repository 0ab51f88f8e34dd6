package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/spf13/cobra"

	"github.com/twinfs/twinfs/internal/base/human"
	"github.com/twinfs/twinfs/internal/client/agent"
)

func init() { register(groupFiles, warmCommand) }

const (
	warmedAtOnce = 32
	warmBuffer   = 1 << 20
)

func warmCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "warm PATH...",
		Short: "Fetch files or trees into the cache of their mount, or pin them at the centre",
		Long: `Fetch files or trees into the cache of the mount that they are on, so that a job's
first reads are quick. It needs no credential. Symbolic links inside a tree are not followed.
The mount keeps only as much as its --cache-memory or --cache-dir holds.

With --centre, the centre's relays fetch them instead, and keep them on their disks for
all its mounts. That is a pin. It has the contents as they are now: a file that changes
is read from the sites again. Run the command again to take in changes, to keep it for
longer, or to finish one that was interrupted. Each user may pin only so much.`,
		Example: "  twinfs warm /grid/ada/inputs\n  twinfs warm --json . /grid/software/python\n" +
			"  twinfs warm --centre --keep 3d /grid/ada/images\n  twinfs warm --list\n  twinfs warm --release /grid/ada/images",
	}
	p, flags := &pinner{app: a}, cmd.Flags()
	flags.BoolVar(&p.json, "json", false, "print the totals, or each pin, as a line of JSON")
	flags.BoolVar(&p.centre, "centre", false, "pin them in the centre's relays")
	flags.StringVar(&p.keep, "keep", "1d", "for how long")
	flags.BoolVar(&p.list, "list", false, "show your pins; root sees everyone's")
	flags.BoolVar(&p.release, "release", false, "end your pins of these paths; root ends everyone's")
	cmd.Args = p.checkArgs
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if p.isAsked() {
			return p.run(cmd, args)
		}
		tops := make([]string, len(args))
		for i, arg := range args {
			var err error
			if onGrid(arg) {
				return fmt.Errorf("%s names no mount whose cache to warm; write its path on a mount, or give --centre", human.Printable(arg))
			} else if tops[i], err = filepath.EvalSymlinks(arg); err != nil {
				return err
			}
			if _, _, found := agent.Locate(arg); !found {
				return fmt.Errorf("%s is not on a mount of the grid, so it has no cache to warm; see `twinfs mount`", human.Printable(arg))
			}
		}
		w := &warming{warn: func(err error) { cmd.PrintErrf("%s: %s\n", cmd.CommandPath(), human.Printable(err.Error())) }}
		hide := showText(func() string { return human.Bytes(w.bytes.Load()) + " in " + progressText(w.files.Load(), 0) })
		err := w.run(cmd.Context(), tops)
		hide()
		switch files, bytes := w.files.Load(), w.bytes.Load(); {
		case err != nil:
		case p.json:
			err = writeJSON(cmd.OutOrStdout(), map[string]any{"files": files, "bytes": bytes, "unreadable": w.failed})
		default:
			_, err = fmt.Fprintf(cmd.OutOrStdout(), "read %s in %s\n", human.Bytes(bytes), human.Count(files, "file"))
		}
		if err == nil && w.failed > 0 {
			return fmt.Errorf("%s could not be read; the rest were", human.Count(w.failed, "path"))
		}
		return err
	}
	return cmd
}

// A warming reads files through the kernel, and so with just the rights that the job will have.
type warming struct {
	files, bytes atomic.Int64

	mu     sync.Mutex
	warn   func(error)
	failed int64
}

func (w *warming) run(ctx context.Context, tops []string) (err error) {
	names := make(chan string)
	var readers sync.WaitGroup
	defer readers.Wait()
	defer close(names)
	for range warmedAtOnce {
		readers.Go(func() {
			buffer := make([]byte, warmBuffer)
			for name := range names {
				w.note(w.read(ctx, name, buffer))
			}
		})
	}
	for _, top := range tops {
		_ = filepath.WalkDir(top, func(name string, entry fs.DirEntry, err error) error { // it fails only as ctx does
			if w.note(err); err == nil && entry.Type().IsRegular() {
				names <- name
			}
			return ctx.Err()
		})
	}
	return ctx.Err()
}

func (w *warming) read(ctx context.Context, name string, buffer []byte) error {
	f, err := os.Open(name)
	if err != nil {
		return err
	}
	defer f.Close()
	for ctx.Err() == nil {
		n, err := f.Read(buffer)
		if w.bytes.Add(int64(n)); errors.Is(err, io.EOF) {
			w.files.Add(1)
			return nil
		} else if err != nil {
			return err
		}
	}
	return ctx.Err()
}

func (w *warming) note(err error) {
	if err != nil {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.failed++
		w.warn(err)
	}
}
