package auth

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"unicode/utf8"
)

// Access is a set of the things that a token can allow.
type Access uint8

// The kinds of access, as the WLCG token profile has them.
const (
	Read   Access = 1 << iota
	Create        // new names only
	Modify        // anything but reading
)

// Scopes confine a credential to some paths, and all that is beneath them. They
// only take away: modes and ACLs still apply. A nil *Scopes confines nothing.
type Scopes struct {
	paths  map[string]Access
	digest string
}

// NewScopes returns the scopes that allow the given access at absolute paths.
func NewScopes(paths map[string]Access) (*Scopes, error) {
	s := &Scopes{paths: map[string]Access{}}
	sum := sha256.New()
	for _, p := range slices.Sorted(maps.Keys(paths)) {
		// A certificate holds scopes as JSON, which would make any other bytes into another path.
		if !path.IsAbs(p) || path.Clean(p) != p || !utf8.ValidString(p) {
			return nil, fmt.Errorf("the scope's path %.80q is not absolute, plain and in UTF-8", p)
		}
		s.paths[p] = paths[p]
		if paths[p]&Modify != 0 {
			s.paths[p] |= Create
		}
		fmt.Fprintf(sum, "%d %q\n", s.paths[p], p)
	}
	s.digest = hex.EncodeToString(sum.Sum(nil)[:16])
	return s, nil
}

// Paths returns what NewScopes needs to make the same scopes.
func (s *Scopes) Paths() map[string]Access { return maps.Clone(s.paths) }

func beneath(p, top string) bool {
	return top == "/" || strings.HasPrefix(p, top) && (len(p) == len(top) || p[len(top)] == '/')
}

// At returns what is allowed at a path.
func (s *Scopes) At(p string) (allowed Access) {
	for top, access := range s.paths {
		if beneath(p, top) {
			allowed |= access
		}
	}
	return allowed
}

// Within returns what is allowed at a path or anywhere beneath it.
func (s *Scopes) Within(p string) (allowed Access) {
	for top, access := range s.paths {
		if beneath(p, top) || beneath(top, p) {
			allowed |= access
		}
	}
	return allowed
}

// List describes the scopes for people, in order of path.
func (s *Scopes) List() (list []string) {
	if s == nil {
		return nil
	}
	for _, p := range slices.Sorted(maps.Keys(s.paths)) {
		if s.paths[p]&Read != 0 {
			list = append(list, "read:"+p)
		}
		if s.paths[p]&Modify != 0 {
			list = append(list, "modify:"+p)
		} else if s.paths[p]&Create != 0 {
			list = append(list, "create:"+p)
		}
	}
	return list
}

// Covers reports whether s allows all that other does.
func (s *Scopes) Covers(other *Scopes) bool {
	if s == nil || other == nil {
		return s == nil
	}
	for p, access := range other.paths {
		if access&^s.At(p) != 0 {
			return false
		}
	}
	return true
}
