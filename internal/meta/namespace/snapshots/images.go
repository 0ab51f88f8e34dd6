package snapshots

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/kv/codec"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A Keeper is a project whose snapshots may show a key, up to the one numbered Through.
type Keeper struct{ Project, Through uint64 }

// Keepers are all those of one key, with each project once.
type Keepers []Keeper

// With returns the keepers and one more, unless that has no snapshot.
func (ks Keepers) With(k Keeper) Keepers {
	if k.Through == 0 {
		return ks
	}
	ks = slices.Clone(ks)
	for i := range ks {
		if ks[i].Project == k.Project {
			ks[i].Through = max(ks[i].Through, k.Through)
			return ks
		}
	}
	return append(ks, k)
}

// Stamp returns the stamp for a value that is written now. It is zero if there are no keepers.
func (ks Keepers) Stamp() (stamp uint64) {
	for _, k := range ks {
		stamp = max(stamp, k.Through+1)
	}
	return stamp
}

// Showing returns the keepers that have a snapshot which shows a value of the given stamp.
func (ks Keepers) Showing(r kv.Reader, stamp uint64) (showing Keepers) {
	for _, k := range ks {
		if k.Through < stamp {
			continue
		}
		// Through is nearly always a snapshot that still exists. A scan would keep the change from being run ahead.
		if Exists(r, k.Through) || firstFrom(r, k.Project, stamp) <= k.Through {
			showing = append(showing, k)
		}
	}
	return showing
}

// Append adds the keepers to a value.
func (ks Keepers) Append(w codec.Writer) codec.Writer {
	w = w.Uint(uint64(len(ks)))
	for _, k := range ks {
		w = w.Ino(k.Project).Uint(k.Through)
	}
	return w
}

// ReadKeepers is the inverse of Append.
func ReadKeepers(r *codec.Reader) (ks Keepers) {
	for count := r.Uint(); count > 0 && !r.Failed(); count-- {
		ks = append(ks, Keeper{r.Ino(), r.Uint()})
	}
	return ks
}

// An Image is what a key held for the snapshots from Stamp up to but not including Until.
type Image struct {
	Key          []byte
	Stamp, Until uint64
	Keepers      Keepers
	Value        []byte // empty if the key was absent
	Extra        []byte // whatever the key's owner keeps with it
}

// imageTail is the length of what follows the key in an image's key.
const imageTail = 1 + 8

// keyIn keeps the order of keys, provided that no key is another followed by a zero byte and more.
func keyIn(table kv.Prefix, key []byte, until uint64) []byte {
	return binary.BigEndian.AppendUint64(append(append(table.Key(), key...), 0), until)
}

func indexKey(k Keeper, key []byte) []byte {
	return append(kv.ImageIndexTable.Key(k.Project, k.Through), key...)
}

func (i *Image) store(tx kv.Txn) {
	w := codec.NewWriter(32 + len(i.Value) + len(i.Extra)).Uint(i.Stamp)
	tx.Put(keyIn(kv.ImageTable, i.Key, i.Until), i.Keepers.Append(w).Bytes(i.Value).Bytes(i.Extra))
}

// Add records a new image.
func (i *Image) Add(tx kv.Txn) error {
	i.store(tx)
	for _, k := range i.Keepers {
		tx.Put(indexKey(k, i.Key), codec.NewWriter(16).Uint(i.Stamp).Uint(i.Until))
		if err := countImages(tx, k.Project, +1); err != nil {
			return err
		}
	}
	return nil
}

// Images returns how many a project keeps.
func Images(r kv.Reader, project uint64) (uint64, error) {
	return firstNumber(r, kv.ImageCountTable.Key(project))
}

func countImages(tx kv.Txn, project uint64, difference int) error {
	return kv.Add(tx, func(tx kv.Txn) error {
		count, err := Images(tx, project)
		if count += uint64(difference); count == 0 {
			tx.Delete(kv.ImageCountTable.Key(project))
		} else {
			tx.Put(kv.ImageCountTable.Key(project), codec.NewWriter(8).Uint(count))
		}
		return err
	})
}

// decodeImage returns an image that shares the memory of key and value.
func decodeImage(key, value []byte) (*Image, error) {
	if len(key) <= kv.PrefixLen+imageTail {
		return nil, wire.Errorf(wire.Damaged, "the key %q is not an image's", key)
	}
	r := codec.NewReader(value)
	i := &Image{key[kv.PrefixLen : len(key)-imageTail], r.Uint(), binary.BigEndian.Uint64(key[len(key)-8:]), ReadKeepers(&r), r.Bytes(), r.Bytes()}
	return i, r.Close("image")
}

// ImageUntil returns the image of the value that one with the given stamp replaced, or nil.
func ImageUntil(r kv.Reader, key []byte, until uint64) (*Image, error) {
	at := keyIn(kv.ImageTable, key, until)
	value, ok := r.Get(at)
	if !ok {
		return nil, nil
	}
	return decodeImage(at, value)
}

// FirstImage returns a key's first image that lasts beyond a number, or nil.
func FirstImage(r kv.Reader, key []byte, beyond uint64) (first *Image, err error) {
	r.Scan(keyIn(kv.ImageTable, key, beyond+1), append(append(kv.ImageTable.Key(), key...), 1), func(key, value []byte) bool {
		first, err = decodeImage(bytes.Clone(key), bytes.Clone(value))
		return false
	})
	return first, err
}

// MaxNotes bounds the notes of one image.
const MaxNotes = 256

// NoteKey returns the key of a note, which is deleted with the image of key that lasts until the given stamp.
func NoteKey(key []byte, until, ordinal uint64) []byte {
	return binary.BigEndian.AppendUint64(keyIn(kv.BirthTable, key, until), ordinal)
}

// An Indexed is one entry of the index.
type Indexed struct {
	At []byte // its own key
	Keeper
	Key          []byte
	Stamp, Until uint64
}

func decodeIndexed(key, value []byte) (Indexed, error) {
	const head = kv.PrefixLen + 16
	if len(key) <= head {
		return Indexed{}, wire.Errorf(wire.Damaged, "the key %q is not in the form of the index of images", key)
	}
	r, at := codec.NewReader(value), bytes.Clone(key)
	e := Indexed{at, Keeper{numberIn(at, 0), numberIn(at, 1)}, at[head:], r.Uint(), r.Uint()}
	return e, r.Close("entry of the index of images")
}

// Replaced returns up to so many of the keys that a project had, and that were written between two of its snapshots.
// It begins at the entry whose At is from, if that is in the range.
func Replaced(r kv.Reader, project, older, newer uint64, from []byte, most int) (found []Indexed, err error) {
	if first := indexKey(Keeper{project, older}, nil); bytes.Compare(from, first) < 0 {
		from = first
	}
	if end := indexKey(Keeper{project, newer}, nil); bytes.Compare(from, end) < 0 {
		r.Scan(from, end, func(key, value []byte) bool {
			var e Indexed
			e, err = decodeIndexed(key, value)
			found = append(found, e)
			return err == nil && len(found) < most
		})
	}
	return found, err
}
