package s3

import (
	"io"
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
