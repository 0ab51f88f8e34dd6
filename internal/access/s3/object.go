package s3

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/bits"
	"mime"
	"path"
	"reflect"
	"slices"
	"strings"
	"syscall"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/s3err"
	"golang.org/x/net/http/httpguts"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	// recordXattr has a file's record. The servers drop it when the contents change by any
	// other way, so a record that is there is of the generation that S3 made.
	recordXattr = wire.ContentsXattrs + "s3"
	tagsXattr   = "user.s3.tags"

	umask = 0o022

	emptyETag = `"d41d8cd98f00b204e9800998ecf8427e"`
)

// A record is what S3 knows of an object beyond what a file has. It is stored as JSON.
type record struct {
	ETag     string   `json:"etag,omitempty"`
	Checksum checksum `json:"checksum,omitzero"`
	Upload   uint64   `json:"upload,omitempty"` // the multipart upload that it came from
	// PartsETag is the ETag that the upload's parts make, if the object has kept the one that it had.
	PartsETag string `json:"parts,omitempty"`
	// Generation is the one that it describes, if it was set after the file was made.
	Generation uint64 `json:"generation,omitempty"`
	headers
}

// headers are those that an upload brings, and a download gives back.
type headers struct {
	ContentType        string            `json:"type,omitempty"`
	ContentEncoding    string            `json:"encoding,omitempty"`
	ContentDisposition string            `json:"disposition,omitempty"`
	ContentLanguage    string            `json:"language,omitempty"`
	CacheControl       string            `json:"cache,omitempty"`
	Expires            string            `json:"expires,omitempty"`
	Metadata           map[string]string `json:"metadata,omitempty"`
}

func headersOf(kind, encoding, disposition, language, cache, expires *string, metadata map[string]string) headers {
	var encodings []string
	for e := range strings.SplitSeq(aws.ToString(encoding), ",") {
		if strings.TrimSpace(e) != "aws-chunked" { // that was only how it was sent
			encodings = append(encodings, e)
		}
	}
	return headers{
		aws.ToString(kind), strings.TrimSpace(strings.Join(encodings, ",")), aws.ToString(disposition),
		aws.ToString(language), aws.ToString(cache), aws.ToString(expires), metadata,
	}
}

// A checksum is one of S3's additional checksums, in base 64.
type checksum struct {
	Algorithm types.ChecksumAlgorithm `json:"algorithm"`
	Type      types.ChecksumType      `json:"type,omitempty"`
	Value     string                  `json:"value,omitempty"`
}

// S3's messages have a field for each of ten algorithms, named ChecksumCRC32 and so on.

// checksumIn returns the checksum that a message has, if any.
func checksumIn(message any) checksum {
	for _, algorithm := range types.ChecksumAlgorithm("").Values() {
		field := reflect.Indirect(reflect.ValueOf(message)).FieldByName("Checksum" + string(algorithm))
		if field.IsValid() && !field.IsNil() && field.Elem().String() != "" {
			return checksum{Algorithm: algorithm, Value: field.Elem().String()}
		}
	}
	return checksum{}
}

// putIn sets the checksum's field in a message, which must be a pointer.
func (c checksum) putIn(message any) {
	if field := reflect.ValueOf(message).Elem().FieldByName("Checksum" + string(c.Algorithm)); field.IsValid() && c.Value != "" {
		field.Set(reflect.ValueOf(&c.Value))
	}
}

// isName reports whether a directory could have an entry of that name.
func isName(name string) bool {
	return name != "" && name != "." && name != ".." && !strings.ContainsAny(name, "/\x00")
}

// isPath reports whether a key is a plain path, with or without a final slash.
func isPath(key string) bool {
	for name := range strings.SplitSeq(strings.TrimSuffix(key, "/"), "/") {
		if !isName(name) {
			return false
		}
	}
	return true
}

// pathOf returns where an object is in the grid.
func (x *exchange) pathOf(bucketName, key string) string { return path.Join(x.root, bucketName, key) }

func isFolderKey(key string) bool { return strings.HasSuffix(key, "/") }

// checkNewKey refuses a key that no file can have. Cleaning it would make two keys one object.
func checkNewKey(key string) error {
	const maxName = 255
	if len(key) > maxKeyLength {
		return s3err.GetKeyTooLongErr(int64(len(key)), maxKeyLength)
	}
	for name := range strings.SplitSeq(key, "/") {
		if len(name) > maxName {
			return s3err.GetKeyTooLongErr(int64(len(name)), maxName)
		}
	}
	if !isPath(key) {
		return invalid(`a key must be a plain path: no name between its slashes may be empty, "." or ".."`)
	}
	return nil
}

// An object is a regular file, or a directory under a key that ends in a slash.
type object struct {
	entry *client.Entry
	info  *client.Info
	record
}

func (o *object) size() int64 {
	if o.info.IsDir() {
		return 0
	}
	return o.info.Size()
}

// lookUp returns what a path leads to, through any symbolic link.
func (x *exchange) lookUp(dir *client.Dir, name string) (*client.Entry, error) {
	entry, err := dir.Lookup(x.ctx, name)
	if err != nil || entry.Info().Type() != fs.ModeSymlink {
		return entry, err
	}
	info, err := dir.Stat(x.ctx, name)
	if err != nil {
		return nil, err
	}
	return dir.Entry(info), nil
}

// findEntry returns the file or directory that is the object at a key, or nil.
func (x *exchange) findEntry(bucket *client.Dir, key string) (*client.Entry, error) {
	if !isPath(key) {
		return nil, nil
	}
	entry, err := x.lookUp(bucket, strings.TrimSuffix(key, "/"))
	switch {
	case x.isAbsent(err):
		return nil, nil
	case err != nil:
		return nil, err
	}
	x.note(entry.Info())
	if isFolderKey(key) && entry.Info().IsDir() {
		if kind, err := x.kindOfFolder(entry); err != nil || kind == impliedFolder {
			return nil, err
		}
		return entry, nil
	}
	if isFolderKey(key) || !entry.Info().Mode().IsRegular() {
		return nil, nil
	}
	return entry, nil
}

// find returns the object at a key, or nil.
func (x *exchange) find(bucket *client.Dir, key string) (*object, error) {
	entry, err := x.findEntry(bucket, key)
	if entry == nil {
		return nil, err
	}
	return x.objectOf(entry, entry.Info())
}

// objectOf reads the record. It must come after info was got: a record that is there then is
// info's, unless it says that it is of a later generation.
func (x *exchange) objectOf(entry *client.Entry, info *client.Info) (*object, error) {
	o := &object{entry: entry, info: info}
	x.note(info)
	xattr := recordXattr
	if info.IsDir() {
		xattr = folderRecordXattr
	}
	if err := x.readXattr(entry, xattr, &o.record); err != nil {
		return nil, err
	}
	// A file's maker can have put anything there, and a line that is no header hides from a client all that follow it.
	maps.DeleteFunc(o.Metadata, func(name, _ string) bool { return !httpguts.ValidHeaderFieldName(name) })
	if !slices.Contains(o.Checksum.Algorithm.Values(), o.Checksum.Algorithm) {
		o.Checksum = checksum{}
	}
	if info.IsDir() {
		o.ETag, o.ContentType = emptyETag, cmp.Or(o.ContentType, "application/x-directory")
	} else if o.ETag == "" || o.Generation > info.Generation() {
		o.record = record{ETag: plainETag(info)}
		o.ContentType = mime.TypeByExtension(path.Ext(info.Name()))
	}
	return o, nil
}

// plainETag is for a file that did not come through S3. It has the form of a multipart upload's, so
// that no client takes it for an MD5. A possibly stale answer's is set apart: its save may
// be cut, and its generation used again.
func plainETag(info *client.Info) string {
	parts := map[bool]int{false: 1, true: 2}[info.Stale()]
	v := info.Version()
	// There is no room for a third number. Reversed, the era fills the bits that a generation is the last to reach.
	return fmt.Sprintf(`"%016x%016x-%d"`, v.Inode, v.Generation^bits.Reverse64(v.Era), parts)
}

// readXattr decodes an attribute's JSON. It leaves into alone if there is none that the caller can read.
func (x *exchange) readXattr(entry *client.Entry, name string, into any) error {
	value, err := entry.Xattr(x.ctx, name)
	if x.isAbsent(err) || errors.Is(err, syscall.ENODATA) || errors.Is(err, wire.AccessDenied) {
		return nil
	} else if err != nil {
		return err
	}
	json.Unmarshal(value, into) // its owner can have put anything there
	return nil
}

func marshal(v any) []byte {
	encoded, _ := json.Marshal(v) // it is given only strings and numbers
	return encoded
}

// newFile describes the file for an object.
func newFile(r record, tags map[string]string) client.NewFile {
	n := client.NewFile{Mode: 0o666, Umask: umask, Replace: client.Overwrite, Xattrs: map[string][]byte{recordXattr: marshal(r)}}
	if len(tags) > 0 {
		n.Xattrs[tagsXattr] = marshal(tags)
	} else {
		n.RemoveXattrs = []string{tagsXattr} // those of the file that it replaces
	}
	return n
}
