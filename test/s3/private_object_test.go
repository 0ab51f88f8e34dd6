package s3

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/twinfs/twinfs/test/gridtest"
)

// A put that asks for a private object must make one, or be refused as other things that are not supported are.
func TestK8AnObjectThatWasPutAsPrivateIsNotGivenToOthers(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	w, ctx := newWorld(t), t.Context()
	ada, bob := w.connect(t, w.keys["ada"]), w.connect(t, w.keys["bob"])
	bucket, key := "patients", "records"
	if _, err := ada.CreateBucket(ctx, &awss3.CreateBucketInput{Bucket: &bucket, ACL: types.BucketCannedACLPrivate}); err != nil {
		t.Logf("the bucket was refused: %v", err)
		return
	}
	put := &awss3.PutObjectInput{Bucket: &bucket, Key: &key, Body: strings.NewReader("secret"), ACL: types.ObjectCannedACLPrivate}
	if _, err := ada.PutObject(ctx, put); err != nil {
		t.Logf("the object was refused: %v", err)
		return
	}
	if got, err := bob.GetObject(ctx, &awss3.GetObjectInput{Bucket: &bucket, Key: &key}); err == nil {
		defer got.Body.Close()
		data, _ := io.ReadAll(got.Body)
		t.Errorf("Bob read %q from Ada's private object, in her private bucket", data)
	}
}

// In a bucket that all may read, and over a file that all could.
func TestK8EveryWayToPutAnObjectKeepsItPrivate(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	w, ctx := newWorld(t), t.Context()
	ada, bob, private := w.connect(t, w.keys["ada"]), w.connect(t, w.keys["bob"]), types.ObjectCannedACLPrivate
	keys := []string{"put", "copied", "joined"}
	for _, key := range keys {
		succeed(t, putObject(ctx, ada, key, "public"))
	}
	_, err := ada.PutObject(ctx, &awss3.PutObjectInput{Bucket: usualBucket, Key: &keys[0], Body: strings.NewReader("secret"), ACL: private})
	succeed(t, err)
	_, err = ada.CopyObject(ctx, &awss3.CopyObjectInput{Bucket: usualBucket, Key: &keys[1], CopySource: new(*usualBucket + "/put"), ACL: private})
	succeed(t, err)
	begun, err := ada.CreateMultipartUpload(ctx, &awss3.CreateMultipartUploadInput{Bucket: usualBucket, Key: &keys[2], ACL: private})
	succeed(t, err)
	one := new(int32(1))
	part, err := ada.UploadPart(ctx, &awss3.UploadPartInput{Bucket: usualBucket, Key: &keys[2], UploadId: begun.UploadId, PartNumber: one, Body: strings.NewReader("secret")})
	succeed(t, err)
	_, err = ada.CompleteMultipartUpload(ctx, &awss3.CompleteMultipartUploadInput{
		Bucket: usualBucket, Key: &keys[2], UploadId: begun.UploadId,
		MultipartUpload: &types.CompletedMultipartUpload{Parts: []types.CompletedPart{{PartNumber: one, ETag: part.ETag}}},
	})
	succeed(t, err)
	for _, key := range keys {
		if hers, his := startOf(ctx, ada, key), startOf(ctx, bob, key); hers != "secret" || his != "(AccessDenied)" {
			t.Errorf("%s: Ada gets %s, and Bob %s", key, hers, his)
		}
	}
	_, err = ada.PutObject(ctx, &awss3.PutObjectInput{Bucket: usualBucket, Key: new("other"), ACL: types.ObjectCannedACLPublicRead})
	if codeOf(err) != "NotImplemented" {
		t.Errorf("another ACL gave %s", codeOf(err))
	}
}

// `aws s3 mv` is a copy with no ACL, in parts if the object is large, and then a delete.
func TestX111ACopyOfAPrivateObjectIsPrivate(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	w, ctx := newWorld(t), t.Context()
	ada, bob := w.connect(t, w.keys["ada"]), w.connect(t, w.keys["bob"])
	for source, c := range map[string]struct {
		acl  types.ObjectCannedACL
		bobs string
	}{"secret": {types.ObjectCannedACLPrivate, "(AccessDenied)"}, "usual": {"", "contents"}} {
		_, err := ada.PutObject(ctx, &awss3.PutObjectInput{Bucket: usualBucket, Key: &source, Body: strings.NewReader("contents"), ACL: c.acl})
		succeed(t, err)
		from, whole, over, joined := new(*usualBucket+"/"+source), source+"-whole", source+"-over", source+"-joined"
		succeed(t, putObject(ctx, ada, over, "public"))
		for _, key := range []string{whole, over} {
			_, err = ada.CopyObject(ctx, &awss3.CopyObjectInput{Bucket: usualBucket, Key: &key, CopySource: from})
			succeed(t, err)
		}
		begun, err := ada.CreateMultipartUpload(ctx, &awss3.CreateMultipartUploadInput{Bucket: usualBucket, Key: &joined})
		succeed(t, err)
		one := new(int32(1))
		part, err := ada.UploadPartCopy(ctx, &awss3.UploadPartCopyInput{Bucket: usualBucket, Key: &joined, UploadId: begun.UploadId, PartNumber: one, CopySource: from})
		succeed(t, err)
		_, err = ada.CompleteMultipartUpload(ctx, &awss3.CompleteMultipartUploadInput{
			Bucket: usualBucket, Key: &joined, UploadId: begun.UploadId,
			MultipartUpload: &types.CompletedMultipartUpload{Parts: []types.CompletedPart{{PartNumber: one, ETag: part.CopyPartResult.ETag}}},
		})
		succeed(t, err)
		for _, key := range []string{whole, over, joined} {
			if hers, his := startOf(ctx, ada, key), startOf(ctx, bob, key); hers != "contents" || his != c.bobs {
				t.Errorf("%s: Ada gets %s, and Bob %s", key, hers, his)
			}
		}
	}
}

// rclone 1.60 sends "private" unless it is given another ACL, so there must be one that leaves rights to the file system.
func TestX112AClientThatMustSendAnACLCanShareItsObjects(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	gridtest.Need(t, "rclone")
	w, local := newWorld(t), t.TempDir()
	succeed(t, os.WriteFile(filepath.Join(local, "results"), []byte("for the team"), 0o644))
	for _, bucket := range []string{*usualBucket, "fresh"} {
		w.run(t, []string{
			"RCLONE_CONFIG=/dev/null", "RCLONE_S3_PROVIDER=Other", "RCLONE_S3_ENV_AUTH=true", "RCLONE_S3_ENDPOINT=" + w.urls["southmere-s3"],
			"RCLONE_CA_CERT=" + w.certificate(gridtest.South), "RCLONE_S3_ACL=bucket-owner-full-control",
		}, "rclone", "copy", local, ":s3:"+bucket)
		_, err := w.ClientOf("bob", gridtest.North).ReadFile(t.Context(), "/ada/"+bucket+"/results")
		succeed(t, err)
	}
}
