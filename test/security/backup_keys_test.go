package security_test

import (
	"bytes"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/base64"
	"encoding/hex"
	"encoding/pem"
	"os"
	"path/filepath"
	"testing"

	"github.com/klauspost/compress/zstd"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/internal/cluster"
	"github.com/portmere/coppice/test/require"
)

func TestBackupOmitsTheIdentityKey(t *testing.T) {
	t.Parallel()
	const documentID = "order-in-the-backup"
	f := startSecuredFleet(t)
	f.waitForLeaves(f.depot, documentID, f.putDocument(f.hub1, documentID, "", "open", "crew-1"))
	identity, err := os.ReadFile(filepath.Join(f.hub1.Config.Data, auth.IdentityFileName))
	require.NoError(t, err)
	block, _ := pem.Decode(identity)
	key, err := x509.ParsePKCS8PrivateKey(block.Bytes)
	require.NoError(t, err)
	seed := key.(ed25519.PrivateKey).Seed()
	encodings := []string{
		string(seed), hex.EncodeToString(seed), base64.RawStdEncoding.EncodeToString(seed), base64.RawURLEncoding.EncodeToString(seed),
		base64.StdEncoding.EncodeToString(block.Bytes),
	}
	decoder, err := zstd.NewReader(nil)
	require.NoError(t, err)
	defer decoder.Close()
	for _, n := range []*cluster.Node{f.hub1, f.depot} {
		_, compressed, _ := bytes.Cut([]byte(readResponse(t, n.Client(), "GET", "/_backup", "")), []byte("\n"))
		content, err := decoder.DecodeAll(compressed, nil)
		require.NoError(t, err)
		if !bytes.Contains(content, []byte(documentID)) {
			t.Fatalf("the backup of %s lacks the text %q, so it cannot be searched", n.Name, documentID)
		}
		for index, encoded := range encodings {
			if bytes.Contains(content, []byte(encoded)) {
				t.Errorf("the backup of %s contains encoding %d of the identity key", n.Name, index)
			}
		}
	}
}
