package s3

import (
	"net/http"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/twinfs/twinfs/test/gridtest"
)

// A script sends these when a variable is not set.
func TestX1094ARequestThatNamesNoUploadOrVersionLeavesTheObject(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	w := newWorld(t)
	send := func(method, query string) *http.Response {
		request, err := http.NewRequestWithContext(t.Context(), method, w.urls[gridtest.North+"-s3"]+"/partly/key?"+query, nil)
		succeed(t, err)
		w.sign(t, request, "UNSIGNED-PAYLOAD")
		response, err := w.webClient(t).Do(request)
		succeed(t, err)
		succeed(t, response.Body.Close())
		return response
	}
	for _, method := range []string{http.MethodPut, http.MethodDelete} {
		for _, query := range []string{"versionId=", "uploadId=", "partNumber=1", "partNumber=1&uploadId="} {
			succeed(t, putObject(t.Context(), w.adaAt(t, gridtest.North), "key", "precious"))
			answer := send(method, query)
			if now := send(http.MethodHead, ""); answer.StatusCode < 400 || now.ContentLength != int64(len("precious")) {
				t.Errorf("%s ?%s gave %s, and then there are %d bytes (%s)", method, query, answer.Status, now.ContentLength, now.Status)
			}
		}
	}
	out, err := w.adaAt(t, gridtest.North).DeleteObjects(t.Context(), &s3.DeleteObjectsInput{
		Bucket: new("partly"), Delete: &types.Delete{Objects: []types.ObjectIdentifier{{Key: new("key"), VersionId: new("")}}},
	})
	if succeed(t, err); len(out.Deleted) > 0 {
		t.Error("DeleteObjects took an empty version id for none")
	}
}
