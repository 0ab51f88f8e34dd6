package accounts

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// pageBytes bounds a page of large records.
const pageBytes = 1 << 20

// Query returns one page of a table. Names, numbers and memberships are open to
// all, as /etc/passwd and /etc/group are.
func Query(r kv.Reader, peer auth.Identity, q *wire.AccountQuery) (reply *wire.AccountReply, err error) {
	admin := peer.Role == auth.RoleAdmin
	reply = new(wire.AccountReply)
	switch q.GetTable() {
	case wire.AccountQuery_SELF:
		if peer.Role == auth.RoleUser {
			reply.Users = make([]*wire.User, 1)
			reply.Users[0], err = userNamed(r, peer.Name)
		}
	case wire.AccountQuery_USERS:
		reply.Users, reply.Next, err = list[wire.User](r, nameKey(userTable, ""), q.From, pageSize)
	case wire.AccountQuery_GROUPS:
		reply.Groups, reply.Next, err = list[wire.Group](r, nameKey(groupTable, ""), q.From, pageSize)
	case wire.AccountQuery_CENTRES:
		reply.Centres, reply.Next, err = list[wire.Centre](r, nameKey(centreTable, ""), q.From, pageSize)
	case wire.AccountQuery_MAPPINGS:
		centre := cmp.Or(q.Centre, peer.Name)
		if !admin && (peer.Role != auth.RoleCentre || centre != peer.Name) {
			return nil, wire.Errorf(wire.Unauthorized, "only a centre and administrators may read its map")
		}
		if _, err = centreNamed(r, centre); err == nil {
			reply.Mappings, reply.Next, err = list[wire.Mapping](r, mappingPrefix(centre), q.From, pageSize)
		}
	case wire.AccountQuery_HOLDERS:
		if !admin {
			return nil, wire.Errorf(wire.Unauthorized, "only an administrator may list credentials")
		}
		reply.Holders, reply.Next, err = list[wire.Holder](r, nameKey(holderTable, ""), q.From, pageSize)
	default:
		err = wire.Errorf(wire.Invalid, "unknown table of accounts")
	}
	if err != nil {
		return nil, err
	}
	if !admin {
		for _, user := range reply.Users {
			user.Locals = nil
		}
		for _, group := range reply.Groups {
			group.Locals = nil
		}
	}
	return reply, nil
}

// list decodes the records under prefix, starting at prefix+from. With a limit of
// one page it stops when the page is full, and returns where to go on.
func list[T any, P interface {
	*T
	record
}](r kv.Reader, prefix, from []byte, limit int) (records []P, next []byte, err error) {
	size := 0
	r.Scan(slices.Concat(prefix, from), kv.PrefixEnd(prefix), func(key, value []byte) bool {
		if len(records) == limit || limit == pageSize && size > pageBytes {
			next = bytes.Clone(key[len(prefix):])
			return false
		}
		rec := P(new(T))
		err = decode(value, rec)
		records, size = append(records, rec), size+len(value)
		return err == nil
	})
	return records, next, err
}
