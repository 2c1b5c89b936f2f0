package server

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/portmere/coppice/internal/config"
	"github.com/portmere/coppice/test/require"
)

func TestRenewedTokenIsUsedUntilTheCredentialIsReplaced(t *testing.T) {
	buildToken := func(enrolledAt int, lifetime time.Duration) string {
		claims := jwt.MapClaims{"sub": "hub-2", "enrolled_at_ms": enrolledAt, "iat": 1, "exp": int(lifetime.Seconds())}
		token, err := jwt.NewWithClaims(jwt.SigningMethodHS256, claims).SignedString([]byte("key"))
		require.NoError(t, err)
		return token
	}
	settings, path := config.Default(), filepath.Join(t.TempDir(), "token")
	settings.Links = []config.Link{{Database: "orders", Peers: []string{"https://hub-1"}, TokenFile: path}}
	original, renewed, replacement := buildToken(1, time.Hour), buildToken(1, 2*time.Hour), buildToken(2, time.Hour)
	for index, step := range []struct{ configured, expected string }{{original, original}, {original, renewed}, {replacement, replacement}} {
		require.NoError(t, os.WriteFile(path, []byte(step.configured+"\n"), 0o600))
		options, err := BuildNodeOptions(settings, nil, nil)
		require.NoError(t, err)
		if options.Links[0].Token != step.expected {
			t.Errorf("start %d uses the token %q, expected %q", index, options.Links[0].Token, step.expected)
		}
		require.NoError(t, options.SaveToken("orders", renewed))
	}
}
