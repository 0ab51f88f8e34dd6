package meta

import (
	"bytes"
	"errors"
	"io/fs"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twinfs/twinfs/internal/admin/revocations"
	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/base/durable"
	"github.com/twinfs/twinfs/internal/cluster/membership/voter"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/metadb"
	"github.com/twinfs/twinfs/internal/meta/namespace/accounts"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// promotionFile is in the server's data folder.
const promotionFile = "promotion"

// A promotionList is the authority's signed list of revocations, which comes with the order for a forced promotion.
// It must reach whichever server writes that promotion's first record:
//
//  1. The server may restart after its election and before the record. So the list is on disk before the order is obeyed.
//  2. Its neighbour may have a newer journal, and take the order over. So the list goes with the gossip that tells of the order.
type promotionList struct {
	saving sync.Mutex
	signed atomic.Pointer[[]byte] // what was last saved in this run
}

// keep saves a list, unless it is empty or has just been saved.
func (l *promotionList) keep(holder *voter.Process, signed []byte) error {
	l.saving.Lock()
	defer l.saving.Unlock()
	if len(signed) == 0 || bytes.Equal(l.last(), signed) {
		return nil
	}
	if _, err := revocations.Open(holder.Dialer.Cred, signed); err != nil {
		return err
	}
	err := durable.Replace(holder.FS, filepath.Join(holder.Node.Data, promotionFile), signed)
	if err == nil {
		l.signed.Store(new(bytes.Clone(signed)))
	}
	return err
}

func (l *promotionList) last() []byte {
	if signed := l.signed.Load(); signed != nil {
		return *signed
	}
	return nil
}

// revokeAgain is for a forced promotion's first record. There is no list if release 0.2.0 took the order, or the authority is lost.
func revokeAgain(holder *voter.Process, tx kv.Txn) error {
	signed, err := durable.ReadFile(holder.FS, filepath.Join(holder.Node.Data, promotionFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	list, err := revocations.Open(holder.Dialer.Cred, signed)
	if err != nil {
		return err
	}
	return revocations.Apply(tx, list.Entries, time.Now().UnixNano())
}

// takeRevocations keeps an order's list. It refuses an order from an administrator whom the list revokes,
// since a promotion spares the credential that ordered it.
func (s *server) takeRevocations(from auth.Identity, signed []byte) error {
	list, err := revocations.Demand(s.grid, s.holder.Dialer.Cred, signed)
	if err != nil {
		return wire.Errorf(wire.Invalid, "%v", err)
	}
	view := s.database.View(metadb.Latest)
	trial := kv.NewDraft(view)
	if err = revocations.Apply(trial, list.Entries, time.Now().UnixNano()); err == nil {
		err = accounts.Admit(trial, from)
	}
	if closeErr := view.Close(); err != nil || closeErr != nil {
		return errors.Join(err, closeErr)
	}
	return s.driver.revocations.keep(s.holder, signed)
}
