package s3

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"path"
	"regexp"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	vgw "github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/access/resolve"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// backend is what versitygw calls. It has no state: each call finds its exchange in its context.
// Whatever it lacks is answered with NotImplemented.
type backend struct{ vgw.BackendUnsupported }

func (backend) String() string { return "twinfs" }

// bucket opens a bucket's directory.
func (x *exchange) bucket(name string) (*client.Dir, error) {
	if x.lastBucket.dir != nil && x.lastBucket.name == name {
		return x.lastBucket.dir, nil
	}
	if !isName(name) {
		return nil, s3err.GetBucketErr(s3err.ErrInvalidBucketName, name)
	}
	dir, err := x.tree().OpenDir(x.ctx, name)
	if x.isAbsent(err) {
		return nil, s3err.GetBucketErr(s3err.ErrNoSuchBucket, name)
	} else if err != nil {
		return nil, err
	}
	x.lastBucket.name, x.lastBucket.dir = name, dir
	return dir, nil
}

// tree follows no symbolic link for a presigned request. Whoever has been given
// one could otherwise plant a link, and use the signer's rights on any file.
func (x *exchange) tree() resolve.Tree {
	return resolve.Tree{Grid: x.grid.Dir, Root: x.root, Plain: x.presigned}
}

// locate finds where a key is now, whatever has become of the directory that was its bucket.
func (x *exchange) locate(bucketName, key string) (resolve.Place, error) {
	return x.tree().Locate(x.ctx, path.Join(bucketName, key))
}

func (x *exchange) owner() s3response.Owner { return s3response.Owner{ID: x.user, DisplayName: x.user} }

func (backend) ListBuckets(ctx context.Context, in s3response.ListBucketsInput) (s3response.ListAllMyBucketsResult, error) {
	return answer(ctx, func(x *exchange) (out s3response.ListAllMyBucketsResult, _ error) {
		out.Owner, out.Prefix = s3response.CanonicalUser(x.owner()), in.Prefix
		for info, err := range x.grid.ReadDirAfter(x.ctx, x.root, in.ContinuationToken) {
			switch listed := out.Buckets.Bucket; {
			case err != nil:
				return out, err
			case !info.IsDir() || isBeyondXML(info.Name()) || !strings.HasPrefix(info.Name(), in.Prefix):
			case len(listed) > 0 && len(listed) >= int(in.MaxBuckets):
				out.ContinuationToken = listed[len(listed)-1].Name
				return out, nil
			default:
				out.Buckets.Bucket = append(listed, s3response.ListAllMyBucketsEntry{Name: info.Name(), CreationDate: info.ModTime()})
			}
		}
		return out, nil
	})
}

// newBucketName is S3's rule. Directories that exist already need not keep it.
var newBucketName = regexp.MustCompile(`^[a-z0-9][a-z0-9.-]{1,61}[a-z0-9]$`)

var ambiguousBucketName = regexp.MustCompile(`^[0-9]+(\.[0-9]+){3}$|\.\.|\.-|-\.`)

func (backend) CreateBucket(ctx context.Context, in *awss3.CreateBucketInput, _ []byte) error {
	return act(ctx, func(x *exchange) error {
		name := aws.ToString(in.Bucket)
		if in.CreateBucketConfiguration != nil && len(in.CreateBucketConfiguration.Tags) > 0 {
			return notImplemented("tags on a bucket")
		}
		if bucket, err := x.bucket(name); err == nil {
			return x.alreadyThere(bucket, name)
		}
		if !newBucketName.MatchString(name) || ambiguousBucketName.MatchString(name) {
			return s3err.GetBucketErr(s3err.ErrInvalidBucketName, name)
		}
		dir := newDirectory(nil)
		if x.askedACL() != neutralACL {
			dir.Umask = 0o077 // as in S3, a new bucket is its maker's alone. A default ACL overrides a umask
		}
		if x.asksPrivate() {
			dir.Mode = fs.ModeDir | 0o700
		}
		_, err := x.grid.Make(x.ctx, path.Join(x.root, name), dir)
		if errors.Is(err, fs.ErrExist) {
			if bucket, err := x.bucket(name); err == nil {
				return x.alreadyThere(bucket, name)
			}
			return s3err.GetBucketErr(s3err.ErrBucketAlreadyExists, name)
		}
		return err
	})
}

// alreadyThere refuses to make a bucket again. Clients that make sure of their bucket go on if they are told that it is
// theirs. That is said of another user's only if it is shared with the caller, and in a root where strangers cannot take names.
func (x *exchange) alreadyThere(bucket *client.Dir, name string) error {
	info, err := bucket.Stat(x.ctx, ".")
	if err != nil {
		return err
	}
	if uid, _ := x.grid.IDs(); x.privileged || info.UID() == uid || info.UID() == 0 {
		return s3err.GetBucketErr(s3err.ErrBucketAlreadyOwnedByYou, name)
	}
	root, err := x.grid.Stat(x.ctx, x.root)
	if err != nil {
		return err
	}
	if root.Mode()&0o002 == 0 && info.Mode()&0o020 != 0 {
		if _, err := bucket.IsEmpty(x.ctx); !errors.Is(err, wire.AccessDenied) {
			return cmp.Or(err, error(s3err.GetBucketErr(s3err.ErrBucketAlreadyOwnedByYou, name)))
		}
	}
	return s3err.GetBucketErr(s3err.ErrBucketAlreadyExists, name)
}

func (backend) DeleteBucket(ctx context.Context, name string) error {
	return act(ctx, func(x *exchange) error {
		bucket, err := x.bucket(name)
		if err != nil {
			return err
		}
		if err = x.grid.RemoveDir(x.ctx, path.Join(x.root, name)); errors.Is(err, wire.NotEmpty) {
			if err = x.pruneBelow(bucket); err == nil {
				err = x.grid.RemoveDir(x.ctx, path.Join(x.root, name))
			}
		}
		if errors.Is(err, wire.NotEmpty) {
			return s3err.GetBucketErr(s3err.ErrBucketNotEmpty, name)
		}
		return x.ifAbsent(err, s3err.ErrNoSuchBucket)
	})
}

func (backend) HeadBucket(context.Context, *awss3.HeadBucketInput) (*awss3.HeadBucketOutput, error) {
	return new(awss3.HeadBucketOutput), nil // GetBucketAcl has found it
}

// GetBucketAcl is called before every request on a bucket, and is how versitygw finds out that there is none.
func (backend) GetBucketAcl(ctx context.Context, in *awss3.GetBucketAclInput) ([]byte, error) {
	return answer(ctx, func(x *exchange) ([]byte, error) {
		_, err := x.bucket(aws.ToString(in.Bucket))
		return []byte(`{"Owner":"twinfs"}`), err
	})
}

// The rest say that a bucket has none of S3's own settings. Rights are those of the file system.

func (backend) GetBucketVersioning(context.Context, string) (s3response.GetBucketVersioningOutput, error) {
	return s3response.GetBucketVersioningOutput{}, nil
}

func (backend) GetBucketOwnershipControls(context.Context, string) (types.ObjectOwnership, error) {
	return types.ObjectOwnershipBucketOwnerEnforced, nil
}

func (backend) GetBucketPolicy(context.Context, string) ([]byte, error) {
	return nil, s3err.GetAPIError(s3err.ErrNoSuchBucketPolicy)
}

func (backend) GetBucketCors(context.Context, string) ([]byte, error) {
	return nil, s3err.GetAPIError(s3err.ErrNoSuchCORSConfiguration)
}

func (backend) GetBucketTagging(context.Context, string) (map[string]string, error) {
	return nil, s3err.GetAPIError(s3err.ErrBucketTaggingNotFound)
}

func (backend) GetObjectLockConfiguration(context.Context, string) ([]byte, error) {
	return nil, s3err.GetAPIError(s3err.ErrObjectLockConfigurationNotFound)
}
