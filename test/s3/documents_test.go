package s3

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	sdk "github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"github.com/twinfs/twinfs/test/gridtest"
)

// peakMemory returns the most MiB that a process of the grid has had.
func peakMemory(t *testing.T, w *world, name string) (peak int) {
	for _, p := range w.State().Processes {
		if p.Name == name {
			status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", p.PID))
			succeed(t, err)
			_, rest, _ := strings.Cut(string(status), "VmHWM:")
			fmt.Sscan(rest, &peak)
		}
	}
	return peak >> 10
}

// docs/s3.md allows a key about 300 MiB. A document is bounded at 4 MiB, but not what it is decoded
// to. This sends 24 at once, where a user may have 128 at work, and as many through presigned links.
func TestG15AKeysDocumentsStayWithinItsMemory(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	w := newWorld(t)
	ctx, k, web := t.Context(), w.keys["bob"], w.connect(t, w.keys["bob"]).Options().HTTPClient
	const requests, allowed = 24, 600 // MiB
	for _, filler := range []string{"       ", "<Part/>"} {
		document := "<CompleteMultipartUpload>" + strings.Repeat(filler, 590_000) + "</CompleteMultipartUpload>"
		before := peakMemory(t, w, gridtest.North+"-s3")
		var senders sync.WaitGroup
		for range requests {
			request, err := http.NewRequestWithContext(ctx, http.MethodPost, w.urls[gridtest.North+"-s3"]+"/partly/key?uploadId=1", strings.NewReader(document))
			succeed(t, err)
			request.Header.Set("X-Amz-Content-Sha256", "UNSIGNED-PAYLOAD")
			succeed(t, v4.NewSigner().SignHTTP(ctx, sdk.Credentials{AccessKeyID: k.ID, SecretAccessKey: k.Secret}, request, "UNSIGNED-PAYLOAD", "s3", k.Region, time.Now()))
			senders.Go(func() {
				if response, err := web.Do(request); err == nil {
					io.Copy(io.Discard, response.Body)
					response.Body.Close()
				}
			})
		}
		senders.Wait()
		grown := peakMemory(t, w, gridtest.North+"-s3") - before
		if t.Logf("with %q, the peak rose by %d MiB", filler, grown); grown > allowed {
			t.Errorf("%d requests of 4 MiB, about an upload that does not exist, took %d MiB of the gateway", requests, grown)
		}
	}
}

// A million attributes are decoded to hundreds of MiB, in a document of one element.
func TestX113ADocumentOfManyAttributesIsNotDecoded(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	w := newWorld(t)
	for attributes, want := range map[int]int{1: http.StatusOK, 800_000: http.StatusBadRequest} {
		document := "<Tagging" + strings.Repeat(` a=""`, attributes) + "><TagSet></TagSet></Tagging>"
		succeed(t, putObject(t.Context(), w.adaAt(t, gridtest.North), "key", ""))
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPut, w.urls[gridtest.North+"-s3"]+"/partly/key?tagging", strings.NewReader(document))
		succeed(t, err)
		w.sign(t, request, "UNSIGNED-PAYLOAD")
		response, err := w.webClient(t).Do(request)
		succeed(t, err)
		response.Body.Close()
		if response.StatusCode != want {
			t.Errorf("%d attributes got %s", attributes, response.Status)
		}
	}
}
