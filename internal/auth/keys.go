package auth

import (
	"cmp"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"time"

	"github.com/portmere/coppice/internal/auth/statement"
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
	return signingKey{id: statement.ComputeKeyID(privateKey[ed25519.SeedSize:]), privateKey: privateKey}
}

func (k signingKey) getPublicKey() []byte { return k.privateKey[ed25519.SeedSize:] }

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
	now := time.Now().UTC()
	for _, key := range keys {
		if _, ok := a.replica.getKey(key.id); !ok {
			record := keyRecord{PublicKey: key.getPublicKey(), Issuer: a.options.NodeName, CreatedAt: now}
			addUpdate(&batch, versioned[keyRecord]{storedRecord: storedRecord{id: keyPrefix + key.id}}, record)
		}
	}
	if err := a.replica.commit(&batch); err != nil {
		return err
	}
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

// RevokeKey invalidates every token of a signing key, or ends the trust in an identity key. Other servers or a token may
// hold a key that this hub lacks, so it stores the revocation of any well-formed keyID, but returns ErrNotFound for an unknown one.
func (a *Authenticator) RevokeKey(keyID string) error {
	unlock, err := a.beginManagement()
	if err != nil {
		return err
	}
	defer unlock()
	if !keyIDPattern.MatchString(keyID) {
		return fmt.Errorf("key %q: %w", keyID, ErrNotFound)
	}
	if err := a.updateKey(keyID, func(key *keyRecord) { key.Revoked = true }); err != nil {
		return err
	}
	if _, isKnown := a.replica.getKey(keyID); !isKnown && a.replica.listPins()[keyID].PublicKey == nil {
		return fmt.Errorf("key %q: %w on this hub; if the id is right, the key is revoked all the same", keyID, ErrNotFound)
	}
	return nil
}

func (a *Authenticator) updateKey(keyID string, update func(*keyRecord)) error {
	key, err := readRecord[keyRecord](a.replica.handle.Load(), keyPrefix+keyID)
	if err != nil {
		return err
	}
	update(&key.value)
	var batch recordBatch
	addUpdate(&batch, key, key.value)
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
	keys, err := []KeyInfo{}, a.replica.refresh()
	for _, id := range a.replica.listKeyIDs() {
		key, isKnown := a.replica.getKey(id)
		if !isKnown {
			continue
		}
		info := KeyInfo{ID: id, Issuer: key.Issuer, CreatedAt: key.CreatedAt.Truncate(time.Second), Status: "active"}
		switch {
		case key.Revoked:
			info.Status = "revoked"
		case !key.RetiredAt.IsZero():
			info.Status = "retired"
		case len(a.signingKeys) > 0 && a.signingKeys[0].id == id:
			info.Status = "current"
		}
		keys = append(keys, info)
	}
	return keys, err
}
