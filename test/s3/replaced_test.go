package s3

import (
	"fmt"
	"path"
	"strings"
	"testing"

	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/test/gridtest"
)

// The tree is replaced as a MOVE does it: the old one is set aside in the same step, and then removed.
func TestX4044AListingMissesNoTreeThatIsReplaced(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	const results, others = 5, 40
	w := newWorld(t)
	ctx, ada, s3 := t.Context(), w.ClientOf("ada", gridtest.North), w.adaAt(t, gridtest.South)
	build := func(top string) {
		for i := range others {
			succeed(t, ada.MkdirAll(ctx, fmt.Sprint(top, "/input", i), 0o755))
		}
		for i := range results {
			succeed(t, ada.MkdirAll(ctx, fmt.Sprint(top, "/results/", i), 0o755))
		}
	}
	for bucket, c := range map[string]struct{ replaced, prefix string }{
		"whole":  {replaced: "."},
		"inside": {replaced: "job"},
		"prefix": {replaced: "job", prefix: "job/"},
	} {
		build("/ada/" + bucket + "/job")
		target := path.Join("/ada", bucket, c.replaced)
		replace := func() error {
			old, err := ada.Lstat(ctx, target)
			if err != nil {
				return err
			}
			if err := ada.RenameWith(ctx, path.Join("/ada/next", c.replaced), target, client.RenameOptions{Displace: old, Aside: "aside"}); err != nil {
				return err
			}
			return ada.RemoveAll(ctx, path.Dir(target)+"/aside")
		}
		for range 5 {
			build("/ada/next/job")
			replaced := make(chan error, 1)
			go func() { replaced <- replace() }()
			for first := true; first || len(replaced) == 0; first = false {
				page, err := s3.ListObjectsV2(ctx, &awss3.ListObjectsV2Input{Bucket: &bucket, Prefix: &c.prefix})
				succeed(t, err)
				found := 0
				for _, object := range page.Contents {
					if strings.HasPrefix(*object.Key, "job/") {
						found++
					}
				}
				if found != results+others {
					t.Errorf("%s: a listing had %d of the %d keys that were there throughout", bucket, found, results+others)
				}
			}
			succeed(t, <-replaced)
		}
	}
}
