package client

import (
	"context"
	"errors"
	"fmt"
	"path"
	"sync"

	"github.com/twinfs/twinfs/internal/client/history"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A file gets its name back at once, and only the answer waits until it is safe. So an interrupted restore
// can leave files in place that nobody has vouched for, and the trash no longer tells of them.
// See journal/bugs/X4310-a-repeated-trash-restore-vouches-for-part.md.

// confirmEarlier waits until the files below a directory that have ever come out of the trash are safe.
// It passes over what this call has taken out, and the directories that the caller may not list.
func (r *restoration) confirmEarlier(ctx context.Context, ask history.Ask, dir *wire.Ref, where string) {
	check := func(where string, err error) {
		if err != nil && !vanished(err) && !errors.Is(err, wire.AccessDenied) && !errors.Is(err, wire.NotDirectory) {
			r.fail(fmt.Errorf("%s: %w", where, err))
		}
	}
	present, err := history.Read(ctx, ask, dir, "", history.OnlyPresent)
	if check(where, err); err != nil {
		return
	}
	var children sync.WaitGroup
	defer children.Wait()
	for _, e := range present.Entries {
		_, own := r.takenOut.Load(e.Attr.GetIno())
		switch name := path.Join(where, string(e.Name)); {
		case own:
		case fileMode(e.Attr.GetMode()).IsDir():
			r.workers.Branch(&children, func() { r.confirmEarlier(ctx, ask, e.Attr.Ref(), name) })
		case e.Born > e.Filled && history.HasBytes(e.Attr): // it is born again as it leaves the trash
			r.workers.Leaf(ctx, &children, 1, func() {
				_, err := r.client.do(ctx, history.Confirming(e.Attr))
				check(name, err)
			})
		}
	}
}
