package rights

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/meta/namespace/acl"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A Sharing gives or removes one directory's share with one user or group. Set its exported fields, and use it once.
type Sharing struct {
	Client *client.Client
	Dir    *client.Entry
	With   acl.Entry
	Umask  uint32
	Tally  *Tally

	// Surveyed counts the files that Give has looked at, before it changes any.
	Surveyed atomic.Int64
	// Theirs counts the files that were left alone, since they belong to the user who is named.
	Theirs atomic.Int64
	// Above is the nearest directory above that is shared with the same user or group, if Remove has found one.
	Above string

	own *mark
}

// ErrNotShared is why Remove fails if the directory has no such share.
var ErrNotShared = errors.New("no such share")

// A sway is a mark that covers a file, and that file's past by it.
type sway struct {
	*mark
	past past
	dir  string
}

// swaysOver returns those over a file, given those over its directory.
func (s *Sharing) swaysOver(ctx context.Context, e *client.Entry, above []sway) ([]sway, error) {
	info, sways := e.Info(), slices.Clone(above)
	// Someone who may write in the tree can mark a directory of their own, and must not keep a share alive that way.
	if me, _ := s.Client.IDs(); info.IsDir() && (info.UID() == me || info.UID() == s.Dir.Info().UID()) {
		marks, _, err := readMarks(ctx, e)
		if err != nil {
			return nil, err
		}
		for _, m := range marks {
			if m.With != s.With || info.Inode() != s.Dir.Info().Inode() {
				sways = append(sways, sway{mark: m, dir: e.Path()})
			}
		}
	}
	for i, w := range sways {
		sways[i].past = w.pastOf(info, w.past)
	}
	return sways, nil
}

func (m *mark) pastOf(info *client.Info, ofDir past) past {
	if p, noted := m.before[info.Inode()]; noted {
		return p
	}
	return ofDir.inherited(info.IsDir())
}

func (s *Sharing) swaysAbove(ctx context.Context) (sways []sway, err error) {
	dirs, err := dirsAbove(ctx, s.Client, s.Dir)
	for i := 0; err == nil && i < len(dirs); i++ {
		sways, err = s.swaysOver(ctx, dirs[i], sways)
	}
	return sways, err
}

// dirsAbove returns the directories from the root down to a file's, but for any that a token's scopes hide.
func dirsAbove(ctx context.Context, c *client.Client, e *client.Entry) (dirs []*client.Entry, err error) {
	for name := e.Path(); name != "/"; {
		name = path.Dir(name)
		dir, err := c.Find(ctx, name, false)
		if errors.Is(err, fs.ErrPermission) {
			continue
		} else if err != nil {
			return nil, err
		}
		dirs = append(dirs, dir)
	}
	slices.Reverse(dirs)
	return dirs, nil
}

// walk visits the tree. Each visit is given what the one for the directory returned.
func (s *Sharing) walk(ctx context.Context, above []sway, failed func(*client.Entry, error), visit func(context.Context, *client.Entry, []sway, past) (past, error)) error {
	var in func([]sway, past) client.Visitor
	in = func(above []sway, ofDir past) client.Visitor {
		return func(ctx context.Context, e *client.Entry) (client.Visitor, error) {
			sways, err := s.swaysOver(ctx, e, above)
			if err != nil {
				return nil, err
			}
			p, err := visit(ctx, e, sways, ofDir)
			return in(sways, p), err
		}
	}
	return s.Dir.Visit(ctx, in(above, past{}), failed)
}

// begin returns the directory's mark for the share, or nil, and the marks above it.
func (s *Sharing) begin(ctx context.Context) (*mark, []sway, error) {
	info := s.Dir.Info()
	if me, _ := s.Client.IDs(); !info.IsDir() {
		return nil, nil, wire.Errorf(wire.Invalid, "it is not a directory; share the one that it is in, or use `twinfs setfacl`")
	} else if me != info.UID() && me != 0 {
		return nil, nil, wire.Errorf(wire.NotPermitted, "only a directory's owner can change its shares; ask that user")
	}
	marks, _, err := readMarks(ctx, s.Dir)
	if err != nil {
		return nil, nil, err
	}
	above, err := s.swaysAbove(ctx)
	return markFor(marks, s.With), above, err
}

// Give shares the tree, or goes on with that, or changes whether it may be written to.
func (s *Sharing) Give(ctx context.Context, writable bool) error {
	first, above, err := s.begin(ctx)
	if err != nil {
		return err
	} else if s.owns(s.Dir) {
		return wire.Errorf(wire.Invalid, "that user owns it; name another")
	}
	if first == nil {
		if first, err = s.survey(ctx, above); err != nil {
			return err
		}
	}
	err = updateMark(ctx, s.Dir, s.With, func(old *mark) *mark {
		if s.own = old; old == nil {
			s.own = first
		}
		s.own.Share, s.own.hasKept = Share{s.With, writable, Unfinished}, s.own.hasKept || writable
		return s.own
	})
	if err != nil {
		return err
	}
	return s.settle(ctx, above, func(m *mark) *mark { m.State = Whole; return m })
}

// Remove takes away what the share gave. If that fails for some files the mark stays, so that it can be tried again.
func (s *Sharing) Remove(ctx context.Context) error {
	_, above, err := s.begin(ctx)
	if err != nil {
		return err
	}
	for _, w := range above {
		if w.With == s.With && w.State != PartlyRemoved {
			s.Above = w.dir
		}
	}
	err = updateMark(ctx, s.Dir, s.With, func(old *mark) *mark {
		if s.own = old; old != nil {
			old.State = PartlyRemoved
		}
		return old
	})
	if err != nil {
		return err
	} else if s.own == nil {
		return ErrNotShared
	}
	return s.settle(ctx, above, func(*mark) *mark { return nil })
}

func (s *Sharing) owns(e *client.Entry) bool { return ownerOf(e) == s.With }

func ownerOf(e *client.Entry) acl.Entry { return acl.Entry{Tag: acl.User, ID: uint32(e.Info().UID())} }

// survey returns a new mark, which has the tree's past. It changes nothing.
func (s *Sharing) survey(ctx context.Context, above []sway) (*mark, error) {
	m, mu := &mark{Share: Share{With: s.With}, keeper: ownerOf(s.Dir), before: map[uint64]past{}}, new(sync.Mutex)
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	// What cannot be read now cannot be changed either, and is reported then.
	err := s.walk(ctx, above, func(*client.Entry, error) {}, func(ctx context.Context, e *client.Entry, sways []sway, ofDir past) (past, error) {
		if s.Surveyed.Add(1); isSymlink(e) {
			return past{}, nil
		}
		has, err := readACLs(ctx, e)
		p := m.pastBy(has, sways)
		if err == nil && (p != past{} || ofDir.inherited(e.Info().IsDir()) != past{}) {
			mu.Lock()
			defer mu.Unlock()
			if m.before[e.Info().Inode()] = p; len(m.before) > mostRemembered {
				giveUp(errTooMuchPast)
			}
		}
		return p, err
	})
	if cause := context.Cause(ctx); errors.Is(cause, wire.TooLarge) {
		return nil, cause
	}
	return m, err
}

// pastBy returns what a file would have but for the shares that cover it.
func (m *mark) pastBy(has acls, sways []sway) (p past) {
	p.plainDefaults = has.defaults != nil && !draft(has.defaults).namesAnyone()
	for i, who := range m.parties() {
		p.access[i], p.defaults[i] = standingIn(has.access, who), standingIn(has.defaults, who)
		for _, w := range sways {
			p.plainDefaults = p.plainDefaults || w.past.plainDefaults
			if j := slices.Index(new(w.parties())[:], who); j == 0 || j == 1 && w.hasKept {
				p.access[i], p.defaults[i] = w.past.access[j], w.past.defaults[j]
			}
		}
	}
	return p
}

// settle brings every file into line with the share's mark. Then, unless some failed, it replaces the mark.
func (s *Sharing) settle(ctx context.Context, above []sway, last func(*mark) *mark) error {
	failed := func(e *client.Entry, err error) {
		if s.owns(e) && errors.Is(err, fs.ErrPermission) {
			s.Theirs.Add(1)
		} else {
			s.Tally.Fail(e, err)
		}
	}
	var err error
	if s.Dir, err = s.Dir.Again(ctx); err != nil {
		return err
	}
	err = s.walk(ctx, above, failed, func(ctx context.Context, e *client.Entry, sways []sway, ofDir past) (past, error) {
		p := s.own.pastOf(e.Info(), ofDir)
		return p, s.Tally.apply(ctx, e, func(ctx context.Context, e *client.Entry) (bool, error) {
			return rewriteACLs(ctx, e, func(was acls) (acls, error) { return s.settled(was, e.Info().Mode(), ownerOf(e), sways, p), nil })
		})
	})
	if err != nil || s.Tally.Failed.Load() > 0 {
		return err
	}
	overtaken := false
	err = updateMark(ctx, s.Dir, s.With, func(now *mark) *mark {
		// The same command may have been run twice at once.
		if now == nil || now.Write != s.own.Write || (now.State == PartlyRemoved) != (s.own.State == PartlyRemoved) {
			overtaken = now != nil || s.own.State != PartlyRemoved
			return s.reopened(now)
		}
		overtaken = false
		return last(now)
	})
	if err == nil && overtaken {
		return errors.New("another command changed the same share meanwhile, so some files may have either's rights; run again the one that is meant")
	}
	return err
}

// reopened returns the mark to leave once another command has changed the share, and may have finished before this one's last changes.
func (s *Sharing) reopened(now *mark) *mark {
	switch {
	case now == nil && s.own.State != PartlyRemoved:
		s.own.State = PartlyRemoved
		return s.own
	case now != nil && now.State == Whole:
		now.State = Unfinished
	}
	return now
}

// settled returns what a file's ACLs are to be. Other shares keep what they gave, but give nothing now.
func (s *Sharing) settled(a acls, mode fs.FileMode, owner acl.Entry, sways []sway, p past) acls {
	was := a
	if a.defaults == nil && mode.IsDir() && s.own.State != PartlyRemoved {
		a.defaults = firstDefaults(a.access, s.Umask)
	}
	for i, who := range s.own.parties() {
		if i > 0 && !s.own.hasKept {
			break
		}
		given, kept := s.own.gives(who), s.own.gives(who)
		for _, w := range sways {
			kept |= w.gives(who)
		}
		if a.defaults != nil {
			a.defaults = adjust(a.defaults, who, given, p.defaults[i].and(kept))
		}
		if given &= a.access[0].Perm; who == owner || !mode.IsDir() && !mode.IsRegular() { // nobody gets more than the owner has
			given = 0
		}
		a.access = adjust(a.access, who, given, p.access[i].and(kept))
	}
	if draft(was.defaults).namesAnyone() && !draft(a.defaults).namesAnyone() && !p.plainDefaults {
		a.defaults = nil
	}
	return a
}

// A Listed is a share, and where it is.
type Listed struct {
	Share
	Dir string
}

// List returns the shares of a directory and of those above it and, if recursive, of those below it.
func List(ctx context.Context, c *client.Client, top *client.Entry, recursive bool, tally *Tally) (all []Listed, err error) {
	var mu sync.Mutex
	var visit, below client.Visitor
	visit = func(ctx context.Context, e *client.Entry) (client.Visitor, error) {
		if tally.Unchanged.Add(1); !e.Info().IsDir() {
			return nil, nil
		}
		marks, _, err := readMarks(ctx, e)
		mu.Lock()
		defer mu.Unlock()
		for _, m := range marks {
			all = append(all, Listed{m.Share, e.Path()})
		}
		return below, err
	}
	dirs, err := dirsAbove(ctx, c, top)
	for i := 0; err == nil && i < len(dirs); i++ {
		err = dirs[i].Visit(ctx, visit, tally.Fail)
	}
	if err != nil {
		return nil, err
	} else if recursive {
		below = visit
	}
	return all, top.Visit(ctx, visit, tally.Fail)
}

// Blockers returns the directories above a file that someone may not pass through. For a user, groups are all that the user is in.
// For a group they are that group, and the answer is for a member who has no other right.
func Blockers(ctx context.Context, c *client.Client, e *client.Entry, who acl.Entry, groups []uint32) (blockers []*client.Entry, err error) {
	dirs, err := dirsAbove(ctx, c, e)
	if err != nil {
		return nil, err
	}
	uid := uint32(acl.NoID)
	if who.Tag == acl.User {
		uid = who.ID
	}
	for _, dir := range dirs {
		has, err := readACLs(ctx, dir)
		if err != nil {
			return nil, fmt.Errorf("looking at the directories above: %w", err)
		}
		passes := has.access.Permits(uid, func(gid uint32) bool { return slices.Contains(groups, gid) }, uint32(dir.Info().GID()), uint32(execute))
		if ownerOf(dir) == who {
			passes = has.access[0].Perm&execute != 0
		}
		if !passes {
			blockers = append(blockers, dir)
		}
	}
	return blockers, nil
}
