package gridsim

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/client/metaclient"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const liarName = "liar"

// enrolLiar makes an ordinary user, who may write only where everyone may.
func (r *run) enrolLiar(ctx context.Context) (*transport.Dialer, error) {
	add := &wire.AccountChange{Op: &wire.AccountChange_AddUser_{AddUser: &wire.AccountChange_AddUser{Name: liarName}}}
	if _, err := r.router.Do(ctx, &wire.Request{Op: &wire.Request_AccountChange{AccountChange: add}}); err != nil {
		return nil, err
	}
	credential, err := r.authority.Issue(auth.RoleUser, liarName, "", 365*24*time.Hour)
	return &transport.Dialer{Grid: r.grid, Cred: credential, Site: oneOf(r.grid.Sites[:]...)}, err
}

// A liar sends requests of every kind, filled at random. It reuses the handle signatures, grants and receipts
// that it has been given, in the wrong places too. Everyone else's work shows whether it did any harm.
type liar struct {
	given map[protoreflect.FullName][]protoreflect.Message
}

func (r *run) lie(ctx context.Context, dialer *transport.Dialer) {
	l := &liar{given: map[protoreflect.FullName][]protoreflect.Message{}}
	router := metaclient.New(metaclient.Options{Dialer: dialer, Log: r.trace.logger(liarName)})
	defer router.Close()
	for wait.Sleep(ctx, rand.N(r.world.WanderGap)) {
		call, cancel := context.WithTimeout(ctx, time.Second)
		request := &wire.Request{}
		switch rand.IntN(8) {
		case 0: // the truth, so as to have something to lie with
			request.Op = &wire.Request_Lookup{Lookup: &wire.Lookup{Dir: &wire.Ref{Ino: wire.RootIno}, Names: [][]byte{[]byte(wanderDir)}}}
		case 1:
			l.lieToStore(call, dialer)
		default:
			l.fillOneOf(request.ProtoReflect(), request.ProtoReflect().Descriptor().Oneofs().ByName("op"), 4)
		}
		if request.Op != nil && request.GetCloseSession() == nil {
			if reply, err := router.Do(call, request); err == nil {
				l.keep(reply.ProtoReflect())
			}
		}
		cancel()
	}
}

func (l *liar) lieToStore(ctx context.Context, dialer *transport.Dialer) {
	channel, err := dialer.Dial(oneOf(dialer.Grid.Stores()...))
	if err != nil {
		return
	}
	defer channel.Close()
	store := wire.NewStoreClient(channel)
	oneOf(
		func() { store.Command(ctx, filled(l, &wire.StoreCommand{})) },
		func() { store.TopUp(ctx, filled(l, &wire.TopUpRequest{})) },
		func() {
			if stream, err := store.Read(ctx, filled(l, &wire.ReadCopy{})); err == nil {
				stream.Recv()
			}
		},
		func() {
			if stream, err := store.Calls(ctx); err == nil && stream.Send(filled(l, &wire.StoreRequests{})) == nil {
				stream.Recv()
			}
		},
		func() {
			if stream, err := store.Upload(ctx); err == nil && stream.Send(filled(l, &wire.UploadPart{})) == nil {
				stream.Recv()
			}
		},
	)()
}

func filled[M interface{ ProtoReflect() protoreflect.Message }](l *liar, m M) M {
	l.fill(m.ProtoReflect(), 4)
	return m
}

// keep remembers a message and all those within it.
func (l *liar) keep(m protoreflect.Message) {
	const most = 8
	kind := m.Descriptor().FullName()
	l.given[kind] = append(l.given[kind][max(0, len(l.given[kind])-most):], m)
	if attr, ok := m.Interface().(*wire.Attr); ok {
		l.keep(attr.Ref().ProtoReflect())
	}
	for i, fields := 0, m.Descriptor().Fields(); i < fields.Len(); i++ {
		if field := fields.Get(i); field.Message() != nil && field.Cardinality() != protoreflect.Repeated && m.Has(field) {
			l.keep(m.Get(field).Message())
		}
	}
}

func (l *liar) fill(m protoreflect.Message, depth int) {
	for i, fields := 0, m.Descriptor().Fields(); i < fields.Len(); i++ {
		field := fields.Get(i)
		switch group := field.ContainingOneof(); {
		case field.IsMap(), field.Message() != nil && depth == 0:
		case group != nil && !group.IsSynthetic():
			if group.Fields().Get(0) == field {
				l.fillOneOf(m, group, depth)
			}
		case field.IsList():
			for list := m.Mutable(field).List(); list.Len() < 3 && rand.IntN(3) > 0; {
				list.Append(l.value(field, list.NewElement(), depth))
			}
		case field.Message() != nil && rand.IntN(8) > 0, rand.IntN(2) == 0:
			m.Set(field, l.value(field, m.NewField(field), depth))
		}
	}
}

func (l *liar) fillOneOf(m protoreflect.Message, group protoreflect.OneofDescriptor, depth int) {
	field := group.Fields().Get(rand.IntN(group.Fields().Len()))
	m.Set(field, l.value(field, m.NewField(field), depth))
}

func (l *liar) value(field protoreflect.FieldDescriptor, zero protoreflect.Value, depth int) protoreflect.Value {
	number := oneOf(0, 1, rand.Uint64N(5000), rand.Uint64N(5000), 0o100666, 0o40777, math.MaxInt64, math.MaxUint64)
	name := oneOf("a", "b", "c", "..", "", liarName, "user.a", "northgate-store1")
	switch zero.Interface().(type) {
	case protoreflect.Message:
		if given := l.given[field.Message().FullName()]; len(given) > 0 && rand.IntN(8) > 0 {
			return protoreflect.ValueOfMessage(oneOf(given...))
		} else if depth > 0 {
			l.fill(zero.Message(), depth-1)
		}
		return zero
	case protoreflect.EnumNumber:
		return protoreflect.ValueOfEnum(protoreflect.EnumNumber(rand.IntN(field.Enum().Values().Len() + 1)))
	}
	return protoreflect.ValueOf(map[string]any{
		"bool": rand.IntN(2) == 0, "string": name, "[]uint8": []byte(name), "float32": float32(number), "float64": float64(number),
		"uint32": uint32(number), "uint64": number, "int32": int32(number), "int64": int64(number),
	}[fmt.Sprintf("%T", zero.Interface())])
}

// administer changes and reads the accounts, as an administrator might, rightly or not.
func (r *run) administer(ctx context.Context) {
	for wait.Sleep(ctx, rand.N(4*r.world.WanderGap)) {
		user, group, centre := oneOf("ann", "bob"), oneOf("ann", "physics"), oneOf("east", "west")
		change := oneOf([]*wire.AccountChange{
			{Op: &wire.AccountChange_AddUser_{AddUser: &wire.AccountChange_AddUser{Name: user, Uid: oneOf[uint32](0, 1001), Group: oneOf("", group)}}},
			{Op: &wire.AccountChange_AddGroup_{AddGroup: &wire.AccountChange_AddGroup{Name: group}}},
			{Op: &wire.AccountChange_Membership_{Membership: &wire.AccountChange_Membership{User: user, Group: group, Remove: rand.IntN(3) == 0}}},
			{Op: &wire.AccountChange_AddCentre{AddCentre: &wire.Centre{Name: centre}}},
			{Op: &wire.AccountChange_SetCentre{SetCentre: &wire.Centre{Name: centre, AllowRoot: true}}},
			{Op: &wire.AccountChange_Map_{Map: &wire.AccountChange_Map{Centre: centre, Name: user, Group: rand.IntN(2) == 0, Local: anyID(), Remove: rand.IntN(3) == 0}}},
			{Op: &wire.AccountChange_Issue_{Issue: &wire.AccountChange_Issue{Holder: "user/" + user, Serial: oneOf("1a", "2b")}}},
			{Op: &wire.AccountChange_Revoke_{Revoke: &wire.AccountChange_Revoke{Holder: "user/" + user, Serial: oneOf("", "1a")}}},
			oneOf([]*wire.AccountChange{
				{Op: &wire.AccountChange_RemoveUser{RemoveUser: user}},
				{Op: &wire.AccountChange_RemoveGroup{RemoveGroup: group}},
				{Op: &wire.AccountChange_RemoveCentre{RemoveCentre: centre}},
			}...),
		}...)
		r.router.Do(ctx, &wire.Request{Op: &wire.Request_AccountChange{AccountChange: change}})
		query := &wire.AccountQuery{Table: wire.AccountQuery_Table(rand.IntN(6)), Centre: centre}
		r.router.Do(ctx, &wire.Request{Op: &wire.Request_AccountQuery{AccountQuery: query}})
	}
}
