package bulk

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/metadb"
)

// laneBytes says how many bytes of a key name its lane, for the tables that grow
// with the files. Within a lane, a project's keys all follow those of the one before,
// because its inodes and its copies have higher numbers.
var laneBytes = [256]int{'d': 1, 'i': 1, 't': 1, 'F': 1, 'I': 5}

// A share is what one worker makes of consecutive projects.
type share struct {
	builder *metadb.Builder
	base    kv.Reader
	lanes   map[string]*metadb.Run
	rest    kv.Changes // the keys that are in no lane, or that change the base's
}

func (s *share) add(key, value []byte) {
	width := laneBytes[key[0]]
	if _, inBase := s.base.Get(key); inBase || value != nil && width == 0 {
		s.rest = s.rest.Append(key, value)
	} else if value != nil {
		run := s.lanes[string(key[:width])]
		if run == nil {
			run = s.builder.NewRun()
			s.lanes[string(key[:width])] = run
		}
		run.Put(key, value)
	}
}

func (s *share) close() (err error) {
	for _, run := range s.lanes {
		err = errors.Join(err, run.Close())
	}
	return err
}

// applyRest adds to the base what the shares have left over.
func applyRest(base *kv.Memory, shares []*share) (err error) {
	written := map[string]bool{}
	for _, s := range shares {
		malformed := s.rest.Each(func(key, _ []byte) {
			if written[string(key)] {
				err = fmt.Errorf("two projects write the key %q, so they cannot be made apart", key)
			}
			written[string(key)] = true
		})
		if err := errors.Join(err, malformed, base.Apply(s.rest)); err != nil {
			return err
		}
	}
	return nil
}

// clone replaces a database with a copy of another. Tables never change, so where it
// can it shares them by hard links.
func clone(from, to string) error {
	if err := os.RemoveAll(to); err != nil {
		return err
	}
	return fs.WalkDir(os.DirFS(from), ".", func(name string, entry fs.DirEntry, err error) error {
		source, target := filepath.Join(from, name), filepath.Join(to, name)
		switch {
		case err != nil:
			return err
		case entry.IsDir():
			return os.Mkdir(target, 0o700)
		case filepath.Ext(name) == ".sst" && os.Link(source, target) == nil:
			return nil
		}
		data, err := os.ReadFile(source)
		if err != nil {
			return err
		}
		return os.WriteFile(target, data, 0o600)
	})
}
