package s3

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"time"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// An unfinished upload is its parts in the order that they were saved, each followed by a trailer
// in the same save. So a part and what is known of it come together or not at all, from any
// gateway. A part that is sent again is added again, and the later one counts.

// trailerSize has room for a part's JSON with the longest checksum. The rest is spaces.
const trailerSize = 320

// A part is what a trailer says, and where it was found.
type part struct {
	Number   int32    `json:"number"`
	Size     int64    `json:"size"`
	Time     int64    `json:"time"` // in seconds since 1970
	ETag     string   `json:"etag"`
	Checksum checksum `json:"checksum,omitzero"`
	// Of has the inode and generation of the object that the upload is to replace, if this is a copy from that.
	Of [2]uint64 `json:"of,omitzero"`
	// From is where in that object it begins.
	From int64 `json:"at,omitempty"`
	// Private is set if this is a copy from another object, which keeps someone out. Its guards then come just
	// before it, as a part with the negative of its number.
	Private bool `json:"private,omitempty"`

	offset int64
}

// appendPart saves a part, of which it fills in all that the contents tell.
func (x *exchange) appendPart(upload *client.Multipart, p part, contents *body, of guards) (part, error) {
	var note []byte
	if p.Size, p.Private = contents.size, len(of) > 0; p.Private {
		note = marshal(of)
		note = append(note, part{Number: -p.Number, Size: int64(len(note)), ETag: fmt.Sprintf("%x", sha256.Sum256(note))}.padded()...)
	}
	t := &trailer{contents: contents, part: p}
	err := upload.Append(x.ctx, io.MultiReader(bytes.NewReader(note), contents, t))
	return t.part, err
}

func (p part) padded() []byte {
	padded := bytes.Repeat([]byte{' '}, trailerSize)
	copy(padded, marshal(p))
	return padded
}

// A trailer is made when it is first read, which is when the contents have been.
type trailer struct {
	contents *body
	part     part
	encoded  *bytes.Reader
}

func (t *trailer) Read(p []byte) (int, error) {
	if t.encoded == nil {
		t.part.Time, t.part.ETag, t.part.Checksum = time.Now().Unix(), t.contents.etag(), t.contents.checksum()
		t.encoded = bytes.NewReader(t.part.padded())
	}
	return t.encoded.Read(p)
}

// readParts returns an upload's parts by number, and the version of it that has them. It
// reads only the trailers, from the last back.
func (x *exchange) readParts(upload *client.Multipart) (map[int32]part, client.Version, error) {
	file, err := upload.Open(x.ctx)
	if err != nil {
		return nil, client.Version{}, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, client.Version{}, err
	}
	x.note(info)
	parts := map[int32]part{}
	for end := info.Size(); end > 0; {
		var encoded [trailerSize]byte
		var p part
		if _, err := file.ReadAt(encoded[:], end-trailerSize); err != nil {
			return nil, client.Version{}, err
		}
		if json.Unmarshal(encoded[:], &p) != nil || p.Size < 0 || p.Size > end-trailerSize {
			return nil, client.Version{}, wire.Errorf(wire.Damaged, "something other than a part has been added to the upload; abort it")
		}
		p.offset = end - trailerSize - p.Size
		if _, later := parts[p.Number]; !later {
			parts[p.Number] = p
		}
		end = p.offset
	}
	return parts, info.Version(), nil
}
