package server

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/spf13/pflag"

	"github.com/portmere/coppice/internal/config"
	"github.com/portmere/coppice/test/require"
)

func TestFingerprintBudgetReachesTheStore(t *testing.T) {
	path := filepath.Join(t.TempDir(), "node.toml")
	for value, expectedBytes := range map[string]int64{"0.25": 256 << 10, "16": 16 << 20, "0": -1} {
		require.NoError(t, os.WriteFile(path, []byte("[storage]\nfingerprint_mib = "+value), 0o600))
		for _, argument := range []string{"--config=" + path, "--fingerprint-mib=" + value} {
			flags := pflag.NewFlagSet("test", pflag.ContinueOnError)
			config.AddFlags(flags)
			require.NoError(t, flags.Parse([]string{argument}))
			settings, err := config.Load(flags, func(string) string { return "" })
			require.NoError(t, err)
			options, err := BuildNodeOptions(settings, nil, nil)
			if err != nil || options.Store.FingerprintBytes != expectedBytes {
				t.Errorf("%s with %s: FingerprintBytes = %d, %v, expected %d", argument, value, options.Store.FingerprintBytes, err, expectedBytes)
			}
		}
	}
}
