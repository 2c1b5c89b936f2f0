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

// A Withdrawal is a hub's signed statement that the access in a record has ended: a credential or a
// key was revoked, or a user lost a password or a right. A depot can return one to a hub that has
// lost it. It cannot forge one, and none grants anything.
type Withdrawal struct {
	// RecordID is the id of a revocation, a key or a user.
	RecordID string `json:"record"`
	// Before, in Unix milliseconds, ends the credentials enrolled and the users updated earlier.
	Before    int64  `json:"before_ms"`
	KeyID     string `json:"key_id"`
	Signature []byte `json:"signature"`
}

func (w Withdrawal) mergeConflict(loser Withdrawal) Withdrawal {
	if loser.Before > w.Before {
		return loser
	}
	return w
}

// encodeStatement starts with a text that no token or attestation starts with.
func (w Withdrawal) encodeStatement() []byte {
	return append(binary.BigEndian.AppendUint64([]byte("coppice withdrawal\x00"), uint64(w.Before)), w.RecordID...)
}

// addWithdrawal signs with the hub's current key. It requires writeMutex.
func (a *Authenticator) addWithdrawal(batch *recordBatch, recordID string, before int64) {
	if err := a.prepareSigningKeys(); err != nil {
		batch.err = errors.Join(batch.err, err)
		return
	}
	withdrawal := Withdrawal{RecordID: recordID, Before: before, KeyID: a.signingKeys[0].id}
	withdrawal.Signature = ed25519.Sign(a.signingKeys[0].privateKey, withdrawal.encodeStatement())
	a.addSignedWithdrawal(batch, withdrawal)
}

// addSignedWithdrawal adds nothing if a stored withdrawal covers this one.
func (a *Authenticator) addSignedWithdrawal(batch *recordBatch, withdrawal Withdrawal) {
	stored, err := readRecord[Withdrawal](a.replica.handle.Load(), withdrawalPrefix+withdrawal.RecordID)
	batch.err = errors.Join(batch.err, err)
	if stored.value.Before < withdrawal.Before {
		addUpdate(batch, stored, withdrawal)
	}
}

// signMissingWithdrawals covers the revocations and removed users that d3e9d77 stored without a
// withdrawal. It requires writeMutex.
func (a *Authenticator) signMissingWithdrawals() error {
	var batch recordBatch
	addIfMissing := func(recordID string, before int64) {
		if a.replica.withdrawals.getCutoff(recordID) < before {
			a.addWithdrawal(&batch, recordID, before)
		}
	}
	handle := a.replica.handle.Load()
	err := errors.Join(
		listRecords(handle, revocationPrefix, func(name string, revocation revocationRecord) {
			addIfMissing(revocationPrefix+name, revocation.EnrolledBefore)
		}),
		listRecords(handle, keyPrefix, func(id string, key keyRecord) {
			if key.Revoked && a.replica.withdrawals.getCutoff(keyPrefix+id) == 0 {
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

// restoreWithdrawals stores withdrawals of distinct records, and rewrites the revocations and keys
// that they name. It leaves users alone: their later version may be on its way from another hub, and
// a removal would prevail over it. It requires writeMutex.
func (a *Authenticator) restoreWithdrawals(withdrawals []Withdrawal) error {
	var batch recordBatch
	handle := a.replica.handle.Load()
	for _, withdrawal := range withdrawals {
		switch id := withdrawal.RecordID; {
		case strings.HasPrefix(id, revocationPrefix):
			revocation, err := readRecord[revocationRecord](handle, id)
			batch.err = errors.Join(batch.err, err)
			if revocation.value.EnrolledBefore < withdrawal.Before {
				addUpdate(&batch, revocation, revocationRecord{EnrolledBefore: withdrawal.Before})
			}
		case strings.HasPrefix(id, keyPrefix):
			key, err := readRecord[keyRecord](handle, id)
			batch.err = errors.Join(batch.err, err)
			if key.exists() && !key.value.Revoked {
				key.value.Revoked = true
				addUpdate(&batch, key, key.value)
			}
		}
		a.addSignedWithdrawal(&batch, withdrawal)
	}
	return a.replica.commit(&batch)
}

// verifyWithdrawal rejects a revoked key, with which its thief could lock out every device.
func (a *Authenticator) verifyWithdrawal(withdrawal Withdrawal) error {
	switch key, isKnown := a.replica.getKey(withdrawal.KeyID); {
	case !isKnown || len(key.PublicKey) != ed25519.PublicKeySize || key.Revoked:
		return errors.New("its signing key is unknown or revoked")
	case !ed25519.Verify(key.PublicKey, withdrawal.encodeStatement(), withdrawal.Signature):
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
	return errors.Join(a.restoreWithdrawals(a.replica.withdrawals.listDifferent(nil)), a.prepareSigningKeys())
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
