package lab

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// CheckFUSE says why this user cannot mount, by trying to in a folder under dir.
func CheckFUSE(dir string) error {
	device, err := os.OpenFile("/dev/fuse", os.O_RDWR, 0)
	if err != nil {
		return err
	}
	device.Close()
	if _, err := exec.LookPath("fusermount3"); err != nil && os.Geteuid() != 0 {
		return errors.New("fusermount3 is not installed; it is in the package fuse3")
	}
	point, err := os.MkdirTemp(dir, ".probe")
	if err != nil {
		return err
	}
	defer os.Remove(point)
	server, err := fuse.NewServer(fuse.NewDefaultRawFileSystem(), point,
		&fuse.MountOptions{DirectMount: true, Logger: log.New(io.Discard, "", 0)})
	if err != nil {
		return fmt.Errorf("a trial mount failed: %s", strings.TrimSpace(err.Error()))
	}
	// This ends when the kernel lets go of the mount. That is not waited for,
	// since any process that happened to look at the folder can delay it.
	go server.Serve()
	return detach(point)
}

// mountPoints lists the FUSE mounts. It asks the kernel's table and not the
// paths, since a path hangs if its server is paused.
func mountPoints() []string {
	table, _ := os.ReadFile("/proc/self/mounts")
	unescape := strings.NewReplacer(`\040`, " ", `\011`, "\t", `\012`, "\n", `\134`, `\`)
	var points []string
	for line := range strings.Lines(string(table)) {
		if fields := strings.Split(line, " "); len(fields) > 2 && strings.HasPrefix(fields[2], "fuse") {
			points = append(points, unescape.Replace(fields[1]))
		}
	}
	return points
}

// Mounted reports whether a FUSE file system is mounted at a path, as the kernel spells that.
func Mounted(point string) bool { return slices.Contains(mountPoints(), point) }

// detach removes a mount even if it is dead or in use.
func detach(point string) error {
	err := unix.Unmount(point, unix.MNT_DETACH)
	if err != nil {
		var output []byte
		if output, err = exec.Command("fusermount3", "-u", "-z", point).CombinedOutput(); len(output) > 0 && err != nil {
			err = errors.New(string(bytes.TrimSpace(output)))
		}
	}
	if err != nil && Mounted(point) {
		return fmt.Errorf("cannot unmount %s: %w", point, err)
	}
	return nil
}

// detachUnder removes every mount at or below dir.
func detachUnder(dir string) error {
	var errs []error
	for _, point := range slices.Backward(mountPoints()) {
		if point == dir || strings.HasPrefix(point, dir+"/") {
			errs = append(errs, detach(point))
		}
	}
	return errors.Join(errs...)
}

// clearMountPoint readies a folder for a new mount. A killed mount stays in
// place until then: programs get errors from it, where the bare folder would
// take their files and keep them on this machine alone.
func clearMountPoint(point string) error {
	if err := detachUnder(point); err != nil {
		return err
	}
	return os.MkdirAll(point, 0o755)
}

// Unmount removes the mounts of the grid in dir, which a killed lab leaves dead.
func Unmount(dir string) error { return detachUnder(filepath.Join(dir, mountsDir)) }
