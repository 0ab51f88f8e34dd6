package s3

import (
	"net/url"
	"testing"

	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/twinfs/twinfs/test/gridtest"
)

func TestX524ACopyIsOfTheKeyThatWasNamed(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	w, ctx := newWorld(t), t.Context()
	ada := w.connect(t, w.keys["ada"])
	const odd = "page?versionId=null"
	succeed(t, putObject(ctx, ada, "page", "plain"))
	succeed(t, putObject(ctx, ada, odd, "odd"))
	for source, want := range map[string]string{url.QueryEscape(odd): "odd", odd: "plain", url.QueryEscape(odd) + "?versionId=null": "odd"} {
		_, err := ada.CopyObject(ctx, &awss3.CopyObjectInput{Bucket: usualBucket, Key: new("copy"), CopySource: new(*usualBucket + "/" + source)})
		if got := startOf(ctx, ada, "copy"); err != nil || got != want {
			t.Errorf("a copy of %s gave %v, and holds %q", source, err, got)
		}
	}
	climbs := *usualBucket + "/" + url.QueryEscape(odd+"/../page")
	if _, err := ada.CopyObject(ctx, &awss3.CopyObjectInput{Bucket: usualBucket, Key: new("copy"), CopySource: &climbs}); err == nil {
		t.Errorf("%s was copied", climbs)
	}
}

func TestX525AnEmptyETagDeletesNothing(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	w, ctx := newWorld(t), t.Context()
	ada := w.connect(t, w.keys["ada"])
	succeed(t, putObject(ctx, ada, "key", "kept"))
	for _, etag := range []string{"", `""`} {
		listed := &types.Delete{Objects: []types.ObjectIdentifier{{Key: new("key"), ETag: &etag}}}
		out, err := ada.DeleteObjects(ctx, &awss3.DeleteObjectsInput{Bucket: usualBucket, Delete: listed})
		succeed(t, err)
		if got := startOf(ctx, ada, "key"); len(out.Errors) != 1 || got != "kept" {
			t.Errorf("the ETag %q gave %d errors, and left %s", etag, len(out.Errors), got)
		}
	}
}
