package snapshots

import (
	"bytes"
	"cmp"

	"github.com/twinfs/twinfs/internal/meta/kv"
)

// A View reads stamped keys as one snapshot shows them. It is right only for keys that the snapshot's project had.
type View struct {
	Present kv.Reader
	Number  uint64
	StampOf func(key, value []byte) (uint64, error)
	// Err is the first damage that the view has met. Its owner must then throw the answer away.
	Err error
}

// Find returns a key's value, which is nil if the key was absent, and the image that says so, if one does.
func (v *View) Find(key []byte) ([]byte, *Image) {
	if value, ok := v.Present.Get(key); ok && v.shows(key, value) {
		return value, nil
	}
	image, err := FirstImage(v.Present, key, v.Number)
	if v.Err = cmp.Or(v.Err, err); err != nil || image == nil || !v.showsImage(image) {
		return nil, nil
	}
	if len(image.Value) == 0 {
		return nil, image
	}
	return image.Value, image
}

func (v *View) shows(key, value []byte) bool {
	stamp, err := v.StampOf(key, value)
	v.Err = cmp.Or(v.Err, err)
	return stamp <= v.Number
}

func (v *View) showsImage(i *Image) bool { return i.Stamp <= v.Number && v.Number < i.Until }

// scannedAtOnce is how many present keys a scan reads before it looks for the images among them.
const scannedAtOnce = 256

// Scan is as in kv.Reader, for keys that differ only in a name, which has no zero byte.
func (v *View) Scan(lo, hi []byte, visit func(key, value []byte) bool) {
	for more := true; more && v.Err == nil && bytes.Compare(lo, hi) < 0; {
		var shown [][2][]byte
		end, read := hi, 0
		v.Present.Scan(lo, hi, func(key, value []byte) bool {
			if v.shows(key, value) {
				shown = append(shown, [2][]byte{bytes.Clone(key), bytes.Clone(value)})
			}
			if read++; read == scannedAtOnce {
				end = append(bytes.Clone(key), 1)
			}
			return read < scannedAtOnce
		})
		more, lo = v.mergeImages(lo, end, shown, visit), end
	}
}

// mergeImages visits some present keys and the images of a range in one order, and reports whether visit wants more.
func (v *View) mergeImages(lo, hi []byte, present [][2][]byte, visit func(key, value []byte) bool) (more bool) {
	more = true
	visitPresentBefore := func(end []byte) {
		for ; more && len(present) > 0 && bytes.Compare(present[0][0], end) < 0; present = present[1:] {
			more = visit(present[0][0], present[0][1])
		}
	}
	v.Present.Scan(append(kv.ImageTable.Key(), lo...), append(kv.ImageTable.Key(), hi...), func(key, value []byte) bool {
		image, err := decodeImage(key, value)
		if v.Err = cmp.Or(v.Err, err); err == nil && v.showsImage(image) && bytes.Compare(image.Key, lo) >= 0 {
			visitPresentBefore(image.Key)
			more = more && visit(image.Key, image.Value)
		}
		return more && err == nil
	})
	visitPresentBefore(hi)
	return more
}
