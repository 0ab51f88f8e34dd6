package s3

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	vgw "github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"

	"github.com/twinfs/twinfs/client"
)

// An openObject stays at one generation.
type openObject struct {
	*object
	file *client.File // nil for a folder
}

func (o *openObject) close() {
	if o.file != nil {
		o.file.Close()
	}
}

func (o *openObject) section(offset, length int64) io.Reader {
	if o.file == nil {
		return strings.NewReader("")
	}
	return io.NewSectionReader(o.file, offset, length)
}

// open opens the object at a key, if it meets the conditions.
func (x *exchange) open(bucketName, key string, conditions vgw.PreConditions) (*openObject, error) {
	bucket, err := x.bucket(bucketName)
	if err != nil {
		return nil, err
	}
	o, err := x.openIn(bucket, key)
	if x.isAbsent(err) { // it was replaced between the look-up and the open
		o, err = x.openIn(bucket, key)
	}
	if err != nil {
		return nil, x.ifAbsent(err, s3err.ErrNoSuchKey)
	}
	if x.shows(o) && o.info.Stale() {
		x.noteFlagged(bucket, bucketName, key, o.info)
	}
	// HTTP's dates have whole seconds, and an object is unmodified since its own date.
	if since := conditions.IfUnmodeSince; since != nil {
		conditions.IfUnmodeSince = new(since.Add(time.Second))
	}
	if err := vgw.EvaluatePreconditions(o.ETag, o.info.ModTime().Truncate(time.Second), conditions); err != nil {
		o.close()
		if refusal, _ := translate(err); refusal.StatusCode() == http.StatusNotModified && x.reads() {
			x.http.Response.Header.Set("ETag", o.ETag)
			return nil, err
		}
		return nil, s3err.GetAPIError(s3err.ErrPreconditionFailed)
	}
	if x.shows(o) && !o.info.Stale() { // a refusal ends no doubt
		x.staleReads.NoteLook(x.user, x.pathOf(bucketName, key), o.info)
	}
	return o, nil
}

func (x *exchange) noteFlagged(bucket *client.Dir, bucketName, key string, info *client.Info) {
	x.staleReads.NoteLook(x.user, x.pathOf(bucketName, key), info)
	if entry, err := bucket.Lstat(x.ctx, key); err == nil { // otherwise a link is taken for a newcomer
		x.staleReads.NoteLink(x.user, x.pathOf(bucketName, key), entry)
	}
}

// shows reports whether the answer will tell of a file, so that a DELETE may follow on the strength of it.
func (x *exchange) shows(o *openObject) bool {
	return o.file != nil && x.reads() && !(x.refusesStale && x.isStale())
}

func (x *exchange) openIn(bucket *client.Dir, key string) (o *openObject, err error) {
	entry, err := x.findEntry(bucket, key)
	if entry == nil {
		return nil, cmp.Or(err, error(s3err.GetAPIError(s3err.ErrNoSuchKey)))
	}
	o, info := new(openObject), entry.Info()
	if !info.IsDir() {
		if o.file, err = entry.Open(x.ctx); err != nil {
			return nil, err
		}
		info, err = o.file.Stat()
	}
	if err == nil {
		o.object, err = x.objectOf(entry, info)
	}
	if err != nil {
		o.close()
		return nil, err
	}
	return o, nil
}

func (backend) GetObject(ctx context.Context, in *awss3.GetObjectInput) (*awss3.GetObjectOutput, error) {
	return answer(ctx, func(x *exchange) (*awss3.GetObjectOutput, error) { return x.get(in) })
}

func (x *exchange) get(in *awss3.GetObjectInput) (*awss3.GetObjectOutput, error) {
	// If-Modified-Since is ignored: a later generation can have the same time, or an earlier one.
	o, err := x.open(*in.Bucket, *in.Key, vgw.PreConditions{IfMatch: in.IfMatch, IfNoneMatch: in.IfNoneMatch, IfUnmodeSince: in.IfUnmodifiedSince})
	if err != nil {
		return nil, err
	}
	x.atEnd(o.close)
	if part := aws.ToInt32(in.PartNumber); part > 1 { // once joined, an object is all one part
		return nil, s3err.GetInvalidPartNumberRangeErr(1, part)
	}
	wanted := aws.ToString(in.Range)
	if only := string(x.http.Request.Header.Peek("If-Range")); only != "" && only != o.ETag {
		wanted = "" // the rest of another generation is of no use
	}
	offset, length, ranged, err := vgw.ParseObjectRange(o.size(), wanted)
	if err != nil {
		return nil, err
	}
	out := &awss3.GetObjectOutput{
		AcceptRanges: new("bytes"), ContentLength: &length, ETag: &o.ETag, LastModified: new(o.info.ModTime().UTC()),
		ContentType: new(cmp.Or(o.ContentType, "application/octet-stream")), ContentEncoding: &o.ContentEncoding,
		ContentDisposition: &o.ContentDisposition, ContentLanguage: &o.ContentLanguage, CacheControl: &o.CacheControl,
		ExpiresString: &o.Expires, Metadata: o.Metadata,
	}
	if length > 0 && (ranged || in.PartNumber != nil) {
		out.ContentRange = new(fmt.Sprintf("bytes %d-%d/%d", offset, offset+length-1, o.size()))
	}
	if in.ChecksumMode == types.ChecksumModeEnabled && out.ContentRange == nil {
		o.Checksum.putIn(out)
		out.ChecksumType = o.Checksum.Type
	}
	if x.http.IsGet() {
		contents := o.section(offset, length)
		if x.shows(o) {
			contents = io.NewSectionReader(x.staleReads.Fetching(x.user, x.pathOf(*in.Bucket, *in.Key), o.info, o.file), offset, length)
		}
		if out.Body, err = x.download(contents); err != nil {
			return nil, err
		}
	}
	x.describe(o.info)
	return out, nil
}

var downloadBuffers = sync.Pool{New: func() any { return bufio.NewReaderSize(nil, 256<<10) }}

// download reads a body's first bytes at once, while a failure can still be given a status.
// One that comes later breaks the connection.
func (x *exchange) download(contents io.Reader) (io.ReadCloser, error) {
	body := downloadBuffers.Get().(*bufio.Reader)
	body.Reset(contents)
	x.atEnd(func() {
		body.Reset(nil)
		downloadBuffers.Put(body)
	})
	if _, err := body.Peek(1); err != nil && err != io.EOF {
		return nil, err
	}
	return io.NopCloser(body), nil
}

func (backend) HeadObject(ctx context.Context, in *awss3.HeadObjectInput) (*awss3.HeadObjectOutput, error) {
	return answer(ctx, func(x *exchange) (*awss3.HeadObjectOutput, error) {
		got, err := x.get(&awss3.GetObjectInput{
			Bucket: in.Bucket, Key: in.Key, Range: in.Range, PartNumber: in.PartNumber, ChecksumMode: in.ChecksumMode,
			IfMatch: in.IfMatch, IfNoneMatch: in.IfNoneMatch, IfUnmodifiedSince: in.IfUnmodifiedSince,
		})
		if err != nil {
			return nil, err
		}
		out := &awss3.HeadObjectOutput{
			AcceptRanges: got.AcceptRanges, ContentLength: got.ContentLength, ContentRange: got.ContentRange, ETag: got.ETag,
			LastModified: got.LastModified, ContentType: got.ContentType, ContentEncoding: got.ContentEncoding,
			ContentDisposition: got.ContentDisposition, ContentLanguage: got.ContentLanguage, CacheControl: got.CacheControl,
			ExpiresString: got.ExpiresString, Metadata: got.Metadata, ChecksumType: got.ChecksumType,
		}
		checksumIn(got).putIn(out)
		return out, nil
	})
}

func (backend) GetObjectAttributes(ctx context.Context, in *awss3.GetObjectAttributesInput) (s3response.GetObjectAttributesResponse, error) {
	return answer(ctx, func(x *exchange) (out s3response.GetObjectAttributesResponse, _ error) {
		o, err := x.open(*in.Bucket, *in.Key, vgw.PreConditions{})
		if err != nil {
			return out, err
		}
		defer o.close()
		out.ETag, out.ObjectSize, out.LastModified = vgw.TrimEtag(&o.ETag), new(o.size()), new(o.info.ModTime().UTC())
		out.StorageClass = types.StorageClassStandard
		if o.Checksum.Value != "" {
			out.Checksum = &types.Checksum{ChecksumType: o.Checksum.Type}
			o.Checksum.putIn(out.Checksum)
		}
		return out, nil
	})
}

// withObject runs a method on the file or directory of an object that must exist.
func (x *exchange) withObject(bucketName, key string, do func(*client.Entry) error) error {
	bucket, err := x.bucket(bucketName)
	if err != nil {
		return err
	}
	entry, err := x.findEntry(bucket, key)
	if entry == nil {
		return cmp.Or(err, error(s3err.GetAPIError(s3err.ErrNoSuchKey)))
	}
	return do(entry)
}

func (backend) GetObjectTagging(ctx context.Context, bucket, key, _ string) (map[string]string, error) {
	return answer(ctx, func(x *exchange) (tags map[string]string, err error) {
		err = x.withObject(bucket, key, func(entry *client.Entry) error { return x.readXattr(entry, tagsXattr, &tags) })
		return tags, err
	})
}

func (backend) PutObjectTagging(ctx context.Context, bucket, key, _ string, tags map[string]string) error {
	return act(ctx, func(x *exchange) error {
		return x.withObject(bucket, key, func(*client.Entry) error {
			dir, err := x.bucket(bucket)
			if err != nil {
				return err
			}
			return dir.SetXattr(x.ctx, key, tagsXattr, marshal(tags)) // by name, as the file may be overwritten meanwhile
		})
	})
}

func (b backend) DeleteObjectTagging(ctx context.Context, bucket, key, _ string) error {
	return b.PutObjectTagging(ctx, bucket, key, "", map[string]string{})
}
