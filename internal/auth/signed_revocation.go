package auth

import (
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/portmere/coppice/internal/store"
)

// A SignedRevocation is a hub's signed statement that the access in a record has ended: a credential or a
// key was revoked, or a user lost a password or a right. A depot can return one to a hub that has
// lost it. None grants anything.
type SignedRevocation struct {
	// RecordID is the id of a revocation, a key or a user.
	RecordID string `json:"record"`
	// Before, in Unix milliseconds, ends the credentials enrolled and the users updated earlier.
	Before    int64  `json:"before_ms"`
	KeyID     string `json:"key_id"`
	Signature []byte `json:"signature"`
}

func (w SignedRevocation) mergeConflict(loser SignedRevocation) SignedRevocation {
	if loser.Before > w.Before {
		return loser
	}
	return w
}

// encodeStatement starts with a text that no token starts with.
func (w SignedRevocation) encodeStatement() []byte {
	return append(binary.BigEndian.AppendUint64([]byte("coppice withdrawal\x00"), uint64(w.Before)), w.RecordID...)
}

// addSignedRevocation signs with the hub's current key. It requires writeMutex.
func (a *Authenticator) addSignedRevocation(batch *recordBatch, recordID string, before int64) {
	if err := a.prepareSigningKeys(); err != nil {
		batch.err = errors.Join(batch.err, err)
		return
	}
	a.storeSignedRevocation(batch, a.signingKeys[0].signRevocation(recordID, before))
}

func (k signingKey) signRevocation(recordID string, before int64) SignedRevocation {
	signedRevocation := SignedRevocation{RecordID: recordID, Before: before, KeyID: k.id}
	signedRevocation.Signature = ed25519.Sign(k.privateKey, signedRevocation.encodeStatement())
	return signedRevocation
}

// storeSignedRevocation adds nothing if a stored signed revocation covers this one.
func (a *Authenticator) storeSignedRevocation(batch *recordBatch, signedRevocation SignedRevocation) {
	stored, err := readRecord[SignedRevocation](a.replica.handle.Load(), signedRevocationPrefix+signedRevocation.RecordID)
	batch.err = errors.Join(batch.err, err)
	if stored.value.Before < signedRevocation.Before {
		addUpdate(batch, stored, signedRevocation)
	}
}

// signMissingSignedRevocations covers the revocations and removed users that d3e9d77 stored without a
// signed revocation. It requires writeMutex.
func (a *Authenticator) signMissingSignedRevocations() error {
	var batch recordBatch
	addIfMissing := func(recordID string, before int64) {
		if a.replica.signedRevocations.getCutoff(recordID) < before {
			a.addSignedRevocation(&batch, recordID, before)
		}
	}
	handle := a.replica.handle.Load()
	err := errors.Join(
		listRecords(handle, revocationPrefix, func(name string, revocation revocationRecord) {
			addIfMissing(revocationPrefix+name, revocation.EnrolledBefore)
		}),
		listRecords(handle, keyPrefix, func(id string, key keyRecord) {
			if key.Revoked && a.replica.signedRevocations.getCutoff(keyPrefix+id) == 0 {
				addIfMissing(keyPrefix+id, time.Now().UnixMilli())
			}
		}),
		listRecords(handle, userPrefix, func(name string, user userRecord) {
			if user.Removed {
				addIfMissing(userPrefix+name, user.UpdatedAt)
			}
		}),
	)
	return errors.Join(err, a.replica.commit(&batch))
}

// restoreSignedRevocations stores signed revocations of distinct records, and rewrites the revocations and keys
// that they name. It leaves users alone: their later version may be on its way from another hub, and
// a removal would prevail over it. It requires writeMutex.
func (a *Authenticator) restoreSignedRevocations(signedRevocations []SignedRevocation) error {
	var batch recordBatch
	handle := a.replica.handle.Load()
	for _, signedRevocation := range signedRevocations {
		switch id := signedRevocation.RecordID; {
		case strings.HasPrefix(id, revocationPrefix):
			revocation, err := readRecord[revocationRecord](handle, id)
			batch.err = errors.Join(batch.err, err)
			if revocation.value.EnrolledBefore < signedRevocation.Before {
				addUpdate(&batch, revocation, revocationRecord{EnrolledBefore: signedRevocation.Before})
			}
		case strings.HasPrefix(id, keyPrefix):
			key, err := readRecord[keyRecord](handle, id)
			batch.err = errors.Join(batch.err, err)
			if key.exists() && !key.value.Revoked {
				key.value.Revoked = true
				addUpdate(&batch, key, key.value)
			}
		}
		a.storeSignedRevocation(&batch, signedRevocation)
	}
	return a.replica.commit(&batch)
}

var errSignerUnknown = errors.New("its signing key is unknown or revoked")

// verifySignedRevocation rejects a revoked key, with which its thief could lock out every device.
func (a *Authenticator) verifySignedRevocation(signedRevocation SignedRevocation, chain keyChain) error {
	switch key, isKnown := a.replica.getChainKey(chain, signedRevocation.KeyID); {
	case !isKnown || len(key.PublicKey) != ed25519.PublicKeySize || key.Revoked:
		return errSignerUnknown
	case !ed25519.Verify(key.PublicKey, signedRevocation.encodeStatement(), signedRevocation.Signature):
		return errors.New("its signature is invalid")
	}
	return nil
}

// restoreAfterRepair rewrites what a repair of the store may have taken from a running hub.
func (a *Authenticator) restoreAfterRepair() error {
	if a.options.Role != RoleHub {
		return nil
	}
	unlock, err := a.beginManagement()
	if err != nil {
		return err
	}
	defer unlock()
	return errors.Join(a.reconcileKeyCopy(), a.restoreSignedRevocations(a.replica.signedRevocations.listDifferent(nil)), a.prepareSigningKeys())
}

// CheckNotRevoked fails if records, the database DatabaseName, says that name was revoked and has
// received no credential since.
func CheckNotRevoked(records *store.Database, name string) error {
	enrolled, err := readEnrolment(records.WithAccess(store.FullAccess), name)
	if err == nil && enrolled.revocation.value.IsFinal && !enrolled.isActive() {
		return fmt.Errorf("the credential of %q was revoked", name)
	}
	if errors.Is(err, store.ErrCorruption) {
		return nil // Only a sync repairs the record.
	}
	return err
}
