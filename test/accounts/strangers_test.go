package accounts

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/rsa"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"encoding/json"
	"fmt"
	"io"
	"math/big"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/twinfs/twinfs/test/gridtest"
)

// nMadeUpCertificate needs nothing of the grid's. It claims to be a short-lived certificate, whose
// signer has an RSA key of the given size. Neither signature is good.
func nMadeUpCertificate(t *testing.T, keyBytes int) tls.Certificate {
	public, private, err := ed25519.GenerateKey(nil)
	succeed(t, err)
	make509 := func(role string, key any, extensions ...pkix.Extension) []byte {
		template := &x509.Certificate{
			Subject:  pkix.Name{OrganizationalUnit: []string{role}, CommonName: "stranger"},
			NotAfter: time.Now().Add(time.Hour), ExtraExtensions: extensions,
		}
		der, err := x509.CreateCertificate(rand.Reader, template, template, key, private)
		succeed(t, err)
		return der
	}
	modulus := new(big.Int).SetBytes(bytes.Repeat([]byte{0xf7}, keyBytes))
	terms, err := json.Marshal(map[string]any{"version": 1, "signer": make509("meta", &rsa.PublicKey{N: modulus, E: 1<<31 - 1})})
	succeed(t, err)
	der := make509("user", public, pkix.Extension{Id: asn1.ObjectIdentifier{2, 999, 7946, 1}, Value: terms})

	// Now it is to say that it was signed with RSA.
	var outer struct {
		Body      asn1.RawValue
		Algorithm asn1.RawValue
		Signature asn1.BitString
	}
	_, err = asn1.Unmarshal(der, &outer)
	succeed(t, err)
	withRSA, err := asn1.Marshal(pkix.AlgorithmIdentifier{Algorithm: asn1.ObjectIdentifier{1, 2, 840, 113549, 1, 1, 11}, Parameters: asn1.NullRawValue})
	succeed(t, err)
	outer.Body = asn1.RawValue{Tag: asn1.TagSequence, IsCompound: true, Bytes: bytes.Replace(outer.Body.Bytes, outer.Algorithm.FullBytes, withRSA, 1)}
	outer.Algorithm = asn1.RawValue{FullBytes: withRSA}
	outer.Signature = asn1.BitString{Bytes: bytes.Repeat([]byte{0x55}, keyBytes), BitLength: 8 * keyBytes}
	der, err = asn1.Marshal(outer)
	succeed(t, err)
	return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: private}
}

// nShow sends a certificate, which in TLS 1.3 is the last of a client's handshake.
func nShow(address string, certificate tls.Certificate) (*tls.Conn, error) {
	return tls.DialWithDialer(&net.Dialer{Timeout: 10 * time.Second}, "tcp", address, &tls.Config{
		InsecureSkipVerify:   true,
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &certificate, nil },
	})
}

// Someone with no credential must be turned away cheaply.
func TestN2AStrangersCertificateIsRefusedAtLittleCost(t *testing.T) {
	gridtest.Long(t)
	g := gridtest.Start(t, "--mounts=0", "--stores=2", "--rtt=1ms")
	for _, keyBytes := range []int{256, 100_000} {
		certificate := nMadeUpCertificate(t, keyBytes)
		for name, address := range map[string]string{"northgate-meta2": g.Config().Metas()[1].Address, "northgate-gateway": g.Config().Gateways[0].Address} {
			before := g.Metric(name, "process_cpu_seconds_total")
			c, err := nShow(address, certificate)
			if err == nil { // an early refusal will do too
				fmt.Fprint(c, "GET / HTTP/1.0\r\n\r\n")
				succeed(t, c.SetDeadline(time.Now().Add(10*time.Second)))
				_, _ = io.Copy(io.Discard, c)
				c.Close()
			}
			used := g.Metric(name, "process_cpu_seconds_total") - before
			t.Logf("%s, a key of %d bytes: %.2f s", name, keyBytes, used)
			if used > 1 {
				t.Errorf("one certificate of %d KiB from a stranger has so far taken %.1f s of %s's processors", len(certificate.Certificate[0])>>10, used, name)
			}
		}
	}
}

// A stranger connects 200 times to each metadata server, hangs up each time, and goes away.
func TestN2TheGridWorksOnceAStrangerHasLeft(t *testing.T) {
	gridtest.Long(t)
	t.Setenv("GOMAXPROCS", "2") // so that the nodes do not compete with one another, as they would not on their own machines
	for _, keyBytes := range []int{256, 100_000} {
		t.Run(fmt.Sprint("key=", keyBytes), func(t *testing.T) {
			g := gridtest.Start(t, "--mounts=0", "--stores=2", "--rtt=1ms")
			local := filepath.Join(t.TempDir(), "f")
			succeed(t, os.WriteFile(local, []byte("hello"), 0o644))
			g.Run("cp", local, "twinfs:/before")

			certificate, shown := nMadeUpCertificate(t, keyBytes), make(chan *tls.Conn)
			const times = 200
			for _, node := range g.Config().Metas() {
				for range times {
					go func() { c, _ := nShow(node.Address, certificate); shown <- c }()
				}
			}
			var open []*tls.Conn
			for range times * len(g.Config().Metas()) {
				if c := <-shown; c != nil {
					open = append(open, c)
				}
			}
			time.Sleep(3 * time.Second)
			for _, c := range open {
				c.NetConn().Close()
			}
			t.Logf("%d certificates of %d KiB were shown", len(open), len(certificate.Certificate[0])>>10)

			time.Sleep(15 * time.Second) // longer than any handshake may take
			if _, err := g.Try("cat", "/before"); err != nil {
				t.Errorf("15 s after the stranger left, a closed file cannot be read: %v", err)
			}
			if _, err := g.Try("cp", local, "twinfs:/after"); err != nil {
				t.Errorf("15 s after the stranger left, nothing can be saved: %v", err)
			}
			g.Kill(gridtest.North, gridtest.South)
		})
	}
}
