package rights

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/meta/namespace/acl"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A Verb is one of setfacl's operations.
type Verb int

// The verbs. The last two take no entries.
const (
	Modify        Verb = iota // -m
	Remove                    // -x
	Set                       // --set
	RemoveAll                 // -b
	RemoveDefault             // -k
)

// An Edit is what setfacl's options say. The zero value changes nothing.
type Edit struct {
	KeepMask    bool // -n
	RemakeMask  bool // --mask
	SparesFiles bool // a default entry is no error for a file, as with -R
	steps       []editStep
}

type editStep struct {
	verb      Verb
	isDefault bool
	entry     acl.Entry // with Set it is unused: the list is emptied
	ifAnyX    bool
}

// A Resolver returns the grid's number for a user or a group.
type Resolver func(tag acl.Tag, name string) (uint32, error)

// Add appends an operation. With defaults, all its entries are of the default ACL.
func (ed *Edit) Add(verb Verb, entries string, defaults bool, resolve Resolver) error {
	if verb == RemoveAll {
		ed.steps = append(ed.steps, editStep{verb: RemoveAll})
	}
	if verb == RemoveAll || verb == RemoveDefault {
		ed.steps = append(ed.steps, editStep{verb: Set, isDefault: true})
		return nil
	}
	var steps []editStep
	for text := range strings.SplitSeq(strings.TrimSuffix(entries, ","), ",") {
		step, err := parseEntry(text, verb == Remove, resolve)
		if err != nil {
			return err
		}
		step.isDefault = step.isDefault || defaults
		if verb == Set && !slices.ContainsFunc(steps, func(s editStep) bool { return s.isDefault == step.isDefault }) {
			steps = append(steps, editStep{verb: Set, isDefault: step.isDefault})
		}
		steps = append(steps, step)
	}
	ed.steps = append(ed.steps, steps...)
	return nil
}

var tagWords = map[string]acl.Tag{
	"u": acl.Owner, "user": acl.Owner, "g": acl.OwningGroup, "group": acl.OwningGroup, "m": acl.Mask, "mask": acl.Mask, "o": acl.Other, "other": acl.Other,
}

func parseEntry(text string, removes bool, resolve Resolver) (step editStep, err error) {
	malformed := fmt.Errorf("%q is not an entry of an ACL; write one such as u:bob:rX or d:g:physics:rwx, and leave out the rights to remove it", text)
	fields := strings.Split(text, ":")
	if len(fields) > 1 && (fields[0] == "d" || fields[0] == "default") {
		step.isDefault, fields = true, fields[1:]
	}
	tag, tagged := tagWords[fields[0]]
	if tagged {
		fields = fields[1:]
	} else {
		tag = acl.Owner
	}
	if len(fields) == 0 || tag >= acl.Mask && len(fields) == 1 {
		fields = append([]string{""}, fields...)
	}
	name, perms := fields[0], strings.Join(fields[1:], ":")
	step.entry = acl.Entry{Tag: tag, ID: acl.NoID}
	if text == "" || removes != (perms == "") || name != "" && tag >= acl.Mask || !step.parseRights(perms) {
		return step, malformed
	}
	if removes {
		step.verb = Remove
	}
	if name != "" {
		step.entry.Tag <<= 1 // User follows Owner, and Group follows OwningGroup
		step.entry.ID, err = resolve(step.entry.Tag, name)
	}
	return step, err
}

func (s *editStep) parseRights(text string) bool {
	if bits, isNumber := octal(text); isNumber {
		s.entry.Perm = uint16(bits)
		return bits <= 7
	}
	for _, letter := range text {
		bit, known := map[rune]uint16{'r': read, 'w': write, 'x': execute, 'X': 0, '-': 0}[letter]
		if !known {
			return false
		}
		s.entry.Perm, s.ifAnyX = s.entry.Perm|bit, s.ifAnyX || letter == 'X'
	}
	return true
}

// Change implements Change. It passes over a symbolic link.
func (ed *Edit) Change(ctx context.Context, e *client.Entry) (bool, error) {
	return rewriteACLs(ctx, e, func(was acls) (acls, error) { return ed.of(was, e.Info().IsDir()) })
}

func (ed *Edit) of(was acls, isDir bool) (now acls, err error) {
	if now.access, err = ed.ofList(was.access, nil, isDir); err != nil {
		return was, err
	}
	if now.defaults, err = ed.ofList(was.defaults, now.access, isDir); now.defaults != nil && !isDir {
		if now.defaults = nil; !ed.SparesFiles {
			err = wire.Errorf(wire.Invalid, "only a directory can have a default ACL")
		}
	}
	return now, err
}

// ofList edits the default ACL if it is given the access ACL, from which that takes the entries that it must have.
func (ed *Edit) ofList(was, access acl.List, isDir bool) (acl.List, error) {
	l, isDefault, touched, maskGiven := draft(slices.Clone(was)), access != nil, false, false
	for _, step := range ed.steps {
		if step.isDefault == isDefault {
			l.take(step, isDir)
			touched, maskGiven = true, maskGiven || step.entry.Tag == acl.Mask
		}
	}
	switch {
	case !touched:
		return was, nil
	case isDefault && len(l) == 0:
		return nil, nil
	}
	for _, e := range access {
		if _, has := l.find(e); !has && e.Tag&(acl.Owner|acl.OwningGroup|acl.Other) != 0 {
			l.set(e, e.Perm)
		}
	}
	_, hasMask := l.find(maskEntry)
	switch {
	case !hasMask && !l.namesAnyone():
	case ed.RemakeMask || !ed.KeepMask && !maskGiven:
		l.set(maskEntry, l.masked())
	case !hasMask && !maskGiven:
		l.set(maskEntry, l.rightsOf(groupEntry))
	}
	return l.finish()
}

func (l *draft) take(step editStep, isDir bool) {
	switch step.verb {
	case Modify:
		if step.ifAnyX && (isDir || slices.ContainsFunc(*l, func(e acl.Entry) bool { return e.Perm&execute != 0 })) {
			step.entry.Perm |= execute
		}
		l.set(step.entry, step.entry.Perm)
	case Remove:
		l.remove(step.entry)
	case RemoveAll:
		l.strip()
	default:
		*l = nil
	}
}
