package client

import (
	"context"
	"strings"
	"syscall"

	"github.com/twinfs/twinfs/internal/net/wire"
)

var errPlanted = wire.Errorf(wire.AccessDenied, "another user's symbolic link, in a sticky directory that all may write, is not followed")

// refusePlanted keeps the rule of Linux's fs.protected_symlinks for a link that was reached from d by way of
// the given directories. Otherwise anyone could leave a link where another is about to save, and choose
// which of that user's files is overwritten.
func (d *Dir) refusePlanted(ctx context.Context, between []string, link *wire.Attr) error {
	if link.GetUid() == d.client.uid {
		return nil
	}
	parent, err := d.WithoutSymlinks().walk(ctx, "./"+strings.Join(between, "/"), true)
	if err != nil {
		return err
	}
	if parent.attr == nil {
		reply, err := parent.read(ctx, &wire.Request{Op: &wire.Request_GetAttr{GetAttr: &wire.GetAttr{File: parent.ref}}})
		if err != nil {
			return err
		}
		parent.attr = reply.Attr
	}
	const openAndSticky = syscall.S_ISVTX | syscall.S_IWOTH
	if parent.attr.GetMode()&openAndSticky == openAndSticky && parent.attr.GetUid() != link.GetUid() {
		return errPlanted
	}
	return nil
}
