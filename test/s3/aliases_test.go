package s3

import (
	"testing"

	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/twinfs/twinfs/test/gridtest"
)

// The link is not listed, so a program that mirrors a tree takes the keys below it for free.
func TestX1301NoObjectIsReplacedOrDeletedThroughALinkToADirectory(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ctx, s3 := t.Context(), w.adaAt(t, gridtest.North)
	succeed(t, putObject(ctx, s3, "run7/f", "seven"))
	succeed(t, w.ClientOf("ada", gridtest.North).Symlink(ctx, "run7", "/ada/partly/latest"))

	if err := putObject(ctx, s3, "latest/f", "eight"); codeOf(err) != "AccessDenied" {
		t.Errorf("a PUT through the link gave %s", codeOf(err))
	}
	if _, err := s3.DeleteObject(ctx, &awss3.DeleteObjectInput{Bucket: usualBucket, Key: new("latest/f")}); codeOf(err) != "AccessDenied" {
		t.Errorf("a deletion through the link gave %s", codeOf(err))
	}
	if got := startOf(ctx, s3, "run7/f"); got != "seven" {
		t.Errorf("run7/f is now %s", got)
	}
	succeed(t, putObject(ctx, s3, "latest/new", "x"))
	succeed(t, putObject(ctx, s3, "run7/f", "mended"))
}
