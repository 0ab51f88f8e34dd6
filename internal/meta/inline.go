package meta

import (
	"time"

	"github.com/twinfs/twinfs/internal/meta/admission"
	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/kv"
)

// regulate works admission control until the office ends.
func (o *office) regulate() {
	ticker := time.NewTicker(admission.Tick)
	defer ticker.Stop()
	for last := time.Now(); ; {
		select {
		case <-o.ctx.Done():
			return
		case <-ticker.C:
		}
		var undestaged uint64
		err := o.View(o.ctx, func(r kv.Reader) (err error) {
			undestaged, err = catalog.InlineBytes(r)
			return err
		})
		if elapsed := time.Since(last); err == nil {
			last = last.Add(elapsed)
			o.admission.Adjust(elapsed, admission.Conditions{
				Undestaged: undestaged, CanDestage: o.repairer.CanDestage(o.Sites()), FullLinkRate: o.fullLinkRate(),
			})
		}
	}
}

// inlineLimit returns the most bytes that this server wants to go inline in a save.
func (s *server) inlineLimit() uint32 {
	if o := s.office.Load(); o != nil {
		return o.admission.Limit()
	}
	return 0
}
