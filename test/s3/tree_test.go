package s3

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	sdk "github.com/aws/aws-sdk-go-v2/aws"
	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/meta/namespace/acl"
	"github.com/twinfs/twinfs/test/gridtest"
)

// These cases need the Go client beside S3, so they are not among boto3's.

func (w *world) connect(t *testing.T, k key) *awss3.Client {
	text, err := os.ReadFile(w.certificate(gridtest.North))
	succeed(t, err)
	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: x509.NewCertPool()}}
	transport.TLSClientConfig.RootCAs.AppendCertsFromPEM(text)
	t.Cleanup(transport.CloseIdleConnections)
	return awss3.New(awss3.Options{
		BaseEndpoint: new(w.urls[gridtest.North+"-s3"]), Region: k.Region, UsePathStyle: true,
		HTTPClient: &http.Client{Transport: transport}, Retryer: sdk.NopRetryer{},
		Credentials: sdk.CredentialsProviderFunc(func(context.Context) (sdk.Credentials, error) {
			return sdk.Credentials{AccessKeyID: k.ID, SecretAccessKey: k.Secret}, nil
		}),
	})
}

// Made again for the next key, it would be open to all, or have no quota and no trash.
func (w *world) testSetUpDirectories(t *testing.T) {
	ctx, s3, ada := t.Context(), w.connect(t, w.keys["ada"]), w.ClientOf("ada", gridtest.North)
	withBob := func(bobs uint16) []byte {
		bob := acl.Entry{Tag: acl.User, ID: 1, Perm: bobs}
		return acl.List{
			{Tag: acl.Owner, ID: acl.NoID, Perm: 7}, bob, {Tag: acl.OwningGroup, ID: acl.NoID, Perm: 5},
			{Tag: acl.Mask, ID: acl.NoID, Perm: 5}, {Tag: acl.Other, ID: acl.NoID, Perm: 5},
		}.Xattr()
	}
	for _, bucket := range []string{"plain", "inheriting"} {
		succeed(t, ada.Mkdir(ctx, "/ada/"+bucket, 0o755))
	}
	succeed(t, ada.SetXattr(ctx, "/ada/inheriting", acl.DefaultXattr, withBob(5)))
	for name, setUp := range map[string]func(dir string) error{
		"untouched": nil,
		"mode":      func(dir string) error { return ada.Chmod(ctx, dir, 0o700) },
		"acl":       func(dir string) error { return ada.SetXattr(ctx, dir, acl.AccessXattr, withBob(0)) },
		"default":   func(dir string) error { return ada.SetXattr(ctx, dir, acl.DefaultXattr, withBob(0)) },
		"project":   func(dir string) error { return w.Client(gridtest.North).SetTrash(ctx, dir, time.Hour) },
	} {
		for _, bucket := range []string{"plain", "inheriting"} {
			dir, key := "/ada/"+bucket+"/"+name, name+"/below/f"
			_, err := s3.PutObject(ctx, &awss3.PutObjectInput{Bucket: &bucket, Key: &key, Body: strings.NewReader("x")})
			succeed(t, err)
			if setUp != nil {
				succeed(t, setUp(dir))
			}
			_, err = s3.DeleteObject(ctx, &awss3.DeleteObjectInput{Bucket: &bucket, Key: &key})
			succeed(t, err)
			if _, err := ada.Stat(ctx, dir); errors.Is(err, fs.ErrNotExist) != (setUp == nil) {
				t.Errorf("after its last key, looking for %s gives: %v", dir, err)
			}
		}
	}
	succeed(t, ada.WriteFile(ctx, "/ada/plain/z", nil, 0o644))
	if _, err := s3.DeleteBucket(ctx, &awss3.DeleteBucketInput{Bucket: new("plain")}); err == nil {
		t.Error("a bucket with a key was deleted")
	}
	_, err := ada.Stat(ctx, "/ada/plain/mode")
	succeed(t, err)
}

// A client that syncs deletes whatever a listing lacks.
func (w *world) testWholeListings(t *testing.T) {
	const folders = 40
	ctx, ada := t.Context(), w.ClientOf("ada", gridtest.North)
	succeed(t, ada.Mkdir(ctx, "/ada/wide", 0o755))
	var making sync.WaitGroup
	for i := range folders {
		making.Go(func() {
			if _, err := ada.Make(ctx, fmt.Sprint("/ada/wide/", i), client.NewFile{Mode: fs.ModeDir | 0o755}); err != nil {
				t.Error(err)
			}
		})
	}
	making.Wait()
	var k key
	succeed(t, json.Unmarshal([]byte(w.Run("s3", "key", "create", "--credential", "ada", "--root", "/ada", "--json")), &k))
	s3 := w.connect(t, k)
	list := func(bucket string) error {
		page, err := s3.ListObjectsV2(ctx, &awss3.ListObjectsV2Input{Bucket: &bucket})
		if err == nil && len(page.Contents) != folders {
			t.Errorf("%s was listed with %d keys", bucket, len(page.Contents))
		}
		return err
	}
	succeed(t, list("wide"))

	// Without a bound, a listing's memory grows with the square of the depth.
	succeed(t, ada.MkdirAll(ctx, "/ada/deep"+strings.Repeat("/"+strings.Repeat("n", 255), 17), 0o755))
	if err := list("deep"); err == nil || !strings.Contains(err.Error(), "KeyTooLongError") {
		t.Errorf("listing a very deep tree gives: %v", err)
	}

	var listing sync.WaitGroup
	listing.Go(func() {
		for list("wide") == nil {
		}
	})
	w.Run("s3", "key", "revoke", "--credential", "ada", k.ID)
	listing.Wait()
}
