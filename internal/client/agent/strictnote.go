package agent

import (
	"errors"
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
		return "/run/twinfs-strict/" + m.device
	}
	return fmt.Sprintf("/tmp/twinfs-strict-%d-%s", m.owner, m.device) // not $TMPDIR, which an unmount need not share
}

// NoteStrict records that this process's mount on dir has written nothing behind. Nothing may be
// written behind until retract has succeeded. If there is an error there is no note, and retract does nothing.
func NoteStrict(dir string) (retract func() error, err error) {
	retract = func() error { return nil }
	m, found := MountedOn(dir)
	if !found {
		return retract, fmt.Errorf("%s is not in the table of mounts", dir)
	}
	// If either fails and that matters, so does the open.
	_, _ = os.Mkdir(filepath.Dir(m.notePath()), 0o755), os.Remove(m.notePath())
	note, err := os.OpenFile(m.notePath(), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return retract, err
	}
	if _, err := note.WriteString(m.Dir); err != nil {
		return retract, errors.Join(err, note.Close())
	}
	return func() error { return note.Truncate(0) }, nil
}

// WritesBehind reports whether the mount may have answered changes that are not yet safe.
func (m Mount) WritesBehind() bool { return !m.Strict || !m.hasNote() }

func (m Mount) hasNote() bool {
	note, err := os.OpenFile(m.notePath(), os.O_RDONLY|syscall.O_NOFOLLOW|syscall.O_NONBLOCK, 0)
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
