package config

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"slices"
	"time"
)

// LoadCertificate returns the listener's certificate, or nil for plain HTTP.
func (t *TLS) LoadCertificate() (*tls.Certificate, error) {
	if t.Certificate == "" {
		return nil, nil
	}
	certificatePEM, err := ReadTextFile(t.Certificate)
	if err != nil {
		return nil, newError("tls.certificate", "%v", err)
	}
	keyPEM, err := ReadTextFile(t.Key)
	if err != nil {
		return nil, newError("tls.key", "%v", err)
	}
	certificate, err := tls.X509KeyPair(certificatePEM, keyPEM)
	if err != nil {
		return nil, newError("tls.certificate, tls.key", "%v", err)
	}
	return &certificate, nil
}

// Authorities are the certificates that outgoing connections trust. None selects the system's.
type Authorities []*x509.Certificate

// LoadAuthorities reads the CA file, if there is one. Like CertPool.AppendCertsFromPEM, it skips
// blocks that are not certificates.
func (t *TLS) LoadAuthorities() (Authorities, error) { return loadAuthorities("tls.ca_file", t.CAFile) }

func loadAuthorities(key, path string) (Authorities, error) {
	if path == "" {
		return nil, nil
	}
	content, err := ReadTextFile(path)
	if err != nil {
		return nil, newError(key, "%v", err)
	}
	var authorities Authorities
	for block, rest := pem.Decode(content); block != nil; block, rest = pem.Decode(rest) {
		if certificate, err := x509.ParseCertificate(block.Bytes); err == nil {
			authorities = append(authorities, certificate)
		}
	}
	if len(authorities) == 0 {
		return nil, newError(key, "file %s holds no PEM certificate", path)
	}
	return authorities, nil
}

// GetEarliestExpiry requires at least one authority.
func (a Authorities) GetEarliestExpiry() time.Time {
	return slices.MinFunc(a, func(first, second *x509.Certificate) int { return first.NotAfter.Compare(second.NotAfter) }).NotAfter
}

// BuildClientConfig returns a configuration that trusts only a, or nil if a is empty.
func (a Authorities) BuildClientConfig() *tls.Config {
	if len(a) == 0 {
		return nil
	}
	pool := x509.NewCertPool()
	for _, certificate := range a {
		pool.AddCert(certificate)
	}
	return &tls.Config{RootCAs: pool, MinVersion: tls.VersionTLS12}
}

// LoadClientConfig returns the TLS configuration of outgoing connections.
func (t *TLS) LoadClientConfig() (*tls.Config, error) {
	authorities, err := t.LoadAuthorities()
	return authorities.BuildClientConfig(), err
}
