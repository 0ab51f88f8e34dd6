package meta

import (
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// takeReceipts accepts receipts from a store that is in good standing with this primary.
func (s *server) takeReceipts(from *caller, receipts []*wire.Receipt) {
	o := s.office.Load()
	if o == nil {
		return
	}
	if stream, _ := o.storeStreams.Load(from.peer.Name); stream != from.ctx {
		return
	}
	for _, r := range receipts {
		o.receipts.Add(r)
	}
}

// awaitedUpload returns a change's upload, if its receipts are to come from the stores.
func awaitedUpload(req *wire.Request) *wire.Upload {
	if uploads := wire.SaveIn(req).GetUploads(); len(uploads) == 1 && uploads[0].GetReceiptsFollow() {
		return uploads[0]
	}
	return nil
}

// changeWithReceipts runs a save once its receipts have come. If they do not, it is run all the
// same: it may be a retry of one that was committed, and otherwise the rules refuse it.
func (o *office) changeWithReceipts(c call, u *wire.Upload) {
	o.receipts.Await(u.Id, func(receipts []*wire.Receipt) {
		if receipts == nil {
			receiptsLate.Inc()
		} else {
			receiptsCame.Inc()
		}
		u.Receipts, c.awaitedReceipts = receipts, time.Since(c.arrived)
		o.change(c, maxRepairs)
	})
}
