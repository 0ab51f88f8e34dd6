package s3

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	vgw "github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A label is what an upload was begun with. The servers keep it, as JSON.
type label struct {
	Bucket   []byte            `json:"bucket"` // its directory's path. Paths need not be UTF-8
	Key      []byte            `json:"key"`
	Headers  headers           `json:"headers"`
	Tags     map[string]string `json:"tags,omitempty"`
	Checksum checksum          `json:"checksum,omitzero"` // with no value
	Private  bool              `json:"private,omitempty"`
}

// An upload is an unfinished multipart upload.
type upload struct {
	*client.Multipart
	label
}

func uploadID(id uint64) string { return fmt.Sprintf("%016x", id) }

// uploadOf reports false for an upload that is not one of S3's to the bucket.
func (x *exchange) uploadOf(m *client.Multipart, bucket string) (*upload, bool) {
	u := &upload{Multipart: m}
	err := json.Unmarshal(m.Label, &u.label)
	return u, err == nil && string(u.Bucket) == path.Join(x.root, bucket)
}

// withUpload runs a method on one of the user's own uploads.
func (x *exchange) withUpload(bucket, key, id string, do func(*upload) error) error {
	number, _ := strconv.ParseUint(id, 16, 64) // no upload has the number zero
	m, err := x.grid.Multipart(x.ctx, number)
	if err == nil {
		u, ok := x.uploadOf(m, bucket)
		if !ok || string(u.Key) != key {
			return s3err.GetNoSuchUploadErr(id)
		}
		err = do(u)
	}
	if x.isAbsent(err) && errors.Is(err, wire.Gone) {
		return s3err.GetNoSuchUploadErr(id)
	}
	return err
}

func (backend) CreateMultipartUpload(ctx context.Context, in s3response.CreateMultipartUploadInput) (s3response.InitiateMultipartUploadResult, error) {
	return answer(ctx, func(x *exchange) (out s3response.InitiateMultipartUploadResult, _ error) {
		if isFolderKey(*in.Key) {
			return out, s3err.GetAPIError(s3err.ErrDirectoryObjectContainsData)
		}
		tags, tagsErr := vgw.ParseObjectTags(aws.ToString(in.Tagging))
		bucket, err := x.bucket(*in.Bucket)
		if err := cmp.Or(checkNewKey(*in.Key), tagsErr, err); err != nil {
			return out, err
		}
		dir, rest, err := x.nearestDir(bucket, *in.Key)
		if err != nil {
			return out, err
		}
		id, err := dir.BeginMultipart(x.ctx, rest, marshal(label{
			Bucket: []byte(path.Join(x.root, *in.Bucket)), Key: []byte(*in.Key), Tags: tags, Private: x.asksPrivate(),
			Headers:  headersOf(in.ContentType, in.ContentEncoding, in.ContentDisposition, in.ContentLanguage, in.CacheControl, in.Expires, in.Metadata),
			Checksum: checksum{Algorithm: in.ChecksumAlgorithm, Type: in.ChecksumType},
		}))
		return s3response.InitiateMultipartUploadResult{Bucket: *in.Bucket, Key: *in.Key, UploadId: uploadID(id)}, err
	})
}

func (backend) UploadPart(ctx context.Context, in *awss3.UploadPartInput) (*awss3.UploadPartOutput, error) {
	return answer(ctx, func(x *exchange) (*awss3.UploadPartOutput, error) {
		out := new(awss3.UploadPartOutput)
		return out, x.withUpload(*in.Bucket, *in.Key, *in.UploadId, func(u *upload) error {
			want := cmp.Or(checksumAsked(in, in.ChecksumAlgorithm, in.Body), checksum{Algorithm: u.Checksum.Algorithm})
			if u.Checksum.Algorithm != "" && want.Algorithm != u.Checksum.Algorithm {
				return s3err.GetChecksumTypeMismatchErr(u.Checksum.Algorithm, want.Algorithm)
			}
			contents, err := newBody(sent{in.Body, x.body}, *in.ContentLength, want)
			if err != nil {
				return err
			}
			p, err := x.appendPart(u.Multipart, part{Number: *in.PartNumber}, contents, nil)
			out.ETag = &p.ETag
			p.Checksum.putIn(out)
			return err
		})
	})
}

func (backend) UploadPartCopy(ctx context.Context, in *awss3.UploadPartCopyInput) (s3response.CopyPartResult, error) {
	return answer(ctx, func(x *exchange) (out s3response.CopyPartResult, err error) {
		err = x.withUpload(*in.Bucket, *in.Key, *in.UploadId, func(u *upload) error {
			source, bucket, key, err := x.openSource(*in.CopySource, vgw.PreConditions{
				IfMatch: in.CopySourceIfMatch, IfNoneMatch: in.CopySourceIfNoneMatch,
				IfModSince: in.CopySourceIfModifiedSince, IfUnmodeSince: in.CopySourceIfUnmodifiedSince,
			})
			if err != nil {
				return err
			}
			var of guards
			p := part{Number: *in.PartNumber}
			if ontoItself, err := x.isOntoItself(bucket, key, *in.Bucket, *in.Key); err != nil {
				return err
			} else if ontoItself {
				p.Of = [2]uint64{source.info.Inode(), source.info.Generation()}
			} else if of, err = x.guardsOf(source.object, bucket, key, *in.Bucket, *in.Key); err != nil {
				return err
			}
			offset, length, err := vgw.ParseCopySourceRange(source.size(), aws.ToString(in.CopySourceRange))
			if err != nil {
				return err
			}
			if p.Of != [2]uint64{} {
				p.From = offset
			}
			contents, err := newBody(source.section(offset, length), length, checksum{Algorithm: u.Checksum.Algorithm})
			if err != nil {
				return err
			}
			p, err = x.appendPart(u.Multipart, p, contents, of)
			out.ETag, out.LastModified = &p.ETag, time.Unix(p.Time, 0).UTC()
			p.Checksum.putIn(&out)
			return err
		})
		return out, err
	})
}

func (backend) AbortMultipartUpload(ctx context.Context, in *awss3.AbortMultipartUploadInput) error {
	return act(ctx, func(x *exchange) error {
		return x.withUpload(*in.Bucket, *in.Key, *in.UploadId, func(u *upload) error { return u.Abort(x.ctx) })
	})
}

func (backend) ListParts(ctx context.Context, in *awss3.ListPartsInput) (s3response.ListPartsResult, error) {
	return answer(ctx, func(x *exchange) (out s3response.ListPartsResult, _ error) {
		after, err := strconv.Atoi(cmp.Or(aws.ToString(in.PartNumberMarker), "0"))
		if err != nil {
			return out, invalid("the part-number-marker is not a number")
		}
		out = s3response.ListPartsResult{
			Bucket: *in.Bucket, Key: *in.Key, UploadID: *in.UploadId, Owner: x.owner(), Initiator: s3response.Initiator(x.owner()),
			StorageClass: types.StorageClassStandard, PartNumberMarker: after, MaxParts: int(*in.MaxParts),
		}
		err = x.withUpload(*in.Bucket, *in.Key, *in.UploadId, func(u *upload) error {
			out.ChecksumAlgorithm, out.ChecksumType = u.Checksum.Algorithm, u.Checksum.Type
			parts, _, err := x.readParts(u.Multipart)
			for _, number := range slices.Sorted(maps.Keys(parts)) {
				if int(number) <= after {
					continue
				}
				if out.IsTruncated = len(out.Parts) == out.MaxParts; out.IsTruncated {
					break
				}
				p := parts[number]
				listed := s3response.Part{PartNumber: int(number), ETag: p.ETag, Size: p.Size, LastModified: time.Unix(p.Time, 0).UTC()}
				p.Checksum.putIn(&listed)
				out.Parts, out.NextPartNumberMarker = append(out.Parts, listed), int(number)
			}
			return err
		})
		return out, err
	})
}

// ListMultipartUploads lists the user's own.
func (backend) ListMultipartUploads(ctx context.Context, in *awss3.ListMultipartUploadsInput) (s3response.ListMultipartUploadsResult, error) {
	return answer(ctx, func(x *exchange) (s3response.ListMultipartUploadsResult, error) {
		out := s3response.ListMultipartUploadsResult{
			Bucket: *in.Bucket, Prefix: aws.ToString(in.Prefix), Delimiter: aws.ToString(in.Delimiter), MaxUploads: int(*in.MaxUploads),
			KeyMarker: aws.ToString(in.KeyMarker), UploadIDMarker: aws.ToString(in.UploadIdMarker),
		}
		first, err := x.firstUploads(&out)
		if out.IsTruncated = len(first) > out.MaxUploads; out.IsTruncated {
			first = first[:out.MaxUploads]
		}
		for _, u := range first {
			if isBeyondXML(u.Key) {
				return out, invalid("an upload's key has a character that XML cannot carry")
			}
			if u.UploadID == "" {
				out.CommonPrefixes = append(out.CommonPrefixes, s3response.CommonPrefix{Prefix: u.Key})
			} else {
				out.Uploads = append(out.Uploads, u)
			}
			out.NextKeyMarker, out.NextUploadIDMarker = u.Key, u.UploadID
		}
		return out, err
	})
}

// firstUploads returns one more than a page wants, in order. A common prefix has no id.
func (x *exchange) firstUploads(asked *s3response.ListMultipartUploadsResult) (first []s3response.Upload, _ error) {
	order := func(a, b s3response.Upload) int {
		return cmp.Or(cmp.Compare(a.Key, b.Key), cmp.Compare(a.UploadID, b.UploadID))
	}
	marker := s3response.Upload{Key: asked.KeyMarker, UploadID: cmp.Or(asked.UploadIDMarker, "~")} // that is after every id
	for m, err := range x.grid.Multiparts(x.ctx) {
		if err != nil {
			return nil, err
		}
		u, ok := x.uploadOf(m, asked.Bucket)
		if !ok || !strings.HasPrefix(string(u.Key), asked.Prefix) {
			continue
		}
		listed := s3response.Upload{
			Key: string(u.Key), UploadID: uploadID(u.ID), Initiated: u.Begun.UTC(), Owner: x.owner(), Initiator: s3response.Initiator(x.owner()),
			StorageClass: types.StorageClassStandard, ChecksumAlgorithm: u.Checksum.Algorithm, ChecksumType: u.Checksum.Type,
		}
		if common, rolled := commonPrefix(listed.Key, asked.Prefix, asked.Delimiter); rolled {
			listed = s3response.Upload{Key: common}
		}
		if i, seen := slices.BinarySearchFunc(first, listed, order); !seen && order(listed, marker) > 0 {
			first = slices.Insert(first, i, listed)
			first = first[:min(len(first), asked.MaxUploads+1)]
		}
	}
	return first, nil
}
