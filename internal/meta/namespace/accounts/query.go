package accounts

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/kv/codec"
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
		reply.Users, reply.Next, err = find[wire.User](r, userNameTable, userTable, q)
	case wire.AccountQuery_GROUPS:
		reply.Groups, reply.Next, err = find[wire.Group](r, groupNameTable, groupTable, q)
	case wire.AccountQuery_CENTRES:
		reply.Centres, reply.Next, err = list[wire.Centre](r, nameKey(centreTable, ""), q.From, pageSize)
	case wire.AccountQuery_MAPPINGS:
		centre := cmp.Or(q.Centre, peer.Name)
		if !admin && (peer.Role != auth.RoleCentre || centre != peer.Name) {
			return nil, wire.Errorf(wire.Unauthorized, "only a centre and administrators may read its map")
		}
		_, err = centreNamed(r, centre)
		reply.MapVersion = mapVersion(r, centre)
		if err == nil && (q.MapVersion == 0 || q.MapVersion != reply.MapVersion) {
			reply.Mappings, reply.Next, err = list[wire.Mapping](r, mappingPrefix(centre), q.From, pageSize)
		}
	case wire.AccountQuery_HOLDERS:
		if !admin {
			return nil, wire.Errorf(wire.Unauthorized, "only an administrator may list credentials")
		}
		reply.Holders, reply.Next, err = list[wire.Holder](r, nameKey(holderTable, ""), q.From, pageSize)
		for _, holder := range reply.Holders {
			showDistrust(r, holder)
		}
	default:
		err = wire.Errorf(wire.Invalid, "unknown table of accounts")
	}
	if err != nil {
		return nil, err
	}
	if !admin {
		for _, user := range reply.Users {
			user.Locals, user.Origin = nil, nil
		}
		for _, group := range reply.Groups {
			group.Locals, group.Origin = nil, nil
		}
	}
	return reply, nil
}

// mapVersion returns zero if it is not known, which makes a mount fetch the whole map.
func mapVersion(r kv.Reader, centre string) int64 {
	value, _ := r.Get(nameKey(versionTable, centre))
	fields := codec.NewReader(value)
	return fields.Int()
}

// find returns the users or groups that a query names or, if it names none, a page of them.
func find[T any, P interface {
	*T
	record
}](r kv.Reader, names, table byte, q *wire.AccountQuery) (records []P, next []byte, err error) {
	switch n := len(q.Numbers) + len(q.Names); {
	case n == 0:
		return list[T, P](r, nameKey(table, ""), q.From, pageSize)
	case n > MaxLookUp:
		return nil, nil, wire.Errorf(wire.Invalid, "at most %d accounts can be looked up at once", MaxLookUp)
	}
	numbers := slices.Clone(q.Numbers)
	for _, name := range q.Names {
		id, found, err := getNumber(r, nameKey(names, name))
		if err != nil {
			return nil, nil, err
		}
		if found {
			numbers = append(numbers, id)
		}
	}
	slices.Sort(numbers)
	for _, id := range slices.Compact(numbers) {
		rec := P(new(T))
		found, err := get(r, numberKey(table, id), rec)
		if err != nil {
			return nil, nil, err
		}
		if found {
			records = append(records, rec)
		}
	}
	return records, nil, nil
}

// UserName returns a user's name, or "" if it is not known.
func UserName(r kv.Reader, uid uint32) string {
	var user wire.User
	_, _ = get(r, numberKey(userTable, uid), &user)
	return user.Name
}

// GroupName returns a group's name, or "" if it is not known.
func GroupName(r kv.Reader, gid uint32) string {
	var group wire.Group
	_, _ = get(r, numberKey(groupTable, gid), &group)
	return group.Name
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
