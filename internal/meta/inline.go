package meta

import (
	"time"

	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/valve"
)

// regulate works the valve until the office ends.
func (o *office) regulate() {
	ticker := time.NewTicker(valve.Tick)
	defer ticker.Stop()
	for last := time.Now(); ; {
		select {
		case <-o.ctx.Done():
			return
		case <-ticker.C:
		}
		var unsettled uint64
		err := o.View(o.ctx, func(r kv.Reader) (err error) {
			unsettled, err = catalog.UnsettledBytes(r)
			return err
		})
		if elapsed := time.Since(last); err == nil {
			last = last.Add(elapsed)
			o.valve.Adjust(elapsed, valve.Conditions{
				Unsettled: unsettled, CanSettle: o.repairer.CanSettle(o.Sites()), FullLinkRate: o.fullLinkRate(),
			})
		}
	}
}

// inlineLimit returns the most bytes that this server wants to ride in a save.
func (s *server) inlineLimit() uint32 {
	if o := s.office.Load(); o != nil {
		return o.valve.Limit()
	}
	return 0
}
