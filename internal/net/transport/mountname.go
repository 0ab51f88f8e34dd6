package transport

import (
	"cmp"
	"context"

	"google.golang.org/grpc/metadata"
)

const (
	mountHeader = "twinfs-mount-bin"
	// maxMountHeader is far below maxHeaders, so that no path is too long to mount on.
	maxMountHeader = 256
)

// NamingMount returns a context whose calls say which mount makes them, unless the name is empty.
func NamingMount(ctx context.Context, name string) context.Context {
	if name == "" {
		return ctx
	}
	return metadata.AppendToOutgoingContext(ctx, mountHeader, name[:min(len(name), maxMountHeader)])
}

// MountOf returns what a caller gave to NamingMount. Nothing proves it, so it is only for people to read.
func MountOf(ctx context.Context) string {
	return cmp.Or(metadata.ValueFromIncomingContext(ctx, mountHeader)...)
}
