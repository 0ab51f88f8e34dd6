package s3

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/internal/testing/faultfs"
	"github.com/twinfs/twinfs/test/gridtest"
)

func (w *world) cutOffSouthmere() {
	w.Cut(gridtest.North, gridtest.South)
	w.WaitFor("one site to go on", func(r *status.Report) bool { return r.Mode == status.SingleSite })
}

// A cut-off site may give an older generation of an object. An unfinished upload has the
// object's inode, but it is no generation of it: it is some of the parts, in any order, with their trailers.
func TestH8ACutOffSiteNeverServesAnUnfinishedUploadAsItsObject(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	w := newWorld(t)
	ctx, north, south := t.Context(), w.adaAt(t, gridtest.North), w.adaAt(t, gridtest.South)
	const partSize = 8 << 20
	whole := make([]byte, 5*partSize)
	rand.Read(whole)
	type upload struct {
		id    *string
		parts [5]types.CompletedPart
	}
	uploads := map[string]*upload{"control": {}, "begun": {}, "half-sent": {}}
	begin := func(key string) {
		begun, err := north.CreateMultipartUpload(ctx, &awss3.CreateMultipartUploadInput{Bucket: usualBucket, Key: &key})
		succeed(t, err)
		uploads[key].id = begun.UploadId
	}
	send := func(key string, i int) {
		number := new(int32(i + 1))
		part, err := north.UploadPart(ctx, &awss3.UploadPartInput{
			Bucket: usualBucket, Key: &key, UploadId: uploads[key].id, PartNumber: number, Body: bytes.NewReader(whole[i*partSize:][:partSize]),
		})
		succeed(t, err)
		uploads[key].parts[i] = types.CompletedPart{PartNumber: number, ETag: part.ETag}
	}
	begin("begun")
	begin("half-sent")
	send("half-sent", 1)
	send("half-sent", 0)
	w.WaitHealthy()

	// The link fails while they are being sent, and they are finished at Northgate.
	w.cutOffSouthmere()
	begin("control")
	for key, u := range uploads {
		for i := range u.parts {
			if u.parts[i].ETag == nil {
				send(key, i)
			}
		}
		_, err := north.CompleteMultipartUpload(ctx, &awss3.CompleteMultipartUploadInput{
			Bucket: usualBucket, Key: &key, UploadId: u.id, MultipartUpload: &types.CompletedMultipartUpload{Parts: u.parts[:]},
		})
		succeed(t, err)
	}

	// It fails again when Southmere has caught up with the names, but not with the contents.
	w.Run("lab", "link", "--mbit=8")
	w.Heal()
	w.WaitFor("every server to be in sync", (*status.Report).Healthy)
	w.cutOffSouthmere()
	w.Run("lab", "link", "--mbit=0")

	for key := range uploads {
		current, err := north.HeadObject(ctx, &awss3.HeadObjectInput{Bucket: usualBucket, Key: &key})
		succeed(t, err)
		answer, err := south.GetObject(ctx, &awss3.GetObjectInput{Bucket: usualBucket, Key: &key, IfMatch: current.ETag})
		var got []byte
		if err == nil {
			got, err = io.ReadAll(answer.Body)
			answer.Body.Close()
		}
		if err != nil {
			t.Logf("%s cannot be read, which is no wrong answer: %s", key, codeOf(err))
		} else if !bytes.Equal(got, whole) {
			t.Errorf("%s has only ever had %d bytes. With If-Match of its current ETag, the site gives %d, which end in %q",
				key, len(whole), len(got), bytes.TrimSpace(got[max(0, len(got)-320):]))
		}
		if got, err := w.ClientOf("ada", gridtest.South).ReadFile(ctx, "/ada/partly/"+key); err == nil && !bytes.Equal(got, whole) {
			t.Errorf("%s: the Go client, too, reads %d bytes that were never that file's", key, len(got))
		}
	}
}

// `twinfs sync --delete` refuses stale answers, "since an old listing would delete new files". awscli can
// neither see Twinfs-Stale nor send it, and neither a key nor a gateway can be made to refuse them.
func TestH9ASyncAtACutOffSiteDeletesNothing(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	gridtest.Need(t, aws)
	w := newWorld(t)
	local := t.TempDir()
	at := func(site string, args ...string) string {
		// It may fail, so long as the files stay.
		return w.run(t, nil, "sh", append([]string{"-c", `"$@"; echo "exit status $?"`, "sh", aws,
			"--endpoint-url", w.urls[site+"-s3"], "--ca-bundle", w.certificate(site), "s3", "sync"}, args...)...)
	}
	for _, name := range []string{"control", "result"} {
		if name == "result" {
			w.cutOffSouthmere()
		}
		succeed(t, os.WriteFile(filepath.Join(local, name), []byte("a week's work"), 0o644))
		at(gridtest.North, local, "s3://partly/runs/")
		output := at(gridtest.South, "--delete", "s3://partly/runs/", local)
		if _, err := os.Stat(filepath.Join(local, name)); err != nil {
			t.Errorf("%s is in the bucket, and a sync from the bucket deleted it: %q", name, output)
		}
	}
}

// The completion is in the primary's journal, and cannot be committed yet. A flagged look finds the object.
func TestX71ACompletionWhoseOutcomeIsUnknownIsNotCalledRefused(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	const standby = "northgate-meta2"
	w := newWorld(t)
	ctx, north, key := t.Context(), w.adaAt(t, gridtest.North), "joined"
	w.Kill(gridtest.South)
	w.WaitFor("one site to go on", func(r *status.Report) bool { return r.Mode == status.SingleSite })
	begun, err := north.CreateMultipartUpload(ctx, &awss3.CreateMultipartUploadInput{Bucket: usualBucket, Key: &key})
	succeed(t, err)
	number := new(int32(1))
	part, err := north.UploadPart(ctx, &awss3.UploadPartInput{Bucket: usualBucket, Key: &key, UploadId: begun.UploadId, PartNumber: number, Body: bytes.NewReader([]byte("whole"))})
	succeed(t, err)

	w.BreakDisk(faultfs.Hang, standby)
	_, err = north.CompleteMultipartUpload(ctx, &awss3.CompleteMultipartUploadInput{
		Bucket: usualBucket, Key: &key, UploadId: begun.UploadId,
		MultipartUpload: &types.CompletedMultipartUpload{Parts: []types.CompletedPart{{PartNumber: number, ETag: part.ETag}}},
	}, func(o *awss3.Options) { o.RetryMaxAttempts = 1 })
	w.MendDisk(standby)
	w.WaitFor("changes to be taken again", func(r *status.Report) bool { return r.Mode == status.SingleSite })
	if codeOf(err) == "ServiceUnavailable" && startOf(ctx, north, key) == "whole" {
		t.Errorf("the object was made by a request that was refused: %v", err)
	}
}

// These are the requests of `aws s3 mv s3://partly/result .`, which repeats its DELETE after a 503.
func TestX114AMoveOutOfACutOffSiteDeletesNothingThatItDidNotGet(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	w := newWorld(t)
	ctx, north, south := t.Context(), w.adaAt(t, gridtest.North), w.adaAt(t, gridtest.South)
	succeed(t, putObject(ctx, south, "result", "old"))
	succeed(t, putObject(ctx, south, "unchanged", "old"))
	w.cutOffSouthmere()
	succeed(t, putObject(ctx, north, "result", "new"))
	if startOf(ctx, south, "result") != "old" || startOf(ctx, south, "unchanged") != "old" {
		t.Log("the cut-off site gave no old copy")
		return
	}
	w.Heal()
	w.WaitHealthy()
	for began := time.Now(); deleteObject(ctx, south, "unchanged") != nil; time.Sleep(100 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatal("the move of a file that had not changed could not delete it")
		}
	}
	outcome := codeOf(deleteObject(ctx, south, "result"))
	if got := startOf(ctx, north, "result"); got != "new" {
		t.Fatalf("a save was confirmed before the move began. The move got the old contents, its DELETE gave %s, and the object is %s", outcome, got)
	}
	for began := time.Now(); startOf(ctx, south, "result") != "new" || deleteObject(ctx, south, "result") != nil; time.Sleep(100 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatal("the move could not be made again")
		}
	}
}

func TestX841AMoveOfAnObjectDeletesNoLinkThatHasTakenItsKey(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	w := newWorld(t)
	ctx, north, south := t.Context(), w.adaAt(t, gridtest.North), w.adaAt(t, gridtest.South)
	succeed(t, putObject(ctx, south, "result", "old"))
	w.cutOffSouthmere()
	succeed(t, putObject(ctx, north, "target", "new"))
	gridtest.Eventually(t, "a flagged read", func() error {
		if got := startOf(ctx, south, "result"); got != "old" {
			return fmt.Errorf("it gave %s", got)
		}
		return nil
	})
	w.Heal()
	w.WaitHealthy()
	succeed(t, deleteObject(ctx, north, "result"))
	succeed(t, w.ClientOf("ada", gridtest.North).Symlink(ctx, "target", "/ada/partly/result"))
	gridtest.Eventually(t, "the DELETE to be refused", func() error {
		if code := codeOf(deleteObject(ctx, south, "result")); code != "PreconditionFailed" {
			return fmt.Errorf("it gave %s", code)
		}
		return nil
	})
}

// `rclone moveto` fetches nothing if its destination has what a HEAD describes.
func TestX460AMoveThatOnlyLooksDeletesNothingNewer(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	w := newWorld(t)
	ctx, north, south := t.Context(), w.adaAt(t, gridtest.North), w.adaAt(t, gridtest.South)
	look := func(key string) error {
		_, err := south.HeadObject(ctx, &awss3.HeadObjectInput{Bucket: usualBucket, Key: &key})
		return err
	}
	succeed(t, putObject(ctx, south, "result", "old"))
	succeed(t, w.ClientOf("ada", gridtest.North).Symlink(ctx, "result", "/ada/partly/link"))
	w.cutOffSouthmere()
	gridtest.Eventually(t, "a newer save", func() error { return putObject(ctx, north, "result", "newer") })
	gridtest.Eventually(t, "flagged looks", func() error { return errors.Join(look("result"), look("link")) })
	w.Heal()
	w.WaitHealthy()
	gridtest.Eventually(t, "the link to be deleted", func() error { return deleteObject(ctx, south, "link") })
	gridtest.Eventually(t, "the deletion to be refused for good", func() error {
		err := deleteObject(ctx, south, "result")
		if err == nil {
			t.Fatal("the move deleted a version that it had not seen")
		} else if codeOf(err) == "PreconditionFailed" {
			return nil
		}
		return err
	})
	gridtest.Eventually(t, "a second move", func() error { return errors.Join(look("result"), deleteObject(ctx, south, "result")) })
}

type acceptingStale struct{ awss3.HTTPClient }

func (c acceptingStale) Do(r *http.Request) (*http.Response, error) {
	r.Header.Set("Twinfs-Stale", "accept")
	return c.HTTPClient.Do(r)
}

func TestX4043AFlaggedListingGuardsItsObjects(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	w := newWorld(t)
	ctx, north, south := t.Context(), w.adaAt(t, gridtest.North), w.adaAt(t, gridtest.South)
	succeed(t, errors.Join(putObject(ctx, south, "d/result", "old"), putObject(ctx, south, "d/unchanged", "old")))
	w.cutOffSouthmere()
	succeed(t, putObject(ctx, north, "d/result", "new"))
	gridtest.Eventually(t, "a flagged listing", func() error {
		_, err := south.ListObjectsV2(ctx, &awss3.ListObjectsV2Input{Bucket: usualBucket}, func(o *awss3.Options) { o.HTTPClient = acceptingStale{o.HTTPClient} })
		return err
	})
	w.Heal()
	w.WaitHealthy()
	gridtest.Eventually(t, "the deletion of what has not changed", func() error { return deleteObject(ctx, south, "d/unchanged") })
	outcome := codeOf(deleteObject(ctx, south, "d/result"))
	if got := startOf(ctx, north, "d/result"); got != "new" {
		t.Errorf("the DELETE gave %s, and the object is %s", outcome, got)
	}
}
