package treecopy

import (
	"fmt"
	"slices"
	"strings"
)

// Properties is a set of the things that an archive copy keeps, and that can be given
// up. It is a flag's value, written as names with commas between them.
type Properties uint32

// The properties, in the order of their names.
const (
	Owner Properties = 1 << iota
	Group
	ACLs
	Xattrs
	Links
	Holes
)

var (
	propertyNames = []string{"owner", "group", "acl", "xattr", "links", "holes"}
	propertyWords = []string{"owner", "group", "ACL", "extended attributes", "hard links", "holes"}
)

func (p Properties) pick(words []string) (picked []string) {
	for i, word := range words {
		if p&(1<<i) != 0 {
			picked = append(picked, word)
		}
	}
	return picked
}

func (p Properties) String() string { return strings.Join(p.pick(propertyNames), ",") }

// Type is for the flag's help.
func (*Properties) Type() string { return "list" }

// Set adds to the set.
func (p *Properties) Set(list string) error {
	for name := range strings.SplitSeq(list, ",") {
		i := slices.Index(propertyNames, name)
		if i < 0 {
			return fmt.Errorf("choose among %s", strings.Join(propertyNames, ", "))
		}
		*p |= 1 << i
	}
	return nil
}

// A LossError says why a file was not copied: it would have lost something.
type LossError struct {
	Path  string
	Lost  Properties
	Cause error // nil if it was foreseen. It is not wrapped, as it concerns only this file.
}

func (e *LossError) Error() string {
	text := fmt.Sprintf("%s would lose its %s", e.Path, strings.Join(e.Lost.pick(propertyWords), " and "))
	if e.Cause != nil {
		text += fmt.Sprintf(" (%v)", e.Cause)
	}
	return text
}
