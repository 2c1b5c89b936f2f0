package config

import (
	"crypto/tls"
	"crypto/x509"
)

// LoadServerConfig returns the listener's TLS configuration, or nil for plain HTTP.
func (t *TLS) LoadServerConfig() (*tls.Config, error) {
	if t.Certificate == "" {
		return nil, nil
	}
	certificate, err := tls.LoadX509KeyPair(t.Certificate, t.Key)
	if err != nil {
		return nil, newError("tls.certificate, tls.key", "%v", err)
	}
	return &tls.Config{Certificates: []tls.Certificate{certificate}, MinVersion: tls.VersionTLS12}, nil
}

// LoadClientConfig returns the TLS configuration of outgoing connections. With a
// CA file it trusts only that file; otherwise it returns nil, for the system's authorities.
func (t *TLS) LoadClientConfig() (*tls.Config, error) {
	if t.CAFile == "" {
		return nil, nil
	}
	content, err := readTextFile(t.CAFile)
	if err != nil {
		return nil, newError("tls.ca_file", "%v", err)
	}
	authorities := x509.NewCertPool()
	if !authorities.AppendCertsFromPEM(content) {
		return nil, newError("tls.ca_file", "file %s holds no PEM certificate", t.CAFile)
	}
	return &tls.Config{RootCAs: authorities, MinVersion: tls.VersionTLS12}, nil
}
