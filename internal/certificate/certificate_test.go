package certificate

import (
	"crypto/tls"
	"crypto/x509"
	"testing"
)

func TestIssuedCertificateVerifiesOnlyForItsHosts(t *testing.T) {
	authority, err := NewAuthority("test fleet")
	if err != nil {
		t.Fatal(err)
	}
	pair, err := authority.Issue([]string{"hub-1.example.com", "127.0.0.1"})
	if err != nil {
		t.Fatal(err)
	}
	parsed, err := tls.X509KeyPair(pair.CertificatePEM, pair.KeyPEM)
	if err != nil {
		t.Fatal(err)
	}
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(authority.CertificatePEM)
	for host, expected := range map[string]bool{"hub-1.example.com": true, "127.0.0.1": true, "hub-2.example.com": false} {
		if _, err := parsed.Leaf.Verify(x509.VerifyOptions{Roots: roots, DNSName: host}); (err == nil) != expected {
			t.Errorf("Verify(%q) = %v, expected valid = %t", host, err, expected)
		}
	}
	if _, err := LoadAuthority(pair); err == nil {
		t.Error("LoadAuthority() accepted a server certificate")
	}
}
