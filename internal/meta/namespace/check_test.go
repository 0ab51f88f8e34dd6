package namespace

import (
	"bytes"
	"strings"
	"testing"

	"github.com/twinfs/twinfs/internal/meta/kv"
)

func faultsOf(r kv.Reader) (faults []string) {
	Check(r, func(_ uint64, fault string) { faults = append(faults, fault) })
	return faults
}

func TestCheckMissesNoKey(t *testing.T) {
	s := newSaver(t)
	_, err := s.send(s.createAndSave(0))
	s.must(err)
	if faults := faultsOf(s.keys); faults != nil {
		t.Fatal(faults)
	}
	s.keys.Scan(nil, []byte{0xff}, func(key, _ []byte) bool {
		if strings.ContainsRune("idtnxzqF", rune(key[0])) {
			broken := s.keys.Clone()
			s.must(broken.Apply(kv.Changes(nil).Append(bytes.Clone(key), nil)))
			if faultsOf(broken) == nil {
				t.Errorf("the loss of %q is not noticed", key)
			}
		}
		return true
	})
}

func TestCheckFindsADirectoryThatIsItsOwnParent(t *testing.T) {
	s := newSaver(t)
	n, err := loadInode(s.keys, s.dir.Ino)
	s.must(err)
	broken := kv.NewDraft(s.keys)
	n.parent = n.ino
	broken.Put(inodeKey(n.ino), n.encode())
	if faults := strings.Join(faultsOf(broken), "\n"); !strings.Contains(faults, "cannot be reached from the root") {
		t.Errorf("it found: %s", faults)
	}
}
