package config

import (
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"

	"github.com/portmere/coppice/internal/certificate"
	"github.com/portmere/coppice/test/require"
)

func TestReadSecretFileTakesOneLine(t *testing.T) {
	path := filepath.Join(t.TempDir(), "secret")
	for content, expected := range map[string]string{"a b": "a b", "a b\n  \n": "a b", "\ufeff\r\na b\r\n\t\r\n": "a b", "a b\r": "a b", "a\nb\n": "", " \n": ""} {
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		if secret, err := ReadSecretFile("password_file", path); secret != expected || (err == nil) != (expected != "") {
			t.Errorf("ReadSecretFile(%q) = %q, %v, expected %q", content, secret, err, expected)
		}
	}
}

func TestCertificateFilesMayHaveAByteOrderMark(t *testing.T) {
	authority, err := certificate.NewAuthority("fleet")
	require.NoError(t, err)
	files := TLS{Certificate: filepath.Join(t.TempDir(), "certificate.pem"), Key: filepath.Join(t.TempDir(), "key.pem")}
	for _, textEncoding := range []encoding.Encoding{unicode.UTF8BOM, unicode.UTF16(unicode.LittleEndian, unicode.UseBOM)} {
		for path, content := range map[string][]byte{files.Certificate: authority.CertificatePEM, files.Key: authority.KeyPEM} {
			encoded, err := textEncoding.NewEncoder().Bytes(content)
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(path, encoded, 0o600))
		}
		_, err = files.LoadCertificate()
		require.NoError(t, err)
	}
}
