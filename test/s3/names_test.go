package s3

import (
	"slices"
	"testing"

	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/twinfs/twinfs/test/gridtest"
)

// Unless encoding-type=url is asked for, XML turns a byte that is not UTF-8, or a control character, into
// U+FFFD. That happens to NextMarker too, so the next page begins somewhere else.
func TestG9AListingByMarkersIsWholeOrFails(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	w := newWorld(t)
	ctx, s3, ada := t.Context(), w.connect(t, w.keys["ada"]), w.ClientOf("ada", gridtest.North)
	for bucket, second := range map[string]string{"control": "run-1", "escape": "run\x1b[A", "latin1": "\xfcbung"} {
		names := []string{"a", second, "run1", "run2", "\xfdz"}
		succeed(t, ada.Mkdir(ctx, "/ada/"+bucket, 0o755))
		for _, name := range names[:map[bool]int{false: 4, true: 5}[bucket == "latin1"]] {
			succeed(t, ada.WriteFile(ctx, "/ada/"+bucket+"/"+name, nil, 0o644))
		}
		var keys []string
		var failure error
		pages := 0
		for marker, more := "", true; more && failure == nil && pages < 20; pages++ {
			var page *awss3.ListObjectsOutput
			if page, failure = s3.ListObjects(ctx, &awss3.ListObjectsInput{Bucket: &bucket, Marker: &marker, MaxKeys: new(int32(1))}); failure != nil {
				break
			}
			for _, o := range page.Contents {
				keys = append(keys, *o.Key)
			}
			if more = *page.IsTruncated; more {
				marker = *page.NextMarker
			}
		}
		switch {
		case failure != nil && bucket == "control":
			t.Fatal(failure)
		case failure != nil:
		case pages == 20:
			t.Errorf("the listing of %s never ends: %+q", bucket, keys[:8])
		case !slices.Contains(keys, "run1") || !slices.Contains(keys, "run2"):
			t.Errorf("the listing of %s ended with no error, and without run1 and run2: %+q", bucket, keys)
		}
	}
}
