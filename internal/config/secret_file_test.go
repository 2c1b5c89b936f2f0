package config

import (
	"path/filepath"
	"strings"
	"testing"
)

func TestErrorOmitsATokenInPlaceOfItsFile(t *testing.T) {
	const token = "eyJhbGciOiJFZERTQSJ9.e30.c2VjcmV0"
	for _, path := range []string{token, filepath.Join(t.TempDir(), token)} {
		if _, err := ReadTokenFile("link.token_file", path); err == nil || strings.Contains(err.Error(), token) {
			t.Errorf("error = %v, expected one without the token", err)
		}
	}
}
