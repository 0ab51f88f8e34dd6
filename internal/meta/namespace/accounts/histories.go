package accounts

import (
	"cmp"
	"fmt"

	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// FormerUser returns "" if a uid stands for the same user in a history that was given up as it does now.
// Otherwise it returns the name that the user had then, or else the number.
func FormerUser(then, now kv.Reader, uid uint32) (string, error) {
	return former(then, now, userTable, uid, new(wire.User), new(wire.User))
}

// FormerGroup is FormerUser for a group.
func FormerGroup(then, now kv.Reader, gid uint32) (string, error) {
	return former(then, now, groupTable, gid, new(wire.Group), new(wire.Group))
}

// An account is a user or a group.
type account interface {
	record
	GetName() string
	GetAdded() int64
	GetOrigin() *wire.Origin
}

func former(then, now kv.Reader, table byte, number uint32, was, is account) (string, error) {
	existed, thenErr := get(then, numberKey(table, number), was)
	exists, nowErr := get(now, numberKey(table, number), is)
	var same bool
	switch {
	case !existed && !exists:
		same = number < firstNumber // a machine's own, from an administrator's mount; the grid never chooses it
	case existed && exists:
		sameEntry := was.GetOrigin().GetPermanent() && was.GetOrigin().EqualVT(is.GetOrigin())
		same = sameEntry || was.GetAdded() == is.GetAdded() && was.GetName() == is.GetName()
	}
	if same {
		return "", nil
	}
	return cmp.Or(was.GetName(), fmt.Sprint(number)), cmp.Or(thenErr, nowErr)
}
