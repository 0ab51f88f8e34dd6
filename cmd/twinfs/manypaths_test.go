package main

import (
	"context"
	"fmt"
	"io/fs"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spf13/cobra"

	"github.com/twinfs/twinfs/client"
)

// A path of which nothing is said would pass for one that was not touched.
func TestEachUnknownOutcomeOfManyPathsIsTold(t *testing.T) {
	for interrupted, want := range map[bool]string{false: "0 1 3", true: "0"} {
		ctx, interrupt := context.WithCancel(t.Context())
		defer interrupt()
		if interrupted {
			interrupt()
		}
		var told strings.Builder
		f := failures{cmd: new(cobra.Command)}
		f.cmd.SetContext(ctx)
		f.cmd.SetErr(&told)
		for i, err := range []error{fs.ErrPermission, client.ErrUnknownOutcome, client.ErrReadOnly, client.ErrUnknownOutcome} {
			f.note(fmt.Errorf("path#%d: %w", i, err))
		}
		var got []string
		for _, rest := range strings.Split(told.String()+f.last.Error(), "path#")[1:] {
			got = append(got, rest[:1])
		}
		if strings.Join(got, " ") != want {
			t.Errorf("interrupted %v: it told of %v, want %s", interrupted, got, want)
		}
	}
}

// `rm -r out out.lock` must not free the lock while out is still being removed.
func TestAChangeBeginsOnlyOnceTheOneBeforeItHasEnded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cmd, ended := new(cobra.Command), 0
		offerAnyOrder(cmd)
		err := changeEach(t.Context(), cmd, nil, []string{"/out", "/out.lock", "/other"}, true, func(i int) error {
			if i != ended {
				t.Errorf("path %d began when %d had ended", i, ended)
			}
			time.Sleep(time.Second)
			ended++
			return nil
		})
		if err != nil || ended != 3 {
			t.Errorf("%d ended, with %v", ended, err)
		}
	})
}
