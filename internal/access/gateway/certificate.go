package gateway

import (
	"cmp"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"sync/atomic"
	"time"

	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/base/durable"
)

const (
	selfSignedLife = 5 * 365 * 24 * time.Hour
	rereadEvery    = time.Minute
)

// webCertificate is what the gateway shows to its clients. It follows its files, so
// that renewing it needs no restart.
type webCertificate struct {
	certPath, keyPath string
	pair              atomic.Pointer[tls.Certificate]
	readAt            atomic.Int64
}

// openWebCertificate makes a self-signed one if the operator has put none there.
func openWebCertificate(grid *config.Grid, gateway config.Gateway) (*webCertificate, error) {
	c := new(webCertificate)
	c.certPath, c.keyPath = grid.WebCertificate(gateway.Name)
	_, err := os.Stat(c.certPath)
	if errors.Is(err, fs.ErrNotExist) {
		host, _, _ := net.SplitHostPort(gateway.Address)
		err = c.selfSign(gateway.Name, host)
	}
	if err = cmp.Or(err, c.read()); err != nil {
		return nil, fmt.Errorf("the gateway's HTTPS certificate: %w; put one in %s, with its key in %s", err, c.certPath, c.keyPath)
	}
	return c, nil
}

func (c *webCertificate) read() error {
	c.readAt.Store(time.Now().UnixNano())
	pair, err := tls.LoadX509KeyPair(c.certPath, c.keyPath)
	if err == nil {
		c.pair.Store(&pair)
	}
	return err
}

func (c *webCertificate) current(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	if time.Since(time.Unix(0, c.readAt.Load())).Abs() > rereadEvery {
		c.read() // in mid-renewal the two files disagree, and the old pair serves on
	}
	return c.pair.Load(), nil
}

// selfSign uses ECDSA, since browsers do not accept the grid's Ed25519.
// Its subject is the gateway's name: OpenSSL can trust only one certificate for each subject.
func (c *webCertificate) selfSign(name, host string) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	template := &x509.Certificate{
		Subject:   pkix.Name{CommonName: name},
		NotBefore: time.Now().Add(-24 * time.Hour), NotAfter: time.Now().Add(selfSignedLife),
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
	}
	if ip := net.ParseIP(host); ip != nil {
		template.IPAddresses = []net.IP{ip}
	} else {
		template.DNSNames = []string{host}
	}
	certDER, certErr := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	keyDER, keyErr := x509.MarshalPKCS8PrivateKey(key)
	if err := cmp.Or(certErr, keyErr); err != nil {
		return err
	}
	if err := durable.WriteFile(c.keyPath, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER}), 0o600); err != nil {
		return err
	}
	return durable.WriteFile(c.certPath, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certDER}), 0o644)
}
