package oracle

import (
	"errors"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"
)

const (
	// clientsWait is how long an outage must show to programs only as a pause.
	clientsWait = 5 * time.Second
	// serversShare is how much of that restored servers may take, from their start until every client writes.
	serversShare = 4 * time.Second
)

// An outage is the record of a time in which no metadata server ran. If the operator took so long that
// clients had to give up, they may be refused while the servers start. If not, it excuses nothing.
//
// See journal/085-checking-changed-fault-tests.md.
type outage struct {
	stopped   time.Time // just before the servers were killed
	started   time.Time // just before they were started
	restarted []string  // the clients that did not live through it, and so must wait

	mu    sync.Mutex
	wrote map[string]time.Time // when each client first had a change confirmed afterwards
}

func (o *outage) confirmed(client string, now time.Time) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.wrote[client].IsZero() {
		o.wrote[client] = now
	}
}

func (o *outage) excuses(client string, began, ended time.Time, err error) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	wrote := o.wrote[client]
	return errors.Is(err, syscall.EROFS) && !slices.Contains(o.restarted, client) &&
		ended.Sub(o.stopped) >= clientsWait && ended.Sub(o.started) < serversShare &&
		(wrote.IsZero() || began.Before(wrote))
}

func TestAnOutageExcusesOnlyWhatTheOperatorsTimeExplains(t *testing.T) {
	at := func(seconds float64) time.Time { return time.Unix(1, int64(seconds*1e9)) }
	for _, test := range []struct {
		name          string
		started, call float64
		client        string
		err           error
		excused       bool
	}{
		{"a slow operator", 3.5, 5.5, "waiting", syscall.EROFS, true},
		{"a quick operator", 1, 5, "waiting", syscall.EROFS, false},
		{"an impatient client", 3.5, 4.9, "waiting", syscall.EROFS, false},
		{"slow servers", 3.5, 7.5, "waiting", syscall.EROFS, false},
		{"another error", 3.5, 5.5, "waiting", syscall.EIO, false},
		{"a new client", 3.5, 5.5, "restarted", syscall.EROFS, false},
		{"a client that has reached the lease holder", 3.5, 5.5, "writing", syscall.EROFS, false},
	} {
		o := &outage{stopped: at(0), started: at(test.started), restarted: []string{"restarted"}, wrote: map[string]time.Time{}}
		o.confirmed("writing", at(5.4))
		o.confirmed("writing", at(5.6))
		if got := o.excuses(test.client, at(test.call), at(test.call), test.err); got != test.excused {
			t.Errorf("%s: excused is %v", test.name, got)
		}
	}
}
