package s3

import (
	"io"
	"strings"
	"testing"
	"time"

	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/test/gridtest"
)

// A file's time can stand still or go back as it changes: in one second, by cp -p or rsync, or by
// restoring a version. The HTTPS gateway ignores If-Modified-Since for that reason.
func TestG16AConditionalGetSeesTheLastClose(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	w := newWorld(t)
	ctx, s3, ada := t.Context(), w.connect(t, w.keys["ada"]), w.ClientOf("ada", gridtest.North)
	for key, later := range map[string]time.Duration{"control": time.Minute, "older": -time.Minute} {
		first := time.Now().Add(-time.Hour)
		succeed(t, ada.Put(ctx, "/ada/partly/"+key, strings.NewReader("first"), client.PutOptions{ModTime: first}))
		seen, err := s3.HeadObject(ctx, &awss3.HeadObjectInput{Bucket: new("partly"), Key: &key})
		succeed(t, err)
		succeed(t, ada.Put(ctx, "/ada/partly/"+key, strings.NewReader("second"), client.PutOptions{ModTime: first.Add(later)}))
		got, err := s3.GetObject(ctx, &awss3.GetObjectInput{Bucket: new("partly"), Key: &key, IfModifiedSince: seen.LastModified})
		if err != nil {
			t.Errorf("%s has been replaced, and the answer is: %v", key, err)
			continue
		}
		io.Copy(io.Discard, got.Body)
		got.Body.Close()
	}
}

// A directory refuses to be listed after a name of over 255 bytes, and the walk takes that for its absence.
func TestG17AListingAfterALongKeyIsWholeOrFails(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	w := newWorld(t)
	ctx, s3, ada := t.Context(), w.connect(t, w.keys["ada"]), w.ClientOf("ada", gridtest.North)
	succeed(t, ada.MkdirAll(ctx, "/ada/bucket/dir", 0o755))
	succeed(t, ada.WriteFile(ctx, "/ada/bucket/dir/b", nil, 0o644))
	for _, length := range []int{255, 256} {
		page, err := s3.ListObjectsV2(ctx, &awss3.ListObjectsV2Input{Bucket: new("bucket"), StartAfter: new("dir/" + strings.Repeat("a", length))})
		if err == nil && len(page.Contents) != 1 {
			t.Errorf("after a name of %d bytes, the listing leaves out dir/b", length)
		}
	}
}
