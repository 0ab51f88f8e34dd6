package agent

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"syscall"
)

// A strict mount that is dead or frozen must be easy to unmount, and cannot be asked whether a user has turned
// write-behind on. So the mount leaves a note, in a local file, that it has written nothing behind:
//
//  1. The mount writes the note as it starts. The note is named after the mount's owner and device, and holds its directory.
//  2. The mount empties the note before it first writes behind, and when it ends.
//  3. An unmount that finds no such note asks the mount to drain, and so reports a dead one.
//
// A note that could not be written, or has been cleaned away, therefore hides no loss. The kernel gives a device's
// number to the next mount, so step 2 goes through a descriptor, and never touches that mount's note.
// See journal/bugs/X2140-a-dead-strict-mount-unmounted-in-silence.md.

func (m Mount) notePath() string {
	if m.owner == 0 {
		return "/run/twinfs-strict/" + m.Device
	}
	return fmt.Sprintf("/tmp/twinfs-strict-%d-%s", m.owner, m.Device) // not $TMPDIR, which an unmount need not share
}

// NoteStrict records that this process's mount on dir has written nothing behind. Nothing may be
// written behind until retract has succeeded, even if there is an error.
func NoteStrict(dir string) (retract func() error, err error) {
	m, found := MountedOn(dir)
	if !found {
		return func() error { return nil }, fmt.Errorf("%s is not in the table of mounts", dir)
	}
	// If either fails and that matters, so does writeNote.
	_, _ = os.Mkdir(filepath.Dir(m.notePath()), 0o755), os.Remove(m.notePath())
	return m.writeNote(m.notePath())
}

func (m Mount) writeNote(path string) (retract func() error, err error) {
	note, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return func() error {
			if m.hasNote(path) { // a killed mount had the same device and directory
				return fmt.Errorf("an earlier mount's note cannot be replaced: %w; remove it, and mount again", err)
			}
			return nil
		}, err
	}
	_, err = note.WriteString(m.Dir)
	return func() error { return note.Truncate(0) }, err
}

// WritesBehind reports whether the mount may have answered changes that are not yet safe.
func (m Mount) WritesBehind() bool { return !m.Strict || !m.hasNote(m.notePath()) }

func (m Mount) hasNote(path string) bool {
	note, err := os.OpenFile(path, os.O_RDONLY|syscall.O_NOFOLLOW|syscall.O_NONBLOCK, 0)
	if err != nil {
		return false
	}
	defer note.Close()
	if info, err := note.Stat(); err != nil || !info.Mode().IsRegular() || info.Sys().(*syscall.Stat_t).Uid != m.owner {
		return false
	}
	said, err := io.ReadAll(io.LimitReader(note, int64(len(m.Dir))+1))
	return err == nil && string(said) == m.Dir
}
