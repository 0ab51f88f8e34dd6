package gridtest

import (
	"context"
	"testing"

	"github.com/twinfs/twinfs/internal/client/files"
	"github.com/twinfs/twinfs/internal/client/files/spool"
	"github.com/twinfs/twinfs/internal/client/metaclient"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func EngineAt(t *testing.T, g *Grid, site string) *files.Engine {
	dialer := g.Dialer(site)
	router := metaclient.New(metaclient.Options{Dialer: dialer})
	e := files.New(files.Options{Router: router, Dialer: dialer, Spool: spool.In(t.TempDir())})
	t.Cleanup(func() {
		e.Close()
		router.Close()
	})
	return e
}

func OpenInRoot(ctx context.Context, e *files.Engine, name string) (*files.Handle, error) {
	file := files.NewFile{Dir: &wire.Ref{Ino: wire.RootIno}, Name: []byte(name), Mode: 0o644}
	return e.Create(ctx, &wire.Caller{}, file, files.Flags{Read: true, Write: true, Exclusive: true})
}
