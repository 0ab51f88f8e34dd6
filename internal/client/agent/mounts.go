package agent

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
)

// A Mount is a twinfs mount on this machine.
type Mount struct {
	Dir   string
	Bound string // the part of the mount that Dir shows: "/", unless this is a bind mount

	ReadOnly bool
	Strict   bool // it is marked as dirsync, and writes behind only where a user has chosen that
	device   string
	owner    uint32 // who made it
}

// Mounts lists the twinfs mounts that this process can see.
func Mounts() (mounts []Mount) {
	table, _ := os.ReadFile("/proc/self/mountinfo")
	unescape := strings.NewReplacer(`\040`, " ", `\011`, "\t", `\012`, "\n", `\134`, `\`).Replace
	for line := range strings.Lines(string(table)) {
		where, what, _ := strings.Cut(line, " - ")
		if fields := strings.Split(where, " "); len(fields) > 4 && strings.HasPrefix(what, "fuse.twinfs ") {
			options := strings.Split(what[strings.LastIndexByte(what, ' '):], ",")
			var owner uint32
			for _, option := range options {
				_, _ = fmt.Sscanf(option, "user_id=%d", &owner) // only one matches
			}
			mounts = append(mounts, Mount{
				Dir: unescape(fields[4]), Bound: unescape(fields[3]), owner: owner,
				device: fields[2], Strict: slices.Contains(options, "dirsync"), ReadOnly: strings.TrimSpace(options[0]) == "ro",
			})
		}
	}
	return mounts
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
	mounts := Mounts()
	slices.SortFunc(mounts, func(a, b Mount) int { return len(b.Dir) - len(a.Dir) }) // the innermost first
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
		for _, m := range mounts {
			if inside, err := filepath.Rel(m.Dir, at); err == nil && filepath.IsLocal(inside) && !slices.Contains(names, "..") {
				return m, filepath.Join(inside, filepath.Join(names...)), true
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
			return m, "", fmt.Errorf("a symbolic link leads to %s, which is not on a mount", next)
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
