// Package certificate creates the certificate authority and the server
// certificates of a private fleet.
package certificate

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"time"
)

const (
	authorityLifetime = 10 * 365 * 24 * time.Hour
	// serverLifetime is the longest validity that Apple's platforms accept from a private authority.
	serverLifetime = 824 * 24 * time.Hour
	// clockTolerance backdates certificates for clients whose clock is behind.
	clockTolerance = 24 * time.Hour
)

// Pair is a certificate and its private key.
type Pair struct{ CertificatePEM, KeyPEM []byte }

// Authority signs server certificates. Clients trust its CertificatePEM.
type Authority struct {
	Pair
	parsed tls.Certificate
}

// NewAuthority creates a self-signed authority with the given common name.
func NewAuthority(name string) (*Authority, error) {
	pair, err := createPair(&x509.Certificate{
		Subject:               pkix.Name{CommonName: name},
		KeyUsage:              x509.KeyUsageCertSign,
		IsCA:                  true,
		MaxPathLenZero:        true,
		BasicConstraintsValid: true,
	}, authorityLifetime, nil, nil)
	if err != nil {
		return nil, fmt.Errorf("create certificate authority %q: %w", name, err)
	}
	return LoadAuthority(pair)
}

// LoadAuthority parses the pair of an existing authority.
func LoadAuthority(pair Pair) (*Authority, error) {
	parsed, err := tls.X509KeyPair(pair.CertificatePEM, pair.KeyPEM)
	if err != nil {
		return nil, fmt.Errorf("load certificate authority: %w", err)
	}
	if !parsed.Leaf.IsCA {
		return nil, fmt.Errorf("load certificate authority: %q is not a CA certificate", parsed.Leaf.Subject)
	}
	return &Authority{Pair: pair, parsed: parsed}, nil
}

// Issue creates a server certificate for hosts, which are DNS names or IP addresses.
func (a *Authority) Issue(hosts []string) (Pair, error) { return a.issue(hosts, nil) }

// Renew returns a new certificate for hosts with the public key of previousPEM, so the server's private key stays valid.
func (a *Authority) Renew(hosts []string, previousPEM []byte) (certificatePEM []byte, _ error) {
	block, _ := pem.Decode(previousPEM)
	if block == nil {
		return nil, fmt.Errorf("renew certificate for %q: the previous one is not PEM", hosts)
	}
	previous, err := x509.ParseCertificate(block.Bytes)
	if err != nil {
		return nil, fmt.Errorf("renew certificate for %q: %w", hosts, err)
	}
	pair, err := a.issue(hosts, previous.PublicKey)
	return pair.CertificatePEM, err
}

func (a *Authority) issue(hosts []string, publicKey any) (Pair, error) {
	if len(hosts) == 0 {
		return Pair{}, errors.New("issue certificate: hosts is empty")
	}
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: hosts[0]},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
	}
	for _, host := range hosts {
		if address := net.ParseIP(host); address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	pair, err := createPair(template, serverLifetime, a, publicKey)
	if err != nil {
		return Pair{}, fmt.Errorf("issue certificate for %q: %w", hosts, err)
	}
	return pair, nil
}

// createPair signs template for publicKey or, if that is nil, for a new P-256 key. A nil issuer self-signs.
func createPair(template *x509.Certificate, lifetime time.Duration, issuer *Authority, publicKey any) (pair Pair, _ error) {
	var signer any
	if publicKey == nil {
		key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
		if err != nil {
			return Pair{}, err
		}
		keyDER, err := x509.MarshalPKCS8PrivateKey(key)
		if err != nil {
			return Pair{}, err
		}
		signer, publicKey, pair.KeyPEM = key, key.Public(), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER})
	}
	template.NotBefore = time.Now().Add(-clockTolerance)
	template.NotAfter = template.NotBefore.Add(lifetime)
	parent := template
	if issuer != nil {
		parent, signer = issuer.parsed.Leaf, issuer.parsed.PrivateKey
	}
	certificateDER, err := x509.CreateCertificate(rand.Reader, template, parent, publicKey, signer)
	if err != nil {
		return Pair{}, err
	}
	pair.CertificatePEM = pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificateDER})
	return pair, nil
}
