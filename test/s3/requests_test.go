package s3

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	sdk "github.com/aws/aws-sdk-go-v2/aws"
	sigv4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/twinfs/twinfs/test/gridtest"
)

// webClient trusts both S3 gateways.
func (w *world) webClient(t *testing.T) *http.Client {
	roots := x509.NewCertPool()
	for _, site := range []string{gridtest.North, gridtest.South} {
		text, err := os.ReadFile(w.certificate(site))
		succeed(t, err)
		roots.AppendCertsFromPEM(text)
	}
	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, MaxIdleConnsPerHost: 64}
	t.Cleanup(transport.CloseIdleConnections)
	return &http.Client{Transport: transport}
}

// adaAt is Ada's client of one site's gateway. It never repeats a request.
func (w *world) adaAt(t *testing.T, site string) *awss3.Client {
	return awss3.New(w.connect(t, w.keys["ada"]).Options(), func(o *awss3.Options) {
		o.BaseEndpoint, o.HTTPClient = new(w.urls[site+"-s3"]), w.webClient(t)
	})
}

var usualBucket = new("partly")

func putObject(ctx context.Context, s3 *awss3.Client, key, contents string) error {
	_, err := s3.PutObject(ctx, &awss3.PutObjectInput{Bucket: usualBucket, Key: &key, Body: strings.NewReader(contents)})
	return err
}

func deleteObject(ctx context.Context, s3 *awss3.Client, key string) error {
	_, err := s3.DeleteObject(ctx, &awss3.DeleteObjectInput{Bucket: usualBucket, Key: &key})
	return err
}

// startOf returns the start of an object, or its error's code in brackets.
func startOf(ctx context.Context, s3 *awss3.Client, key string) string {
	got, err := s3.GetObject(ctx, &awss3.GetObjectInput{Bucket: usualBucket, Key: &key})
	if err != nil {
		return "(" + codeOf(err) + ")"
	}
	defer got.Body.Close()
	start, _ := io.ReadAll(io.LimitReader(got.Body, 40))
	return string(start)
}

type codedError interface {
	error
	ErrorCode() string
}

func codeOf(err error) string {
	if refusal, ok := errors.AsType[codedError](err); ok {
		return refusal.ErrorCode()
	} else if err != nil {
		return err.Error()
	}
	return "OK"
}

func (w *world) adasCredentials() sdk.Credentials {
	return sdk.Credentials{AccessKeyID: w.keys["ada"].ID, SecretAccessKey: w.keys["ada"].Secret}
}

func (w *world) sign(t *testing.T, request *http.Request, payload string) {
	request.Header.Set("X-Amz-Content-Sha256", payload)
	succeed(t, sigv4.NewSigner().SignHTTP(t.Context(), w.adasCredentials(), request, payload, "s3", w.keys["ada"].Region, time.Now()))
}
