package sessions

import "sync"

// An Origin is the stream that a report came on, and its request's id. A client's ids rise from one stream to the next.
type Origin struct{ Stream, Request uint64 }

// reportOrder remembers where a session's newest report came from. Its lock is taken before session.reporting.
type reportOrder struct {
	sync.Mutex
	newest Origin
}

// InOrder calls take, which is to take a session's report, unless a later report has come on another stream. Otherwise:
//
//  1. A client sends a report into a cut path, where the report waits.
//  2. The client reaches the primary another way, opens a file, and reports that.
//  3. The file is replaced, and its old generation is kept for that client alone.
//  4. The path heals. The first report arrives, and the old generation is freed under its reader.
func (m *Manager) InOrder(id uint64, from Origin, take func() error) error {
	order := &m.heard(id).order
	order.Lock()
	defer order.Unlock()
	if from.Stream != order.newest.Stream && from.Request < order.newest.Request {
		return nil
	}
	order.newest = from
	return take()
}
