package s3

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"maps"
	"net/http"
	"path"
	"strings"
	"testing"

	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/meta/namespace/acl"
	"github.com/twinfs/twinfs/test/gridtest"
)

// A bench is a world, with Ada's two ways in.
type bench struct {
	*world
	s3    *awss3.Client
	files *client.Client
}

func newBench(t *testing.T) (context.Context, bench) {
	gridtest.Long(t)
	t.Parallel()
	w := newWorld(t)
	return t.Context(), bench{w, w.adaAt(t, gridtest.North), w.ClientOf("ada", gridtest.North)}
}

func (b bench) holds(t *testing.T, key, want string) {
	t.Helper()
	if got := startOf(t.Context(), b.s3, key); got != want {
		t.Errorf("%s gives %s, want %s", key, got, want)
	}
}

func (b bench) copyWhole(ctx context.Context, from, to string) error {
	_, err := b.s3.CopyObject(ctx, &awss3.CopyObjectInput{Bucket: usualBucket, Key: &to, CopySource: new(*usualBucket + "/" + from)})
	return err
}

func (b bench) copyInParts(ctx context.Context, from, to string) error {
	begun, err := b.s3.CreateMultipartUpload(ctx, &awss3.CreateMultipartUploadInput{Bucket: usualBucket, Key: &to})
	if err != nil {
		return err
	}
	one := new(int32(1))
	part, err := b.s3.UploadPartCopy(ctx, &awss3.UploadPartCopyInput{
		Bucket: usualBucket, Key: &to, UploadId: begun.UploadId, PartNumber: one, CopySource: new(*usualBucket + "/" + from),
	})
	if err != nil {
		return err
	}
	_, err = b.s3.CompleteMultipartUpload(ctx, &awss3.CompleteMultipartUploadInput{
		Bucket: usualBucket, Key: &to, UploadId: begun.UploadId,
		MultipartUpload: &types.CompletedMultipartUpload{Parts: []types.CompletedPart{{PartNumber: one, ETag: part.CopyPartResult.ETag}}},
	})
	return err
}

func TestW10WhateverS3RemovesCanBeRestored(t *testing.T) {
	ctx, b := newBench(t)
	succeed(t, putObject(ctx, b.s3, "other", "new"))
	for key, remove := range map[string]func(string) error{
		"run7/deleted": func(key string) error { return deleteObject(ctx, b.s3, key) },
		"put":          func(key string) error { return putObject(ctx, b.s3, key, "new") },
		"copied":       func(key string) error { return b.copyWhole(ctx, "other", key) },
		"joined":       func(key string) error { return b.copyInParts(ctx, "other", key) },
	} {
		succeed(t, errors.Join(putObject(ctx, b.s3, key, "old"), remove(key)))
		back := "back-" + path.Base(key)
		if _, err := b.files.Restore(ctx, "/ada/partly/"+key, client.RestoreOptions{To: "/ada/partly/" + back}); err != nil {
			t.Error(err)
		}
		b.holds(t, back, "old")
	}
}

func TestW4NothingIsRemovedThroughABucketThatIsALink(t *testing.T) {
	ctx, b := newBench(t)
	succeed(t, errors.Join(putObject(ctx, b.s3, "f", "seven"), b.files.Symlink(ctx, "partly", "/ada/latest")))
	_, put := b.s3.PutObject(ctx, &awss3.PutObjectInput{Bucket: new("latest"), Key: new("f"), Body: strings.NewReader("eight")})
	_, deletion := b.s3.DeleteObject(ctx, &awss3.DeleteObjectInput{Bucket: new("latest"), Key: new("f")})
	if codeOf(put) != "AccessDenied" || codeOf(deletion) != "AccessDenied" {
		t.Errorf("a put gave %v, and a deletion %v", put, deletion)
	}
	b.holds(t, "f", "seven")
}

func TestW5DeletingAKeyThatIsNoObjectChangesNothing(t *testing.T) {
	ctx, b := newBench(t)
	_, err := b.files.Make(ctx, "/ada/partly/fifo", client.NewFile{Mode: fs.ModeNamedPipe | 0o644})
	succeed(t, errors.Join(err, putObject(ctx, b.s3, "run7/f", "seven"), b.files.Symlink(ctx, "run7", "/ada/partly/data"), b.files.Symlink(ctx, "run7/f", "/ada/partly/object")))
	for key, stays := range map[string]bool{"data": true, "fifo": true, "object": false} {
		succeed(t, deleteObject(ctx, b.s3, key))
		if _, err := b.files.Lstat(ctx, "/ada/partly/"+key); (err == nil) != stays {
			t.Errorf("after the deletion, %s gives %v", key, err)
		}
	}
	b.holds(t, "data/f", "seven")
}

func TestW16ALinkIsDeletedOnConditionOfTheETagThatItShows(t *testing.T) {
	ctx, b := newBench(t)
	succeed(t, errors.Join(putObject(ctx, b.s3, "f", "seven"), b.files.Symlink(ctx, "f", "/ada/partly/link")))
	shown, err := b.s3.HeadObject(ctx, &awss3.HeadObjectInput{Bucket: usualBucket, Key: new("link")})
	succeed(t, err)
	_, err = b.s3.DeleteObject(ctx, &awss3.DeleteObjectInput{Bucket: usualBucket, Key: new("link"), IfMatch: shown.ETag})
	succeed(t, err)
	b.holds(t, "link", "(NoSuchKey)")
	b.holds(t, "f", "seven")
}

// send makes a request of Ada's whose body is not signed, and returns the status.
func (b bench) send(t *testing.T, method, p string, body io.Reader, length int64, header http.Header) int {
	request, err := http.NewRequestWithContext(t.Context(), method, b.urls["northgate-s3"]+p, body)
	succeed(t, err)
	request.ContentLength = length
	maps.Copy(request.Header, header)
	b.sign(t, request, "UNSIGNED-PAYLOAD")
	response, err := b.webClient(t).Do(request)
	succeed(t, err)
	succeed(t, response.Body.Close())
	return response.StatusCode
}

// A midway is an empty part of a body, which does something when it is reached.
type midway func() error

func (do midway) Read([]byte) (int, error) { return 0, cmp.Or(do(), io.EOF) }

func TestW7APutGoesWhereItsBucketIsWhenItsBodyEnds(t *testing.T) {
	ctx, b := newBench(t)
	succeed(t, putObject(ctx, b.s3, "summary", "old"))
	rename := midway(func() error {
		return errors.Join(b.files.Rename(ctx, "/ada/partly", "/ada/kept"), b.files.Mkdir(ctx, "/ada/partly", 0o755))
	})
	const size = 24 << 20 // more than sockets hold, so the gateway has begun by its end
	status := b.send(t, http.MethodPut, "/partly/summary", io.MultiReader(bytes.NewReader(make([]byte, size)), rename, strings.NewReader("!")), size+1, nil)
	if kept, err := b.files.ReadFile(ctx, "/ada/kept/summary"); status != http.StatusOK || string(kept) != "old" {
		t.Errorf("the put got %d, and the renamed directory's file has %d bytes: %v", status, len(kept), err)
	}
	if saved, err := b.files.Stat(ctx, "/ada/partly/summary"); err != nil || saved.Size() != size+1 {
		t.Errorf("the key has %v: %v", saved, err)
	}
}

func (b bench) outlivesItsKey(t *testing.T, name string) bool {
	succeed(t, errors.Join(putObject(t.Context(), b.s3, name+"/f", "x"), deleteObject(t.Context(), b.s3, name+"/f")))
	_, err := b.files.Stat(t.Context(), "/ada/partly/"+name)
	return err == nil
}

func TestW3AnImpliedDirectoryWithAGroupOrAnAttributeStays(t *testing.T) {
	ctx, b := newBench(t)
	succeed(t, errors.Join(putObject(ctx, b.s3, "labelled/f", "x"), b.files.SetXattr(ctx, "/ada/partly/labelled", "user.doi", []byte("1"))))
	succeed(t, errors.Join(putObject(ctx, b.s3, "reviews/f", "x"), b.Client(gridtest.North).Chown(ctx, "/ada/partly/reviews", -1, 4242)))
	for name, want := range map[string]bool{"labelled": true, "reviews": true, "untouched": false} {
		if stays := b.outlivesItsKey(t, name); stays != want {
			t.Errorf("%s stays: %v", name, stays)
		}
	}
}

func TestW12ADirectoryWithItsParentsModeStays(t *testing.T) {
	ctx, b := newBench(t)
	const mode = fs.ModeSetgid | 0o770
	succeed(t, errors.Join(b.files.Chmod(ctx, "/ada/partly", mode), b.files.Mkdir(ctx, "/ada/partly/raw", mode)))
	if !b.outlivesItsKey(t, "raw") {
		t.Error("it went, and the next key would make it open to all")
	}
}

func TestA24ACopyLetsInNobodyWhomItsSourceKeptOut(t *testing.T) {
	ctx, b := newBench(t)
	bob := b.connect(t, b.keys["bob"])
	bobsUID, _ := b.ClientOf("bob", gridtest.North).IDs()
	withBob := func(his, others uint16) []byte {
		return acl.List{
			{Tag: acl.Owner, Perm: 6}, {Tag: acl.User, Perm: his, ID: uint32(bobsUID)}, {Tag: acl.OwningGroup, Perm: 4}, {Tag: acl.Mask, Perm: 4}, {Tag: acl.Other, Perm: others},
		}.Xattr()
	}
	const refused = "(AccessDenied)"
	bobGets := map[string]string{"private/deep/f": refused, "salaries": refused, "about-bob": refused, "for-bob": "secret", "open/f": "secret"}
	for key := range bobGets {
		succeed(t, putObject(ctx, b.s3, key, "secret"))
	}
	succeed(t, b.files.Chmod(ctx, "/ada/partly/salaries", 0o640))
	succeed(t, b.files.SetXattr(ctx, "/ada/partly/about-bob", acl.AccessXattr, withBob(0, 4)))
	succeed(t, b.files.SetXattr(ctx, "/ada/partly/for-bob", acl.AccessXattr, withBob(4, 0)))
	for key, want := range bobGets {
		succeed(t, errors.Join(b.copyWhole(ctx, key, "whole-"+key), b.copyInParts(ctx, key, "joined/"+key)))
		for _, made := range []string{"whole-" + key, "joined/" + key} {
			b.holds(t, made, "secret")
			if got := startOf(ctx, bob, made); got != want {
				t.Errorf("%s gives Bob %s, want %s", made, got, want)
			}
		}
	}
	succeed(t, b.copyWhole(ctx, "private/", "folder/"))
	if info, err := b.files.Stat(ctx, "/ada/partly/folder"); err != nil || info.Mode().Perm() != 0o700 {
		t.Errorf("the copy of a private folder is not private: %v", err)
	}
}

func TestW11ARequestMayBringBackTheFlagOfAnAnswer(t *testing.T) {
	_, b := newBench(t)
	for value, want := range map[string]int{"0": http.StatusOK, "1": http.StatusOK, "refuze": http.StatusBadRequest} {
		if got := b.send(t, http.MethodPut, "/partly/f", strings.NewReader("x"), 1, http.Header{"Twinfs-Stale": {value}}); got != want {
			t.Errorf("%s got %d, want %d", value, got, want)
		}
	}
}

func TestA29AKeyThatNoListingCouldHaveIsRefusedInADocument(t *testing.T) {
	ctx, b := newBench(t)
	objects := []types.ObjectIdentifier{{Key: new(strings.Repeat("a/", 5000) + "f")}}
	out, err := b.s3.DeleteObjects(ctx, &awss3.DeleteObjectsInput{Bucket: usualBucket, Delete: &types.Delete{Objects: objects}})
	succeed(t, err)
	if len(out.Errors) != 1 || *out.Errors[0].Code != "KeyTooLongError" {
		t.Errorf("%d keys were deleted, and %d refused", len(out.Deleted), len(out.Errors))
	}
}

func TestA35AnothersBucketIsYoursOnlyIfItIsSharedWithYou(t *testing.T) {
	ctx, b := newBench(t)
	bob := b.connect(t, b.keys["bob"])
	for _, c := range []struct {
		root, bucket fs.FileMode
		asker        *awss3.Client
		want         string
	}{
		{0o755, 0o755, bob, "BucketAlreadyExists"},
		{0o755, 0o777, bob, "BucketAlreadyOwnedByYou"},
		{fs.ModeSticky | 0o777, 0o777, bob, "BucketAlreadyExists"},
		{fs.ModeSticky | 0o777, 0o777, b.s3, "BucketAlreadyOwnedByYou"},
	} {
		succeed(t, errors.Join(b.files.Chmod(ctx, "/ada", c.root), b.files.Chmod(ctx, "/ada/shared", c.bucket)))
		if _, err := c.asker.CreateBucket(ctx, &awss3.CreateBucketInput{Bucket: new("shared")}); codeOf(err) != c.want {
			t.Errorf("a bucket %v in a root %v gave %s, want %s", c.bucket, c.root, codeOf(err), c.want)
		}
	}
}

func TestW9OnlyAllOfAnObjectLiftsTheGuardOnItsDeletion(t *testing.T) {
	ctx, b := newBench(t)
	south := b.adaAt(t, gridtest.South)
	succeed(t, putObject(ctx, south, "result", "old"))
	b.cutOffSouthmere()
	succeed(t, putObject(ctx, b.s3, "result", "new"))
	if got := startOf(ctx, south, "result"); got != "old" {
		t.Fatalf("the cut-off site gave %s", got)
	}
	b.Heal()
	b.WaitHealthy()
	gridtest.Eventually(t, "the gateway to take changes", func() error { return putObject(ctx, south, "probe", "") })
	deleteAfter := func(part string) error {
		got, err := south.GetObject(ctx, &awss3.GetObjectInput{Bucket: usualBucket, Key: new("result"), Range: &part})
		succeed(t, err)
		succeed(t, got.Body.Close())
		return deleteObject(ctx, south, "result")
	}
	if err := deleteAfter("bytes=0-0"); codeOf(err) != "PreconditionFailed" {
		t.Fatalf("after one byte, the deletion gave %v", err)
	}
	succeed(t, deleteAfter("bytes=1-"))
}

func TestX3079APrefixGoesWhoeverDeletesItsLastKey(t *testing.T) {
	ctx, b := newBench(t)
	open := acl.List{{Tag: acl.Owner, Perm: 7}, {Tag: acl.OwningGroup, Perm: 7}, {Tag: acl.Other, Perm: 7}}
	succeed(t, errors.Join(b.files.Chmod(ctx, "/ada/partly", 0o777), b.files.SetXattr(ctx, "/ada/partly", acl.DefaultXattr, open.Xattr())))
	succeed(t, errors.Join(putObject(ctx, b.s3, "run/f", "x"), deleteObject(ctx, b.connect(t, b.keys["bob"]), "run/f")))
	succeed(t, putObject(ctx, b.s3, "run", "x"))
}

func TestX3491ACopyTakesNoFileFromItsOwner(t *testing.T) {
	ctx, b := newBench(t)
	const his = "/ada/partly/his"
	admin := b.Client(gridtest.North)
	succeed(t, errors.Join(putObject(ctx, b.s3, "closed", "hers"), putObject(ctx, b.s3, "his", "his"), b.files.Chmod(ctx, "/ada/partly/closed", 0o640)))
	succeed(t, errors.Join(admin.Chmod(ctx, his, 0o666), admin.Chown(ctx, his, 4242, 4242)))
	for name, copyKey := range map[string]func(context.Context, string, string) error{"whole": b.copyWhole, "in parts": b.copyInParts} {
		if err := copyKey(ctx, "closed", "his"); err == nil || !strings.Contains(err.Error(), "AccessDenied") {
			t.Errorf("a copy %s gives %v", name, err)
		}
		b.holds(t, "his", "his")
		succeed(t, errors.Join(putObject(ctx, b.s3, "own", "open"), b.files.Chmod(ctx, "/ada/partly/own", 0o644), copyKey(ctx, "closed", "own")))
		if own, err := b.files.Stat(ctx, "/ada/partly/own"); err != nil || own.Mode() != 0o640 {
			t.Errorf("after a copy %s, her own file is %v: %v", name, own, err)
		}
	}
}

func TestX3494ACopyOfALinkIntoAClosedDirectoryIsPrivate(t *testing.T) {
	ctx, b := newBench(t)
	succeed(t, errors.Join(putObject(ctx, b.s3, "private/deep/f", "secret"), b.files.Symlink(ctx, "private/deep/f", "/ada/partly/input")))
	succeed(t, errors.Join(b.copyWhole(ctx, "input", "whole"), b.copyInParts(ctx, "input", "joined")))
	for _, made := range []string{"whole", "joined"} {
		b.holds(t, made, "secret")
		if got := startOf(ctx, b.connect(t, b.keys["bob"]), made); got != "(AccessDenied)" {
			t.Errorf("%s gives Bob %s", made, got)
		}
	}
}

func TestX3530ACopyLeavesTheRightsOfAFileThatIsNoMoreOpen(t *testing.T) {
	ctx, b := newBench(t)
	for key, mode := range map[string]fs.FileMode{"draft": 0o660, "his": 0o660, "own": 0o600} {
		succeed(t, errors.Join(putObject(ctx, b.s3, key, key), b.files.Chmod(ctx, "/ada/partly/"+key, mode)))
	}
	succeed(t, b.Client(gridtest.North).Chown(ctx, "/ada/partly/his", 4242, -1))
	for key, mode := range map[string]fs.FileMode{"his": 0o660, "own": 0o600} {
		succeed(t, errors.Join(b.copyWhole(ctx, "draft", key), b.copyInParts(ctx, "draft", key)))
		b.holds(t, key, "draft")
		if now, err := b.files.Stat(ctx, "/ada/partly/"+key); err != nil || now.Mode() != mode {
			t.Errorf("%s is %v: %v", key, now, err)
		}
	}
}
