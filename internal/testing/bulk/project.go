package bulk

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"syscall"
	"time"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/namespace"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const firstUID = 20_000

// A project is one user's tree, made by one session.
type project struct {
	env             namespace.Env
	random          *rand.Rand
	stores          [2][]uint32
	uid             uint32
	session, secret uint64
	changes         uint64 // so far
	top             *wire.Ref

	first, files int // its share of the load
}

// prepare writes all that is shared by the projects of the files from first up to end.
// Those are to be filled with standIns in force: stores that take the loaded copies.
func prepare(tx kv.Txn, first, end int, sites wire.Sites) (projects []*project, standIns kv.Changes, err error) {
	stores, standIns, err := prepareStores(tx)
	if err != nil {
		return nil, nil, err
	}
	seal := auth.NewSeal(make([]byte, 32))
	root := findRoot(tx, seal).Ref()
	for ; first < end; first += projectFiles {
		n := first / projectFiles
		p := &project{
			env: namespace.Env{
				Env:  catalog.Env{Now: time.Now().UnixNano(), Sites: sites, Seal: seal},
				Peer: auth.Identity{Role: auth.RoleAdmin, Name: fmt.Sprint("bulk", n)},
			},
			random: rand.New(rand.NewPCG(uint64(n), 0)), stores: stores, uid: firstUID + uint32(n),
			first: first, files: min(projectFiles, end-first),
		}
		opened, err := p.do(tx, &wire.Request{Op: &wire.Request_OpenSession{OpenSession: &wire.OpenSession{}}})
		if p.session, p.secret = opened.Session, opened.Secret; err == nil && n == 0 {
			root, err = p.mkdir(tx, &wire.Ref{Ino: wire.RootIno}, Root, 0o1777)
		}
		if err == nil {
			root.Signature = seal.Signature(p.env.Peer.Holder(), root.Ino)
			p.top, err = p.mkdir(tx, root, layOut(first, 0)[0].name, 0o755)
		}
		if err != nil {
			return nil, nil, fmt.Errorf("making /%s: %w", Root, err)
		}
		projects = append(projects, p)
	}
	return projects, standIns, nil
}

// findRoot returns the directory of an earlier load, or nil.
func findRoot(r kv.Reader, seal *auth.Seal) *wire.Attr {
	env := namespace.Env{Env: catalog.Env{Seal: seal}, Peer: auth.Identity{Role: auth.RoleAdmin}}
	op := &wire.Lookup{Dir: &wire.Ref{Ino: wire.RootIno}, Names: [][]byte{[]byte(Root)}}
	return namespace.Read(r, env, &wire.Request{Caller: &wire.Caller{}, Op: &wire.Request_Lookup{Lookup: op}}).Attr
}

// prepareStores returns each site's stores, and the keys of stand-ins for them.
func prepareStores(tx kv.Txn) (bySite [2][]uint32, standIns kv.Changes, err error) {
	table, err := catalog.Table(tx)
	if err != nil {
		return bySite, nil, err
	}
	fresh := kv.NewDraft(&kv.Memory{})
	for _, s := range table {
		catalog.StandIn(fresh, s)
		bySite[s.Site] = append(bySite[s.Site], s.ID)
	}
	return bySite, fresh.Changes(), nil
}

// fill makes the project's files, and returns base with them.
func (p *project) fill(ctx context.Context, base kv.Reader) (*kv.Draft, error) {
	tx, folders := kv.NewDraft(base), layOut(p.first, p.files)
	refs := map[*folder]*wire.Ref{folders[0]: p.top}
	for _, f := range folders[1:] {
		dir, err := p.mkdir(tx, refs[f.parent], f.name, 0o755)
		for i := 0; i < f.files && err == nil; i++ {
			err = p.save(tx, dir, f.fileName(i), f.first+i)
		}
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return nil, err
		}
		refs[f] = dir
	}
	for done := false; !done; {
		var err error
		if done, err = namespace.EndSession(tx, p.session); err != nil {
			return nil, err
		}
	}
	return tx, nil
}

func (p *project) do(tx kv.Txn, req *wire.Request) (*wire.Reply, error) {
	p.changes++
	req.Secret = p.secret
	req.Session, req.Id, req.LowWater, req.Caller = p.session, p.changes, p.changes, &wire.Caller{Uid: p.uid, Gid: p.uid}
	p.env.Now += p.random.Int64N(int64(time.Millisecond))
	reply := namespace.Change(tx, p.env, req)
	return reply, reply.Failure.Err()
}

func (p *project) nextIno() uint64 { return wire.FirstIno(p.session) + p.changes }

func (p *project) mkdir(tx kv.Txn, in *wire.Ref, name string, perm uint32) (*wire.Ref, error) {
	create := &wire.Create{Dir: in, Name: []byte(name), Ino: p.nextIno(), Mode: syscall.S_IFDIR | perm}
	reply, err := p.do(tx, &wire.Request{Op: &wire.Request_Create{Create: create}})
	return reply.Attr.Ref(), err
}

// place chooses a store at each site, or two at the only one.
func (p *project) place() (chosen [2]uint32) {
	for site, stores := range p.stores {
		switch i := p.random.IntN(len(stores)); {
		case p.env.Sites == wire.BothSites:
			chosen[site] = stores[i]
		case p.env.Sites.Has(site):
			chosen = [2]uint32{stores[i], stores[(i+1)%len(stores)]}
		}
	}
	return chosen
}

// save makes the load's nth file.
func (p *project) save(tx kv.Txn, in *wire.Ref, name string, n int) error {
	ino := p.nextIno()
	upload := &wire.Upload{Id: &wire.BlobID{Session: p.session, Number: p.changes}, Size: fileSize(p.random), Checksum: p.random.Uint32()}
	for _, store := range p.place() {
		held := &wire.Copy{Store: store, Serial: uint64(n) + 1}
		receipt := &wire.Receipt{Ino: ino, Blob: upload.Id, Size: upload.Size, Checksum: upload.Checksum, Copy: held}
		p.env.Seal.SealReceipt(receipt)
		upload.Receipts = append(upload.Receipts, receipt)
	}
	_, err := p.do(tx, &wire.Request{Op: &wire.Request_Create{Create: &wire.Create{
		Dir: in, Name: []byte(name), Ino: ino, Mode: 0o644,
		Save: &wire.Save{Uploads: []*wire.Upload{upload}, Edits: []*wire.Edit{{Length: upload.Size}}},
	}}})
	return err
}
