package gateway

import (
	"hash/maphash"
	"maps"
	"net"
	"net/http"
	"sync"
	"time"
)

const (
	// cleanUpWithin is far longer than rclone goes on trying.
	cleanUpWithin = 10 * time.Minute
	maxCleanUps   = 1 << 18
)

var errNothingToCleanUp = refuse(http.StatusPreconditionFailed, "a failed upload leaves nothing to delete; repeat this if you do mean to delete the file")

// cleanUps are the DELETEs that rclone is about to send. It follows any PUT that fails with one, to
// remove what a server may have kept of it. But a PUT here is whole or nothing, so that would delete the old file.
//
// They are known by machine and path, and not by user, since a PUT can fail before its user is known.
type cleanUps struct {
	mu     sync.Mutex
	since  map[uint64]time.Time
	pruned time.Time
}

var cleanUpSeed = maphash.MakeSeed()

// guard runs a request, unless it is such a DELETE.
func (c *cleanUps) guard(x *exchange, run func() error) error {
	if x.Method != http.MethodPut && x.Method != http.MethodDelete || !x.fromRclone() {
		return run()
	}
	machine, _, _ := net.SplitHostPort(x.RemoteAddr)
	key := maphash.String(cleanUpSeed, machine+x.path)
	if x.Method == http.MethodDelete {
		if c.take(key) {
			return errNothingToCleanUp
		}
		return run()
	}
	c.expect(key, time.Time{}) // rclone may give up before the gateway does
	err := run()
	if c.take(key) && (err != nil || x.Context().Err() != nil) {
		c.expect(key, time.Now())
	}
	return err
}

// expect notes when a PUT failed. The time is zero while it runs.
func (c *cleanUps) expect(key uint64, failed time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.since == nil {
		c.since = map[uint64]time.Time{}
	}
	if time.Since(c.pruned) > time.Minute {
		c.pruned = time.Now()
		maps.DeleteFunc(c.since, func(_ uint64, failed time.Time) bool { return isOverdue(failed) })
	}
	if len(c.since) < maxCleanUps {
		c.since[key] = failed
	}
}

func (c *cleanUps) take(key uint64) (expected bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	failed, expected := c.since[key]
	delete(c.since, key)
	return expected && !isOverdue(failed)
}

func isOverdue(failed time.Time) bool { return !failed.IsZero() && time.Since(failed) > cleanUpWithin }
