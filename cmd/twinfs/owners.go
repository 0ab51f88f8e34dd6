package main

import (
	"context"
	"slices"
	"strconv"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/client/agent"
	"github.com/twinfs/twinfs/internal/client/idmap"
	"github.com/twinfs/twinfs/internal/client/metaclient"
	"github.com/twinfs/twinfs/internal/meta/namespace/accounts"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// fewLookUps is how many owners are asked about one by one. A listing with more, such as that of
// everyone's homes, is quicker with the whole table, which costs a round trip for each thousand.
const fewLookUps = 32

// ownerNames finds the names of users and groups as they are needed, and remembers them.
// A kind is "user" or "group".
type ownerNames struct {
	ctx     context.Context
	connect func() (idmap.Asker, error)
	router  *metaclient.Router // if connect has made one
	tables  map[string]*nameTable
}

type nameTable struct {
	table   wire.AccountQuery_Table
	names   map[uint32]string // empty for a number that has none
	lookUps int
}

// ownerNames connects when it is first asked. The caller must close it.
func (a *app) ownerNames(ctx context.Context) *ownerNames {
	if through := agent.From(ctx); through != nil {
		return namesFrom(ctx, through)
	}
	o := namesFrom(ctx, nil)
	o.connect = func() (idmap.Asker, error) {
		if o.router == nil {
			dialer, err := a.dialer()
			if err != nil {
				return nil, err
			}
			o.router = metaclient.New(metaclient.Options{Dialer: dialer, Log: a.quietLog(ctx)})
		}
		return o.router, nil
	}
	return o
}

func namesFrom(ctx context.Context, servers idmap.Asker) *ownerNames {
	return &ownerNames{ctx: ctx, connect: func() (idmap.Asker, error) { return servers, nil }, tables: map[string]*nameTable{
		"user":  {table: wire.AccountQuery_USERS, names: map[uint32]string{0: "root"}},
		"group": {table: wire.AccountQuery_GROUPS, names: map[uint32]string{0: "root"}},
	}}
}

func (o *ownerNames) close() {
	if o.router != nil {
		o.router.Close()
	}
}

// name returns an owner's name, or "" if it has none or the grid will not say.
func (o *ownerNames) name(kind string, id uint32) string {
	t := o.tables[kind]
	if name, known := t.names[id]; known || t.lookUps > fewLookUps {
		return name
	}
	query := &wire.AccountQuery{Numbers: []uint32{id}}
	if t.lookUps++; t.lookUps > fewLookUps {
		query.Numbers = nil
	}
	t.names[id] = ""
	if o.ask(t, query) != nil {
		t.lookUps = fewLookUps + 1 // numbers will do
	}
	return t.names[id]
}

// prefetch looks up many owners in few round trips.
func (o *ownerNames) prefetch(kind string, ids []uint32) {
	t := o.tables[kind]
	for _, id := range ids {
		if _, known := t.names[id]; !known {
			t.names[id] = ""
		}
	}
	for some := range slices.Chunk(ids, accounts.MaxLookUp) {
		if o.ask(t, &wire.AccountQuery{Numbers: some}) != nil {
			return
		}
	}
}

// named returns the number of the owner with this name.
func (o *ownerNames) named(kind, name string) (id uint32, found bool, err error) {
	t := o.tables[kind]
	err = o.ask(t, &wire.AccountQuery{Names: []string{name}})
	for id, known := range t.names {
		if known == name && name != "" {
			return id, true, nil
		}
	}
	return 0, false, err
}

// id takes an owner's name or number.
func (o *ownerNames) id(kind, name string) (uint32, error) {
	id, found, err := o.named(kind, name)
	if found || err != nil {
		return id, err
	}
	number, err := strconv.ParseUint(name, 10, 32)
	if err != nil {
		return 0, wire.Errorf(wire.Invalid, "there is no %s %q; see `twinfs %s list`", kind, name, kind)
	}
	return uint32(number), nil
}

func (o *ownerNames) ask(t *nameTable, query *wire.AccountQuery) error {
	servers, err := o.connect()
	if err != nil {
		return err
	}
	query.Table = t.table
	reply, err := readTable(o.ctx, servers, query)
	for _, user := range reply.GetUsers() {
		t.names[user.Uid] = user.Name
	}
	for _, group := range reply.GetGroups() {
		t.names[group.Gid] = group.Name
	}
	return err
}

// ownerNumber returns a file's user or group by the grid's numbers or, for a mount's user, by that mount's.
func ownerNumber(ctx context.Context, kind string, info *client.Info) (int, error) {
	number := info.UID()
	if kind == "group" {
		number = info.GID()
	}
	through := agent.From(ctx)
	if through == nil {
		return number, nil
	}
	shown, err := through.ShownOwner(kind, number)
	if err != nil {
		return number, err
	}
	return shown, nil
}
