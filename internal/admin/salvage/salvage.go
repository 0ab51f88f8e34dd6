// Package salvage recovers what a forced promotion gave up.
//
// A metadata server that returns with changes which the grid lacks sets its database
// aside, and the stores of its site delete nothing until they are released. On that
// server, Service compares the old database with the grid's and reads the old
// contents. In the command, Find and Read take what it sends to a Destination.
//
// Invariants:
//   - Neither history is changed, and nothing is overwritten.
//   - A file that cannot be read whole is reported, and leaves nothing behind. None has its name before it is whole.
//   - The cost follows what the old history changed, as long as it has kept track.
//
// Why it is built this way:
//   - journal/030-salvage-and-restore.md
package salvage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"path"
	"slices"
	"strings"
	"sync"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/cluster/replication"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A History is a database that a server has set aside.
type History struct {
	*wire.Diverged
	Server config.Node
}

// Name tells the history from all others in the grid.
func (h History) Name() string { return h.Server.Name + "/" + h.Folder }

// Find returns the grid's histories, the one that reaches furthest first, and why
// there may be more.
func Find(ctx context.Context, dialer *transport.Dialer) (histories []History, trouble error) {
	for _, server := range dialer.Grid.Metas() {
		list, err := ask(ctx, dialer, server)
		if err != nil {
			trouble = errors.Join(trouble, fmt.Errorf("%s: %w", server.Name, err))
		}
		for _, kept := range list.GetHistories() {
			if h := (History{kept, server}); h.Failure != nil {
				trouble = errors.Join(trouble, fmt.Errorf("%s: %w", h.Name(), h.Failure.Err()))
			} else {
				histories = append(histories, h)
			}
		}
	}
	slices.SortStableFunc(histories, func(a, b History) int { return b.Last.Compare(a.Last) })
	return histories, trouble
}

// Distinct leaves out each history that is the beginning of an earlier one in the list,
// as those of a site's two servers usually are. Each promotion can leave one more.
//
// After a conflict, the chosen history may have been set aside too, and epochs cannot tell it from the
// other. So such a history is left out only if list, which is Read, shows nothing in it that would be missed.
func Distinct(histories []History, list func(History, func(Item)) error) (distinct []History) {
	listed := map[Item]bool{}
	for _, h := range histories {
		covers := func(other History) bool {
			return replication.CommonPrefix(h.Epochs, h.Last.GetSeq(), other.Epochs, other.Last.GetSeq()) == h.Last.GetSeq()
		}
		wanted := !slices.ContainsFunc(distinct, covers)
		if h.Ambiguous && len(histories) > 1 {
			differs := false
			err := list(h, func(item Item) {
				item.History = ""
				differs, wanted = true, wanted || !listed[item]
				listed[item] = true
			})
			wanted = wanted && differs || err != nil
		}
		if wanted {
			distinct = append(distinct, h)
		}
	}
	if len(distinct) == 0 {
		return histories[:min(1, len(histories))]
	}
	return distinct
}

func ask(ctx context.Context, dialer *transport.Dialer, server config.Node) (*wire.DivergedList, error) {
	conn, err := dialer.Dial(server)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	list, err := wire.NewSalvageClient(conn).List(ctx, &wire.ListDiverged{})
	return list, transport.FromError(err)
}

// An Item is a file about which the two histories disagree. Scripts rely on its
// JSON names.
type Item struct {
	Change    string `json:"change"` // new, changed, moved or removed
	Path      string `json:"path"`
	Size      uint64 `json:"size"`
	UID       uint32 `json:"uid"`
	Recovered bool   `json:"recovered"`
	Error     string `json:"error,omitempty"` // if it was recovered, why without some attributes
	History   string `json:"history"`
	GridPath  string `json:"grid_path,omitempty"` // where the grid has the file, if under another name
	Differs   string `json:"differs,omitempty"`   // the attributes that the grid has otherwise, with commas between
	// These say whose the file was, if the grid does not have that account. Root then stands in for it.
	FormerOwner string `json:"former_owner,omitempty"`
	FormerGroup string `json:"former_group,omitempty"`

	contents contentsID
}

// A contentsID tells apart what two histories have at one path. Each may have given out the same inode
// number and generation, but they did not make their changes in the same nanosecond.
type contentsID struct {
	ino, generation uint64
	changed         int64
	target          string
}

func contentsOf(f *wire.DivergedFile) contentsID {
	if f.Attr.GetMode()&syscall.S_IFMT != syscall.S_IFREG || !recoverable(f) {
		return contentsID{target: string(f.Target)}
	}
	return contentsID{ino: f.Attr.Ino, generation: f.Attr.Generation, changed: f.Attr.Ctime}
}

// recoverable reports whether there is anything to copy that the grid lacks.
func recoverable(f *wire.DivergedFile) bool {
	kind := f.Attr.GetMode() & syscall.S_IFMT
	return f.Change <= wire.DivergedFile_CHANGED && (kind == syscall.S_IFREG || kind == syscall.S_IFDIR || kind == syscall.S_IFLNK)
}

// savesInFlight is how many files may be waiting for their destination.
const savesInFlight = 64

// Read reports each item of a history, one call at a time. Unless to is nil, it
// first recovers the item there, in the folder under if that is not empty.
func Read(ctx context.Context, dialer *transport.Dialer, h History, to Destination, under string, report func(Item)) error {
	conn, err := dialer.Dial(h.Server)
	if err != nil {
		return err
	}
	defer conn.Close()
	stream, err := wire.NewSalvageClient(conn).Read(ctx, &wire.ReadDiverged{Folder: h.Folder, Contents: to != nil})
	if err != nil {
		return transport.FromError(err)
	}
	var reporting sync.Mutex
	var saves errgroup.Group
	saves.SetLimit(savesInFlight)
	defer saves.Wait()
	for {
		r, err := receive(stream, to, under)
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return transport.FromError(err)
		}
		saves.Go(func() error {
			item := r.finish()
			item.History = h.Name()
			reporting.Lock()
			defer reporting.Unlock()
			report(item)
			return nil
		})
	}
}

// receive takes one file from the stream.
func receive(stream wire.Salvage_ReadClient, to Destination, under string) (*rescue, error) {
	part, err := stream.Recv()
	if err != nil {
		return nil, err
	}
	if part.GetFile().GetAttr() == nil {
		return nil, wire.Errorf(wire.Invalid, "the server sent contents without their file")
	}
	r := &rescue{file: part.File, under: under, name: path.Join(under, strings.TrimPrefix(string(part.File.Path), "/"))}
	if recoverable(r.file) {
		r.to = to
	}
	for !part.End {
		if part, err = stream.Recv(); err != nil {
			r.err = cmp.Or(r.err, err)
			r.finish()
			return nil, fmt.Errorf("%s: %v", r.file.Path, transport.FromError(err))
		}
		if part.Chunk != nil {
			r.write(part.Offset, part.Chunk)
		}
	}
	r.err = cmp.Or(r.err, part.Failure.Err())
	return r, nil
}
