package console

import (
	"context"
	"sync"
	"time"

	"github.com/twinfs/twinfs/internal/admin/status"
)

const (
	// The servers' counts can run to megabytes, so they are fetched only for an open page, and all pages share them.
	topLasts = 5 * time.Second
	topRows  = 5
)

// A topView has the busiest in each order, or says why they are not known.
type topView struct {
	By    map[string]status.Top `json:"by,omitempty"`
	Error string                `json:"error,omitempty"`
}

type topCache struct {
	mu      sync.Mutex
	fetched time.Time
	view    topView
}

func (t *topCache) get(ctx context.Context, collect func(context.Context) (status.Activity, error)) topView {
	t.mu.Lock()
	defer t.mu.Unlock()
	if collect == nil || time.Since(t.fetched) < topLasts {
		return t.view
	}
	activity, err := collect(ctx)
	t.fetched = time.Now()
	if err != nil {
		t.view = topView{Error: err.Error()}
		return t.view
	}
	t.view = topView{By: map[string]status.Top{}}
	for name, order := range status.TopOrders {
		t.view.By[name] = activity.Top(order, topRows)
	}
	return t.view
}
