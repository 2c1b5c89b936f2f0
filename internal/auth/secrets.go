package auth

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/go-json-experiment/json"

	"github.com/portmere/coppice/internal/privatefile"
	"github.com/portmere/coppice/internal/store"
)

// SecretsFileName is the file in Options.Directory that holds the private keys.
// It is outside the store, so neither replication nor a backup copies it.
const SecretsFileName = "auth-secrets.json"

// SecretsMarkerName is an empty file that tells a lost SecretsFileName from that of a new or restored directory.
const SecretsMarkerName = "auth-secrets.marker"

// ErrDamagedSecrets reports a lost secrets file. The node then generates new keys; issued tokens stay valid.
var ErrDamagedSecrets = errors.New(SecretsFileName + " is missing or fails its checksum")

type secretsFile struct {
	SessionSecret []byte   `json:"session_secret"`
	SigningSeeds  [][]byte `json:"signing_seeds"`
	// Checksum is absent in disk format 1.
	Checksum []byte `json:"checksum,omitzero"`
}

func (f *secretsFile) computeChecksum() []byte {
	digest := sha256.Sum256(slices.Concat([]byte(SecretsFileName), f.SessionSecret, slices.Concat(f.SigningSeeds...)))
	return digest[:9]
}

// readSecrets returns nil and no error for a directory that has never had secrets.
func readSecrets(directory string) (*secretsFile, error) {
	data, err := os.ReadFile(filepath.Join(directory, SecretsFileName))
	if errors.Is(err, fs.ErrNotExist) {
		if _, err = os.Stat(filepath.Join(directory, SecretsMarkerName)); errors.Is(err, fs.ErrNotExist) {
			return nil, nil
		} else if err == nil {
			return nil, ErrDamagedSecrets
		}
	}
	if err != nil {
		return nil, fmt.Errorf("read secrets: %w", err)
	}
	var secrets secretsFile
	hasWrongSize := func(secret []byte) bool { return len(secret) != ed25519.SeedSize }
	// The decoder's error is omitted because it can quote the file.
	if json.Unmarshal(data, &secrets, json.RejectUnknownMembers(true)) != nil || hasWrongSize(secrets.SessionSecret) ||
		slices.ContainsFunc(secrets.SigningSeeds, hasWrongSize) || secrets.Checksum != nil && !bytes.Equal(secrets.Checksum, secrets.computeChecksum()) {
		return nil, ErrDamagedSecrets
	}
	return &secrets, nil
}

// CheckSecrets returns ErrDamagedSecrets if the next start of a node in directory would replace its secrets.
func CheckSecrets(directory string) error {
	_, err := readSecrets(directory)
	return err
}

// RepairSecrets raises the alarm of s if the secrets in directory are damaged, and defers them.
func RepairSecrets(s *store.Store, directory string) error {
	if err := CheckSecrets(directory); !errors.Is(err, ErrDamagedSecrets) {
		return err
	}
	s.RecordDamage(store.DamageEvent{Problem: ErrDamagedSecrets.Error() + "; new keys replace it, and issued tokens stay valid", IsLossless: true})
	path := filepath.Join(directory, SecretsFileName)
	if err := os.Rename(path, path+".damaged"); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return os.RemoveAll(filepath.Join(directory, SecretsMarkerName))
}

// getSecretsPath returns "" if the secrets are not persistent. A tablet has no
// signing key and no replicated users, so it saves the write.
func (a *Authenticator) getSecretsPath() string {
	if a.options.Directory == "" || a.options.Role == RoleTablet {
		return ""
	}
	return filepath.Join(a.options.Directory, SecretsFileName)
}

func (a *Authenticator) loadSecrets() (err error) {
	var secrets *secretsFile
	if a.getSecretsPath() != "" {
		if err = RepairSecrets(a.options.Store, a.options.Directory); err == nil {
			secrets, err = readSecrets(a.options.Directory)
		}
	}
	if err != nil {
		return err
	}
	if secrets == nil {
		a.sessionSecret = generateSecret()
		return a.saveSecrets(nil)
	}
	a.sessionSecret = secrets.SessionSecret
	for _, seed := range secrets.SigningSeeds {
		a.signingKeys = append(a.signingKeys, newSigningKey(seed))
	}
	if secrets.Checksum == nil {
		_ = a.saveSecrets(a.signingKeys) // A node on a full disk must start, and the next start tries again.
	}
	return nil
}

// saveSecrets makes keys the node's signing keys, durably.
func (a *Authenticator) saveSecrets(keys []signingKey) error {
	if path := a.getSecretsPath(); path != "" {
		secrets := secretsFile{SessionSecret: a.sessionSecret}
		for _, key := range keys {
			secrets.SigningSeeds = append(secrets.SigningSeeds, key.privateKey.Seed())
		}
		secrets.Checksum = secrets.computeChecksum()
		data, err := json.Marshal(secrets)
		if err != nil {
			return err
		}
		if err := privatefile.Write(path, data); err != nil {
			return err
		}
		if err := privatefile.Write(filepath.Join(a.options.Directory, SecretsMarkerName), nil); err != nil {
			return err
		}
	}
	a.signingKeys = keys
	return nil
}
