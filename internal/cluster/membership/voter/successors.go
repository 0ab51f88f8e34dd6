package voter

import (
	"encoding/pem"

	"github.com/twinfs/twinfs/internal/base/durable"
)

// successorsFile has the certificates of machines that have replaced others, so that a voter which
// restarts with an old cluster.toml lets none of those others vote. What is lost of it is learned again from peers.
const successorsFile = "successors"

func (h *Process) loadSuccessors() {
	text, _ := durable.ReadFile(h.FS, h.FS.PathJoin(h.Node.Data, successorsFile))
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		h.Dialer.Cred.LearnSuccessors([][]byte{block.Bytes})
	}
	h.kept = h.Dialer.Cred.Successors()
}

// keepSuccessors saves them if they have changed. After a failure, the next call tries again.
func (h *Process) keepSuccessors() {
	known := h.Dialer.Cred.Successors()
	if known == h.kept {
		return
	}
	var text []byte
	for _, der := range known.Certificates {
		text = append(text, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})...)
	}
	if durable.Replace(h.FS, h.FS.PathJoin(h.Node.Data, successorsFile), text) == nil {
		h.kept = known
	}
}
