package access

import (
	"errors"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/access/treecopy"
	"github.com/twinfs/twinfs/test/gridtest"
)

// An interlude is an empty reader that does something when it is reached.
type interlude func()

func (do interlude) Read([]byte) (int, error) {
	do()
	return 0, io.EOF
}

func TestX1302ASlowSaveSparesADirectoryThatWasRenamedMeanwhile(t *testing.T) {
	t.Parallel()
	w := newWorld(t, time.Hour)
	ctx, ada, web := t.Context(), w.ClientOf("ada", gridtest.North), w.visit(t, gridtest.North, "ada")
	rotation := func(dir string) func() {
		web.want(201, "MKCOL "+dir, "")
		web.want(201, "PUT "+dir+"/f", "yesterday")
		return func() {
			web.want(201, "MOVE "+dir, "", "Destination: "+dir+".bak")
			web.want(201, "MKCOL "+dir, "")
		}
	}

	body := io.MultiReader(strings.NewReader("to"), interlude(rotation("/put")), strings.NewReader("day"))
	succeed(t, ada.Put(ctx, "/put/f", body, client.PutOptions{}))
	web.holds("/put.bak/f", "yesterday")
	web.holds("/put/f", "today")

	// A copy is admitted once its destination has been found, and again when its source has been opened.
	rotate, admitted := rotation("/copy"), 0
	job := treecopy.New(ada, treecopy.Options{Admit: func(*client.Info, int) error {
		if admitted++; admitted == 1 {
			rotate()
		}
		return nil
	}})
	if err := job.CopyAs(ctx, treecopy.Scheme+"/put/f", treecopy.Scheme+"/copy/f", true); !errors.Is(err, client.ErrChanged) {
		t.Errorf("the copy gave %v", err)
	}
	web.holds("/copy.bak/f", "yesterday")
}
