package s3

import (
	"cmp"
	"context"
	"encoding/base64"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/aws/aws-sdk-go-v2/aws"
	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3response"
)

// A page is what the three forms of listing have in common.
type page struct {
	objects   []s3response.Object
	prefixes  []types.CommonPrefix
	truncated bool
	last      string // if it is truncated, where the next begins
	encoding  types.EncodingType
}

// encode lets a listing carry names that XML cannot, if the client has asked for that.
func (p *page) encode(name string) *string {
	if p.encoding == types.EncodingTypeUrl {
		name = strings.NewReplacer("+", "%20", "%2F", "/").Replace(url.QueryEscape(name))
	}
	return &name
}

// isBeyondXML reports whether a name would arrive as another, with U+FFFD in it. If that were
// given back as a marker, the next page would begin somewhere else.
func isBeyondXML(name string) bool {
	return !utf8.ValidString(name) || strings.ContainsFunc(name, func(r rune) bool {
		return r < ' ' && r != '\t' && r != '\n' && r != '\r' || r == 0xFFFE || r == 0xFFFF
	})
}

// optional is encode for what is left out if it is empty.
func (p *page) optional(name string) *string { return utils.GetStringPtr(*p.encode(name)) }

func (x *exchange) list(bucketName, prefix, delimiter, after string, most int32, owners bool) (*page, error) {
	p := &page{encoding: types.EncodingType(x.http.QueryArgs().Peek("encoding-type"))}
	if p.encoding != "" && p.encoding != types.EncodingTypeUrl {
		return nil, invalid(`the only encoding-type is "url"`)
	}
	bucket, err := x.bucket(bucketName)
	if err != nil {
		return nil, err
	}
	w, err := x.walk(bucketName, prefix, delimiter, after, int(most))
	if err != nil {
		return nil, err
	}
	if p.encoding == "" && slices.ContainsFunc(slices.Concat(w.keys, w.prefixes), isBeyondXML) {
		return nil, invalid("a name in this listing has a character that XML cannot carry; ask for encoding-type=url")
	}
	if p.truncated = w.truncated; p.truncated {
		p.last = w.after
	}
	for _, prefix := range w.prefixes {
		p.prefixes = append(p.prefixes, types.CommonPrefix{Prefix: p.encode(prefix)})
	}
	p.objects = make([]s3response.Object, len(w.keys))
	failures := make([]error, len(w.keys))
	inParallel(len(w.keys), func(i int) {
		var o *object
		if o, failures[i] = x.objectOf(w.entries[i], w.entries[i].Info()); o == nil {
			return
		}
		p.objects[i] = s3response.Object{
			Key: p.encode(w.keys[i]), ETag: &o.ETag, Size: new(o.size()), LastModified: new(o.info.ModTime().UTC()),
			StorageClass: types.ObjectStorageClassStandard,
		}
		if owners {
			p.objects[i].Owner = &types.Owner{ID: new(strconv.Itoa(o.info.UID()))}
		}
	})
	if err := cmp.Or(failures...); err != nil {
		return nil, err
	}
	if x.isStale() && !x.refusesStale { // a DELETE may follow on the strength of it
		inParallel(len(w.keys), func(i int) {
			if info := w.entries[i].Info(); info.Stale() && info.Mode().IsRegular() {
				x.noteFlagged(bucket, bucketName, w.keys[i], info)
			}
		})
	}
	return p, nil
}

func (backend) ListObjects(ctx context.Context, in *awss3.ListObjectsInput) (s3response.ListObjectsResult, error) {
	return answer(ctx, func(x *exchange) (s3response.ListObjectsResult, error) {
		prefix, delimiter, marker := aws.ToString(in.Prefix), aws.ToString(in.Delimiter), aws.ToString(in.Marker)
		p, err := x.list(*in.Bucket, prefix, delimiter, marker, *in.MaxKeys, true)
		if err != nil {
			return s3response.ListObjectsResult{}, err
		}
		return s3response.ListObjectsResult{
			Name: in.Bucket, Prefix: &prefix, Delimiter: p.optional(delimiter), Marker: p.encode(marker), MaxKeys: in.MaxKeys,
			Contents: p.objects, CommonPrefixes: p.prefixes, IsTruncated: &p.truncated, NextMarker: p.optional(p.last), EncodingType: p.encoding,
		}, nil
	})
}

func (backend) ListObjectsV2(ctx context.Context, in *awss3.ListObjectsV2Input) (s3response.ListObjectsV2Result, error) {
	return answer(ctx, func(x *exchange) (out s3response.ListObjectsV2Result, _ error) {
		prefix, delimiter, token := aws.ToString(in.Prefix), aws.ToString(in.Delimiter), aws.ToString(in.ContinuationToken)
		after, err := base64.RawURLEncoding.DecodeString(token)
		if err != nil {
			return out, invalid("the continuation token is not one that a listing gave")
		}
		p, err := x.list(*in.Bucket, prefix, delimiter, cmp.Or(string(after), aws.ToString(in.StartAfter)), *in.MaxKeys, aws.ToBool(in.FetchOwner))
		if err != nil {
			return out, err
		}
		return s3response.ListObjectsV2Result{
			Name: in.Bucket, Prefix: p.encode(prefix), Delimiter: p.optional(delimiter), StartAfter: p.optional(aws.ToString(in.StartAfter)),
			ContinuationToken: utils.GetStringPtr(token), MaxKeys: in.MaxKeys, KeyCount: new(int32(len(p.objects) + len(p.prefixes))),
			Contents: p.objects, CommonPrefixes: p.prefixes, IsTruncated: &p.truncated, EncodingType: p.encoding,
			NextContinuationToken: utils.GetStringPtr(base64.RawURLEncoding.EncodeToString([]byte(p.last))),
		}, nil
	})
}

// ListObjectVersions answers as for a bucket that has never had versioning.
func (backend) ListObjectVersions(ctx context.Context, in *awss3.ListObjectVersionsInput) (s3response.ListVersionsResult, error) {
	return answer(ctx, func(x *exchange) (s3response.ListVersionsResult, error) {
		prefix, delimiter, marker := aws.ToString(in.Prefix), aws.ToString(in.Delimiter), aws.ToString(in.KeyMarker)
		p, err := x.list(*in.Bucket, prefix, delimiter, marker, *in.MaxKeys, true)
		if err != nil {
			return s3response.ListVersionsResult{}, err
		}
		out := s3response.ListVersionsResult{
			Name: in.Bucket, Prefix: p.encode(prefix), Delimiter: p.optional(delimiter), KeyMarker: p.encode(marker), MaxKeys: in.MaxKeys,
			CommonPrefixes: p.prefixes, IsTruncated: &p.truncated, NextKeyMarker: p.optional(p.last), EncodingType: p.encoding,
		}
		if p.truncated {
			out.NextVersionIdMarker = new("null")
		}
		for _, o := range p.objects {
			out.Versions = append(out.Versions, s3response.ObjectVersion{
				Key: o.Key, ETag: o.ETag, Size: o.Size, LastModified: o.LastModified, Owner: o.Owner,
				IsLatest: new(true), VersionId: new("null"), StorageClass: types.ObjectVersionStorageClassStandard,
			})
		}
		return out, nil
	})
}
