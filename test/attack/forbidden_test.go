package attack

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/base/monitor/audit"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/test/gridtest"
)

func TestForbiddenActsAreRefused(t *testing.T) {
	g := newTarget(t)
	for _, credential := range []string{"mallory", "harwell"} {
		t.Run(credential+" tries Ada's file", func(t *testing.T) { g.tryTheFile(t, credential) })
		t.Run(credential+" administers", func(t *testing.T) { g.administer(t, credential) })
		t.Run(credential+" calls every service", func(t *testing.T) { g.callEverything(t, credential) })
	}
	t.Run("a guest calls every service", func(t *testing.T) { g.callEverything(t, "guest") })
	t.Run("the witness poses as the primary", g.appendAsWitness)
	t.Run("strangers connect", g.connectAsStrangers)
	t.Run("a revoked user keeps a grant", g.outstayRevocation)
	g.unharmed(t)
}

// read asks the store that has a blob's first copy for the start of it.
func (g *target) read(t *testing.T, s *speaker, credential string, grant *wire.Grant, opened *wire.Reply) error {
	blob := opened.Layout.Blobs[0]
	for _, store := range s.must(&wire.ListStores{}).Stores {
		if store.Id != blob.Copies[0].Store {
			continue
		}
		name := &wire.CopyName{Ino: opened.Attr.Ino, Blob: blob.Id, Serial: blob.Copies[0].Serial}
		channel := g.dial(t, credential, g.node(t, store.Name))
		defer channel.Close()
		stream, err := wire.NewStoreClient(channel).Read(patiently(t), &wire.ReadCopy{Grant: grant, Pass: blob.PassFor(0, 10), Copy: name, Length: 10})
		if err == nil {
			_, err = stream.Recv()
		}
		return transport.FromError(err)
	}
	return wire.NotFound
}

func (g *target) tryTheFile(t *testing.T, credential string) {
	ada, m := g.connect(t, "ada"), g.connect(t, credential)
	hers := ada.must(&wire.Open{File: ada.lookup("secret").Ref(), Read: true, Write: true})
	file, blob := m.lookup("secret").Ref(), hers.Layout.Blobs[0]
	own := m.must(&wire.Create{Dir: root, Name: []byte(credential), Ino: m.session<<32 | 1, Mode: 0o666})
	altered := own.Grant.CloneVT()
	altered.Ino = file.Ino
	truncate := []*wire.Edit{{Kind: wire.Edit_TRUNCATE}}
	adopt := func(id *wire.BlobID) *wire.Save {
		receipt := &wire.Receipt{Ino: own.Attr.Ino, Blob: id, Size: blob.Size, Checksum: blob.Checksum, Copy: blob.Copies[0]}
		upload := &wire.Upload{Id: id, Size: blob.Size, Checksum: blob.Checksum, Receipts: []*wire.Receipt{receipt}}
		return &wire.Save{File: own.Attr.Ref(), Uploads: []*wire.Upload{upload}, Edits: []*wire.Edit{{Length: blob.Size}}}
	}
	acts := map[string]operation{
		"a bare number":            &wire.GetAttr{File: &wire.Ref{Ino: file.Ino}},
		"her handle signature":     &wire.GetAttr{File: hers.Attr.Ref()},
		"opening":                  &wire.Open{File: file, Read: true},
		"opening with her grant":   &wire.Open{File: file, Read: true, Held: hers.Grant},
		"an altered grant":         &wire.Open{File: file, Read: true, Held: altered},
		"a session's grant":        &wire.Save{File: file, Grant: m.grant, Edits: truncate},
		"creating over it":         &wire.Create{Dir: root, Name: []byte("secret"), Save: &wire.Save{Edits: truncate}},
		"numbering as she does":    &wire.Create{Dir: root, Name: []byte("new"), Ino: ada.session<<32 | 1},
		"removing":                 &wire.Remove{Dir: root, Name: []byte("secret")},
		"renaming over it":         &wire.Rename{FromDir: root, FromName: []byte(credential), ToDir: root, ToName: []byte("secret")},
		"linking":                  &wire.Link{File: file, Dir: root, Name: []byte("kept")},
		"chmod":                    &wire.SetAttr{File: file, Change: &wire.AttrChange{Mode: new(uint32(0o666))}},
		"locking":                  &wire.SetLock{File: file, Lock: &wire.Lock{Kind: wire.Lock_SHARED}, Grant: hers.Grant},
		"committing her blob":      adopt(blob.Id),
		"a receipt that is forged": adopt(&wire.BlobID{Session: m.session, Number: 1}),
	}
	herself := m.caller
	for _, m.caller = range []*wire.Caller{herself, nil, {Uid: 0}, {Uid: 2001}} {
		for act, op := range acts {
			_, err := m.do(op)
			refused(t, fmt.Sprintf("%s, as %v,", act, m.caller), err)
		}
	}
	m.caller = herself
	if r := m.must(&wire.Lookup{Dir: root, Names: [][]byte{[]byte("secret")}, Open: true}); r.Grant != nil || r.Layout != nil {
		t.Errorf("a look-up opened the file: %v", r)
	}
	succeed(t, g.read(t, m, "ada", hers.Grant, hers))
	for _, grant := range []*wire.Grant{nil, hers.Grant, altered, own.Grant, m.grant} {
		refused(t, fmt.Sprintf("reading a store with {%v}", grant), g.read(t, m, credential, grant, hers))
	}
	for _, copy := range blob.Copies { // it is only checked, and found sound
		m.must(&wire.Upkeep{Op: &wire.Upkeep_Report{Report: &wire.ReportCopy{Ino: file.Ino, Blob: blob.Id, Copy: copy}}})
	}
	m.session = ada.session
	_, err := m.do(&wire.CloseSession{})
	refused(t, "closing her session", err)
}

func (g *target) administer(t *testing.T, credential string) {
	m := g.connect(t, credential)
	removal := &wire.AccountChange{Op: &wire.AccountChange_RemoveUser{RemoveUser: "ada"}}
	for _, op := range []operation{
		removal, &wire.QuotaChange{Id: 2001, MaxFiles: new(int64(1))}, &wire.Switchover{Site: 1}, &wire.Promote{LoseSite: gridtest.South},
		&wire.ForceSingleSite{OnlySite: 1}, &wire.FinishUpgrade{Force: true}, &wire.AccountQuery{Table: wire.AccountQuery_HOLDERS},
		&wire.Upkeep{Op: &wire.Upkeep_Register{Register: &wire.RegisterStore{Address: "elsewhere:1"}}},
		&wire.Upkeep{Op: &wire.Upkeep_Heartbeat{Heartbeat: &wire.StoreHeartbeat{Full: true}}},
		&wire.Upkeep{Op: &wire.Upkeep_ChangeStore{ChangeStore: &wire.ChangeStore{Name: "northgate-store1", Action: wire.ChangeStore_REMOVE}}},
		&wire.Upkeep{Op: &wire.Upkeep_NoteBackup{NoteBackup: &wire.NoteBackup{}}},
		&wire.Upkeep{Op: &wire.Upkeep_ReleaseOrphans{ReleaseOrphans: &wire.ReleaseOrphans{}}},
		&wire.Upkeep{Op: &wire.Upkeep_SetLinkPolicy{SetLinkPolicy: &wire.LinkPolicy{}}},
	} {
		_, err := m.do(op)
		refused(t, fmt.Sprintf("%T{%[1]v}", op), err)
	}

	// Under the id of an earlier change it seems to succeed, which must not make it an act.
	m.must(&wire.Create{Dir: root, Name: []byte("cover-" + credential), Ino: m.session<<32 | 1})
	m.id--
	m.do(removal)
	g.Run("group", "add", "after-"+credential)
	if acts := g.recorded(t, audit.ActsFile, "after-"+credential); strings.Contains(acts, "remove user") {
		t.Errorf("a user can write to the record of acts:\n%s", acts)
	}
}

// recorded returns one of the primary's audit logs, once it has some words.
func (g *target) recorded(t *testing.T, file, words string) (text string) {
	gridtest.Eventually(t, words+" in "+file, func() error {
		data, _ := os.ReadFile(filepath.Join(g.Disk(primary), file))
		if text = string(data); !strings.Contains(text, words) {
			return fmt.Errorf("it has %q", text)
		}
		return nil
	})
	return text
}

// callEverything finds the methods in the protocol's own description, so a new one
// is tried without a change here.
func (g *target) callEverything(t *testing.T, credential string) {
	forClients := map[protoreflect.FullName]bool{
		"twinfs.v1.Meta.Calls": credential != "guest", "twinfs.v1.Store.Calls": true, "twinfs.v1.Store.Ping": true,
		"twinfs.v1.Store.Upload": true, "twinfs.v1.Store.Lane": true,
	}
	nodes := []string{primary, "southmere-meta2", "northgate-store1", "witness"}
	if credential == "guest" {
		nodes = nodes[:2] // the others do not let it connect
	}
	for _, name := range nodes {
		channel := g.dial(t, credential, g.node(t, name))
		for file := range func(yield func(protoreflect.FileDescriptor) bool) {
			protoregistry.GlobalFiles.RangeFilesByPackage("twinfs.v1", yield)
		} {
			for i := range file.Services().Len() {
				methods := file.Services().Get(i).Methods()
				for j := range methods.Len() {
					if method := methods.Get(j); !forClients[method.FullName()] {
						if err := callEmpty(t, channel, method); wire.KindOf(err) != wire.NotSupported {
							refused(t, fmt.Sprintf("%s at %s", method.FullName(), name), err)
						}
					}
				}
			}
		}
	}
}

func callEmpty(t *testing.T, channel *grpc.ClientConn, method protoreflect.MethodDescriptor) error {
	path := fmt.Sprintf("/%s/%s", method.Parent().FullName(), method.Name())
	stream, err := channel.NewStream(patiently(t), &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, path)
	succeed(t, err)
	stream.SendMsg(&emptypb.Empty{})
	stream.CloseSend()
	return transport.FromError(stream.RecvMsg(&emptypb.Empty{}))
}

// The primary's messages set the clock by which every grant expires.
func (g *target) appendAsWitness(t *testing.T) {
	stream, err := wire.NewPeerClient(g.dial(t, "witness", g.node(t, "southmere-meta1"))).Send(patiently(t))
	succeed(t, err)
	succeed(t, stream.Send(&wire.PeerMessage{Append: &wire.Append{Epoch: g.epoch, GrantTime: 1}}))
	_, err = stream.CloseAndRecv()
	refused(t, "setting the clock", transport.FromError(err))
}

func (g *target) connectAsStrangers(t *testing.T) {
	grid := g.Config()
	ours, err := auth.LoadAuthority(grid.AuthorityPath())
	succeed(t, err)
	theirs, err := auth.NewAuthority(grid.ID)
	succeed(t, err)
	foreign, err := theirs.Issue(auth.RoleAdmin, config.Admin, "", time.Hour)
	succeed(t, err)
	expired, err := ours.Issue(auth.RoleAdmin, config.Admin, "", -time.Second)
	succeed(t, err)
	for who, certificates := range map[string][]tls.Certificate{
		"no certificate": nil, "another authority's": {foreign.Certificate()}, "an expired one": {expired.Certificate()},
	} {
		for _, node := range grid.Nodes {
			c, err := tls.Dial("tcp", node.Address, &tls.Config{InsecureSkipVerify: true, NextProtos: []string{"h2"}, Certificates: certificates})
			succeed(t, err) // in TLS 1.3 the server judges afterwards
			if _, err := io.ReadFull(c, make([]byte, 1)); err == nil {
				t.Errorf("%s spoke to a stranger with %s", node.Name, who)
			}
			c.Close()
		}
	}
	// This address may share its ration of entries with an earlier attacker, who has used it up.
	gridtest.Eventually(t, "the expired certificate to be recorded", func() error {
		settings := &tls.Config{InsecureSkipVerify: true, NextProtos: []string{"h2"}, Certificates: []tls.Certificate{expired.Certificate()}}
		c, err := tls.Dial("tcp", g.node(t, primary).Address, settings)
		succeed(t, err)
		defer c.Close()
		if _, err := io.ReadFull(c, make([]byte, 1)); err == nil {
			t.Fatal("the primary spoke to a stranger with an expired certificate")
		}
		if data, _ := os.ReadFile(filepath.Join(g.Disk(primary), audit.RefusalsFile)); !strings.Contains(string(data), "expired") {
			return fmt.Errorf("the record has %q", data)
		}
		return nil
	})
}

func (g *target) outstayRevocation(t *testing.T) {
	g.Run("--credential=ada", "mkdir", "/loot")
	g.Run("--credential=ada", "cp", "twinfs:/secret", "twinfs:/loot/copy")
	admin, m := g.connect(t, config.Admin), g.connect(t, "mallory")
	path := &wire.Lookup{Dir: root, Names: [][]byte{[]byte("loot"), []byte("copy")}, Open: true}
	admin.must(&wire.SetAttr{File: admin.must(path).Attr.Ref(), Change: &wire.AttrChange{Mode: new(uint32(0o644))}})
	opened := m.must(path)
	succeed(t, g.read(t, admin, "mallory", opened.Grant, opened))

	g.Run("credential", "revoke", "user/mallory")
	_, err := m.do(path)
	refused(t, "a look-up on an open stream", err)
	gridtest.Eventually(t, "the store's refusal", func() error {
		if err := g.read(t, admin, "mallory", opened.Grant, opened); wire.KindOf(err) != wire.Unauthorized {
			return fmt.Errorf("the read gave %v", err)
		}
		return nil
	})
	g.Run("credential", "renew", "user/mallory")
	succeed(t, g.read(t, admin, "mallory", opened.Grant, opened))
}

func TestAUsersMountIsThatUserWhoeverRunsIt(t *testing.T) {
	gridtest.NeedFUSE(t)
	g := newTarget(t)
	dir := t.TempDir()
	mount := g.Command("mount", dir, "--credential=mallory", "--site", gridtest.South)
	succeed(t, mount.Start())
	defer mount.Wait()
	defer mount.Process.Signal(syscall.SIGTERM)
	gridtest.Eventually(t, "the mount", func() error { _, err := os.Stat(dir + "/secret"); return err })

	shell := func(script string) ([]byte, error) {
		return exec.Command("sh", "-ec", "cd $0; "+script, dir).CombinedOutput()
	}
	if out, err := shell(`mkdir d; head -c 20000000 /dev/urandom | tee d/large | cksum >d/sum; mv d e
		echo more >>e/small; chmod 600 e/small; cksum <e/large | cmp - e/sum; rm -r e`); err != nil {
		t.Errorf("honest work failed: %v: %s", err, out)
	}
	for _, script := range []string{"cat secret", "echo >>secret", "rm -f secret", "chmod 644 secret", "mv secret taken"} {
		if _, err := shell(script); err == nil {
			t.Errorf("%q worked", script)
		}
	}
	g.unharmed(t)
}

func TestAHoldWithoutASignatureKeepsNothing(t *testing.T) {
	gridtest.Long(t)
	g := newTarget(t, "--set=grace=1s")
	ada, m := g.connect(t, "ada"), g.connect(t, "mallory")
	remove := func(name string) { ada.must(&wire.Remove{Dir: root, Name: []byte(name)}) }
	kept := ada.must(&wire.Create{Dir: root, Name: []byte("kept"), Ino: ada.session<<32 | 1, Mode: 0o644}).Attr
	hers, shown := ada.lookup("secret"), m.lookup("kept")
	hersOpened, opened := ada.must(&wire.Open{File: hers.Ref(), Read: true}).Grant, m.must(&wire.Open{File: shown.Ref(), Read: true}).Grant
	keep := &wire.KeepAlive{Holds: []*wire.Hold{
		{Ino: hers.Ino, Signature: hers.Signature, OpenProof: hersOpened.OpenProof}, {Ino: shown.Ino, OpenProof: opened.OpenProof},
	}}
	m.must(keep)
	remove("kept")
	remove("secret")
	gridtest.Eventually(t, "her file to be reclaimed", func() error {
		m.must(keep)
		if _, err := ada.do(&wire.GetAttr{File: hers.Ref()}); err == nil {
			return errors.New("it is still there")
		}
		return nil
	})
	ada.must(&wire.GetAttr{File: kept.Ref()})
}
