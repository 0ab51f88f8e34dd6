package s3

import (
	"cmp"
	"context"
	"encoding/xml"
	"errors"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	vgw "github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"
	"golang.org/x/sync/errgroup"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/access/resolve"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// callsAtOnce is how many calls to the grid one request may have in flight.
const callsAtOnce = 64

func (backend) DeleteObject(ctx context.Context, in *awss3.DeleteObjectInput) (*awss3.DeleteObjectOutput, error) {
	return answer(ctx, func(x *exchange) (*awss3.DeleteObjectOutput, error) {
		bucket, err := x.bucket(*in.Bucket)
		if err != nil {
			return nil, err
		}
		conditions := vgw.ObjectDeletePreconditions{IfMatch: in.IfMatch, IfMatchLastModTime: in.IfMatchLastModifiedTime, IfMatchSize: in.IfMatchSize}
		// If the key has gone already, it may be by a request that did not live to prune.
		removed, err := x.delete(bucket, *in.Bucket, *in.Key, conditions)
		if err == nil && isPath(*in.Key) {
			x.prune(*in.Bucket, *in.Key, removed)
		}
		return new(awss3.DeleteObjectOutput), err
	})
}

// delete deletes an object, and reports whether there was one. As in S3, it is no error if there is none, unless it had to have an ETag.
func (x *exchange) delete(bucket *client.Dir, bucketName, key string, conditions vgw.ObjectDeletePreconditions) (removed bool, _ error) {
	var ifAbsent error
	if conditions.IfMatch != nil {
		ifAbsent = s3err.GetAPIError(s3err.ErrNoSuchKey)
	}
	if len(key) > maxWalkedPath+wire.MaxName { // a mount can make longer keys than a PUT can, but no listing has this one
		return false, s3err.GetKeyTooLongErr(int64(len(key)), maxKeyLength)
	}
	if !isPath(key) {
		return false, ifAbsent
	}
	var o *object
	var err error
	where, conditional := x.pathOf(bucketName, key), conditions != (vgw.ObjectDeletePreconditions{})
	if isFolderKey(key) || conditional {
		if o, err = x.find(bucket, key); o == nil {
			return false, cmp.Or(x.unlessStale(err), ifAbsent)
		}
		if aws.ToString(conditions.IfMatch) == "*" {
			conditions.IfMatch = nil
		}
		if err := vgw.EvaluateObjectDeletePreconditions(o.ETag, o.info.ModTime(), o.size(), conditions); err != nil {
			return false, err
		}
	}
	at, err := x.locate(bucketName, key)
	switch err = cmp.Or(err, at.MayRemove()); {
	case err != nil:
	case isFolderKey(key):
		err = x.deleteFolder(at, o.entry)
	default:
		err = x.deleteFile(at, where, o)
	}
	if x.isAbsent(err) || errors.Is(err, wire.IsDirectory) {
		return false, cmp.Or(x.unlessStale(nil), ifAbsent)
	}
	if err == nil {
		x.staleReads.Forget(x.user, where)
	}
	return err == nil, err
}

// deleteFile removes a name that shows as a file. If conditions were judged by an object, it must still show that one.
// It also removes a link that leads nowhere, as a client that is emptying a bucket may just have deleted its file.
func (x *exchange) deleteFile(at resolve.Place, where string, judged *object) error {
	named, err := at.Dir.Lookup(x.ctx, at.Name)
	if err != nil {
		return err
	}
	entry := named.Info()
	x.note(entry)
	shown, err := resolve.Shown(x.ctx, at.Dir, entry)
	version := entry.Version()
	switch {
	case err != nil:
	case shown == nil && entry.Type() != fs.ModeSymlink, shown != nil && shown.IsDir():
		err = wire.NotFound
	case judged != nil:
		if shown == nil || shown.Version() != judged.info.Version() {
			err = client.ErrChanged
		}
	case x.staleReads.Doubts(x.user, where): // it may be the end of a move
		err = x.staleReads.Allow(x.user, where, entry)
	default:
		version = client.Version{}
	}
	if err != nil {
		return err
	}
	return at.Dir.RemoveVersion(x.ctx, at.Name, version)
}

// unlessStale keeps a stale "not found" from passing for a deletion.
func (x *exchange) unlessStale(err error) error {
	if err == nil && x.isStale() {
		return client.ErrStale
	}
	return err
}

func (backend) DeleteObjects(ctx context.Context, in *awss3.DeleteObjectsInput) (s3response.DeleteResult, error) {
	return answer(ctx, func(x *exchange) (out s3response.DeleteResult, _ error) {
		bucket, err := x.bucket(*in.Bucket)
		if err != nil {
			return out, err
		}
		objects := in.Delete.Objects
		if len(objects) > maxListed {
			return out, s3err.GetAPIError(s3err.ErrMalformedXML)
		}
		var asked struct{ Quiet bool } // which versitygw does not pass on
		if xml.Unmarshal(x.http.Request.Body(), &asked) != nil {
			return out, s3err.GetAPIError(s3err.ErrMalformedXML)
		}
		removed, failures := make([]bool, len(objects)), make([]error, len(objects))
		inParallel(len(objects), func(i int) { removed[i], failures[i] = x.deleteListed(bucket, *in.Bucket, objects[i]) })
		oneBelow := map[string]int{} // for each directory, one of the objects that were deleted from it
		for i, o := range objects {
			if failures[i] != nil {
				refusal, _ := translate(failures[i])
				why := refusal.BaseError()
				out.Error = append(out.Error, types.Error{Key: o.Key, VersionId: o.VersionId, Code: &why.Code, Message: &why.Description})
				continue
			}
			if !asked.Quiet {
				out.Deleted = append(out.Deleted, types.DeletedObject{Key: o.Key, VersionId: o.VersionId})
			}
			if key := aws.ToString(o.Key); isPath(key) {
				dir := path.Dir(strings.TrimSuffix(key, "/"))
				if _, seen := oneBelow[dir]; !seen || removed[i] {
					oneBelow[dir] = i
				}
			}
		}
		chosen := slices.Collect(maps.Values(oneBelow))
		inParallel(len(chosen), func(i int) { x.prune(*in.Bucket, *objects[chosen[i]].Key, removed[chosen[i]]) })
		return out, nil
	})
}

func (x *exchange) deleteListed(bucket *client.Dir, bucketName string, o types.ObjectIdentifier) (removed bool, _ error) {
	if o.VersionId != nil && *o.VersionId != "null" {
		return false, invalid("objects have no version ids")
	}
	conditions := vgw.ObjectDeletePreconditions{IfMatchLastModTime: o.LastModifiedTime, IfMatchSize: o.Size}
	if o.ETag != nil {
		if conditions.IfMatch = vgw.TrimEtag(o.ETag); conditions.IfMatch == nil {
			return false, invalid("the ETag is empty")
		}
	}
	removed, err := x.delete(bucket, bucketName, aws.ToString(o.Key), conditions)
	if err != nil && x.isStale() && !errors.Is(err, client.ErrUnknownOutcome) { // as answer does for a whole request
		return false, errCutOff
	}
	return removed, err
}

// inParallel calls do with each number below n.
func inParallel(n int, do func(int)) {
	var group errgroup.Group
	group.SetLimit(callsAtOnce)
	for i := range n {
		group.Go(func() error {
			do(i)
			return nil
		})
	}
	group.Wait()
}
