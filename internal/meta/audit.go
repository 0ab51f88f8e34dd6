package meta

import (
	"errors"
	"fmt"
	"reflect"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/base/monitor"
	"github.com/twinfs/twinfs/internal/base/monitor/audit"
	"github.com/twinfs/twinfs/internal/meta/namespace/accounts"
	"github.com/twinfs/twinfs/internal/net/wire"
)

var requests = monitor.New.NewCounterVec(prometheus.CounterOpts{
	Name: "twinfs_requests_total", Help: "Requests that this metadata server has answered. A change that may have been made already is of the kind resent.",
}, []string{"kind", "outcome"})

// requestCounters are those of one kind of request, looked up in advance.
type requestCounters struct {
	kind     string
	outcomes [monitor.Outcomes]prometheus.Counter
}

// countersByOp is by the type of a request's Op. It is made from the protocol's own
// description, so a new kind of request is counted without a change here.
var countersByOp = func() map[reflect.Type]*requestCounters {
	all := map[reflect.Type]*requestCounters{nil: {"malformed", monitor.ByOutcome(requests, "malformed")}}
	var req wire.Request
	message := req.ProtoReflect()
	ops := message.Descriptor().Oneofs().ByName("op").Fields()
	for i := range ops.Len() {
		message.Set(ops.Get(i), message.NewField(ops.Get(i)))
		kind := string(ops.Get(i).Name())
		all[reflect.TypeOf(req.Op)] = &requestCounters{kind, monitor.ByOutcome(requests, kind)}
	}
	return all
}()

// confirmations are the saves that change nothing, and only ask whether a file is still safe.
var confirmations = &requestCounters{"confirm", monitor.ByOutcome(requests, "confirm")}

// resent are the changes that their clients have sent before, with no answer. Each is made once, and so must not count twice.
var resent = &requestCounters{"resent", monitor.ByOutcome(requests, "resent")}

// discards describes the requests that delete part of the past for good, by their kinds.
var discards = map[string]string{"trash_change": "discard from the trash", "version_change": "discard earlier versions", "snapshot_change": "delete a snapshot"}

// countAndAudit counts an answer, and audits it if it should be.
func (c call) countAndAudit(failure *wire.Failure) {
	t, outcome := countersByOp[reflect.TypeOf(c.Op)], monitor.OutcomeOf(failure)
	if save := c.GetSave(); save != nil && len(save.Edits) == 0 && save.Change == nil {
		t = confirmations
	}
	if c.Retry {
		resent.outcomes[outcome].Inc()
	} else {
		t.outcomes[outcome].Inc()
	}
	if outcome == monitor.OK && wire.SaveIn(c.Request) != nil {
		saveSeconds.Observe(time.Since(c.arrived).Seconds())
	}
	switch act := c.act(); {
	case outcome == monitor.Denied:
		// A mount's guess that groups do not matter, and access(2), only ask.
		if !c.Caller.GetGroupsLeftOut() && c.GetAccess() == nil {
			describe := func() (string, func() audit.Names) { return c.describe(t.kind, act), c.from.names.of(c.Request) }
			audit.RefusalOf(c.from.Peer.Holder(), describe, failure.Err())
		}
	case c.GetTrashChange().GetDiscard() || c.GetVersionChange().GetDiscard() || act == nil && c.GetSnapshotChange().GetAction() == wire.SnapshotChange_DELETE:
		if failure == nil || errors.Is(failure.Err(), wire.Deposed) { // the next primary may commit it
			audit.Discard(c.from.Peer.Holder(), c.describe(discards[t.kind], nil), c.from.names.of(c.Request), failure.Err())
		}
	case act == nil, outcome == monitor.Redirected:
	case c.from.Peer.Role != auth.RoleAdmin:
		// It did not happen, even if it borrowed the id, and so the outcome, of a change
		// that did. As an act it would forge the record, or push true acts out of it.
		audit.Refusal(c.from.Peer.Holder(), func() string { return t.kind }, wire.Unauthorized)
	default:
		audit.ActOn(c.from.Peer.Holder(), c.describe(t.kind, act), c.from.names.of(c.Request), failure.Err())
	}
}

// act returns the administrative part of a request, or nil if it has none.
func (c call) act() fmt.Stringer {
	switch op := c.Op.(type) {
	case *wire.Request_AccountChange:
		return op.AccountChange
	case *wire.Request_QuotaChange:
		shown := op.QuotaChange.CloneVT()
		if shown.GetDir() != nil {
			shown.Dir.Signature = 0
		}
		return shown
	case *wire.Request_SnapshotChange:
		if c.from.Peer.Role == auth.RoleAdmin && c.Caller.GetUid() == 0 && op.SnapshotChange != nil { // who alone may shorten a lock or a schedule
			shown := op.SnapshotChange.CloneVT()
			shown.Dir = nil
			return shown
		}
	case *wire.Request_KeyChange:
		if c.from.Peer.Role == auth.RoleAdmin { // users' own keys are not acts of administration
			return &wire.KeyChange{User: op.KeyChange.GetUser(), Revoke: op.KeyChange.GetRevoke(), Add: &wire.AccessKey{Id: op.KeyChange.GetAdd().GetId()}}
		}
	case *wire.Request_Switchover:
		return op.Switchover
	case *wire.Request_ForceSingleSite:
		return op.ForceSingleSite
	case *wire.Request_FinishUpgrade:
		return op.FinishUpgrade
	case *wire.Request_Promote:
		return op.Promote
	case *wire.Request_Upkeep:
		if op.Upkeep.GetChangeStore().GetAction() != wire.ChangeStore_SHOW || op.Upkeep.GetReleaseOrphans() != nil || op.Upkeep.GetSetLinkPolicy() != nil ||
			op.Upkeep.GetEvict().GetHolder() != "" {
			return op.Upkeep
		}
	}
	return nil
}

// describe leaves out all of an ordinary request but its kind: it may hold grants.
func (c call) describe(kind string, act fmt.Stringer) string {
	if name := c.GetSnapshotChange().GetName(); act == nil && len(name) > 0 {
		kind = fmt.Sprintf("%s %.255q", kind, name)
	}
	switch {
	case c.GetAccountChange() != nil:
		return kind + ": " + accounts.Describe(c.GetAccountChange())
	case act != nil:
		return fmt.Sprintf("%s {%v}", kind, act)
	case c.Caller != nil:
		return fmt.Sprintf("%s as uid %d", kind, c.Caller.Uid)
	}
	return kind
}
