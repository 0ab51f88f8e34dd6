package access

import (
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/access/treecopy"
	"github.com/twinfs/twinfs/internal/meta/namespace"
	"github.com/twinfs/twinfs/test/gridtest"
)

// Each of these is refused for a reason that held before it began, and so must change nothing.
func TestG5ARefusedMoveOrCopyKeepsItsDestination(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	w := newWorld(t, time.Hour)
	ctx, admin, files := t.Context(), w.Client(gridtest.North), w.ClientOf("ada", gridtest.North)
	large := []byte(strings.Repeat("x", 2<<20))
	for _, dir := range []string{"/from", "/from/archive", "/to", "/full", "/full/moved", "/full/copied"} {
		succeed(t, files.Mkdir(ctx, dir, 0o755))
	}
	succeed(t, admin.LimitProject(ctx, "/full", client.Limits{Bytes: new(int64(1 << 20))}))
	for _, name := range []string{"/to/results", "/to/control", "/full/moved/results", "/full/copied/results", "/full/control"} {
		succeed(t, files.WriteFile(ctx, name, []byte("precious"), 0o644))
	}
	succeed(t, files.WriteFile(ctx, "/from/large", large, 0o644))
	succeed(t, files.Chmod(ctx, "/from/archive", 0o555))

	for _, c := range []struct {
		name, request, destination, kept string
		status                           int
	}{
		{"control: a file over a file, beyond a quota", "MOVE /from/large", "/full/control", "/full/control", 507},
		{"a read-only directory over a file", "MOVE /from/archive", "/to/results", "/to/results", 403},
		{"a move over a directory, beyond a quota", "MOVE /from/large", "/full/moved", "/full/moved/results", 507},
		{"a copy over a directory, beyond a quota", "COPY /from/large", "/full/copied", "/full/copied/results", 507},
	} {
		t.Run(c.name, func(t *testing.T) {
			ada := w.visit(t, gridtest.North, "ada")
			r, err := ada.try(c.request, nil, "Destination: "+c.destination)
			succeed(t, err)
			if r.StatusCode != c.status {
				t.Fatalf("%s gave %s: %s", c.request, r.Status, r.body)
			}
			if _, err := files.ReadFile(ctx, c.kept); err != nil {
				t.Errorf("%s was refused with %s, and yet: %v", c.request, r.Status, err)
			}
		})
	}
}

// The source shows a folder as a page of HTML, and answers no PROPFIND through a link.
func TestG7APullOfASharedFolderFails(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	w := newWorld(t, time.Hour)
	w.allowCopies(t)
	ada, south := w.visit(t, gridtest.North, "ada"), w.visit(t, gridtest.South, "ada")
	ada.want(201, "MKCOL /folder", "")
	ada.want(201, "PUT /folder/data", "data")
	ada.want(201, "PUT /target", "precious")
	link, _ := south.share("/folder", "1h")
	ada.copies("success", "/control", "Source: "+south.url+link+"/data")
	ada.copies("directory", "/target", "Source: "+south.url+link+"/")
	ada.holds("/target", "precious")
	ada.copies("failure", "/target", "Source: "+south.url+link)
	ada.holds("/target", "precious")
}

func TestX910HeadersThatAreNotUnderstoodReplaceNothing(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	w := newWorld(t, time.Hour)
	w.allowCopies(t)
	ada, south := w.visit(t, gridtest.North, "ada"), w.visit(t, gridtest.South, "ada")
	ada.want(201, "PUT /source", "new")
	ada.want(201, "PUT /target", "precious")
	ada.want(400, "COPY /source", "", "Destination: /target", "Overwrite: false")
	ada.want(400, "COPY /target", "", "Source: "+south.url+"/source", "Overwrite: no")
	ada.want(400, "COPY /source", "", "Destination: /target#1")
	ada.want(400, "COPY /source", "", "Destination: "+south.url+"/target#1")
	ada.copies("nothing was sent", "/source", "Destination: "+south.url+"/target", "Digest: adler32=00000001")
	ada.want(400, "MOVE /source", "", "Destination: /target?v=2")
	ada.holds("/target", "precious")
}

// A MOVE clears its way by name, so one that is late deletes what an earlier one has just moved there.
// The wait for one of the user's four turns at a tree makes that likely.
func TestG13RepeatedMovesNeverLoseTheirSource(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	w := newWorld(t, time.Hour)
	ctx, files, ada := t.Context(), w.ClientOf("ada", gridtest.North), w.visit(t, gridtest.North, "ada")
	for _, requests := range []int{1, 2, 8, 16} {
		from, to := fmt.Sprint("/new", requests), fmt.Sprint("/current", requests)
		for _, dir := range []string{from, to} {
			ada.want(201, "MKCOL "+dir, "")
			ada.want(201, "PUT "+dir+"/results", dir)
		}
		statuses := make([]int, requests)
		var moves sync.WaitGroup
		for i := range statuses {
			moves.Go(func() {
				if r, err := ada.try("MOVE "+from, nil, "Destination: "+to); err == nil {
					statuses[i] = r.StatusCode
				}
			})
		}
		moves.Wait()
		atSource, _ := files.ReadFile(ctx, from+"/results")
		atDestination, _ := files.ReadFile(ctx, to+"/results")
		if string(atSource) != from && string(atDestination) != from {
			t.Errorf("%d copies of one MOVE were answered %v, and the file is under neither name", requests, statuses)
		}
	}
}

// slowTree makes a directory that takes a while to delete, and returns the name that goes last.
func slowTree(t *testing.T, files *client.Client, top string) (last string) {
	const size = 1500
	succeed(t, files.Mkdir(t.Context(), top, 0o755))
	var makers sync.WaitGroup
	for maker := range 100 {
		makers.Go(func() {
			for i := maker; i < size; i += 100 {
				if err := files.WriteFile(t.Context(), fmt.Sprintf("%s/f%04d", top, i), nil, 0o644); err != nil {
					t.Error(err)
				}
			}
		})
	}
	makers.Wait()
	return fmt.Sprintf("f%04d", size-1)
}

// A DELETE is of a name. Once a MOVE has been confirmed, the tree is another's, whose files nobody has asked to delete.
func TestX110ADeleteDoesNotFollowATreeThatIsMoved(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	w := newWorld(t, time.Hour)
	ctx, files := t.Context(), w.ClientOf("ada", gridtest.North)
	near, far := w.visit(t, gridtest.North, "ada"), w.visit(t, gridtest.South, "ada")
	for round := range 3 {
		from, to := fmt.Sprint("/scratch", round), fmt.Sprint("/kept", round)
		last := slowTree(t, files, from)
		deleted := make(chan int, 1)
		go func() {
			if r, err := far.try("DELETE "+from, nil); err != nil {
				t.Error(err)
				deleted <- 0
			} else {
				deleted <- r.StatusCode
			}
		}()
		for begun := false; !begun && len(deleted) == 0; {
			_, err := files.Stat(ctx, from+"/f0000")
			begun = err != nil
		}
		moved, err := near.try("MOVE "+from, nil, "Destination: "+to)
		succeed(t, err)
		if moved.StatusCode != 201 {
			t.Logf("the DELETE was quicker, with %d", <-deleted)
			continue
		}
		saved, err := near.try("PUT "+to+"/"+last, strings.NewReader("new"))
		succeed(t, err)
		status := <-deleted
		if got, err := files.ReadFile(ctx, to+"/"+last); status == 204 || saved.StatusCode/100 != 2 || string(got) != "new" {
			t.Errorf("a DELETE of %s got %d. A MOVE to %s got 201, a later PUT there %d, and that file is %q, %v", from, status, to, saved.StatusCode, got, err)
		}
	}
}

// The trash keeps what is deleted readable, so the COPY meets no error. Its listing merely ends early.
func TestX320ACopyBesideADeleteOfItsSourceIsWholeOrRefused(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	w := newWorld(t, time.Hour)
	ctx, files, ada := t.Context(), w.ClientOf("ada", gridtest.North), w.visit(t, gridtest.North, "ada")
	ada.want(201, "MKCOL /project", "")
	w.Run("trash", "on", "/project")
	ada.want(201, "MKCOL /project/source", "")
	ada.want(201, "PUT /project/source/last", "data")
	var makers errgroup.Group
	makers.SetLimit(100)
	for i := range namespace.MaxPage { // these fill the first page, and a COPY passes over pipes
		makers.Go(func() (err error) {
			if name := fmt.Sprintf("/project/source/f%04d", i); i < 200 {
				err = files.WriteFile(ctx, name, nil, 0o644)
			} else {
				_, err = files.Make(ctx, name, client.NewFile{Mode: fs.ModeNamedPipe | 0o644})
			}
			return err
		})
	}
	succeed(t, makers.Wait())
	ada.want(201, "MKCOL /to", "")
	ada.want(201, "PUT /to/copy", "precious")
	copied := make(chan reply, 1)
	go func() {
		r, err := ada.try("COPY /project/source", nil, "Destination: /to/copy")
		if err != nil {
			t.Error(err)
		}
		copied <- r
	}()
	gridtest.Eventually(t, "the COPY to begin", func() error {
		if names, err := fs.ReadDir(files.FS(ctx), "to"); err != nil || len(names) > 1 || len(copied) > 0 {
			return err
		}
		return errors.New("it has made no directory")
	})
	ada.want(204, "DELETE /project/source", "")
	switch r := <-copied; {
	case r.Response == nil:
	case r.StatusCode == 204:
		ada.holds("/to/copy/last", "data")
	case r.StatusCode == 409:
		ada.holds("/to/copy", "precious")
	default:
		t.Errorf("the COPY got %s: %s", r.Status, r.body)
	}
}

func TestX461ACopySeesAChangeToADirectoryWhoseTimeIsPutBack(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	w := newWorld(t, time.Hour)
	ctx, files, then := t.Context(), w.ClientOf("ada", gridtest.North), time.Unix(1e9, 0)
	succeed(t, files.Mkdir(ctx, "/source", 0o755))
	succeed(t, files.WriteFile(ctx, "/source/listed", nil, 0o644))
	succeed(t, files.Chtimes(ctx, "/source", then, then))
	meanwhile := func(source *client.Info, _ int) error {
		if source.IsDir() {
			return nil
		}
		return errors.Join(files.WriteFile(ctx, "/source/missed", nil, 0o644), files.Chtimes(ctx, "/source", then, then))
	}
	job := treecopy.New(files, treecopy.Options{Recursive: true, Whole: true, Admit: meanwhile})
	if err := job.CopyAs(ctx, treecopy.Scheme+"/source", treecopy.Scheme+"/copy", false); !errors.Is(err, treecopy.ErrNotWhole) {
		t.Fatalf("the copy ended with %v", err)
	}
}

// Neither takes the other's success for a tree that has been moved.
func TestX110DeletesOfOneTreeAtOnceAreNotRefused(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	w := newWorld(t, time.Hour)
	slowTree(t, w.ClientOf("ada", gridtest.North), "/scratch")
	visitors := map[string]*visitor{}
	for _, site := range []string{gridtest.North, gridtest.South} {
		visitors[site] = w.visit(t, site, "ada")
		visitors[site].want(200, "HEAD /scratch/f0000", "") // so that both are connected before either deletes
	}
	var deletes sync.WaitGroup
	for site, ada := range visitors {
		deletes.Go(func() {
			if r, err := ada.try("DELETE /scratch", nil); err != nil {
				t.Error(err)
			} else if r.StatusCode != 204 && r.StatusCode != 404 {
				t.Errorf("at %s: %s: %s", site, r.Status, r.body)
			}
		})
	}
	deletes.Wait()
}

func TestX1360ADeleteDoesNotFollowATreeWhoseParentIsMoved(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	w := newWorld(t, time.Hour)
	ctx, files := t.Context(), w.ClientOf("ada", gridtest.North)
	near, far := w.visit(t, gridtest.North, "ada"), w.visit(t, gridtest.South, "ada")
	near.want(201, "MKCOL /scratch", "")
	saved := "/kept/run/" + slowTree(t, files, "/scratch/run")
	deleted := make(chan error, 1)
	go func() {
		_, err := far.try("DELETE /scratch/run", nil)
		deleted <- err
	}()
	for begun := false; !begun && len(deleted) == 0; {
		_, err := files.Stat(ctx, "/scratch/run/f0000")
		begun = err != nil
	}
	succeed(t, files.Rename(ctx, "/scratch", "/kept"))
	succeed(t, files.MkdirAll(ctx, "/kept/run", 0o755)) // in case the DELETE was quicker
	succeed(t, files.WriteFile(ctx, saved, []byte("new"), 0o644))
	succeed(t, <-deleted)
	if got, err := files.ReadFile(ctx, saved); string(got) != "new" {
		t.Errorf("a file that was saved after the move is %q, %v", got, err)
	}
}

func TestX1366ACopyBetweenTwoNamesOfOneFileIsRefused(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	w := newWorld(t, time.Hour)
	ada := w.visit(t, gridtest.North, "ada")
	ada.want(201, "PUT /one", "data")
	succeed(t, w.ClientOf("ada", gridtest.North).Link(t.Context(), "/one", "/other"))
	ada.want(403, "COPY /one", "", "Destination: /other")
}
