package s3

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	vgw "github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"

	"github.com/twinfs/twinfs/client"
)

func (backend) CompleteMultipartUpload(ctx context.Context, in *awss3.CompleteMultipartUploadInput) (s3response.CompleteMultipartUploadResult, string, error) {
	out, err := answer(ctx, func(x *exchange) (out s3response.CompleteMultipartUploadResult, _ error) {
		var r record
		err := x.withUpload(*in.Bucket, *in.Key, *in.UploadId, func(u *upload) (err error) {
			for range attempts {
				if r, err = x.complete(u, in); !errors.Is(err, client.ErrChanged) && err != errParentGone {
					return err
				}
			}
			return slowDown("the upload or the object keeps changing; try again")
		})
		if err != nil { // a repetition can fail at any step, for the very reason that the first has succeeded
			r, err = x.completed(in, err)
		}
		out = s3response.CompleteMultipartUploadResult{Bucket: in.Bucket, Key: in.Key, ETag: &r.ETag}
		if r.Checksum.Value != "" {
			out.ChecksumType = &r.Checksum.Type
			r.Checksum.putIn(&out)
		}
		return out, err
	})
	return out, "", err
}

// completed answers a client that asks again, because it did not hear that its upload was finished.
func (x *exchange) completed(in *awss3.CompleteMultipartUploadInput, otherwise error) (record, error) {
	bucket, err := x.bucket(*in.Bucket)
	if err != nil {
		return record{}, otherwise
	}
	o, err := x.find(bucket, *in.Key)
	if _, ended := otherwise.(s3err.NoSuchUploadError); err != nil && ended {
		return record{}, err // it cannot be told how the upload ended
	}
	if etag, _ := vgw.ComputeMultipartETagFromPartETags(in.MultipartUpload.Parts); o == nil || uploadID(o.Upload) != *in.UploadId || cmp.Or(o.PartsETag, o.ETag) != etag {
		return record{}, otherwise
	}
	if err = x.unlessStale(nil); err == nil {
		err = x.confirm(o)
	}
	if err != nil && errors.Is(otherwise, client.ErrUnknownOutcome) {
		return record{}, otherwise // a refusal would say that nothing has changed
	}
	return o.record, err
}

// confirm waits until an object is safe, as an fsync does. The request that made it may never have got so far.
func (x *exchange) confirm(o *object) error {
	file, err := o.entry.Open(x.ctx)
	if err != nil {
		return err
	}
	return cmp.Or(file.Sync(), file.Close())
}

func (x *exchange) complete(u *upload, in *awss3.CompleteMultipartUploadInput) (record, error) {
	t, err := x.target(*in.Bucket, *in.Key)
	if err != nil {
		return record{}, err
	}
	all, version, err := x.readParts(u.Multipart)
	if err != nil {
		return record{}, err
	}
	parts, err := chooseParts(all, in)
	if err != nil {
		return record{}, err
	}
	if err := x.guardsOfParts(&t, u.Multipart, parts, all); err != nil {
		return record{}, err
	}
	if t.private = t.private || u.Private; t.hasOwnRights() {
		if err := x.checkReplaceable(t); err != nil {
			return record{}, err
		}
	}
	if t.ifVersion, err = x.versionToReplace(t, parts); err != nil {
		return record{}, err
	}
	r := record{Upload: u.ID, headers: u.Headers}
	if r.ETag, err = vgw.ComputeMultipartETagFromPartETags(in.MultipartUpload.Parts); err != nil {
		return record{}, err
	}
	if r.Checksum, err = joinChecksums(u.Checksum, parts, in); err != nil {
		return record{}, err
	}
	if o, err := x.wholeSource(t, parts); err != nil {
		return record{}, err
	} else if o != nil {
		r.PartsETag = r.ETag
		if _, r, err = x.setMetadata(t, o, r, u.Tags); err != nil {
			return record{}, err
		}
		return r, u.Abort(x.ctx) // if that fails, completed finds the record
	}
	join := client.JoinOptions{Of: version, IfVersion: t.ifVersion}
	for _, p := range parts {
		join.Ranges = append(join.Ranges, client.Range{Offset: p.offset, Length: p.Size})
	}
	_, err = x.place(t, newFile(r, u.Tags), func(dir *client.Dir, name string, n client.NewFile) (*client.Info, error) {
		join.As = n
		return u.Join(x.ctx, dir, name, join)
	})
	return r, err
}

// wholeSource returns the object at the target if the parts are copies of all of it, in order, so
// that only its metadata is to change. Otherwise it returns nil. versionToReplace must have passed them.
func (x *exchange) wholeSource(t target, parts []part) (*object, error) {
	var size int64
	for _, p := range parts {
		if p.Of == [2]uint64{} || p.From != size {
			return nil, nil
		}
		size += p.Size
	}
	if len(parts) == 0 {
		return nil, nil
	}
	switch o, err := x.find(t.bucket, t.key); {
	case err != nil:
		return nil, err
	case o == nil || o.info.Version() != t.ifVersion:
		return nil, client.ErrChanged
	case o.size() != size:
		return nil, nil
	default:
		return o, nil
	}
}

// checkReplaceable refuses to replace what a PUT would not: a symbolic link, or a file that the user may not write.
func (x *exchange) checkReplaceable(t target) error {
	upload, err := t.bucket.Upload(x.ctx, t.key, client.NewFile{Replace: client.Overwrite})
	if err == nil {
		upload.Abort()
	} else if x.isAbsent(err) {
		return nil
	}
	return err
}

// versionToReplace makes an upload that copies from its own object depend on the version that it has copied.
// That is how a large object's metadata is changed, which must not bring back contents that have been replaced.
func (x *exchange) versionToReplace(t target, parts []part) (client.Version, error) {
	version := t.ifVersion
	for _, p := range parts {
		if p.Of == [2]uint64{} {
			continue
		}
		if version == (client.Version{}) {
			now, err := x.findEntry(t.bucket, t.key)
			if err != nil {
				return version, err
			} else if now != nil {
				version = now.Info().Version()
			}
		}
		if p.Of != [2]uint64{version.Inode, version.Generation} {
			return version, s3err.GetAPIError(s3err.ErrPreconditionFailed)
		}
	}
	return version, nil
}

// chooseParts returns the parts that a client has listed, if they are as it says.
func chooseParts(all map[int32]part, in *awss3.CompleteMultipartUploadInput) (parts []part, _ error) {
	var size int64
	for i, listed := range in.MultipartUpload.Parts {
		number, etag := aws.ToInt32(listed.PartNumber), aws.ToString(listed.ETag)
		p, found := all[number]
		switch sum := checksumIn(listed); {
		case listed.PartNumber == nil || listed.ETag == nil:
			return nil, s3err.GetAPIError(s3err.ErrMalformedXML)
		case i > 0 && number <= parts[i-1].Number:
			return nil, s3err.GetAPIError(s3err.ErrInvalidPartOrder)
		case !found || number < 1 || !vgw.AreEtagsSame(etag, p.ETag), sum.Value != "" && sum.Value != p.Checksum.Value:
			return nil, s3err.GetInvalidPartErr(*in.UploadId, number, etag)
		case i > 0 && parts[i-1].Size < minPartSize:
			return nil, s3err.GetEntityTooSmallErr(parts[i-1].Size, minPartSize)
		}
		parts, size = append(parts, p), size+p.Size
	}
	if in.MpuObjectSize != nil && *in.MpuObjectSize != size {
		return nil, s3err.GetIncorrectMpObjectSizeErr(size, *in.MpuObjectSize)
	}
	return parts, nil
}

// joinChecksums makes the object's checksum from those of its parts, and holds it to any that the client gave.
func joinChecksums(sum checksum, parts []part, in *awss3.CompleteMultipartUploadInput) (_ checksum, err error) {
	given := checksumIn(in)
	switch {
	case sum.Algorithm == "" && given.Value != "":
		return sum, invalid("the upload was not begun with a checksum algorithm, so its checksum cannot be checked")
	case sum.Algorithm == "":
		return sum, nil
	case in.ChecksumType != "" && in.ChecksumType != sum.Type:
		return sum, s3err.GetChecksumTypeMismatchOnMpErr(sum.Type)
	case sum.Type == types.ChecksumTypeFullObject:
		sum.Value = parts[0].Checksum.Value
		for i := 1; i < len(parts) && err == nil; i++ {
			sum.Value, err = utils.AddCRCChecksum(sum.Algorithm, sum.Value, parts[i].Checksum.Value, parts[i].Size)
		}
	default:
		sum.Value, err = compositeChecksum(sum.Algorithm, parts)
	}
	if bare, _, _ := strings.Cut(sum.Value, "-"); err == nil && given.Value != "" && given.Value != sum.Value && given.Value != bare {
		err = s3err.GetChecksumBadDigestErr(given.Algorithm)
	}
	return sum, err
}

func compositeChecksum(algorithm types.ChecksumAlgorithm, parts []part) (string, error) {
	composite, err := utils.NewCompositeChecksumReader(utils.HashType(strings.ToLower(string(algorithm))))
	if err != nil {
		return "", err
	}
	for _, p := range parts {
		if err := composite.Process(p.Checksum.Value); err != nil {
			return "", err
		}
	}
	return fmt.Sprintf("%s-%d", composite.Sum(), len(parts)), nil
}
