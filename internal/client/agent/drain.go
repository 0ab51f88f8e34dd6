package agent

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"syscall"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	drainPath = "/drain"
	// patienceParameter is how long the mount is to try.
	patienceParameter = "patience"
	// answerWithin is what a mount may take beyond that, before it is taken to be frozen.
	answerWithin = 2 * time.Second
)

// ErrLost means that asking again will not show a mount's changes to be safe.
var ErrLost = errors.New("changes may be lost")

// drained is the answer at drainPath.
type drained struct {
	Failure string `json:"failure,omitempty"`
	Lost    bool   `json:"lost,omitempty"`
}

// drain makes all that has been written behind safe, and keeps the mount strict until the caller
// hangs up. So no change can come between this and the caller's unmount.
func (s *Server) drain(w http.ResponseWriter, r *http.Request) {
	if uid := processOf(r).UID; uid != 0 && int(uid) != os.Geteuid() {
		http.Error(w, "only one who could unmount may ask", http.StatusForbidden)
		return
	}
	patience, err := time.ParseDuration(r.URL.Query().Get(patienceParameter))
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	resume := s.o.Router.Leases().Suspend()
	defer resume()
	ctx, cancel := context.WithTimeout(r.Context(), patience)
	defer cancel()
	var answer drained
	if err := s.o.Router.Leases().Drain(ctx); err != nil {
		answer = drained{Failure: err.Error(), Lost: !errors.Is(err, wire.Unreachable)}
	}
	json.NewEncoder(w).Encode(answer)
	if http.NewResponseController(w).Flush() == nil {
		<-r.Context().Done()
	}
}

// Drain returns nil once all that a mount has written behind is safe. The mount then writes nothing
// behind until resume is called, which it must be whatever the outcome.
func Drain(ctx context.Context, m Mount, patience time.Duration) (resume func(), err error) {
	ctx, resume = context.WithCancel(ctx)
	outcome := make(chan error, 1)
	// The kernel may sit on this for as long as the mount is frozen. It ends with the process.
	go func() { outcome <- askToDrain(ctx, m, patience) }()
	select {
	case err = <-outcome:
	case <-ctx.Done():
		err = ctx.Err()
	case <-time.After(patience + answerWithin):
		err = errors.New("its process does not answer, and may have changes that are not safe")
	}
	return resume, err
}

func askToDrain(ctx context.Context, m Mount, patience time.Duration) error {
	c, err := connect(m)
	switch {
	case errors.Is(err, syscall.ENOTCONN), errors.Is(err, syscall.ECONNABORTED):
		return fmt.Errorf("%w: the mount's process had died", ErrLost)
	case errors.Is(err, syscall.EACCES): // the kernel keeps even root from a user's own mount
		return fmt.Errorf("%w if its process is killed: only its owner can have it wait", ErrLost)
	case err != nil:
		return err
	}
	body, err := c.open(ctx, http.MethodPost, drainPath+"?"+patienceParameter+"="+patience.String(), nil)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { body.Close() })
	var answer drained
	switch err := json.NewDecoder(body).Decode(&answer); {
	case err != nil:
		return err
	case answer.Lost:
		return fmt.Errorf("%w: %s", ErrLost, answer.Failure)
	case answer.Failure != "":
		return errors.New(answer.Failure)
	}
	return nil
}
