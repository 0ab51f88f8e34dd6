package uploads

import (
	"errors"
	"io"
	"os"
	"strings"
	"sync"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/test/gridtest"
)

const joinedInTheCut, otherPart = "the published file", "ANOTHER PART OF IT"

// A cutJoin is an upload whose end only a cut-off site has, and a reader there who has had the first bytes of the file.
type cutJoin struct {
	path   string
	upload *client.Multipart
	of     client.Version
	reader *os.File
	head   [4]byte
}

func beginJoin(t *testing.T, c *client.Client, path string) *cutJoin {
	ctx := t.Context()
	id, err := c.BeginMultipart(ctx, path, []byte("label"))
	succeed(t, err)
	upload, err := c.Multipart(ctx, id)
	succeed(t, err)
	succeed(t, upload.Append(ctx, strings.NewReader(joinedInTheCut+otherPart)))
	parts, err := upload.Open(ctx)
	succeed(t, err)
	defer parts.Close()
	info, err := parts.Stat()
	succeed(t, err)
	return &cutJoin{path: path, upload: upload, of: info.Version()}
}

func (j *cutJoin) join(t *testing.T, c *client.Client, from int) error {
	part := client.Range{Offset: int64(from), Length: int64(len(joinedInTheCut))}
	_, err := j.upload.Join(t.Context(), c.Dir, j.path, client.JoinOptions{Of: j.of, Ranges: []client.Range{part}, As: client.NewFile{Mode: 0o644}})
	return err
}

func (j *cutJoin) readOn() (string, error) {
	rest, err := io.ReadAll(j.reader)
	return string(j.head[:]) + string(rest), err
}

// cutJoins returns two of them, after the heal. It fails if the primary's lease ran out before the joins reached it.
func cutJoins(t *testing.T, g *gridtest.Grid, north *client.Client) ([]*cutJoin, error) {
	joins := []*cutJoin{beginJoin(t, north, "left"), beginJoin(t, north, "redone")}
	g.Cut(gridtest.North, gridtest.Witness)
	g.Cut(gridtest.North, gridtest.South)
	var group sync.WaitGroup
	for _, j := range joins {
		group.Go(func() { t.Log("a join in the cut:", j.join(t, north, 0)) })
	}
	group.Wait()
	var missed error
	for _, j := range joins {
		var err error
		if j.reader, err = os.Open(g.Mount(gridtest.North) + "/" + j.path); err == nil {
			t.Cleanup(func() { j.reader.Close() })
			_, err = io.ReadFull(j.reader, j.head[:])
		}
		missed = errors.Join(missed, err)
	}
	write := func(site string) {
		gridtest.Eventually(t, site+" to write", func() error { return os.WriteFile(g.Mount(site)+"/probe", []byte(site), 0o644) })
	}
	write(gridtest.South)
	g.Heal()
	g.WaitHealthy()
	write(gridtest.North)
	return joins, missed
}

func TestX2300AFlaggedReaderOfAnUploadWhoseEndWasCutGetsNoOtherBytes(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g := gridtest.Start(t)
	north := g.Client(gridtest.North)
	joins, missed := cutJoins(t, g, north)
	for tries := 1; missed != nil && tries < 5; tries++ {
		t.Log("the scene was not set:", missed)
		gridtest.Eventually(t, "a switchover", func() error {
			_, err := g.Try("switchover", gridtest.North)
			return err
		})
		joins, missed = cutJoins(t, g, north)
	}
	succeed(t, missed)
	left, redone := joins[0], joins[1]

	if info, err := left.reader.Stat(); !errors.Is(err, unix.EIO) {
		t.Errorf("fstat showed the unfinished upload: %v, %v", info, err)
	}
	if got, err := left.readOn(); got != joinedInTheCut || err != nil {
		t.Errorf("with the upload unfinished again, its reader got %q (%v)", got, err)
	}

	gridtest.Eventually(t, "another join", func() error { return redone.join(t, north, len(joinedInTheCut)) })
	if _, err := os.Stat(g.Mount(gridtest.North) + "/redone"); err != nil {
		t.Errorf("after another join: %v", err)
	}
	if got, err := os.ReadFile(g.Mount(gridtest.North) + "/redone"); string(got) != otherPart {
		t.Errorf("after another join, a new reader got %q (%v)", got, err)
	}
	if got, err := redone.readOn(); !errors.Is(err, unix.EIO) {
		t.Errorf("after another join, the first reader got %q (%v)", got, err)
	}
}
