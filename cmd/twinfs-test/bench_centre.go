package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/base/procs"
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/testing/lab"
)

// A centreJob is many machines of one centre that do the same thing at the same moment, on a grid of their own.
type centreJob struct {
	relays, machines int

	grid  *config.Grid
	admin *client.Client // at a site
	state *lab.State
}

// A machineWork is what one of a job's machines does.
type machineWork func(ctx context.Context) error

// command completes a command that times the work which prepare returns.
func (j *centreJob) command(a *app, cmd *cobra.Command, mounts bool, prepare func(context.Context) ([]machineWork, error)) *cobra.Command {
	cmd.Args = cobra.NoArgs
	cmd.Flags().IntVar(&j.relays, "relays", 4, "relays at the centre; with 0, each machine reads from the stores")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if j.machines < 1 {
			return errors.New("it needs at least one client or mount")
		}
		dir, err := os.MkdirTemp("", "twinfs-centre-")
		if err != nil {
			return err
		}
		defer os.RemoveAll(dir)
		flags := []string{"--mounts=0", "--centres=1", fmt.Sprint("--relays=", j.relays)}
		if mounts {
			flags[1] = fmt.Sprint("--centres=", j.machines)
		}
		stop, err := a.startGrid(dir, flags...)
		if err != nil {
			return err
		}
		defer stop()
		return j.run(cmd.Context(), dir, prepare, cmd.OutOrStdout())
	}
	return cmd
}

func (j *centreJob) run(ctx context.Context, dir string, prepare func(context.Context) ([]machineWork, error), out io.Writer) (err error) {
	if j.grid, err = config.Load(filepath.Join(dir, config.FileName)); err != nil {
		return err
	}
	if j.state, err = lab.Control(dir).State(ctx); err != nil {
		return err
	}
	if j.admin, err = client.Dial(ctx, j.grid.Path(), client.Options{Credential: j.grid.Credential(config.Admin)}); err != nil {
		return err
	}
	defer j.admin.Close()
	works, err := prepare(ctx)
	if err != nil {
		return err
	}
	before, err := j.sentToCentre(ctx)
	if err != nil {
		return err
	}
	group, working := errgroup.WithContext(ctx)
	began := time.Now()
	for _, work := range works {
		group.Go(func() error { return work(working) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	took := time.Since(began)
	after, err := j.sentToCentre(ctx)
	if err == nil {
		_, err = fmt.Fprintf(out, "%d machines and %d relays: %.1f s, and the sites sent %.1f MiB\n", j.machines, j.relays, took.Seconds(), float64(after-before)/(1<<20))
	}
	return err
}

// sentToCentre returns all that the link has carried to the centre, from stores and metadata servers alike.
func (j *centreJob) sentToCentre(ctx context.Context) (sent uint64, err error) {
	state, err := lab.Control(j.grid.Dir).State(ctx)
	if err != nil {
		return 0, err
	}
	for _, path := range state.Paths {
		if path.To == lab.Centre {
			sent += path.Bytes
		}
	}
	return sent, nil
}

func benchHotFileCommand(a *app) *cobra.Command {
	j, size := new(centreJob), config.SizeFlag(200<<20)
	cmd := &cobra.Command{
		Use:     "hot-file",
		Short:   "Time a centre's clients as they all read one file, and check every byte",
		Example: "  twinfs-test bench hot-file --clients 50 --relays 2",
	}
	cmd.Flags().IntVar(&j.machines, "clients", 1000, "Go clients, each with its own connections and cache")
	cmd.Flags().Var(&size, "size", "the file's")
	return j.command(a, cmd, false, func(ctx context.Context) (works []machineWork, err error) {
		contents := make([]byte, size)
		rand.Read(contents)
		err = j.admin.WriteFile(ctx, "hot", contents, 0o644)
		for i := 0; i < j.machines && err == nil; i++ {
			var dialer *transport.Dialer
			dialer, err = transport.NewDialer(j.grid, j.grid.Credential(config.Admin), j.grid.Sites[i%2])
			works = append(works, func(ctx context.Context) error { return readHotFile(ctx, dialer, "hot", contents) })
		}
		return works, err
	})
}

func benchReadersCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:     "readers PATH LOCAL-COPY",
		Short:   "Be one machine's share of hot-file, on a grid that is running",
		Example: "  twinfs-test bench readers /hot input --credential harwell --at $start",
		Args:    cobra.ExactArgs(2),
	}
	clients := cmd.Flags().Uint16("clients", 100, "Go clients, each with its own connections and cache")
	at := cmd.Flags().Int64("at", 0, "when to start, in `seconds` since 1970 (default: at once)")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		procs.WidenDescriptors()
		contents, err := os.ReadFile(args[1])
		if err != nil {
			return err
		}
		began, count := time.Now(), int(*clients)
		switch {
		case count == 0:
			return errors.New("it needs at least one client")
		case *at != 0 && *at <= began.Unix():
			return errors.New("the time of --at has passed; give a later one")
		case *at != 0:
			began = time.Unix(*at, 0)
		}
		wait.Sleep(cmd.Context(), time.Until(began))
		used, took, failures := procs.ProcessorTime(), make([]float64, count), make([]error, count)
		var readers sync.WaitGroup
		for i := range count {
			readers.Go(func() {
				var dialer *transport.Dialer
				if dialer, failures[i] = a.dialer(); failures[i] == nil {
					failures[i] = readHotFile(cmd.Context(), dialer, args[0], contents)
				}
				took[i] = time.Since(began).Seconds()
			})
		}
		readers.Wait()
		if failures = slices.DeleteFunc(failures, func(err error) bool { return err == nil }); len(failures) > 0 {
			return fmt.Errorf("%d of %d clients failed; the first: %w", len(failures), count, failures[0])
		}
		slices.Sort(took)
		_, err = fmt.Fprintf(cmd.OutOrStdout(), "%d clients: half after %.1f s, 90%% after %.1f, the last after %.1f; they used %.1f s of processor\n",
			count, took[(count-1)/2], took[(count-1)*9/10], took[count-1], (procs.ProcessorTime() - used).Seconds())
		return err
	}
	return cmd
}

func readHotFile(ctx context.Context, dialer *transport.Dialer, path string, want []byte) error {
	dialer.Place = lab.Centre
	c, err := client.Dial(transport.WithDialer(ctx, dialer), "", client.Options{Cache: client.NewCache(16 << 20)})
	if err != nil {
		return err
	}
	defer c.Close()
	f, err := c.Open(ctx, path)
	if err != nil {
		return err
	}
	defer f.Close()
	for buffer := make([]byte, 1<<20); len(want) > 0; want = want[len(buffer):] {
		buffer = buffer[:min(len(buffer), len(want))]
		if _, err := io.ReadFull(f, buffer); err != nil {
			return err
		}
		if !bytes.HasPrefix(want, buffer) {
			return fmt.Errorf("a client read wrong bytes, %d before the end", len(want))
		}
	}
	return nil
}

// pythonProgram imports much of the standard library, and checks that it came from the mount.
const pythonProgram = `import argparse, asyncio, concurrent.futures, csv, ctypes, dataclasses, decimal, email.message, http.client
import json, logging, multiprocessing, pathlib, random, statistics, subprocess, tarfile, unittest, xml.dom.minidom, zipfile, os
assert json.__file__.startswith(os.environ["PYTHONHOME"]), json.__file__`

func benchPythonCommand(a *app) *cobra.Command {
	j := new(centreJob)
	cmd := &cobra.Command{
		Use:     "python",
		Short:   "Time a centre's mounts as they all start Python, with its library on the grid",
		Example: "  twinfs-test bench python --mounts 10 --relays 2",
	}
	cmd.Flags().IntVar(&j.machines, "mounts", 100, "mounts, each with an empty cache")
	return j.command(a, cmd, true, func(ctx context.Context) (works []machineWork, err error) {
		if err := j.installPython(ctx); err != nil {
			return nil, err
		}
		for _, p := range j.state.Processes {
			if p.MountPoint != "" {
				works = append(works, func(ctx context.Context) error { return startPython(ctx, p.MountPoint) })
			}
		}
		if len(works) == 0 {
			return nil, errors.New("FUSE does not work here")
		}
		return works, nil
	})
}

// installPython copies this machine's standard library to the grid, but for its tests and added packages.
func (j *centreJob) installPython(ctx context.Context) error {
	output, err := exec.CommandContext(ctx, "python3", "-c", "import os; print(os.path.dirname(os.__file__))").Output()
	if err != nil {
		return fmt.Errorf("it needs python3: %w", err)
	}
	library := strings.TrimSpace(string(output))
	var copies errgroup.Group
	copies.SetLimit(64)
	err = filepath.WalkDir(library, func(path string, entry os.DirEntry, err error) error {
		to := strings.TrimPrefix(path, filepath.Dir(filepath.Dir(library)))
		switch {
		case err != nil:
			return err
		case entry.IsDir() && (entry.Name() == "test" || entry.Name() == "site-packages"):
			return filepath.SkipDir
		case entry.IsDir():
			return j.admin.MkdirAll(ctx, to, 0o755)
		case entry.Type().IsRegular():
			copies.Go(func() error { return j.copyIn(ctx, path, to) })
		}
		return nil
	})
	return errors.Join(err, copies.Wait())
}

// copyIn keeps the file's time, by which Python knows that its compiled form is current.
func (j *centreJob) copyIn(ctx context.Context, from, to string) error {
	f, err := os.Open(from)
	if err != nil {
		return err
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return err
	}
	return j.admin.Put(ctx, to, f, client.PutOptions{Mode: info.Mode().Perm(), ModTime: info.ModTime()})
}

func startPython(ctx context.Context, home string) error {
	python := exec.CommandContext(ctx, "python3", "-B", "-c", pythonProgram)
	python.Env = append(os.Environ(), "PYTHONHOME="+home)
	if output, err := python.CombinedOutput(); err != nil {
		return fmt.Errorf("python3 on %s: %w: %s", home, err, output)
	}
	return nil
}
