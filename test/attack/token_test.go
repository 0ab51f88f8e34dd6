package attack

import (
	"bytes"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/auth/token/certs"
	"github.com/twinfs/twinfs/internal/auth/token/testissuer"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/test/gridtest"
)

// A job's token is Ada's own, so nothing but its scopes keeps it from her secrets.
const jobScopes = "storage.read:/in storage.modify:/in storage.modify:/blind storage.read:/blind/a/b storage.create:/drop storage.read:/shown"

// A tokenTarget has a secret, large and small, in each place that the job may not read.
type tokenTarget struct {
	*target
	issuer *testissuer.Issuer
	ada    *client.Client
}

func newTokenTarget(t *testing.T) *tokenTarget {
	g := &tokenTarget{target: newTarget(t), issuer: testissuer.Start(t, time.Hour)}
	grid, trust := g.Config(), g.issuer.Trust("ada")
	trust.UserClaim, trust.DefaultUser = "name", ""
	grid.Issuers = append(grid.Issuers, trust)
	succeed(t, grid.Save())
	g.ada = g.ClientOf("ada", gridtest.North)
	for _, dir := range []string{"in", "shown", "blind/a", "blind/c/b", "drop", "inner", "out"} {
		succeed(t, g.ada.MkdirAll(t.Context(), dir, 0o755))
	}
	g.Run("trash", "on", "/")
	for _, dir := range []string{"blind", "blind/c/b", "drop", "inner", "out"} {
		g.hide(t, dir+"/secret", secret)
		g.hide(t, dir+"/small", secret[:100])
	}
	succeed(t, g.ada.WriteFile(t.Context(), "shown/a", []byte("public"), 0o644))
	gridtest.Eventually(t, "the issuer to be trusted", func() error { _, err := g.redeem(t, g.issuer.Token(nil)); return err })
	return g
}

func (g *tokenTarget) hide(t *testing.T, path string, data []byte) {
	succeed(t, errors.Join(g.ada.WriteFile(t.Context(), path, data, 0o644), g.ada.SetXattr(t.Context(), path, "user.a", secret[:100])))
}

func (g *tokenTarget) redeem(t *testing.T, token string) (*transport.Dialer, error) {
	grid := g.Config()
	guest, err := transport.NewDialer(grid, grid.Credential("guest"), gridtest.North)
	succeed(t, err)
	return certs.Dialer(patiently(t), guest, func(context.Context) (*wire.Proof, error) { return &wire.Proof{Token: token}, nil })
}

func (g *tokenTarget) bear(t *testing.T, claims testissuer.Claims, node string) *grpc.ClientConn {
	d, err := g.redeem(t, g.issuer.Token(claims))
	succeed(t, err)
	channel, err := d.Dial(g.node(t, node))
	succeed(t, err)
	t.Cleanup(func() { channel.Close() })
	return channel
}

func (g *tokenTarget) job(t *testing.T) *speaker {
	return speakOn(t, g.bear(t, testissuer.Claims{"scope": jobScopes}, primary))
}

func TestATokenIsHeldToItsScopes(t *testing.T) {
	gridtest.Long(t)
	g := newTokenTarget(t)
	t.Run("forgeries", g.forgeTokens)
	t.Run("what has left them", g.followAFile)
	t.Run("moves that would gain a right", g.moveForRights)
	t.Run("a right to create", g.replaceByCreating)
	t.Run("babble", g.babbleInScope)
	t.Run("expiry and revocation", g.outstayAToken)
	g.Run("credential", "renew", "user/ada")
	g.unharmed(t)
	g.Run("fsck", "--verify")
}

func (g *tokenTarget) forgeTokens(t *testing.T) {
	good, encode := strings.Split(g.issuer.Token(testissuer.Claims{"scope": jobScopes}), "."), base64.RawURLEncoding.EncodeToString
	tokens := map[string]string{
		"unsigned":            encode([]byte(`{"alg":"none"}`)) + "." + good[1] + ".",
		"with another's body": good[0] + "." + strings.Split(g.issuer.Token(nil), ".")[1] + "." + good[2],
		"of another issuer":   testissuer.Start(t, time.Hour).Token(nil),
	}
	for _, claims := range []testissuer.Claims{
		{"exp": time.Now().Add(-time.Hour).Unix()}, {"exp": nil}, {"nbf": time.Now().Add(time.Hour).Unix()}, {"aud": "other"}, {"aud": nil},
		{"iat": time.Now().Add(time.Hour).Unix()}, {"iss": g.issuer.URL + "/other"}, {"scope": "openid"}, {"scope": nil},
		{"sub": "x", "name": "admin"}, {"sub": "x", "name": "root"}, {"sub": "x", "name": "../admin/admin"}, {"sub": "x", "name": ""},
	} {
		tokens[fmt.Sprint(claims)] = g.issuer.Token(claims)
	}
	for _, path := range []string{"", "in", "/in/..", "/in/../out", "/in/%2e%2e/out", "/in/..%2fout", "/ou", "/out%00", "/*", "/in,read:/"} {
		tokens["for "+path] = g.issuer.Token(testissuer.Claims{"scope": "storage.read:" + path})
	}
	for kind, token := range tokens {
		c, err := client.Dial(t.Context(), g.ConfigPath(), client.Options{Token: func(context.Context) (string, error) { return token, nil }})
		if err == nil {
			_, err = c.ReadFile(t.Context(), "out/small")
			c.Close()
		}
		if err == nil {
			t.Errorf("a token %s read Ada's file", kind)
		}
	}
}

// everyUse is all that can be asked about a file, with what the job kept from opening it.
func everyUse(opened *wire.Reply, in *wire.Ref) map[string]operation {
	file, name := opened.Attr.Ref(), []byte("user.a")
	return map[string]operation{
		"opening":   &wire.Open{File: file, Read: true},
		"reopening": &wire.Open{File: file, Read: true, Held: opened.Grant},
		"stat":      &wire.GetAttr{File: file},
		"getxattr":  &wire.GetXattr{File: file, Name: name},
		"setxattr":  &wire.SetXattr{File: file, Name: name},
		"chmod":     &wire.SetAttr{File: file, Change: &wire.AttrChange{Mode: new(uint32(0o666))}},
		"saving":    &wire.Save{File: file, Grant: opened.Grant, Edits: []*wire.Edit{{Kind: wire.Edit_EXTEND, Offset: 101}}},
		"locking":   &wire.SetLock{File: file, Grant: opened.Grant, Lock: &wire.Lock{Kind: wire.Lock_SHARED}},
		"linking":   &wire.Link{File: file, Dir: in, Name: fmt.Append(nil, file.Ino)},
		"restoring": &wire.TrashChange{Ino: file.Ino, Dir: in, Name: fmt.Append(nil, file.Ino, "back")},
	}
}

// followAFile has Ada take a file away from the job, and only then put a secret in it.
func (g *tokenTarget) followAFile(t *testing.T) {
	ctx, job := t.Context(), g.job(t)
	in := job.lookup("in").Ref()
	for i, fate := range []string{"moved", "moved with its directory", "linked elsewhere and removed", "moved and deleted", "moved and discarded"} {
		from, to := fmt.Sprint("in/", i), fmt.Sprint("out/", i)
		succeed(t, errors.Join(g.ada.Mkdir(ctx, from, 0o755), g.ada.Mkdir(ctx, to, 0o755)))
		create := &wire.Create{Dir: job.lookup(from).Ref(), Name: []byte("f"), Ino: job.session<<32 | uint64(i+1), Mode: 0o100644, Read: true, Write: true}
		opened, id := job.must(create), job.id
		switch i {
		case 1:
			succeed(t, g.ada.Rename(ctx, from, to))
		case 2:
			succeed(t, errors.Join(g.ada.Link(ctx, from+"/f", to+"/f"), g.ada.Remove(ctx, from+"/f")))
		default:
			succeed(t, g.ada.Rename(ctx, from+"/f", to+"/f"))
		}
		if g.hide(t, to+"/f", secret[:100]); i >= 3 {
			succeed(t, g.ada.Remove(ctx, to+"/f"))
		}
		if i == 4 {
			g.Run("trash", "empty", to)
		}
		for act, op := range everyUse(opened, in) {
			if reply, err := job.do(op); err == nil {
				t.Errorf("%s a file that was %s gave %.200v", act, fate, reply)
			}
		}
		// A change that is sent again is answered from the file as it is now.
		again := job.request(create)
		again.Id, again.Retry = id, true
		replies, err := job.send(again)
		if succeed(t, err); replies[0].Grant.GetRead() || strings.Contains(replies[0].String(), string(secret[:20])) {
			t.Errorf("repeating the creation of a file that was %s gave %v", fate, replies[0].Grant)
		}
	}
}

func (g *tokenTarget) moveForRights(t *testing.T) {
	job := g.job(t)
	in, blind, drop, shown := job.lookup("in").Ref(), job.lookup("blind").Ref(), job.lookup("drop").Ref(), job.lookup("shown").Ref()
	job.must(&wire.Create{Dir: in, Name: []byte("bait"), Ino: job.session<<32 | 1, Mode: 0o100644})
	move := func(from *wire.Ref, name string, to *wire.Ref, newName string, exchange bool) operation {
		return &wire.Rename{FromDir: from, FromName: []byte(name), ToDir: to, ToName: []byte(newName), Exchange: exchange}
	}
	for _, op := range []operation{
		move(blind, "small", in, "x", false), move(in, "bait", blind, "small", true), move(drop, "small", in, "x", false),
		move(drop, "small", blind, "x", false), move(blind, "c", blind, "a", false), move(blind, "a", blind, "c", true),
		move(blind, "c", in, "x", false), move(shown, "a", in, "x", false), move(in, "bait", drop, "small", false),
		move(in, "bait", drop, "small", true), move(drop, "small", drop, "secret", true), move(root, "out", in, "x", false),
		move(root, "drop", root, "in", true), move(blind, "small", job.lookup("blind/a").Ref(), "b", false),
		&wire.Link{File: job.lookup("shown/a").Ref(), Dir: in, Name: []byte("x")},
		&wire.Link{File: job.lookup("blind/small").Ref(), Dir: in, Name: []byte("x")},
		&wire.Link{File: job.lookup("drop/small").Ref(), Dir: blind, Name: []byte("x")},
		&wire.TrashQuery{Dir: in},
	} {
		_, err := job.do(op)
		refused(t, fmt.Sprintf("%T{%[1]v}", op), err)
	}
}

// replaceByCreating tries, with no right but to create, to change what is there already.
func (g *tokenTarget) replaceByCreating(t *testing.T) {
	job, other := g.job(t), g.job(t)
	drop, file := job.lookup("drop").Ref(), job.lookup("drop/small").Ref()
	theirs := other.must(&wire.Create{Dir: drop, Name: []byte("theirs"), Ino: other.session<<32 | 1, Mode: 0o100644, Write: true})
	truncate := []*wire.Edit{{Kind: wire.Edit_TRUNCATE}}
	for _, op := range []operation{
		&wire.Create{Dir: drop, Name: []byte("small"), Ino: job.session<<32 | 1, Mode: 0o100644, Write: true},
		&wire.Create{Dir: drop, Name: []byte("small"), Ino: job.session<<32 | 2, Mode: 0o100644, Save: &wire.Save{Edits: truncate}},
		&wire.Open{File: file, Write: true}, &wire.Save{File: file, Grant: job.grant, Edits: truncate},
		&wire.SetAttr{File: file, Change: &wire.AttrChange{Mode: new(uint32(0o666))}}, &wire.SetXattr{File: file, Name: []byte("user.a")},
		&wire.SetAttr{File: drop, Change: &wire.AttrChange{Mode: new(uint32(0o777))}}, &wire.ReadDir{Dir: drop},
		&wire.Remove{Dir: drop, Name: []byte("small")}, &wire.Save{File: theirs.Attr.Ref(), Edits: truncate},
	} {
		_, err := job.do(op)
		refused(t, fmt.Sprintf("%T{%[1]v}", op), err)
	}
}

// babbleInScope knows every handle signature that the job can get, and all of Ada's own.
func (g *tokenTarget) babbleInScope(t *testing.T) {
	ada, job, scout := g.connect(t, "ada"), g.job(t), g.job(t)
	b := &babbler{t: t, pieces: map[protoreflect.FullName][]proto.Message{}, numbers: []uint64{ada.session, job.session, job.session << 32}}
	kept := map[string]*wire.Attr{}
	for _, path := range []string{"shown", "shown/a", "inner", "inner/small", "out", "out/small", "out/secret", "drop/small", "drop/secret"} {
		kept[path] = ada.lookup(path)
	}
	channels := map[string]*grpc.ClientConn{}
	for _, node := range []string{primary, "southmere-meta2", "northgate-store1", "northgate-store2"} {
		channels[node] = g.bear(t, testissuer.Claims{"scope": jobScopes}, node)
	}
	var numbered uint64
	for round := range *rounds {
		if round%100 == 99 { // a stream lasts only a minute
			ada.lookup("shown") // the babble has not hung or ended hers
			ada, scout = g.connect(t, "ada"), g.job(t)
			b.numbers = append(b.numbers, ada.session)
		}
		path := oneOf("in", "shown", "shown/a", "blind", "blind/small", "blind/secret", "blind/c", "drop", "drop/small", "drop/secret", "out/small")
		lookup := &wire.Lookup{Dir: root, Names: bytes.Split([]byte(path), []byte("/")), Open: true}
		if hers, err := ada.do(lookup); err == nil && rand.N(4) == 0 && path[0] != 'b' {
			hers.Layout = nil // it may hold the bytes themselves
			b.overhear(hers)
		}
		if reply, err := scout.do(lookup); err == nil {
			b.hear(reply)
		}
		b.toMeta(job, channels[oneOf(primary, primary, "southmere-meta2")], &numbered)
		b.toStore(channels[oneOf("northgate-store1", "northgate-store2")])
	}
	t.Logf("the job sent %d requests", job.id)
	for path, was := range kept {
		is, err := ada.do(&wire.GetAttr{File: was.Ref()})
		if err != nil || is.Attr.Generation != was.Generation || is.Attr.Mode != was.Mode || is.Attr.Nlink < was.Nlink || is.Attr.Mtime != was.Mtime {
			t.Errorf("%s was %v, and is %v (%v)", path, was, is, err)
		}
	}
}

func (g *tokenTarget) outstayAToken(t *testing.T) {
	ends := time.Now().Add(5 * time.Second).Truncate(time.Second)
	short := speakOn(t, g.bear(t, testissuer.Claims{"exp": ends.Unix()}, primary))
	long, old := speakOn(t, g.bear(t, nil, primary)), g.issuer.Token(testissuer.Claims{"iat": nil})
	read := &wire.Lookup{Dir: root, Names: [][]byte{[]byte("secret")}, Open: true}
	short.must(read)
	time.Sleep(time.Until(ends.Add(time.Second)))
	if _, err := short.do(read); err == nil {
		t.Error("an open stream outlived its token")
	}
	g.Run("credential", "revoke", "user/ada")
	_, err := long.do(read)
	refused(t, "a revoked token's open stream", err)
	if d, err := g.redeem(t, old); err == nil {
		t.Errorf("a token with no time of issue outlived a revocation: %v", d.Cred)
	}
}
