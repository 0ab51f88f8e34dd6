package saves

import (
	"errors"
	"os"
	"testing"

	"github.com/twinfs/twinfs/test/gridtest"
)

func TestX554AFileReadsWhatItSavedAfterAnotherSave(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	const pieces, apart = 300, 200
	g, ctx := gridtest.Start(t, "--mounts=0", "--stores=2"), t.Context()
	north := g.Client(gridtest.North)
	for _, how := range []string{"sync", "truncate"} {
		f, err := north.Create(ctx, how)
		succeed(t, err)
		for i := range int64(pieces) {
			_, err = f.WriteAt([]byte("x"), i*apart)
			succeed(t, err)
		}
		if how == "sync" {
			succeed(t, f.Sync())
		} else {
			succeed(t, f.Truncate(pieces*apart))
		}
		other, err := north.OpenFile(ctx, how, os.O_WRONLY|os.O_APPEND, 0)
		succeed(t, err)
		_, err = other.Write([]byte("more"))
		succeed(t, errors.Join(err, other.Close()))
		last := make([]byte, 1)
		if _, err := f.ReadAt(last, (pieces-1)*apart); string(last) != "x" {
			t.Errorf("after a %s, it reads %q, %v", how, last, err)
		}
		succeed(t, f.Close())
	}
}
