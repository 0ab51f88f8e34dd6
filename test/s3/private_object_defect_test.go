package s3

import (
	"io"
	"strings"
	"testing"

	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/twinfs/twinfs/internal/testing/knownbug"
)

// A put that asks for a private object must make one, or be refused as other things that are not supported are.
func TestK8AnObjectThatWasPutAsPrivateIsNotGivenToOthers(t *testing.T) {
	knownbug.Open(t, "K8")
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
