package agent

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/twinfs/twinfs/internal/base/paths"
)

// A Mount is one on this machine. It is a twinfs mount, unless it comes from a Table.
type Mount struct {
	Dir    string
	Bound  string // the part of the mount that Dir shows: "/", unless this is a bind mount
	Device string // as "major:minor", which its binds share
	Twinfs bool

	ReadOnly    bool
	allReadOnly bool   // and so is every bind of it
	Strict      bool   // it is marked as dirsync, and writes behind only where a user has chosen that
	owner       uint32 // who made it
	id, parent  string
}

// A Table is all the mounts that this process can see, of any type.
type Table []Mount

// ReadTable returns the mounts as they are now.
func ReadTable() Table {
	text, _ := os.ReadFile("/proc/self/mountinfo")
	return parseTable(string(text))
}

func parseTable(text string) (t Table) {
	unescape := strings.NewReplacer(`\040`, " ", `\011`, "\t", `\012`, "\n", `\134`, `\`).Replace
	for line := range strings.Lines(text) {
		where, what, _ := strings.Cut(strings.TrimSpace(line), " - ")
		fields, options := strings.Split(where, " "), strings.Split(what[strings.LastIndexByte(what, ' ')+1:], ",")
		if len(fields) < 6 {
			continue
		}
		m := Mount{
			id: fields[0], parent: fields[1], Device: fields[2], Bound: unescape(fields[3]), Dir: unescape(fields[4]),
			Twinfs: strings.HasPrefix(what, "fuse.twinfs "), Strict: slices.Contains(options, "dirsync"), allReadOnly: options[0] == "ro",
		}
		m.ReadOnly = m.allReadOnly || strings.HasPrefix(fields[5], "ro")
		for _, option := range options {
			if number, is := strings.CutPrefix(option, "user_id="); is && m.Twinfs {
				owner, _ := strconv.ParseUint(number, 10, 32) // the kernel wrote it
				m.owner = uint32(owner)
			}
		}
		t = append(t, m)
	}
	return t
}

// At returns the mount that shows a clean, absolute path with no symbolic links. As the
// kernel does, it enters each that it meets on the way down, and so misses those that are covered.
func (t Table) At(path string) (at Mount) {
	above := slices.DeleteFunc(slices.Clone(t), func(m Mount) bool { return !paths.Within(path, m.Dir) })
	slices.SortStableFunc(above, func(a, b Mount) int { return len(a.Dir) - len(b.Dir) })
	for range above {
		next := slices.IndexFunc(above, func(m Mount) bool { return at.id == "" || m.parent == at.id && m.id != at.id })
		if next < 0 {
			break
		}
		at = above[next]
	}
	return at
}

// Below returns the mounts that a walk down from such a path would enter.
func (t Table) Below(path string) (below []Mount) {
	for _, m := range t {
		if m.Dir != path && paths.Within(m.Dir, path) && t.At(m.Dir).id == m.id {
			below = append(below, m)
		}
	}
	return below
}

// Mounts lists the twinfs mounts that this process can see.
func Mounts() []Mount {
	return slices.DeleteFunc(ReadTable(), func(m Mount) bool { return !m.Twinfs })
}

// MountedOn returns the last twinfs mount that was made on a directory. It examines
// that only if it must, since a mount may be unable to answer.
func MountedOn(dir string) (Mount, bool) {
	mounts := Mounts()
	slices.Reverse(mounts)
	dir, _ = filepath.Abs(dir) // if that fails, nothing is found
	parent, _ := filepath.EvalSymlinks(filepath.Dir(dir))
	on := func(dir string) int { return slices.IndexFunc(mounts, func(m Mount) bool { return m.Dir == dir }) }
	i := on(filepath.Join(parent, filepath.Base(dir)))
	if i < 0 {
		target, _ := filepath.EvalSymlinks(dir)
		i = on(target)
	}
	if i < 0 {
		return Mount{}, false
	}
	return mounts[i], true
}

// Locate returns the mount that a local path is on, and the path below it, which need not
// exist. Symbolic links are followed as far as the mount; those on it are left to FollowLinks,
// unless ".." comes after them. An empty path is on no mount.
func Locate(local string) (m Mount, below string, found bool) {
	mounts := ReadTable()
	if local == "" {
		return Mount{}, "", false
	}
	// filepath.Abs would take ".." to undo a symbolic link, in the path or in $PWD.
	var err error
	if !filepath.IsAbs(local) {
		var here string
		here, err = syscall.Getwd()
		local = here + "/" + local
	}
	names := strings.Split(local, "/")[1:]
	for at := "/"; err == nil; names = names[1:] {
		if mounts.At(at).Twinfs && !slices.Contains(names, "..") {
			whole := filepath.Join(at, filepath.Join(names...))
			if m := mounts.At(whole); m.Twinfs {
				below, err := filepath.Rel(m.Dir, whole)
				return m, below, err == nil
			}
		}
		if len(names) == 0 {
			break
		}
		at = filepath.Join(at, names[0])
		// A mount is not examined, since it may be unable to answer.
		if !slices.ContainsFunc(mounts, func(m Mount) bool { return m.Dir == at }) {
			at, err = filepath.EvalSymlinks(at)
		}
	}
	return Mount{}, "", false
}

// ErrOffMount is why FollowLinks fails if a link leads off the mounts.
var ErrOffMount = errors.New("not on a mount")

const maxSymlinks = 40 // as in Linux

// FollowLinks goes on from Locate, through the symbolic links that are on the mount. The grid would take an absolute one
// from its own root, and let a relative one climb above the mounted directory. It fails if one leads off the mounts.
func FollowLinks(m Mount, below string, followLast bool) (Mount, string, error) {
	for range maxSymlinks {
		next, err := throughFirstLink(m.Dir, below, followLast)
		if err != nil || next == "" {
			return m, below, err
		}
		var found bool
		if m, below, found = Locate(next); !found {
			return m, "", fmt.Errorf("a symbolic link leads to %s, which is %w", next, ErrOffMount)
		}
	}
	return m, "", syscall.ELOOP
}

// throughFirstLink returns dir/below with its first symbolic link replaced by the target, or "" if it has none.
func throughFirstLink(dir, below string, followLast bool) (string, error) {
	names := strings.Split(below, "/")
	for i, name := range names {
		if name == "." || i == len(names)-1 && !followLast {
			break
		}
		switch target, err := os.Readlink(dir + "/" + name); {
		case errors.Is(err, syscall.EINVAL): // it is no link
			dir += "/" + name
		case errors.Is(err, syscall.ENOENT), errors.Is(err, syscall.ENOTDIR), errors.Is(err, syscall.ENAMETOOLONG):
			return "", nil
		case err != nil:
			return "", err
		default:
			if !filepath.IsAbs(target) {
				target = dir + "/" + target
			}
			return strings.Join(append([]string{target}, names[i+1:]...), "/"), nil
		}
	}
	return "", nil
}
