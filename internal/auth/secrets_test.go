package auth

import (
	"bytes"
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"github.com/portmere/coppice/test/require"
)

func TestDamagedSecretsAreReportedAndReplaced(t *testing.T) {
	for name, damageFile := range map[string]func(path string, content []byte) error{
		"flipped bit": func(path string, content []byte) error {
			content[len(content)/2] ^= 1
			return os.WriteFile(path, content, 0o600)
		},
		"truncated": func(path string, _ []byte) error { return os.Truncate(path, 50) },
		"missing":   func(path string, _ []byte) error { return os.Remove(path) },
	} {
		t.Run(name, func(t *testing.T) {
			hub := openAuthenticator(t, Options{Directory: t.TempDir()})
			token, options := issueToken(t, hub, "tablet-1"), hub.options
			hub.Close()
			require.NoError(t, CheckSecrets(options.Directory))
			path := filepath.Join(options.Directory, SecretsFileName)
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			require.NoError(t, damageFile(path, content))
			require.ErrorIs(t, CheckSecrets(options.Directory), ErrDamagedSecrets)

			requireValidToken(t, openAuthenticator(t, options), token)
			require.NoError(t, CheckSecrets(options.Directory))
			if options.Store.Damage() == nil {
				t.Error("Damage() = nil, expected an alarm")
			}
		})
	}
}

func TestNoFlippedBitYieldsOtherSecrets(t *testing.T) {
	directory := t.TempDir()
	openAuthenticator(t, Options{Directory: directory}).Close()
	expected, err := readSecrets(directory)
	require.NoError(t, err)
	content, err := os.ReadFile(filepath.Join(directory, SecretsFileName))
	require.NoError(t, err)
	for offset := range content {
		damaged := bytes.Clone(content)
		damaged[offset] ^= 1 << (offset % 8)
		require.NoError(t, os.WriteFile(filepath.Join(directory, SecretsFileName), damaged, 0o600))
		if actual, err := readSecrets(directory); err == nil && !reflect.DeepEqual(actual, expected) {
			t.Errorf("a flipped bit at offset %d changed the secrets without an error", offset)
		}
	}
}
