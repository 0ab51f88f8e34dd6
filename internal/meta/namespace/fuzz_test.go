package namespace

import (
	"bytes"
	"math"
	"reflect"
	"testing"

	"github.com/twinfs/twinfs/internal/meta/namespace/acl"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// FuzzRequests lets Mallory send anything. It must not panic or break the
// namespace, show Ada's secret, or change it.
func FuzzRequests(f *testing.F) {
	c := newCampus(f)
	m := c.mallory
	own := m.create("own", 0o644)
	m.create("dir", typeDir|0o755)
	secret := m.ref("secret")
	var all wire.Requests
	add := func(req *wire.Request) {
		req.LowWater = 0
		all.Requests = append(all.Requests, req)
		data, _ := (&wire.Requests{Requests: []*wire.Request{req, req}}).MarshalVT()
		f.Add(data)
	}
	for _, wrapper := range wrappers {
		add(m.request(reflect.New(reflect.TypeOf(wrapper).Elem().Field(0).Type.Elem()).Interface()))
	}
	for _, file := range []*wire.Ref{own.Attr.Ref(), secret, m.ref("private"), m.ref("dir")} {
		lock := &wire.Lock{Kind: wire.Lock_EXCLUSIVE, Start: 1, End: math.MaxUint64}
		for _, op := range []any{
			&wire.Lookup{Dir: file, Names: [][]byte{[]byte("inside")}}, &wire.GetAttr{File: file, Sites: true},
			&wire.ReadDir{Dir: file, Attrs: true}, &wire.Open{File: file, Read: true, Held: own.Grant, From: 3},
			&wire.GetXattr{File: file, Name: []byte("user.note")}, &wire.TestLock{File: file, Lock: lock},
			&wire.SetLock{File: file, Lock: lock, Grant: m.grant}, m.appendOf(file, own.Grant, "x"),
			&wire.SetXattr{File: file, Name: []byte(acl.DefaultXattr), Value: aclOf(7, 7, 7, 7, acl.Entry{Tag: acl.User, ID: 1})},
			&wire.SetAttr{File: file, Change: &wire.AttrChange{Mode: new(uint32(0o7777)), MtimeNow: true}},
			&wire.Create{Dir: file, Name: []byte("new"), Save: m.appendOf(nil, nil, "x")},
			&wire.Rename{FromDir: m.ref(""), FromName: []byte("own"), ToDir: file, ToName: []byte("new"), Exchange: true},
			&wire.Remove{Dir: file, Name: []byte("new")},
		} {
			add(m.request(op))
		}
	}
	add(m.request(m.linkOf("own", "dir/link")))
	data, _ := all.MarshalVT()
	f.Add(data)

	f.Fuzz(func(t *testing.T, data []byte) {
		var batch wire.Requests
		if batch.UnmarshalVT(data) != nil {
			return
		}
		g := &grid{TB: t, keys: c.keys.Clone(), env: c.env}
		attacker := &client{grid: g, peer: m.peer}
		for _, req := range batch.Requests {
			sent, _ := req.MarshalVT()
			reply, _ := attacker.send(req)
			answer, _ := reply.MarshalVT()
			leaked := bytes.Contains(answer, []byte("the secret")) && !bytes.Contains(data, []byte("the secret"))
			if leaked || reply.Grant.GetIno() == secret.Ino || reply.Attr.GetIno() == c.inside.Ino {
				t.Fatalf("%x gave %v", sent, reply)
			}
		}
		g.check()
		for _, ino := range []uint64{secret.Ino, c.private.Ino, c.inside.Ino} {
			before, _ := loadInode(c.keys, ino)
			after, err := loadInode(g.keys, ino)
			g.must(err)
			if after.mode != before.mode || after.uid != before.uid || after.gid != before.gid || after.access != nil ||
				after.ctime != before.ctime || after.contents != before.contents || !bytes.Equal(after.name, before.name) {
				t.Fatalf("Ada's %+v became %+v", before, after)
			}
		}
	})
}

func TestMissingOperationsAreRefused(t *testing.T) {
	c := newGrid(t).root
	for _, wrapper := range wrappers {
		op := reflect.Zero(reflect.TypeOf(wrapper).Elem().Field(0).Type).Interface()
		if _, isCreate := op.(*wire.Create); !isCreate {
			c.do(op) // must not panic
		}
	}
	for _, req := range []*wire.Request{nil, {Session: c.session, Id: 1 << 20}, {Session: c.session, Op: &wire.Request_Create{}}} {
		if Read(c.keys, Env{Env: c.env, Peer: c.peer}, req).Failure == nil {
			t.Errorf("%v was answered", req)
		}
	}
}

func FuzzStoredValues(f *testing.F) {
	c := newCampus(f)
	c.ada.ok(&wire.SetXattr{File: c.private.Ref(), Name: []byte(acl.DefaultXattr), Value: aclOf(7, 7, 7, 7, acl.Entry{Tag: acl.User, ID: 1})})
	c.keys.Scan([]byte("b"), []byte("{"), func(_, value []byte) bool { f.Add(value); return true })
	f.Fuzz(func(t *testing.T, value []byte) {
		if n, err := decodeInode(1, value); err == nil {
			if again, err := decodeInode(1, n.encode()); err != nil || !reflect.DeepEqual(n, again) {
				t.Errorf("%+v was stored and came back as %+v, %v", n, again, err)
			}
		}
		decodeEntry(value)
		decodeOutcomes(value)
		decodeXattrs(value)
		loadActivity(func([]byte) ([]byte, bool) { return value, true }, 1)
	})
}
