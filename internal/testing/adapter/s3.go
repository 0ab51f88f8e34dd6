package adapter

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/xml"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	sigv4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
)

// DialS3 returns the client for the bucket at a URL. It takes an access key, and the file of the
// gateway's certificate. It never sends a request twice. The caller closes the client's Gateway.
func DialS3(name, site, url, keyID, secret, certificateFile string) (*Client, error) {
	certificate, err := os.ReadFile(certificateFile)
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(certificate)
	g := newGateway(url, &tls.Config{RootCAs: roots})
	signer := sigv4.NewSigner(func(o *sigv4.SignerOptions) { o.DisableURIPathEscaping = true })
	g.sign = func(r *http.Request) error {
		const unsigned = "UNSIGNED-PAYLOAD"
		r.Header.Set("X-Amz-Content-Sha256", unsigned)
		return signer.SignHTTP(context.Background(), aws.Credentials{AccessKeyID: keyID, SecretAccessKey: secret}, r, unsigned, "s3", "us-east-1", time.Now())
	}
	return &Client{Name: name, Site: site, Kind: KindGateway, Objects: bucket{g}, Gateway: g}, nil
}

// bucket has what S3 spells otherwise than WebDAV does.
type bucket struct{ *Gateway }

func (b bucket) Mkdir(name string) error  { return b.change("PUT", name+"/", nil, nil) }
func (b bucket) Rmdir(name string) error  { return b.Remove(name + "/") }
func (b bucket) Rename(_, _ string) error { return fmt.Errorf("%w: S3 cannot rename", syscall.ENOTSUP) }

const partSize = 5 << 20

// Put makes a multipart upload of a large file, and of about one in three of the rest.
func (b bucket) Put(name string, data []byte, exclusive bool) error {
	if exclusive || len(data) <= partSize && len(data)%3 != 1 {
		return b.Gateway.Put(name, data, exclusive)
	}
	var begun struct{ UploadId string }
	a, err := b.do("POST", name+"?uploads", nil, nil)
	if err != nil {
		return err
	} else if err := xml.Unmarshal(a.Data, &begun); err != nil {
		return err
	}
	upload := name + "?uploadId=" + begun.UploadId
	parts := slices.Collect(slices.Chunk(data, partSize))
	listed := make([]string, len(parts))
	for i, part := range slices.Backward(parts) { // so that the join has to reorder them
		if a, err = b.do("PUT", fmt.Sprint(upload, "&partNumber=", i+1), part, nil); err != nil {
			return err
		}
		listed[i] = fmt.Sprintf("<Part><PartNumber>%d</PartNumber><ETag>%s</ETag></Part>", i+1, a.ETag)
	}
	var list bytes.Buffer
	fmt.Fprintf(&list, `<CompleteMultipartUpload xmlns="http://s3.amazonaws.com/doc/2006-03-01/">%s</CompleteMultipartUpload>`, strings.Join(listed, ""))
	return b.change("POST", upload, list.Bytes(), nil)
}
