package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/twinfs/twinfs/internal/access/mount"
	"github.com/twinfs/twinfs/internal/base/monitor"
	"github.com/twinfs/twinfs/internal/client/agent"
)

const (
	defaultMountLog = "/var/log/twinfs-mount.log"
	// mountPatience is under the 90 s that systemd gives a mount.
	mountPatience = time.Minute
)

// mountHelper is the whole program when mount(8) runs it as mount.fuse.twinfs or
// mount.twinfs. It starts `twinfs mount` apart, and returns once that has mounted.
func mountHelper(name string) *cobra.Command {
	cmd := &cobra.Command{
		Use:           name + " CLUSTER.TOML DIR [-o OPTION,...]",
		Short:         "Mount a grid for mount(8)",
		Example:       "  /etc/twinfs/cluster.toml  /grid  fuse.twinfs  site=northgate,credential=centre1,_netdev  0 0",
		Args:          argCount(2, 2),
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	flags := cmd.Flags()
	options := flags.StringSliceP("options", "o", nil, "any flag of twinfs mount, as site=northgate, subdir=/projects or ro; and log=FILE")
	fake := flags.BoolP("fake", "f", false, "check the options, and mount nothing")
	flags.StringP("type", "t", "", "ignored")
	flags.BoolP("no-mtab", "n", false, "ignored")
	flags.BoolP("sloppy", "s", false, "ignored")
	flags.BoolP("verbose", "v", false, "ignored")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if slices.Contains(*options, "remount") {
			return remount(cmd.Context(), args[1], *options, *fake)
		}
		mountFlags, log, err := translateOptions(*options)
		if err != nil || *fake {
			return err
		}
		grid, gridErr := filepath.Abs(args[0])
		dir, dirErr := filepath.Abs(args[1])
		if err := cmp.Or(gridErr, dirErr); err != nil {
			return err
		}
		// `mount -a` knows a mount by its source, so that must be what fstab says.
		return startMount(cmd.Context(), append([]string{"mount", dir, "--config", grid, "--name", args[0], "--detach"}, mountFlags...), log)
	}
	return cmd
}

// remount makes a mount read-only, and waits for what it has written behind. That is all that can change
// while it runs. The other options are those that it was made with, which mount(8) repeats.
func remount(ctx context.Context, dir string, options []string, fake bool) error {
	m, found := agent.MountedOn(dir)
	switch {
	case !found:
		return fmt.Errorf("%s is not a twinfs mount; `findmnt -t fuse.twinfs` lists them", dir)
	case !slices.Contains(options, "ro"):
		return errors.New("a remount can only make a mount read-only; unmount it, and mount it again")
	case fake:
		return nil
	}
	flags := uintptr(syscall.MS_REMOUNT | syscall.MS_RDONLY | syscall.MS_NOSUID | syscall.MS_NODEV)
	if slices.Contains(options, "noexec") {
		flags |= syscall.MS_NOEXEC
	}
	if err := syscall.Mount("", m.Dir, "", flags, ""); err != nil {
		return fmt.Errorf("cannot make %s read-only: %w; that needs root, and no file open for writing", m.Dir, err)
	}
	if !m.WritesBehind() {
		return nil
	}
	resume, err := agent.Drain(ctx, m, mount.LastChangesTime)
	defer resume()
	if err != nil {
		return fmt.Errorf("%s is read-only, but %w; check the last changes that were made there", m.Dir, err)
	}
	return nil
}

// idleOptions are for mount(8) itself, or hold for every twinfs mount anyway.
var idleOptions = []string{"rw", "defaults", "auto", "noauto", "nofail", "_netdev", "exec", "nosuid", "nodev", "noatime", "relatime", "nouser", "async"}

// translateOptions refuses what it cannot honour, such as suid.
func translateOptions(options []string) (flags []string, log string, err error) {
	mount, _, _ := rootCommand().Find([]string{"mount"})
	log = defaultMountLog
	for _, option := range options {
		key, value, hasValue := strings.Cut(option, "=")
		flag := mount.Flag(strings.ReplaceAll(key, "_", "-"))
		switch {
		case slices.Contains(idleOptions, option) || strings.HasPrefix(strings.ToLower(key), "x-"):
		case key == "log":
			log = value
		case flag == nil:
			return nil, "", fmt.Errorf("twinfs has no option %q; the options are the flags in `twinfs mount --help`, and log=FILE", key)
		case hasValue:
			flags = append(flags, "--"+flag.Name+"="+value)
		default:
			flags = append(flags, "--"+flag.Name)
		}
	}
	return flags, log, nil
}

// startMount runs this program, and waits to hear from it as systemd would.
//
// It takes a session of its own only once it has mounted. Until then an automount
// blocks every process outside this group that touches the directory.
func startMount(ctx context.Context, args []string, logPath string) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	log, err := os.OpenFile(logPath, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o640)
	if err != nil {
		return fmt.Errorf("%w; name another file with log=FILE", err)
	}
	defer log.Close()
	private, err := os.MkdirTemp("", "twinfs")
	if err != nil {
		return err
	}
	defer os.RemoveAll(private)
	socket, err := net.ListenPacket("unixgram", filepath.Join(private, "notify"))
	if err != nil {
		return err
	}
	defer socket.Close()

	daemon := &exec.Cmd{
		Path: self, Args: append([]string{"twinfs"}, args...), Dir: "/", Stdout: log, Stderr: log,
		Env: append(os.Environ(), monitor.NotifySocket+"="+socket.LocalAddr().String()),
	}
	if err := daemon.Start(); err != nil {
		return err
	}
	// This process's exit ends whichever of the two is still waiting.
	outcome := make(chan error, 2)
	go func() {
		_, _, err := socket.ReadFrom(make([]byte, 64))
		outcome <- err
	}()
	go func() {
		daemon.Wait()
		outcome <- errors.New(strings.TrimPrefix(lastLine(log), "twinfs mount: "))
	}()
	select {
	case err = <-outcome:
	case <-ctx.Done():
		err = ctx.Err()
	case <-time.After(mountPatience):
		err = fmt.Errorf("not mounted after %v; see %s", mountPatience, logPath)
	}
	if err != nil {
		daemon.Process.Signal(syscall.SIGTERM)
	}
	return err
}

func lastLine(log *os.File) string {
	const tail = 4 << 10
	end, _ := log.Seek(0, io.SeekEnd)
	text, _ := io.ReadAll(io.NewSectionReader(log, max(0, end-tail), tail))
	lines := strings.Split(strings.TrimSpace(string(text)), "\n")
	return cmp.Or(lines[len(lines)-1], "the mount ended at once")
}
