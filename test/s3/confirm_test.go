package s3

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/test/gridtest"
)

func diskHas(t *testing.T, disk string, text []byte) (found bool) {
	succeed(t, filepath.WalkDir(disk, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() && !found {
			data, _ := os.ReadFile(path) // the store may have just removed it
			found = bytes.Contains(data, text)
		}
		return nil
	}))
	return found
}

func TestY24ARepeatedCompletionInAnOutageWaitsForASecondMachine(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	w := newWorld(t)
	ctx, north, key, line := t.Context(), w.adaAt(t, gridtest.North), "joined", []byte("a line of the only part\n")
	begun, err := north.CreateMultipartUpload(ctx, &awss3.CreateMultipartUploadInput{Bucket: usualBucket, Key: &key})
	succeed(t, err)
	number, body := new(int32(1)), bytes.NewReader(bytes.Repeat(line, 1<<16))
	part, err := north.UploadPart(ctx, &awss3.UploadPartInput{Bucket: usualBucket, Key: &key, UploadId: begun.UploadId, PartNumber: number, Body: body})
	succeed(t, err)
	complete := func() error {
		_, err := north.CompleteMultipartUpload(ctx, &awss3.CompleteMultipartUploadInput{
			Bucket: usualBucket, Key: &key, UploadId: begun.UploadId,
			MultipartUpload: &types.CompletedMultipartUpload{Parts: []types.CompletedPart{{PartNumber: number, ETag: part.ETag}}},
		})
		return err
	}
	succeed(t, complete()) // whose answer the client never gets
	w.Kill(gridtest.South)
	w.WaitFor("one site to go on", func(r *status.Report) bool { return r.Mode == status.SingleSite })
	gridtest.Eventually(t, "the repetition to succeed", complete)

	var holders []string
	for _, store := range w.Config().Stores() {
		if store.Site == gridtest.North && diskHas(t, w.Disk(store.Name), line) {
			holders = append(holders, store.Name)
		}
	}
	if len(holders) < 2 {
		t.Errorf("the completion was confirmed with the object only on %v", holders)
	}
}
