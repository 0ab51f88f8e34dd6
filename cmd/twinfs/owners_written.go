package main

import (
	"fmt"
	"os/exec"
	"strconv"
	"strings"

	"github.com/twinfs/twinfs/internal/client/agent"
	"github.com/twinfs/twinfs/internal/meta/namespace/acl"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const ownersHelp = `Users and groups are given by the grid's names or numbers. On a mount's paths, numbers
are those that the mount shows, and this machine's names will do too. A name that means
one user here and another on the grid is refused.`

func kindOf(tag acl.Tag) string {
	if tag == acl.Group {
		return "group"
	}
	return "user"
}

// written is a rights.Resolver, for what ownersHelp describes.
func (o *ownerNames) written(tag acl.Tag, text string) (uint32, error) {
	kind, through := kindOf(tag), agent.From(o.ctx)
	if through == nil {
		return o.id(kind, text)
	}
	if number, err := strconv.ParseUint(text, 10, 32); err == nil {
		return through.WrittenOwner(kind, uint32(number))
	}
	onGrid, found, err := o.named(kind, text)
	local, isLocal := o.localNumber(kind, text)
	switch {
	case err != nil || found && !isLocal:
		return onGrid, err
	case !isLocal:
		return 0, wire.Errorf(wire.Invalid, "neither this machine nor the grid has a %s %q; check the name", kind, text)
	}
	meant, err := through.WrittenOwner(kind, local)
	if found && (err != nil || meant != onGrid) {
		shown, _ := through.ShownOwner(kind, int(onGrid)) // it is only for the advice
		return 0, fmt.Errorf("the %s %s of this machine is not the grid's; write %d for the first, or %d for the second", kind, text, local, shown)
	}
	return meant, err
}

// localNumber asks getent, since a program that is built without C cannot see a directory service.
func (o *ownerNames) localNumber(kind, name string) (uint32, bool) {
	line, _ := exec.CommandContext(o.ctx, "getent", map[string]string{"user": "passwd", "group": "group"}[kind], "--", name).Output() // it fails if there is none
	if fields := strings.Split(string(line), ":"); len(fields) > 2 {
		number, err := strconv.ParseUint(fields[2], 10, 32)
		return uint32(number), err == nil
	}
	return 0, false
}
