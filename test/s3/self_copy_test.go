package s3

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"strings"
	"testing"

	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/twinfs/twinfs/test/gridtest"
)

// The aws command changes the metadata of any object of 8 MiB or more in this way.
func TestX1430ACopyOntoItselfInPartsLeavesAWriterItsFile(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	w := newWorld(t)
	ctx, s3, key := t.Context(), w.adaAt(t, gridtest.North), "log"
	succeed(t, putObject(ctx, s3, key, "1"))
	log, err := w.ClientOf("ada", gridtest.North).OpenFile(ctx, "/ada/"+*usualBucket+"/"+key, os.O_WRONLY|os.O_APPEND, 0)
	succeed(t, err)

	begun, err := s3.CreateMultipartUpload(ctx, &awss3.CreateMultipartUploadInput{Bucket: usualBucket, Key: &key, Metadata: map[string]string{"note": "x"}})
	succeed(t, err)
	one := new(int32(1))
	part, err := s3.UploadPartCopy(ctx, &awss3.UploadPartCopyInput{
		Bucket: usualBucket, Key: &key, UploadId: begun.UploadId, PartNumber: one, CopySource: new(*usualBucket + "/" + key),
	})
	succeed(t, err)
	_, err = s3.CompleteMultipartUpload(ctx, &awss3.CompleteMultipartUploadInput{
		Bucket: usualBucket, Key: &key, UploadId: begun.UploadId,
		MultipartUpload: &types.CompletedMultipartUpload{Parts: []types.CompletedPart{{PartNumber: one, ETag: part.CopyPartResult.ETag}}},
	})
	succeed(t, err)

	_, err = log.Write([]byte("2"))
	succeed(t, err)
	succeed(t, log.Close())
	if got := startOf(ctx, s3, key); got != "12" {
		t.Errorf("a save was confirmed, and the object is %q", got)
	}
}

func TestX1431APrivateCopyOntoItselfLeavesAnotherUsersWriterItsFile(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	w := newWorld(t)
	ctx, s3, key := t.Context(), w.adaAt(t, gridtest.North), "log"
	name, admin := "/ada/"+*usualBucket+"/"+key, w.Client(gridtest.North)
	log, err := admin.OpenFile(ctx, name, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o666)
	succeed(t, err)
	succeed(t, admin.Chmod(ctx, name, 0o666))

	// To refuse it would be right too.
	_, refusal := s3.CopyObject(ctx, &awss3.CopyObjectInput{
		Bucket: usualBucket, Key: &key, CopySource: new(*usualBucket + "/" + key),
		ACL: types.ObjectCannedACLPrivate, MetadataDirective: types.MetadataDirectiveReplace,
	})

	_, err = log.Write([]byte("saved"))
	succeed(t, err)
	succeed(t, log.Close())
	if got := startOf(ctx, s3, key); got != "saved" {
		t.Errorf("the copy gave %v, then a save was confirmed, and the object is %q", refusal, got)
	}
}

func TestX1430OnlyPartsThatAreTheWholeObjectInOrderKeepItsFile(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	w := newWorld(t)
	ctx, s3, files := t.Context(), w.adaAt(t, gridtest.North), w.ClientOf("ada", gridtest.North)
	const half = 5 << 20
	halves := []string{strings.Repeat("a", half), strings.Repeat("b", half)}
	for key, order := range map[string][]int{"whole": {0, 1}, "swapped": {1, 0}, "doubled": {0, 0}, "first": {0}} {
		succeed(t, putObject(ctx, s3, key, halves[0]+halves[1]))
		name := "/ada/" + *usualBucket + "/" + key
		before, err := files.Stat(ctx, name)
		succeed(t, err)
		begun, err := s3.CreateMultipartUpload(ctx, &awss3.CreateMultipartUploadInput{Bucket: usualBucket, Key: &key, Metadata: map[string]string{"note": "x"}})
		succeed(t, err)
		want, listed := "", new(types.CompletedMultipartUpload)
		for i, h := range order {
			number := new(int32(i + 1))
			part, err := s3.UploadPartCopy(ctx, &awss3.UploadPartCopyInput{
				Bucket: usualBucket, Key: &key, UploadId: begun.UploadId, PartNumber: number,
				CopySource: new(*usualBucket + "/" + key), CopySourceRange: new(fmt.Sprintf("bytes=%d-%d", h*half, (h+1)*half-1)),
			})
			succeed(t, err)
			want, listed.Parts = want+halves[h], append(listed.Parts, types.CompletedPart{PartNumber: number, ETag: part.CopyPartResult.ETag})
		}
		for range 2 { // a client that did not hear the answer asks again
			done, err := s3.CompleteMultipartUpload(ctx, &awss3.CompleteMultipartUploadInput{Bucket: usualBucket, Key: &key, UploadId: begun.UploadId, MultipartUpload: listed})
			succeed(t, err)
			got, err := s3.GetObject(ctx, &awss3.GetObjectInput{Bucket: usualBucket, Key: &key, IfMatch: done.ETag})
			succeed(t, err)
			contents, err := io.ReadAll(got.Body)
			succeed(t, err)
			if got.Body.Close(); string(contents) != want || got.Metadata["note"] != "x" {
				t.Errorf("%s has %d bytes, %.5q, and the metadata %v", key, len(contents), contents, got.Metadata)
			}
		}
		after, err := files.Stat(ctx, name)
		succeed(t, err)
		if kept := after.Inode() == before.Inode(); kept != (key == "whole") {
			t.Errorf("%s: that the file was kept is %v", key, kept)
		}
	}
	left, err := s3.ListMultipartUploads(ctx, &awss3.ListMultipartUploadsInput{Bucket: usualBucket})
	succeed(t, err)
	if len(left.Uploads) > 0 {
		t.Errorf("%d uploads have not ended", len(left.Uploads))
	}
}

// The primary checks a condition by the generation, so an ETag must not change without it.
func TestX1460ACopyOntoItselfKeepsTheETag(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	w := newWorld(t)
	ctx, s3, key := t.Context(), w.adaAt(t, gridtest.North), "saved"
	file, err := w.ClientOf("ada", gridtest.North).OpenFile(ctx, "/ada/"+*usualBucket+"/"+key, os.O_WRONLY|os.O_CREATE, 0o644)
	succeed(t, err)
	_, err = file.Write([]byte("not through S3"))
	succeed(t, err)
	succeed(t, file.Close())
	before, err := s3.HeadObject(ctx, &awss3.HeadObjectInput{Bucket: usualBucket, Key: &key})
	succeed(t, err)
	_, err = s3.CopyObject(ctx, &awss3.CopyObjectInput{
		Bucket: usualBucket, Key: &key, CopySource: new(*usualBucket + "/" + key), MetadataDirective: types.MetadataDirectiveReplace,
	})
	succeed(t, err)
	after, err := s3.HeadObject(ctx, &awss3.HeadObjectInput{Bucket: usualBucket, Key: &key})
	succeed(t, err)
	if *after.ETag != *before.ETag {
		t.Errorf("the ETag went from %s to %s", *before.ETag, *after.ETag)
	}
}

// The file's attributes are nearly full, so whichever of the tags and the record is long is refused.
func TestX1461ACopyOntoItselfThatIsRefusedHasChangedNothing(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	w := newWorld(t)
	ctx, s3, files := t.Context(), w.adaAt(t, gridtest.North), w.ClientOf("ada", gridtest.North)
	long := strings.Repeat("x", 250)
	longTags := "a=" + long + "&b=" + long
	for key, c := range map[string]struct {
		acl        types.ObjectCannedACL
		note, tags string
	}{"mode": {types.ObjectCannedACLPrivate, long + long, ""}, "record": {"", "x", longTags}, "tags": {"", long + long, "a=b"}} {
		succeed(t, putObject(ctx, s3, key, "1"))
		name := "/ada/" + *usualBucket + "/" + key
		succeed(t, files.SetXattr(ctx, name, "user.a", make([]byte, 64<<10)))
		succeed(t, files.SetXattr(ctx, name, "user.b", make([]byte, 64<<10-400)))
		state := func() string {
			info, err := files.Stat(ctx, name)
			succeed(t, err)
			head, err := s3.HeadObject(ctx, &awss3.HeadObjectInput{Bucket: usualBucket, Key: &key})
			succeed(t, err)
			tags, err := s3.GetObjectTagging(ctx, &awss3.GetObjectTaggingInput{Bucket: usualBucket, Key: &key})
			succeed(t, err)
			return fmt.Sprint(info.Mode(), head.Metadata, len(tags.TagSet))
		}
		before := state()
		_, err := s3.CopyObject(ctx, &awss3.CopyObjectInput{
			Bucket: usualBucket, Key: &key, CopySource: new(*usualBucket + "/" + key), ACL: c.acl,
			MetadataDirective: types.MetadataDirectiveReplace, Metadata: map[string]string{"note": c.note},
			TaggingDirective: types.TaggingDirectiveReplace, Tagging: &c.tags,
		})
		want, after := "InsufficientStorage", state()
		if after != before {
			want = "InternalError" // an unknown outcome
		}
		if codeOf(err) != want {
			t.Errorf("%s: the answer is %s, and the object went from %s to %s", key, codeOf(err), before, after)
		}
	}
}

func TestX1431TheSuperusersPrivateCopyOntoItselfKeepsTheFile(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	w := newWorld(t)
	var k key
	succeed(t, json.Unmarshal([]byte(w.Run("s3", "key", "create", "--root", "/ada", "--json")), &k))
	ctx, key, admin := t.Context(), "hers", w.Client(gridtest.North)
	succeed(t, putObject(ctx, w.adaAt(t, gridtest.North), key, "1"))
	name := "/ada/" + *usualBucket + "/" + key
	before, err := admin.Stat(ctx, name)
	succeed(t, err)
	_, err = w.connect(t, k).CopyObject(ctx, &awss3.CopyObjectInput{
		Bucket: usualBucket, Key: &key, CopySource: new(*usualBucket + "/" + key),
		ACL: types.ObjectCannedACLPrivate, MetadataDirective: types.MetadataDirectiveReplace,
	})
	succeed(t, err)
	after, err := admin.Stat(ctx, name)
	succeed(t, err)
	if after.Inode() != before.Inode() || after.UID() != 0 || after.Mode() != 0o600 {
		t.Errorf("inode %d is now %d, with owner %d and mode %v", before.Inode(), after.Inode(), after.UID(), after.Mode())
	}
}
