package cli

import (
	"errors"
	"io/fs"
	"path/filepath"

	"github.com/portmere/coppice/internal/config"
	"github.com/portmere/coppice/internal/privatefile"
)

// listHosts has the loopback names for scripts on the server's machine.
func (s fleetServer) listHosts() []string {
	return []string{s.getURL().Hostname(), "localhost", "127.0.0.1", "::1"}
}

// issueCertificate writes a new key and its certificate, which it also records in server.
func (f *fleetDirectory) issueCertificate(server *fleetServer) error {
	pair, err := f.authority.Issue(server.listHosts())
	if err != nil {
		return err
	}
	server.CertificatePEM = string(pair.CertificatePEM)
	if err := privatefile.Write(filepath.Join(f.path, server.Name, nodeKeyFile), pair.KeyPEM); err != nil {
		return err
	}
	return privatefile.Write(filepath.Join(f.path, server.Name, nodeCertificateFile), pair.CertificatePEM)
}

func (f *fleetDirectory) renewCertificates() error {
	for index := range f.Servers {
		if err := f.renewCertificate(&f.Servers[index]); err != nil {
			return err
		}
	}
	return f.writeManifest()
}

// renewCertificate keeps the server's key, unless an earlier release has written the manifest and the server's directory has been moved.
func (f *fleetDirectory) renewCertificate(server *fleetServer) error {
	path := filepath.Join(f.path, server.Name, nodeCertificateFile)
	switch previous, err := config.ReadTextFile(path); {
	case err == nil:
		server.CertificatePEM = string(previous)
	case !errors.Is(err, fs.ErrNotExist):
		return err
	case server.CertificatePEM == "":
		return f.issueCertificate(server)
	}
	renewed, err := f.authority.Renew(server.listHosts(), []byte(server.CertificatePEM))
	if err != nil {
		return err
	}
	server.CertificatePEM = string(renewed)
	return privatefile.Write(path, renewed)
}
