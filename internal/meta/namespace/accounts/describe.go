package accounts

import (
	"fmt"
	"strings"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// Describe puts a change into words, for the audit log and for a dry run.
func Describe(change *wire.AccountChange) string {
	switch op := change.GetOp().(type) {
	case *wire.AccountChange_AddUser_:
		return "add user " + op.AddUser.GetName() + unlessZero(", uid %d", op.AddUser.GetUid()) + unlessZero(", group %s", op.AddUser.GetGroup())
	case *wire.AccountChange_RemoveUser:
		return "remove user " + op.RemoveUser
	case *wire.AccountChange_AddGroup_:
		return "add group " + op.AddGroup.GetName() + unlessZero(", gid %d", op.AddGroup.GetGid())
	case *wire.AccountChange_RemoveGroup:
		return "remove group " + op.RemoveGroup
	case *wire.AccountChange_Membership_:
		if m := op.Membership; m.GetRemove() {
			return fmt.Sprintf("take user %s out of group %s", m.User, m.Group)
		}
		return fmt.Sprintf("put user %s in group %s", op.Membership.GetUser(), op.Membership.GetGroup())
	case *wire.AccountChange_AddCentre:
		return fmt.Sprintf("add centre %s, allow-root=%t", op.AddCentre.GetName(), op.AddCentre.GetAllowRoot())
	case *wire.AccountChange_SetCentre:
		return fmt.Sprintf("set centre %s, allow-root=%t", op.SetCentre.GetName(), op.SetCentre.GetAllowRoot())
	case *wire.AccountChange_RemoveCentre:
		return "remove centre " + op.RemoveCentre
	case *wire.AccountChange_Map_:
		m := op.Map
		if m.GetRemove() {
			return fmt.Sprintf("unmap %s %s at %s", kindOf(m.Group), m.Name, m.Centre)
		}
		return fmt.Sprintf("map %s %s to %d at %s", kindOf(m.GetGroup()), m.GetName(), m.GetLocal(), m.GetCentre())
	case *wire.AccountChange_Sync_:
		return describeSync(op.Sync)
	case *wire.AccountChange_Issue_:
		return fmt.Sprintf("issue credential %s to %s", op.Issue.GetSerial(), op.Issue.GetHolder())
	case *wire.AccountChange_Revoke_:
		if serial := op.Revoke.GetSerial(); serial != "" {
			return fmt.Sprintf("revoke credential %s of %s", serial, op.Revoke.Holder)
		}
		return "revoke all credentials of " + op.Revoke.GetHolder()
	}
	return fmt.Sprintf("change accounts {%v}", change)
}

func describeSync(op *wire.AccountChange_Sync) string {
	verb := "change"
	switch {
	case op.GetRemove():
		verb = "remove"
	case op.GetNumber() == 0:
		verb = "add"
	case op.Adopt:
		verb = "adopt"
	}
	return fmt.Sprintf("%s %s %s%s of %s", verb, kindOf(op.GetGroup()), op.GetName(), unlessZero(" (%d)", op.GetNumber()), op.GetOrigin().GetSource()) +
		unlessZero(", group %s", op.GetPrimary()) +
		unlessZero(", joins %s", strings.Join(op.GetJoin(), " ")) +
		unlessZero(", leaves %s", strings.Join(op.GetLeave(), " "))
}

func kindOf(group bool) string {
	if group {
		return "group"
	}
	return "user"
}

func unlessZero[T comparable](format string, value T) string {
	var zero T
	if value == zero {
		return ""
	}
	return fmt.Sprintf(format, value)
}
