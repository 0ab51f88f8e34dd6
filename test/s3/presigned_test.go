package s3

import (
	"io"
	"net/http"
	"testing"

	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/twinfs/twinfs/test/gridtest"
)

// Ada presigns a link to one object, in a bucket that her colleague Bob may write.
func TestG4APresignedLinkShowsNoFileOutsideItsBucket(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	w := newWorld(t)
	ctx, s3 := t.Context(), w.connect(t, w.keys["ada"])
	ada, bob := w.ClientOf("ada", gridtest.North), w.ClientOf("bob", gridtest.North)
	const private = "for Ada alone"
	succeed(t, ada.Mkdir(ctx, "/ada/.ssh", 0o700))
	succeed(t, ada.WriteFile(ctx, "/ada/.ssh/key", []byte(private), 0o600))
	succeed(t, ada.Mkdir(ctx, "/ada/team", 0o777))
	succeed(t, ada.WriteFile(ctx, "/ada/team/report", []byte("public"), 0o644))
	link, err := awss3.NewPresignClient(s3).PresignGetObject(ctx, &awss3.GetObjectInput{Bucket: new("team"), Key: new("report")})
	succeed(t, err)
	get := func() string {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, link.URL, nil)
		succeed(t, err)
		response, err := s3.Options().HTTPClient.Do(request)
		succeed(t, err)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		succeed(t, err)
		return string(body)
	}
	if got := get(); got != "public" {
		t.Fatalf("the link gave %q", got)
	}
	if _, err := bob.ReadFile(ctx, "/ada/.ssh/key"); err == nil {
		t.Fatal("Bob can read the key anyway")
	}

	succeed(t, bob.Remove(ctx, "/ada/team/report"))
	succeed(t, bob.Symlink(ctx, "/ada/.ssh/key", "/ada/team/report"))
	if get() == private {
		t.Error("the link to team/report gave Bob /ada/.ssh/key, which has mode 0600 in a directory of mode 0700")
	}
}
