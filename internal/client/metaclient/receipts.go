package metaclient

import "github.com/twinfs/twinfs/internal/net/wire"

// maxUnsentReceipts keeps a batch of them within batchBytes.
const maxUnsentReceipts = 1024

// SendReceipt is for a store: it passes a receipt to the primary, where a save waits for it.
// It never blocks. The receipt may be lost, since the client gets it too.
func (r *Router) SendReceipt(receipt *wire.Receipt) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if l := r.writablePrimary(); l != nil && len(l.out.receipts) < maxUnsentReceipts {
		l.out.receipts = append(l.out.receipts, receipt)
		l.out.ready.Notify()
	}
}

// PrimaryIsFar reports whether changes go to the site that this client does not prefer.
func (r *Router) PrimaryIsFar() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	l := r.writablePrimary()
	return l != nil && !l.near
}
