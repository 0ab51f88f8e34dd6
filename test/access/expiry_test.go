package access

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/testing/knownbug"
	"github.com/twinfs/twinfs/test/gridtest"
)

// briefly calls use with tokens that last four seconds or so, until it gets in with one. It returns when that one ends.
func (w *world) briefly(t *testing.T, use func(token string) error) (ends time.Time) {
	gridtest.Eventually(t, "a token to be taken", func() error {
		ends = time.Now().Add(5 * time.Second).Truncate(time.Second)
		return use(w.issuer.Token(claims{"exp": ends.Unix()}))
	})
	return ends
}

func TestA26AnExpiredTokenIsNoOutage(t *testing.T) {
	w, ada, _ := adasWorld(t)
	ada.makes("/f")
	ctx := t.Context()
	var token atomic.Pointer[string]
	var files *client.Client
	ends := w.briefly(t, func(brief string) (err error) {
		token.Store(&brief)
		files, err = client.Dial(ctx, w.ConfigPath(), client.Options{Token: func(context.Context) (string, error) { return *token.Load(), nil }})
		return err
	})
	defer func() { succeed(t, files.Close()) }()
	time.Sleep(time.Until(ends.Add(2 * time.Second)))
	_, read := files.ReadFile(ctx, "/f")
	for _, err := range []error{read, files.Mkdir(ctx, "/d", 0o755)} {
		if !errors.Is(err, fs.ErrPermission) || !strings.Contains(err.Error(), "expired") {
			t.Errorf("got %v, want a refusal that names the expiry", err)
		}
	}
	token.Store(new(w.issuer.Token(nil)))
	_, err := files.ReadFile(ctx, "/f")
	succeed(t, err)
}

// worldWithATree has one that takes long to copy.
func worldWithATree(t *testing.T) *world {
	w := newWorld(t, time.Hour, "--rtt=40ms")
	ctx, files := t.Context(), w.ClientOf("ada", gridtest.North)
	succeed(t, files.MkdirAll(ctx, "/ada/tree", 0o755))
	var making errgroup.Group
	making.SetLimit(200)
	for i := range 1200 { // eight are copied in a round trip, so these take six seconds at least
		making.Go(func() error { return files.WriteFile(ctx, fmt.Sprint("/ada/tree/", i), []byte("x"), 0o644) })
	}
	succeed(t, making.Wait())
	return w
}

func (w *world) adasNames(t *testing.T) string {
	var names []string
	for info, err := range w.Client(gridtest.North).ReadDir(t.Context(), "/ada") {
		succeed(t, err)
		names = append(names, info.Name())
	}
	return strings.Join(names, " ")
}

func TestA27ACopyThatWouldOutlastItsTokenLeavesNothing(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	w := worldWithATree(t)
	var ada *visitor
	w.briefly(t, func(token string) error {
		ada = w.bearer(t, token)
		r, err := ada.try("HEAD /ada/tree/0", nil)
		if err == nil && r.StatusCode != http.StatusOK {
			return errors.New(r.Status)
		}
		return err
	})
	ada.want(401, "COPY /ada/tree", "", "Destination: /ada/copy")
	equal(t, "what is left", w.adasNames(t), "tree")
}

func TestX3635ACopyWhoseTokenIsRevokedLeavesNothing(t *testing.T) {
	knownbug.Open(t, "X3635")
	gridtest.Long(t)
	t.Parallel()
	w := worldWithATree(t)
	ada := w.bearer(t, w.issuer.Token(nil))
	var copying errgroup.Group
	copying.Go(func() error { _, err := ada.try("COPY /ada/tree", nil, "Destination: /ada/copy"); return err })
	gridtest.Eventually(t, "the copy to begin", func() error {
		if w.adasNames(t) == "tree" {
			return fs.ErrNotExist
		}
		return nil
	})
	w.Run("credential", "revoke", "user/ada")
	succeed(t, copying.Wait())
	if left := w.adasNames(t); strings.Contains(left, ".partial") {
		t.Errorf("the copy left %s", left)
	}
}
