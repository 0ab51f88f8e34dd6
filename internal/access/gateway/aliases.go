package gateway

import (
	"fmt"
	"maps"
	"net/http"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/twinfs/twinfs/client"
)

const (
	// aliasLife is far longer than rclone takes from a listing to the deletions that follow from it.
	aliasLife     = 10 * time.Minute
	maxAliasBytes = 64 << 20
	aliasOverhead = 256
	// maxAliases is for one file or directory. A deletion may follow each of them.
	maxAliases = 64
)

// aliases are the paths through symbolic links by which rclone has been shown files and directories. It takes
// such a file for a copy, so a move that finds one at its destination would just delete the source.
//
// They are kept by connection, of which a run of rclone has one, so that the next run may delete what it likes.
type aliases struct {
	mu     sync.Mutex
	of     map[aliasKey]alias
	bytes  int
	pruned time.Time
}

type aliasKey struct {
	connection string
	inode      uint64
}

type alias struct {
	paths    []string
	unwanted bool // rclone has tried to delete it by such a path too, so it does not count on a copy there
	noted    time.Time
	bytes    int
}

func (a *aliases) note(key aliasKey, p string, unwanted bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.of == nil {
		a.of = map[aliasKey]alias{}
	}
	if time.Since(a.pruned) > time.Minute {
		a.pruned, a.bytes = time.Now(), 0
		maps.DeleteFunc(a.of, func(_ aliasKey, old alias) bool { return time.Since(old.noted) > aliasLife })
		for _, kept := range a.of {
			a.bytes += kept.bytes
		}
	}
	known := a.of[key]
	if len(known.paths) < maxAliases && !slices.Contains(known.paths, p) {
		cost := len(p) + aliasOverhead
		if a.bytes+cost > maxAliasBytes {
			return
		}
		known.paths, known.bytes, a.bytes = append(known.paths, p), known.bytes+cost, a.bytes+cost
	}
	known.noted, known.unwanted = time.Now(), known.unwanted || unwanted
	a.of[key] = known
}

func (a *aliases) get(key aliasKey) alias {
	a.mu.Lock()
	defer a.mu.Unlock()
	if known := a.of[key]; time.Since(known.noted) <= aliasLife {
		return known
	}
	return alias{}
}

func (x *exchange) fromRclone() bool { return strings.HasPrefix(x.UserAgent(), "rclone/") }

func (x *exchange) aliasKey(info *client.Info) aliasKey { return aliasKey{x.RemoteAddr, info.Inode()} }

// noteAlias records that something was shown at a path, if that may lead through a symbolic link.
func (x *exchange) noteAlias(info *client.Info, p string, isLink bool) {
	if !x.fromRclone() || x.link != nil {
		return
	}
	if !isLink {
		if actual, err := x.follow(p); err == nil && actual == p {
			return
		}
	}
	x.aliases.note(x.aliasKey(info), p, false)
}

// refuseFalseSpare is refuseAlias for a DELETE. It also keeps a file that rclone may believe to have a copy.
func (x *exchange) refuseFalseSpare(info *client.Info) error {
	err := x.refuseAlias(x.path)
	switch {
	case !x.fromRclone() || !info.Mode().IsRegular():
		return err
	case err != nil:
		if actual, failure := x.resolve(x.path); failure == nil && actual != x.path {
			x.aliases.note(x.aliasKey(info), x.path, true)
		}
		return err
	}
	file := x.aliases.get(x.aliasKey(info))
	if file.unwanted {
		return nil
	}
	dir, err := x.grid.Stat(x.ctx, path.Dir(x.path))
	shown := slices.Clone(file.paths)
	if err == nil {
		for _, p := range x.aliases.get(x.aliasKey(dir)).paths {
			shown = append(shown, path.Join(p, path.Base(x.path)))
		}
	} else if !leadsNowhere(err) {
		return err
	}
	for _, p := range shown {
		switch actual, err := x.follow(p); {
		case err != nil && !leadsNowhere(err):
			return err
		case err == nil && actual == x.path && p != x.path:
			return refuse(http.StatusForbidden, fmt.Sprintf("%q is no copy of this file, but leads to it by a symbolic link; "+
				"delete the link first, or the file in a run of its own", p))
		}
	}
	return nil
}
