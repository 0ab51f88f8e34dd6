package s3

import (
	"bytes"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/twinfs/twinfs/test/gridtest"
)

// A copy onto itself is how a client changes an object's metadata: rclone does so to set a time. In
// either order with a PUT, the object ends with that PUT's bytes.
func TestH3ACopyOntoItselfUndoesNoPut(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	w := newWorld(t)
	ctx, north, south := t.Context(), w.adaAt(t, gridtest.North), w.adaAt(t, gridtest.South)
	for _, key := range []string{"control", "raced"} {
		succeed(t, putObject(ctx, north, key, strings.Repeat("old ", 16<<20)))
		copied := make(chan error, 1)
		go func() {
			_, err := north.CopyObject(ctx, &awss3.CopyObjectInput{
				Bucket: usualBucket, Key: &key, CopySource: new(*usualBucket + "/" + key),
				MetadataDirective: types.MetadataDirectiveReplace, Metadata: map[string]string{"mtime": "1"},
			})
			copied <- err
		}()
		if key == "control" {
			copied <- <-copied
		}
		time.Sleep(50 * time.Millisecond)
		succeed(t, putObject(ctx, south, key, "new"))
		outcome := codeOf(<-copied)
		if got := startOf(ctx, south, key); got != "new" {
			t.Errorf("%s: a PUT was confirmed, a change of metadata gave %s, and the object is back to %.12q", key, outcome, got)
		}
	}
}

// besidePruning does work beside the deletion of a directory's only key, each time a little later.
func besidePruning(t *testing.T, w *world, name string, work func(s3 *awss3.Client, dir string) string) map[string]int {
	ctx, north, south := t.Context(), w.adaAt(t, gridtest.North), w.adaAt(t, gridtest.South)
	outcomes := map[string]int{}
	for i := range 200 {
		dir := fmt.Sprint(name, i, "/")
		succeed(t, putObject(ctx, north, dir+"old", "x"))
		began := time.Now()
		succeed(t, putObject(ctx, north, dir+"old", "y"))
		oneChange := time.Since(began)
		deleted := make(chan error, 1)
		go func() { deleted <- deleteObject(ctx, north, dir+"old") }()
		time.Sleep(oneChange * time.Duration(i%20) / 10)
		outcome := work(south, dir)
		succeed(t, <-deleted)
		if key, made := strings.CutPrefix(outcome, "made "); made {
			if outcome = "OK"; strings.HasPrefix(startOf(ctx, south, key), "(") {
				outcome = "lost"
			}
		}
		outcomes[outcome]++
	}
	t.Log(name, outcomes)
	return outcomes
}

// Hadoop's S3A, s3fs and the consoles make a folder in this way.
func TestH5AFolderThatWasPutOutlivesItsLastKey(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	w := newWorld(t)
	for name, last := range map[string]string{"control": "new", "folder": ""} {
		outcomes := besidePruning(t, w, name, func(s3 *awss3.Client, dir string) string {
			if err := putObject(t.Context(), s3, dir+last, ""); err != nil {
				return codeOf(err)
			}
			return "made " + dir + last
		})
		if outcomes["lost"] > 0 {
			t.Errorf("%s: %d objects were confirmed, were never deleted, and do not exist", name, outcomes["lost"])
		}
	}
}

// docs/s3.md: a condition on a put is "checked by the primary in the change itself".
func TestH5OnlyOneExclusivePutOfAFolderSucceeds(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	w := newWorld(t)
	gateways := []*awss3.Client{w.adaAt(t, gridtest.North), w.adaAt(t, gridtest.South)}
	for name, end := range map[string]string{"control": "", "folder": "/"} {
		twice := 0
		for i := range 50 {
			var both sync.WaitGroup
			var failures [2]error
			for n, s3 := range gateways {
				both.Go(func() {
					_, failures[n] = s3.PutObject(t.Context(), &awss3.PutObjectInput{Bucket: usualBucket, Key: new(fmt.Sprint(name, i, end)), IfNoneMatch: new("*")})
				})
			}
			both.Wait()
			if failures == [2]error{} {
				twice++
			}
		}
		if twice > 0 {
			t.Errorf("%s: both of two writers with If-None-Match: * succeeded, %d times of 50", name, twice)
		}
	}
}

// A client whose CompleteMultipartUpload is held up, as by a failover, sends it again. Both are then under way.
func TestH4ACompleteThatIsRepeatedDoesNotDenyItsOwnSuccess(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	w := newWorld(t)
	ctx, gateways := t.Context(), []*awss3.Client{w.adaAt(t, gridtest.North), w.adaAt(t, gridtest.South)}
	for name, condition := range map[string]*string{"plain": nil, "exclusive": new("*")} {
		outcomes := map[string]int{}
		for i := range 100 {
			key := new(fmt.Sprint(name, i))
			begun, err := gateways[0].CreateMultipartUpload(ctx, &awss3.CreateMultipartUploadInput{Bucket: usualBucket, Key: key})
			succeed(t, err)
			began := time.Now()
			part, err := gateways[0].UploadPart(ctx, &awss3.UploadPartInput{
				Bucket: usualBucket, Key: key, UploadId: begun.UploadId, PartNumber: new(int32(1)), Body: bytes.NewReader(make([]byte, 1000)),
			})
			succeed(t, err)
			oneChange := time.Since(began)
			var both sync.WaitGroup
			var failures [2]error
			for n, s3 := range gateways {
				both.Go(func() {
					_, failures[n] = s3.CompleteMultipartUpload(ctx, &awss3.CompleteMultipartUploadInput{
						Bucket: usualBucket, Key: key, UploadId: begun.UploadId, IfNoneMatch: condition,
						MultipartUpload: &types.CompletedMultipartUpload{Parts: []types.CompletedPart{{PartNumber: new(int32(1)), ETag: part.ETag}}},
					})
				})
				time.Sleep(oneChange * time.Duration(i%20) / 20)
			}
			both.Wait()
			for _, err := range failures {
				outcomes[codeOf(err)]++
			}
		}
		t.Log(name, outcomes)
		if outcomes["OK"]+outcomes["SlowDown"] != 200 {
			t.Errorf("%s: every upload was finished and nobody else wrote, and the answers were %v", name, outcomes)
		}
	}
}

// "A directory that was made only to hold a key goes with its last key", also if the DELETE had to be repeated.
func TestH11ARepeatedDeleteLeavesNoPrefixBehind(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	w := newWorld(t)
	ctx, north, south, ada := t.Context(), w.adaAt(t, gridtest.North), w.adaAt(t, gridtest.South), w.ClientOf("ada", gridtest.North)
	dirs := []string{"control", "half-done", "interrupted"}
	for _, dir := range dirs {
		succeed(t, putObject(ctx, south, dir+"/key", "x"))
	}
	succeed(t, deleteObject(ctx, south, "control/key"))

	// This is what a gateway leaves if it dies between its two steps. On a busy machine, the kill below can fall before or after.
	succeed(t, ada.Remove(ctx, "/ada/partly/half-done/key"))
	succeed(t, deleteObject(ctx, north, "half-done/key"))

	w.Run("lab", "link", "--rtt=600ms") // which leaves time to kill the gateway before it hears that the key has gone
	first := make(chan error, 1)
	go func() { first <- deleteObject(ctx, south, "interrupted/key") }()
	time.Sleep(500 * time.Millisecond)
	w.Kill(gridtest.South + "-s3")
	w.Run("lab", "link", "--rtt=1ms")
	t.Log("the first DELETE gave", codeOf(<-first))
	succeed(t, deleteObject(ctx, north, "interrupted/key"))

	for _, dir := range dirs {
		succeed(t, deleteObject(ctx, north, dir+"/"))
		page, err := north.ListObjectsV2(ctx, &awss3.ListObjectsV2Input{Bucket: usualBucket, Prefix: &dir, Delimiter: new("/")})
		succeed(t, err)
		if err := putObject(ctx, north, dir, "x"); err != nil || len(page.CommonPrefixes) > 0 {
			t.Errorf("%s/ has no keys, but %d prefix is listed, and a PUT of that name gives %s", dir, len(page.CommonPrefixes), codeOf(err))
		}
	}
}

// An object of over 5 GiB is copied in parts, and stock tools do so with far smaller ones.
func TestH3ACopyInPartsOntoItselfUndoesNoPut(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	w := newWorld(t)
	ctx, s3 := t.Context(), w.adaAt(t, gridtest.North)
	succeed(t, w.ClientOf("ada", gridtest.North).Symlink(ctx, ".", "/ada/partly/here"))
	for key, want := range map[string][2]string{"control": {"OK", "old"}, "raced": {"PreconditionFailed", "new"}} {
		succeed(t, putObject(ctx, s3, key, "old"))
		begun, err := s3.CreateMultipartUpload(ctx, &awss3.CreateMultipartUploadInput{Bucket: usualBucket, Key: &key})
		succeed(t, err)
		copyFrom := func(source string) (*awss3.UploadPartCopyOutput, error) {
			return s3.UploadPartCopy(ctx, &awss3.UploadPartCopyInput{
				Bucket: usualBucket, Key: &key, UploadId: begun.UploadId, PartNumber: new(int32(1)), CopySource: new(*usualBucket + "/" + source),
			})
		}
		if _, err := copyFrom("here/" + key); codeOf(err) != "InvalidArgument" {
			t.Errorf("a copy from the same object by another key gave %s", codeOf(err))
		}
		part, err := copyFrom(key)
		succeed(t, err)
		if key == "raced" {
			succeed(t, putObject(ctx, s3, key, "new"))
		}
		_, err = s3.CompleteMultipartUpload(ctx, &awss3.CompleteMultipartUploadInput{
			Bucket: usualBucket, Key: &key, UploadId: begun.UploadId,
			MultipartUpload: &types.CompletedMultipartUpload{Parts: []types.CompletedPart{{PartNumber: new(int32(1)), ETag: part.CopyPartResult.ETag}}},
		})
		if got := [2]string{codeOf(err), startOf(ctx, s3, key)}; got != want {
			t.Errorf("%s: the answer and the object are %q, not %q", key, got, want)
		}
	}
}

func TestX1423OfDeletersWithOneETagOnlyOneSucceeds(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ctx, s3 := t.Context(), w.adaAt(t, gridtest.North)
	for round := range 10 {
		succeed(t, putObject(ctx, s3, "ticket", "mine"))
		head, err := s3.HeadObject(ctx, &awss3.HeadObjectInput{Bucket: usualBucket, Key: new("ticket")})
		succeed(t, err)
		outcomes := make(chan error, 4)
		for range cap(outcomes) {
			go func() {
				_, err := s3.DeleteObject(ctx, &awss3.DeleteObjectInput{Bucket: usualBucket, Key: new("ticket"), IfMatch: head.ETag})
				outcomes <- err
			}()
		}
		winners := 0
		for range cap(outcomes) {
			if err := <-outcomes; err == nil {
				winners++
			} else if code := codeOf(err); code != "NoSuchKey" && code != "PreconditionFailed" {
				t.Errorf("a loser got %v", err)
			}
		}
		if winners != 1 {
			t.Fatalf("in round %d, %d deleters succeeded", round, winners)
		}
	}
	succeed(t, deleteObject(ctx, s3, "ticket")) // with no condition, it is no error
}
