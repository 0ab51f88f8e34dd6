// Package stalereads keeps a move out of a cut-off site from deleting what it did not fetch.
//
// Stock tools move a file by reading it and then deleting it. They do not see that the read was flagged,
// and they repeat the deletion, with no condition, until the link has healed. So a gateway remembers
// which state of a file it gave each user flagged, and lets that user delete no other until they have read it.
// A description counts too: a tool that finds its destination to be the same fetches nothing.
//
// It is one gateway's memory: a cut-off site can write nothing to the grid.
package stalereads

import (
	"hash/maphash"
	"io"
	"io/fs"
	"maps"
	"sync"
	"time"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/base/ranges"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	// keptFor is how long after a user's last flagged read they are all remembered. It is far longer than tools go on trying.
	keptFor = 24 * time.Hour
	// maxFiles bounds one user's. Beyond it, any file may be one of them.
	maxFiles = 1 << 18
	// maxRanges is far more than the parts of a file that a tool fetches at once.
	maxRanges = 256
)

// ErrUnseen refuses a deletion. It is of a kind that tools do not simply repeat.
var ErrUnseen = wire.Errorf(wire.Changed, "you were shown an older version of that file while this site was cut off; read it again before you delete it")

// A Log is the flagged reads of a gateway's users. The zero value is empty.
type Log struct {
	mu    sync.Mutex
	users map[string]*user
}

type user struct {
	given      map[uint64]answer // by the hash of a path
	overflowed bool
	last       time.Time
}

// An answer is what a user was told of a file.
type answer struct {
	state
	contents bool   // and not only a description
	link     uint64 // the inode of the symbolic link that led to it, if one did

	current state      // what the user has begun to fetch since
	fetched ranges.Set // of that
}

// A state has a time as well, since the generation of a save that was never committed is used again.
// The zero value matches no file.
type state struct {
	inode, generation uint64
	modified          int64
}

func stateOf(info *client.Info) state {
	return state{info.Inode(), info.Generation(), info.ModTime().UnixNano()}
}

var seed = maphash.MakeSeed()

// Fetching is told of each request for a file's contents, and returns what to send them from.
// Current contents end the doubt once all of them have been read, by however many requests.
func (l *Log) Fetching(who, path string, info *client.Info, contents io.ReaderAt) io.ReaderAt {
	switch {
	case info.Stale():
		l.doubt(who, path, answer{state: stateOf(info), contents: true})
	case l.WasFile(who, path):
		return fetch{contents, l, who, path, info}
	}
	return contents
}

type fetch struct {
	contents  io.ReaderAt
	log       *Log
	who, path string
	info      *client.Info
}

func (f fetch) ReadAt(p []byte, offset int64) (int, error) {
	n, err := f.contents.ReadAt(p, offset)
	if n > 0 {
		f.log.fetched(f.who, f.path, f.info, ranges.Of(uint64(offset), uint64(n)))
	}
	return n, err
}

func (l *Log) fetched(who, path string, info *client.Info, part ranges.Range) {
	l.mu.Lock()
	defer l.mu.Unlock()
	u, name := l.find(who), maphash.String(seed, path)
	if u == nil {
		return
	}
	given, doubted := u.given[name]
	if given.current != stateOf(info) || len(given.fetched) > maxRanges {
		given.current, given.fetched = stateOf(info), nil
	}
	if given.fetched = given.fetched.Union(ranges.New(part)); doubted && !given.fetched.Covers(ranges.Of(0, uint64(info.Size()))) {
		u.given[name] = given
	} else {
		delete(u.given, name)
	}
}

// NoteLook is told of each description of a file. One that is current ends the doubt that others have caused.
// It tells all that there is to know of an empty file.
func (l *Log) NoteLook(who, path string, info *client.Info) {
	if info.Stale() {
		l.doubt(who, path, answer{state: stateOf(info)})
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if u, name := l.find(who), maphash.String(seed, path); u != nil && (!u.given[name].contents || info.Size() == 0) {
		delete(u.given, name)
	}
}

// NoteLink follows the note of a flagged answer. It is told what has the name itself, which may be a symbolic link.
func (l *Log) NoteLink(who, path string, entry *client.Info) {
	if entry.Mode().Type() != fs.ModeSymlink || !entry.Stale() { // a current one may be newer than the answer
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if u, name := l.find(who), maphash.String(seed, path); u != nil && u.given[name].state != (state{}) {
		given := u.given[name]
		given.link = entry.Inode()
		u.given[name] = given
	}
}

func (l *Log) doubt(who, path string, given answer) {
	l.mu.Lock()
	defer l.mu.Unlock()
	u, name := l.find(who), maphash.String(seed, path)
	if u == nil {
		u = l.add(who)
	}
	u.last = time.Now()
	before, known := u.given[name]
	if !known && len(u.given) >= maxFiles {
		u.overflowed = true
		return
	}
	if known && before.state != given.state {
		given.state = state{}
	}
	u.given[name] = answer{state: given.state, contents: given.contents || before.contents, link: before.link}
}

func (u *user) expired() bool { return time.Since(u.last) > keptFor }

func (l *Log) find(who string) *user {
	if u := l.users[who]; u != nil && !u.expired() {
		return u
	}
	return nil
}

func (l *Log) add(who string) *user {
	if l.users == nil {
		l.users = map[string]*user{}
	}
	maps.DeleteFunc(l.users, func(_ string, u *user) bool { return u.expired() })
	l.users[who] = &user{given: map[uint64]answer{}}
	return l.users[who]
}

// Doubts reports whether a user's deletion of a path, if it has no condition, must pass Allow.
func (l *Log) Doubts(who, path string) bool {
	_, doubted := l.given(who, path)
	return doubted
}

// DoubtsAny reports whether Doubts holds for any path.
func (l *Log) DoubtsAny(who string) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	u := l.find(who)
	return u != nil && (len(u.given) > 0 || u.overflowed)
}

// WasFile reports whether a path is known to have been shown to a user, flagged, as a file.
func (l *Log) WasFile(who, path string) (known bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if u := l.find(who); u != nil {
		_, known = u.given[maphash.String(seed, path)]
	}
	return known
}

func (l *Log) given(who, path string) (_ answer, doubted bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	u := l.find(who)
	if u == nil {
		return answer{}, false
	}
	given, doubted := u.given[maphash.String(seed, path)]
	return given, doubted || u.overflowed
}

// Allow fails with ErrUnseen unless a file is as the user was given it. The deletion must then be held to that version.
// A symbolic link need only be the same one, since what it leads to is not at stake.
func (l *Log) Allow(who, path string, now *client.Info) error {
	given, doubted := l.given(who, path)
	switch {
	case now.Mode().IsRegular():
		if doubted && given.state != stateOf(now) {
			return ErrUnseen
		}
	case now.IsDir(): // see WasFile
	case l.WasFile(who, path) && given.link != now.Inode():
		return ErrUnseen
	}
	return nil
}

// Forget is for a path that the user has replaced or deleted, or has seen to be a directory now.
func (l *Log) Forget(who, path string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if u := l.find(who); u != nil {
		delete(u.given, maphash.String(seed, path))
	}
}
