package transport

import (
	"fmt"
	"slices"
	"strings"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// Besides a version, the two ends of a connection must agree on how the sites and the metadata servers are numbered,
// and on the seal key. A dialer offers a checksum of its order. A server with another takes orderDiffers in place of a version.
const (
	orderOffer   = "twinfs/order="
	orderDiffers = "twinfs/order-differs"
	// sealDiffers is never sent, since each end sees the other's stage in its certificate.
	sealDiffers = "twinfs/seal-differs"
)

// orderOffers returns nothing if the order is not known.
func orderOffers(order string) []string {
	if order == "" {
		return nil
	}
	return []string{fmt.Sprintf("%s%08x", orderOffer, wire.Checksum(0, []byte(order))), orderDiffers}
}

// choose returns the offer that a server takes.
func (h *handshaker) choose(offers []string) string {
	own := orderOffers(h.order)
	if own != nil && slices.ContainsFunc(offers, func(offer string) bool { return strings.HasPrefix(offer, orderOffer) && offer != own[0] }) {
		return orderDiffers
	}
	return h.current().choose(offers)
}

// checkAgreement is the dialer's verdict on a server, and on the offer that it took.
func (h *handshaker) checkAgreement(server auth.Identity, choice string) error {
	if choice == orderDiffers {
		return fmt.Errorf("%w or settings: %s has `sites` or the metadata servers in another order than %s; give every machine the grid's own cluster.toml",
			ErrIncompatible, h.to.Name, h.order)
	}
	if own := h.cred.Identity(); !auth.ShareASeal(own, server) {
		return fmt.Errorf("%w or settings: %s %v, and this node %v; renew the older credential with the newest authority.pem",
			ErrIncompatible, h.to.Name, server.SealStage, own.SealStage)
	}
	return h.current().checkChoice(h.to.Name, choice)
}
