package auth

import (
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/portmere/coppice/internal/privatefile"
)

// IdentityFileName is the file in Options.Directory that holds a hub's identity key. Like SecretsFileName, no backup copies it.
const IdentityFileName = "identity.pem"

// listIdentityPaths returns the copies of the identity key, in order of precedence. A detached store is no
// part of the fleet, so it must not sign as the hub whose configuration it uses.
func (a *Authenticator) listIdentityPaths() (paths []string) {
	if a.options.IdentityPath != "" && !a.options.Store.IsDetached() {
		paths = append(paths, a.options.IdentityPath)
	}
	if a.options.Directory != "" {
		paths = append(paths, filepath.Join(a.options.Directory, IdentityFileName))
	}
	return paths
}

// loadIdentity selects the first identity key that is not revoked, or generates one, and writes it to every
// path that lacks it. One copy is enough, because a configuration directory may be read-only. It requires writeMutex.
func (a *Authenticator) loadIdentity() error {
	isUsable := func(key signingKey) bool {
		published, _ := a.replica.getKey(key.id)
		return key.id != "" && !published.Revoked
	}
	if current := a.replica.identity.Load(); current != nil && isUsable(*current) {
		return nil
	}
	paths := a.listIdentityPaths()
	var candidates []signingKey
	failures := make([]error, len(paths))
	for index, path := range paths {
		stored, err := readIdentityFile(path)
		candidates, failures[index] = append(candidates, stored), err
	}
	if a.options.IdentitySeed != nil {
		candidates = append(candidates, newSigningKey(a.options.IdentitySeed))
	}
	candidates = append(candidates, newSigningKey(generateSecret()))
	identity := candidates[slices.IndexFunc(candidates, isUsable)]
	for index, path := range paths {
		if failures[index] == nil && candidates[index].id != identity.id {
			failures[index] = writeIdentityFile(path, identity)
		}
	}
	if err := errors.Join(failures...); err != nil && !slices.Contains(failures, nil) {
		return fmt.Errorf("store the identity key: %w", err)
	} else if err != nil {
		a.options.Logger.Warn("the hub's identity key is in only one of its files; copy it to the other", "files", paths, "error", err)
	}
	a.replica.identity.Store(&identity)
	a.isOwnPinCurrent = false
	return nil
}

// DeriveIdentitySecret returns a secret for purpose that lasts as long as the hub's identity key, or nil if the node has none.
func (a *Authenticator) DeriveIdentitySecret(purpose string) []byte {
	identity := a.replica.identity.Load()
	if identity == nil {
		return nil
	}
	mac := hmac.New(sha256.New, identity.privateKey.Seed())
	mac.Write([]byte(purpose))
	return mac.Sum(nil)
}

// readIdentityFile returns the zero key if the file is missing or holds no Ed25519 key.
func readIdentityFile(path string) (signingKey, error) {
	data, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return signingKey{}, err
	}
	if block, _ := pem.Decode(data); block != nil {
		parsed, _ := x509.ParsePKCS8PrivateKey(block.Bytes)
		if privateKey, isValid := parsed.(ed25519.PrivateKey); isValid {
			return newSigningKey(privateKey.Seed()), nil
		}
	}
	return signingKey{}, nil
}

func writeIdentityFile(path string, identity signingKey) error {
	encoded, err := x509.MarshalPKCS8PrivateKey(identity.privateKey)
	if err != nil {
		return err
	}
	return privatefile.Write(path, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encoded}))
}
