package auth

import (
	"cmp"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"time"
)

// signingKeyCount covers the current key and the next one. The next key is
// published in advance, so a depot that is cut off during a rotation already knows it.
const signingKeyCount = 2

var keyIDPattern = regexp.MustCompile(`^[0-9a-f]{16}$`)

type signingKey struct {
	id         string
	privateKey ed25519.PrivateKey
}

func newSigningKey(seed []byte) signingKey {
	privateKey := ed25519.NewKeyFromSeed(seed)
	return signingKey{id: computeKeyID(privateKey[ed25519.SeedSize:]), privateKey: privateKey}
}

func computeKeyID(publicKey []byte) string {
	digest := sha256.Sum256(publicKey)
	return hex.EncodeToString(digest[:8])
}

func generateSecret() []byte {
	secret := make([]byte, 32)
	_, _ = rand.Read(secret) // never fails
	return secret
}

// prepareSigningKeys discards retired and revoked private keys, generates their
// replacements and publishes the public keys. It requires writeMutex.
func (a *Authenticator) prepareSigningKeys() error {
	keys := slices.DeleteFunc(slices.Clone(a.signingKeys), func(key signingKey) bool {
		published, _ := a.replica.getKey(key.id)
		return published.Revoked || !published.RetiredAt.IsZero()
	})
	if len(keys) < signingKeyCount {
		for len(keys) < signingKeyCount {
			seed := make([]byte, ed25519.SeedSize)
			if _, err := io.ReadFull(cmp.Or(a.options.Random, rand.Reader), seed); err != nil {
				return fmt.Errorf("read Options.Random: %w", err)
			}
			keys = append(keys, newSigningKey(seed))
		}
		if err := a.saveSecrets(keys); err != nil {
			return err
		}
	}
	var batch recordBatch
	for index, key := range keys {
		if _, ok := a.replica.getKey(key.id); !ok {
			record := keyRecord{PublicKey: key.privateKey[ed25519.SeedSize:], Issuer: a.options.NodeName, CreatedAt: getCurrentSecond()}
			if index > 0 {
				record.Endorsement = keys[index-1].endorseKey(record)
			}
			addUpdate(&batch, versioned[keyRecord]{id: keyPrefix + key.id}, record)
		}
	}
	if err := a.replica.commit(&batch); err != nil {
		return err
	}
	a.publishedKeyID.Store(new(keys[0].id))
	if len(batch.edits) == 0 {
		return nil
	}
	return a.reconcileKeyCopy()
}

func getCurrentSecond() time.Time { return time.Now().UTC().Truncate(time.Second) }

// RotateKey retires this hub's signing key and returns the id of its successor.
// Tokens signed by the retired key stay valid until they expire.
func (a *Authenticator) RotateKey() (keyID string, err error) {
	unlock, err := a.beginManagement()
	if err != nil {
		return "", err
	}
	defer unlock()
	if err := a.prepareSigningKeys(); err != nil {
		return "", err
	}
	if err := a.updateKey(a.signingKeys[0].id, func(key *keyRecord) { key.RetiredAt = getCurrentSecond() }); err != nil {
		return "", err
	}
	return a.signingKeys[0].id, nil
}

// RevokeKey invalidates every token signed by a key of any hub. A hub that has lost records
// accepts any well-formed keyID, because depots may hold keys that it lacks. One that started
// empty cannot tell whether it has, so it signs that revocation too, but returns ErrNotFound.
func (a *Authenticator) RevokeKey(keyID string) error {
	unlock, err := a.beginManagement()
	if err != nil {
		return err
	}
	defer unlock()
	if err := a.updateLossTime(); err != nil {
		return err
	}
	err = a.updateKey(keyID, func(key *keyRecord) { key.Revoked = true })
	if !errors.Is(err, ErrNotFound) || a.lossTime.Load() == 0 || !keyIDPattern.MatchString(keyID) {
		return err
	}
	var batch recordBatch
	a.addSignedRevocation(&batch, keyPrefix+keyID, time.Now().UnixMilli())
	if commitError := a.replica.commit(&batch); commitError != nil || !a.isFirstCatchUp {
		return commitError
	}
	return fmt.Errorf("%w on this hub; check the id with `key list` on a depot, which revokes the key if it has it", err)
}

func (a *Authenticator) updateKey(keyID string, update func(*keyRecord)) error {
	key, err := readRecord[keyRecord](a.replica.handle.Load(), keyPrefix+keyID)
	if err != nil {
		return err
	}
	if !key.exists() {
		return fmt.Errorf("signing key %q: %w", keyID, ErrNotFound)
	}
	update(&key.value)
	var batch recordBatch
	addUpdate(&batch, key, key.value)
	if key.value.Revoked {
		a.addSignedRevocation(&batch, key.id, time.Now().UnixMilli())
	}
	if err := a.replica.commit(&batch); err != nil {
		return err
	}
	return errors.Join(a.prepareSigningKeys(), a.reconcileKeyCopy())
}

// KeyInfo describes a published signing key.
type KeyInfo struct {
	ID        string    `json:"id"`
	Issuer    string    `json:"issuer"`
	CreatedAt time.Time `json:"created_at"`
	// Status is "current" (this node signs with it), "active", "retired" or "revoked".
	Status string `json:"status"`
}

// ListKeys returns the published keys of all hubs, by id.
func (a *Authenticator) ListKeys() ([]KeyInfo, error) {
	a.writeMutex <- struct{}{}
	defer a.unlockWrites()
	keys := []KeyInfo{}
	err := listRecords(a.replica.handle.Load(), keyPrefix, func(id string, key keyRecord) {
		info := KeyInfo{ID: id, Issuer: key.Issuer, CreatedAt: key.CreatedAt, Status: "active"}
		switch {
		case key.Revoked, a.replica.signedRevocations.getCutoff(keyPrefix+id) > 0:
			info.Status = "revoked"
		case !key.RetiredAt.IsZero():
			info.Status = "retired"
		case len(a.signingKeys) > 0 && a.signingKeys[0].id == id:
			info.Status = "current"
		}
		keys = append(keys, info)
	})
	return keys, err
}
