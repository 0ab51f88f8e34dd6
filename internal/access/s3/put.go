package s3

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"net/url"
	"strings"
	"sync"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	vgw "github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/access/resolve"
)

// A target is where an object is to be saved, and on what condition.
type target struct {
	bucketName string
	bucket     *client.Dir // as it was when the request began
	key        string
	path       string // in the grid
	private    bool
	guards     guards // of what it is a copy of
	ifAbsent   bool
	ifVersion  client.Version
}

// target checks a key and the request's conditions, which the primary will check again.
func (x *exchange) target(bucketName, key string) (t target, err error) {
	t.bucketName, t.key, t.path, t.private = bucketName, key, x.pathOf(bucketName, key), x.asksPrivate()
	if err := checkNewKey(key); err != nil {
		return t, err
	}
	if t.bucket, err = x.bucket(bucketName); err != nil {
		return t, err
	}
	header := func(name string) *string {
		return utils.GetStringPtr(strings.Trim(string(x.http.Request.Header.Peek(name)), `"`))
	}
	ifMatch, ifNoneMatch := header("If-Match"), header("If-None-Match")
	if ifMatch == nil && ifNoneMatch == nil {
		return t, nil
	}
	old, err := x.find(t.bucket, key)
	if err != nil {
		return t, err
	}
	etag := ""
	if old != nil {
		etag, t.ifVersion = old.ETag, old.info.Version()
		if aws.ToString(ifMatch) == "*" {
			etag = "*"
		}
	}
	t.ifAbsent = ifNoneMatch != nil
	return t, vgw.EvaluateObjectPutPreconditions(etag, ifMatch, ifNoneMatch, old != nil)
}

// place has save put a new file at the target.
func (x *exchange) place(t target, n client.NewFile, save func(dir *client.Dir, name string, n client.NewFile) (*client.Info, error)) (info *client.Info, err error) {
	err = x.inParent(t, func(at resolve.Place) error {
		plain := n
		n, err := x.protect(t, at.Dir, plain)
		if err != nil {
			return err
		}
		switch {
		case t.ifAbsent, at.ThroughLink:
			n.Replace = client.Never
		case t.private: // so it takes neither the owner nor the rights of a file that it replaces
			n.Replace = client.Unlink
		case t.guards[0] != nil:
			if n.Replace, err = t.guards[0].Replacing(x.ctx, x.grid, at.Dir, at.Name); err != nil {
				return err
			} else if n.Replace == client.Overwrite { // the old file's rights stay
				n = plain
				n.Mode &^= 0o077 // in case that has just gone
			}
		}
		if info, err = save(at.Dir, at.Name, n); !t.ifAbsent && errors.Is(err, fs.ErrExist) {
			return cmp.Or(at.MayRemove(), err)
		}
		return err
	})
	if t.ifAbsent && errors.Is(err, fs.ErrExist) {
		return nil, s3err.GetPreconditionFailedErr(s3err.ConditionIfNoneMatch)
	} else if err != nil {
		return nil, err
	}
	x.staleReads.Forget(x.user, t.path)
	x.describe(info)
	return info, nil
}

var uploadBuffers = sync.Pool{New: func() any { return new([128 << 10]byte) }}

// put saves an object whole. Nothing is changed, and no directory is made, until all of it has come and been checked.
func (x *exchange) put(t target, contents *body, h headers, tags map[string]string) (*client.Info, record, error) {
	dir, rest, err := x.nearestDir(t.bucket, t.key)
	if err != nil {
		return nil, record{}, err
	}
	first, _, deeper := strings.Cut(rest, "/")
	replace := client.Overwrite
	if deeper {
		replace = client.Never // the name is only a stand-in, so nothing is to be checked
	}
	upload, err := dir.Upload(x.ctx, first, client.NewFile{Replace: replace})
	if err != nil {
		return nil, record{}, err
	}
	defer upload.Abort()
	buffer := uploadBuffers.Get().(*[128 << 10]byte)
	defer uploadBuffers.Put(buffer)
	if _, err := io.CopyBuffer(upload, contents, buffer[:]); err != nil {
		return nil, record{}, err
	}
	r := record{ETag: contents.etag(), Checksum: contents.checksum(), headers: h}
	info, err := x.place(t, newFile(r, tags), func(dir *client.Dir, name string, n client.NewFile) (*client.Info, error) {
		entry, err := upload.CommitAs(dir, name, n, t.ifVersion)
		if err != nil {
			return nil, err
		}
		return entry.Info(), nil
	})
	return info, r, err
}

func (backend) PutObject(ctx context.Context, in s3response.PutObjectInput) (s3response.PutObjectOutput, error) {
	return answer(ctx, func(x *exchange) (out s3response.PutObjectOutput, _ error) {
		tags, tagsErr := vgw.ParseObjectTags(aws.ToString(in.Tagging))
		contents, bodyErr := newBody(sent{in.Body, x.body}, *in.ContentLength, checksumAsked(in, in.ChecksumAlgorithm, in.Body))
		t, err := x.target(*in.Bucket, *in.Key)
		if err := cmp.Or(tagsErr, bodyErr, err); err != nil {
			return out, err
		}
		h := headersOf(in.ContentType, in.ContentEncoding, in.ContentDisposition, in.ContentLanguage, in.CacheControl, in.Expires, in.Metadata)
		if isFolderKey(t.key) {
			out.ETag = emptyETag
			return out, x.putEmptyFolder(t, contents, h, tags)
		}
		_, r, err := x.put(t, contents, h, tags)
		out.ETag, out.ChecksumType = r.ETag, r.Checksum.Type
		r.Checksum.putIn(&out)
		return out, err
	})
}

func (x *exchange) putEmptyFolder(t target, contents *body, h headers, tags map[string]string) error {
	if contents.size != 0 {
		return s3err.GetAPIError(s3err.ErrDirectoryObjectContainsData)
	}
	if _, err := io.Copy(io.Discard, contents); err != nil {
		return err
	}
	return x.putFolder(t, record{headers: h}, tags)
}

// openSource opens what a copy is of.
func (x *exchange) openSource(header string, conditions vgw.PreConditions) (o *openObject, bucket, key string, err error) {
	// It is decoded only once it has been cut, since a key may itself end like that.
	encoded, version, named := strings.Cut(strings.TrimPrefix(header, "/"), "?versionId=")
	source, err := url.QueryUnescape(encoded)
	bucket, key, ok := strings.Cut(source, "/")
	if err != nil || !ok {
		return nil, "", "", invalid("the source must be a bucket and a key, encoded as in a URL")
	} else if named && version != "null" {
		return nil, "", "", invalid("objects have no version ids")
	}
	if o, err = x.open(bucket, key, conditions); err != nil {
		return nil, "", "", err
	}
	x.atEnd(o.close)
	if o.info.Stale() { // the copy would pass for current
		return nil, "", "", client.ErrStale
	}
	return o, bucket, key, nil
}

// realPath returns where a key's last name is, with no symbolic links on the way, or "" if it has no directory.
func (x *exchange) realPath(bucketName, key string) (string, error) {
	if _, err := x.bucket(bucketName); err != nil || !isPath(key) {
		return "", err
	}
	at, err := x.locate(bucketName, key)
	if x.isAbsent(err) {
		return "", nil
	} else if err != nil {
		return "", err
	}
	return at.Path(), nil
}

// isOntoItself reports whether a copy's destination is its source. It refuses one that is so under
// another key: a client that is moving an object would go on to delete the only copy.
func (x *exchange) isOntoItself(fromBucket, fromKey, toBucket, toKey string) (bool, error) {
	if fromBucket == toBucket && fromKey == toKey {
		return true, nil
	}
	from, fromErr := x.realPath(fromBucket, fromKey)
	to, toErr := x.realPath(toBucket, toKey)
	if err := cmp.Or(fromErr, toErr); err != nil || from != to {
		return false, err
	}
	return false, invalid("the source and the destination are one object, through a symbolic link")
}

var errSourceChanged = slowDown("the object keeps changing as it is copied; try again")

func (backend) CopyObject(ctx context.Context, in s3response.CopyObjectInput) (s3response.CopyObjectOutput, error) {
	return answer(ctx, func(x *exchange) (out s3response.CopyObjectOutput, err error) {
		for range attempts {
			if out.CopyObjectResult, err = x.copy(in); err != errSourceChanged {
				break
			}
		}
		return out, err
	})
}

func (x *exchange) copy(in s3response.CopyObjectInput) (*s3response.CopyObjectResult, error) {
	source, bucket, key, err := x.openSource(*in.CopySource, vgw.PreConditions{
		IfMatch: in.CopySourceIfMatch, IfNoneMatch: in.CopySourceIfNoneMatch,
		IfModSince: in.CopySourceIfModifiedSince, IfUnmodeSince: in.CopySourceIfUnmodifiedSince,
	})
	if err != nil {
		return nil, err
	}
	if source.size() > maxPutSize {
		return nil, s3err.GetCopySourceObjectTooLargeErr(maxPutSize)
	}
	ontoItself, err := x.isOntoItself(bucket, key, *in.Bucket, *in.Key)
	if err != nil {
		return nil, err
	}
	h := source.headers
	if in.MetadataDirective == types.MetadataDirectiveReplace {
		h = headersOf(in.ContentType, in.ContentEncoding, in.ContentDisposition, in.ContentLanguage, in.CacheControl, in.Expires, in.Metadata)
	} else if ontoItself {
		return nil, s3err.GetAPIError(s3err.ErrInvalidCopyDest)
	}
	var tags map[string]string
	if in.TaggingDirective == types.TaggingDirectiveReplace {
		tags, err = vgw.ParseObjectTags(aws.ToString(in.Tagging))
	} else {
		err = x.readXattr(source.entry, tagsXattr, &tags)
	}
	contents, bodyErr := newBody(source.section(0, source.size()), source.size(), checksum{Algorithm: cmp.Or(in.ChecksumAlgorithm, source.Checksum.Algorithm)})
	t, targetErr := x.target(*in.Bucket, *in.Key)
	if err := cmp.Or(err, bodyErr, targetErr); err != nil {
		return nil, err
	}
	if !ontoItself {
		if t.guards, err = x.guardsOf(source.object, bucket, key, t.bucketName, t.key); err != nil {
			return nil, err
		}
	}
	if isFolderKey(t.key) {
		return &s3response.CopyObjectResult{ETag: new(emptyETag), LastModified: new(source.info.ModTime())}, x.putEmptyFolder(t, contents, h, tags)
	}
	save := x.put
	if ontoItself { // it only changes the metadata, so it must not bring back contents that have been replaced
		save = func(t target, contents *body, h headers, tags map[string]string) (*client.Info, record, error) {
			if _, err := io.Copy(io.Discard, contents); err != nil {
				return nil, record{}, err
			}
			return x.setMetadata(t, source.object, record{Checksum: contents.checksum(), headers: h}, tags)
		}
		if t.ifVersion != (client.Version{}) && t.ifVersion != source.info.Version() {
			return nil, errSourceChanged
		}
		t.ifVersion = source.info.Version()
	}
	info, r, err := save(t, contents, h, tags)
	if ontoItself && errors.Is(err, client.ErrChanged) {
		return nil, errSourceChanged
	} else if err != nil {
		return nil, err
	}
	out := &s3response.CopyObjectResult{ETag: &r.ETag, LastModified: new(info.ModTime().UTC()), ChecksumType: r.Checksum.Type}
	r.Checksum.putIn(out)
	return out, nil
}
