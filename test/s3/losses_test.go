package s3

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"testing"
	"time"

	sigv4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/twinfs/twinfs/test/gridtest"
)

// The HTTPS gateway refuses a destination that is its source, "even through a symbolic link".
func TestH2AMoveBetweenTwoNamesOfOneDirectoryLosesNothing(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	gridtest.Need(t, aws)
	w := newWorld(t)
	ctx, s3, ada := t.Context(), w.adaAt(t, gridtest.North), w.ClientOf("ada", gridtest.North)
	succeed(t, putObject(ctx, s3, "run7/result", "a week's work"))
	succeed(t, putObject(ctx, s3, "control/other", "moved as usual"))
	succeed(t, ada.Symlink(ctx, "run7", "/ada/partly/latest"))
	for _, from := range []string{"control", "latest"} {
		// It may fail, so long as the file stays.
		w.run(t, nil, "sh", "-c", `"$@" || true`, "sh", aws, "--endpoint-url", w.urls[gridtest.North+"-s3"], "--ca-bundle", w.certificate(gridtest.North),
			"s3", "mv", "--recursive", "s3://partly/"+from+"/", "s3://partly/run7/")
		if from == "control" && startOf(ctx, s3, "run7/other") != "moved as usual" {
			t.Fatal("an ordinary move failed")
		}
	}
	if got := startOf(ctx, s3, "run7/result"); got != "a week's work" {
		t.Errorf("after aws s3 mv from latest/ to run7/, run7/result is %s and latest/result is %s", got, startOf(ctx, s3, "latest/result"))
	}
}

// The gateway never learns that a client has hung up, so a request that waits for its turn is carried out however late.
func TestH1ARequestWhoseClientHasGoneUndoesNoLaterSave(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	w := newWorld(t)
	ctx, north, south, web := t.Context(), w.adaAt(t, gridtest.North), w.adaAt(t, gridtest.South), w.webClient(t)
	succeed(t, putObject(ctx, north, "deleted", "first"))

	// Ada's job has as many slow uploads under way as a user may have at work.
	const atWork = 128
	var uploads sync.WaitGroup
	var bodies []*io.PipeWriter
	for i := range atWork {
		body, sender := io.Pipe()
		bodies = append(bodies, sender)
		request, err := http.NewRequestWithContext(ctx, "PUT", fmt.Sprint(w.urls[gridtest.North+"-s3"], "/partly/slow", i), body)
		succeed(t, err)
		request.ContentLength = 256 << 10
		w.sign(t, request, "UNSIGNED-PAYLOAD")
		uploads.Go(func() {
			if response, err := web.Do(request); err == nil {
				response.Body.Close()
			}
		})
		_, err = sender.Write(make([]byte, 128<<10))
		succeed(t, err)
	}
	time.Sleep(2 * time.Second)

	brief, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	var abandoned sync.WaitGroup
	var failures [2]error
	abandoned.Go(func() { failures[0] = putObject(brief, north, "replaced", "first") })
	abandoned.Go(func() { failures[1] = deleteObject(brief, north, "deleted") })
	abandoned.Wait()
	if failures[0] == nil || failures[1] == nil {
		t.Fatalf("the requests did not have to wait: %v", failures)
	}

	// Their connections are closed. Well after that, she saves both keys at the other site.
	time.Sleep(15 * time.Second)
	for _, key := range []string{"replaced", "deleted", "control"} {
		succeed(t, putObject(ctx, south, key, "second"))
	}
	for _, sender := range bodies {
		sender.Write(make([]byte, 128<<10))
		sender.Close()
	}
	uploads.Wait()
	time.Sleep(2 * time.Second)
	for _, key := range []string{"replaced", "deleted", "control"} {
		if got := startOf(ctx, south, key); got != "second" {
			t.Errorf("%s was saved as \"second\" 15 s after an earlier request's client had hung up, and is now %q", key, got)
		}
	}
}

// Here the request waits in the socket of a gateway that is frozen, as on a machine that swaps or is being migrated.
func TestH1AFrozenGatewayUndoesNoSaveMadeAtTheOther(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	w := newWorld(t)
	ctx, south := t.Context(), w.adaAt(t, gridtest.South)
	requests := map[string]func(context.Context, *awss3.Client) error{
		"replaced": func(ctx context.Context, s3 *awss3.Client) error { return putObject(ctx, s3, "replaced", "first") },
		"deleted":  func(ctx context.Context, s3 *awss3.Client) error { return deleteObject(ctx, s3, "deleted") },
	}
	connected := map[string]*awss3.Client{}
	for key := range requests {
		connected[key] = w.adaAt(t, gridtest.North)
		succeed(t, putObject(ctx, connected[key], key, "old"))
	}
	w.Pause(gridtest.North + "-s3")
	for key, request := range requests {
		brief, cancel := context.WithTimeout(ctx, time.Second)
		if request(brief, connected[key]) == nil {
			t.Fatal("a frozen gateway answered")
		}
		cancel()
		succeed(t, request(ctx, south)) // the client tries the other site, as it is told to
	}
	time.Sleep(10 * time.Second)
	for _, key := range []string{"replaced", "deleted", "control"} {
		succeed(t, putObject(ctx, south, key, "second"))
	}
	w.Resume(gridtest.North + "-s3")
	time.Sleep(5 * time.Second)
	for _, key := range []string{"replaced", "deleted", "control"} {
		if got := startOf(ctx, south, key); got != "second" {
			t.Errorf("%s was saved as \"second\" 10 s after an earlier request's client had hung up, and is now %q", key, got)
		}
	}
}

// When they presign, Amazon's libraries move x-amz- headers into the query. Go's does so with the offset
// of an append, and JavaScript's with the source of a copy. Each must be carried out or refused.
func TestH6APresignedPutIsHeldToItsParameters(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	w := newWorld(t)
	ctx, s3, web := t.Context(), w.adaAt(t, gridtest.North), w.webClient(t)
	succeed(t, putObject(ctx, s3, "source", "the source"))
	withQuery := func(key, name, value string) string {
		query := url.Values{"X-Amz-Expires": {"60"}, name: {value}}
		request, err := http.NewRequest("PUT", w.urls[gridtest.North+"-s3"]+"/partly/"+key+"?"+query.Encode(), nil)
		succeed(t, err)
		link, _, err := sigv4.NewSigner().PresignHTTP(ctx, w.adasCredentials(), request, "UNSIGNED-PAYLOAD", "s3", w.keys["ada"].Region, time.Now())
		succeed(t, err)
		return link
	}
	appending, err := awss3.NewPresignClient(s3).PresignPutObject(ctx, &awss3.PutObjectInput{Bucket: usualBucket, Key: new("append"), WriteOffsetBytes: new(int64(3))})
	succeed(t, err)
	for _, c := range []struct{ key, link, body, ifDone string }{
		{"control", withQuery("control", "x-id", "PutObject"), "new", "new"},
		{"append", appending.URL, ", and more", "old, and more"},
		{"copy", withQuery("copy", "x-amz-copy-source", "partly/source"), "", "the source"},
	} {
		succeed(t, putObject(ctx, s3, c.key, "old"))
		request, err := http.NewRequestWithContext(ctx, "PUT", c.link, strings.NewReader(c.body))
		succeed(t, err)
		response, err := web.Do(request)
		succeed(t, err)
		response.Body.Close()
		want := "old"
		if response.StatusCode == http.StatusOK || c.key == "control" {
			want = c.ifDone
		}
		if got := startOf(ctx, s3, c.key); got != want {
			t.Errorf("%s: the answer was %s, and the object is %q, not %q", c.key, response.Status, got, want)
		}
	}
}

// Each chunk's signature is checked only when the next chunk's header is read, and a trailer's checksum only with the last.
func TestH7SignedChunksAreNotSavedUnchecked(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	w := newWorld(t)
	ctx, s3, web := t.Context(), w.adaAt(t, gridtest.North), w.webClient(t)
	forged := ";chunk-signature=" + strings.Repeat("0", 64) + "\r\n"
	for key, c := range map[string]struct{ payload, end string }{
		"control":     {"STREAMING-AWS4-HMAC-SHA256-PAYLOAD", "\r\n0" + forged + "\r\n"},
		"no-end":      {"STREAMING-AWS4-HMAC-SHA256-PAYLOAD", ""},
		"no-checksum": {"STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER", ""},
	} {
		succeed(t, putObject(ctx, s3, key, "old"))
		request, err := http.NewRequestWithContext(ctx, "PUT", w.urls[gridtest.North+"-s3"]+"/partly/"+key, strings.NewReader("6"+forged+"forged"+c.end))
		succeed(t, err)
		request.Header.Set("Content-Encoding", "aws-chunked")
		request.Header.Set("X-Amz-Decoded-Content-Length", "6")
		if strings.HasSuffix(c.payload, "TRAILER") {
			request.Header.Set("X-Amz-Trailer", "x-amz-checksum-sha256")
		}
		w.sign(t, request, c.payload)
		response, err := web.Do(request)
		succeed(t, err)
		response.Body.Close()
		if got := startOf(ctx, s3, key); got != "old" {
			t.Errorf("%s: a body whose signature is all zeros got %s, and the object is %q", key, response.Status, got)
		}
	}
}

func TestH7ChunksThatAreWellSignedAreSaved(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	w := newWorld(t)
	ctx, s3, web := t.Context(), w.adaAt(t, gridtest.North), w.webClient(t)
	for _, chunks := range [][]string{{""}, {"short", ""}, {strings.Repeat("a", 64<<10), strings.Repeat("b", 300<<10), "c", ""}} {
		whole, length := strings.Join(chunks, ""), 0
		const frame = "%x;chunk-signature=%x\r\n%s\r\n"
		for _, chunk := range chunks {
			length += len(fmt.Sprintf(frame, len(chunk), make([]byte, 32), chunk))
		}
		var body bytes.Buffer
		request, err := http.NewRequestWithContext(ctx, "PUT", w.urls[gridtest.North+"-s3"]+"/partly/signed", io.NopCloser(&body))
		succeed(t, err)
		request.ContentLength = int64(length)
		request.Header.Set("Content-Encoding", "aws-chunked")
		request.Header.Set("X-Amz-Decoded-Content-Length", fmt.Sprint(len(whole)))
		w.sign(t, request, "STREAMING-AWS4-HMAC-SHA256-PAYLOAD")
		seed, seedErr := sigv4.GetSignedRequestSignature(request)
		signedAt, err := time.Parse("20060102T150405Z", request.Header.Get("X-Amz-Date"))
		succeed(t, errors.Join(seedErr, err))
		signer := sigv4.NewStreamSigner(w.adasCredentials(), "s3", w.keys["ada"].Region, seed)
		for _, chunk := range chunks {
			signature, err := signer.GetSignature(ctx, nil, []byte(chunk), signedAt)
			succeed(t, err)
			fmt.Fprintf(&body, frame, len(chunk), signature, chunk)
		}
		response, err := web.Do(request)
		succeed(t, err)
		response.Body.Close()
		if got := startOf(ctx, s3, "signed"); response.StatusCode != http.StatusOK || got != whole[:min(len(whole), 40)] {
			t.Errorf("%d bytes in signed chunks got %s, and the object is %q", len(whole), response.Status, got)
		}
	}
}
