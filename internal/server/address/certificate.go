package address

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/portmere/coppice/internal/privatefile"
)

// certificateFileName holds the server's certificate in DER, because a command may know neither its authority nor one of its names.
const certificateFileName = "server-certificate"

// PublishCertificate announces the certificate of the listener, or nil for plain HTTP. After an error none is announced.
func (p *Publisher) PublishCertificate(certificate *tls.Certificate) (err error) {
	path := filepath.Join(p.Directory, certificateFileName)
	if certificate != nil {
		if stored, _ := os.ReadFile(path); bytes.Equal(stored, certificate.Certificate[0]) {
			return nil
		}
		if err = privatefile.Write(path, certificate.Certificate[0]); err == nil {
			return nil
		}
	}
	if removeError := os.Remove(path); !errors.Is(removeError, os.ErrNotExist) {
		return errors.Join(err, removeError)
	}
	return err
}

// BuildTLSConfig returns a configuration that accepts only the certificate which the server of directory has published, or nil if there is none.
func BuildTLSConfig(directory string) *tls.Config {
	path := filepath.Join(directory, certificateFileName)
	if _, err := os.Stat(path); err != nil {
		return nil
	}
	return &tls.Config{
		MinVersion:         tls.VersionTLS12,
		InsecureSkipVerify: true, //nolint:gosec // VerifyConnection requires the exact certificate.
		VerifyConnection: func(state tls.ConnectionState) error {
			// The server can reload its certificate while a command runs.
			published, err := os.ReadFile(path)
			if err == nil && !bytes.Equal(state.PeerCertificates[0].Raw, published) {
				err = fmt.Errorf("the server's certificate differs from %s", path)
			}
			return err
		},
	}
}
