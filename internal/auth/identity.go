package auth

import (
	"cmp"
	"crypto/ed25519"
	"maps"
	"reflect"
	"slices"

	"github.com/portmere/coppice/internal/auth/statement"
	"github.com/portmere/coppice/internal/notify"
)

// A hub's identity key signs its statements. The hub pins that key in a record, which reaches its peers by an
// authenticated sync, and each peer signs a copy of the pin. A hub that has only its own key can therefore
// verify its copies when a depot returns them, and through those every other statement.

// pinRecord states that PublicKey is the identity key of the hub that holds Credential.
type pinRecord struct {
	PublicKey  []byte       `json:"public_key"`
	Credential credentialID `json:"credential"`
	// Sequence increases whenever the hub changes its credential.
	Sequence int64 `json:"sequence"`
}

// credentialID holds what a revocation is compared with.
type credentialID struct {
	Name             string            `json:"name"`
	EnrolledAt       int64             `json:"enrolled_at_ms"`
	KnownRevocations statement.Version `json:"known_revocations,omitzero"`
}

func (r pinRecord) mergeConflict(other pinRecord) pinRecord {
	if cmp.Or(cmp.Compare(other.Sequence, r.Sequence), cmp.Compare(other.Credential.EnrolledAt, r.Credential.EnrolledAt)) > 0 {
		return other
	}
	return r
}

func formatPinID(identityID, signerID string) string { return pinPrefix + identityID + ":" + signerID }

// listPins returns the latest pin of each identity, by its id.
func (r *replica) listPins() map[string]pinRecord {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	latest := map[string]pinRecord{}
	for _, pin := range r.pins {
		id := statement.ComputeKeyID(pin.PublicKey)
		latest[id] = pin.mergeConflict(latest[id])
	}
	return latest
}

// listTrustedIdentities returns, by id, this hub's own identity key and each pinned one of which neither the key nor the credential is revoked.
func (r *replica) listTrustedIdentities() map[string]ed25519.PublicKey {
	trusted := map[string]ed25519.PublicKey{}
	for id, pin := range r.listPins() {
		if !r.isRevoked(pin.Credential.Name, pin.Credential.EnrolledAt, pin.Credential.KnownRevocations) {
			trusted[id] = pin.PublicKey
		}
	}
	if own := r.identity.Load(); own != nil {
		trusted[own.id] = own.getPublicKey()
	}
	maps.DeleteFunc(trusted, func(id string, _ ed25519.PublicKey) bool {
		key, _ := r.getKey(id)
		return key.Revoked
	})
	return trusted
}

// SetOwnToken names the token with which this hub connects to its peers, or "". Its revocation ends their trust in the hub's identity key.
func (a *Authenticator) SetOwnToken(token string) {
	a.ownToken.Store(&token)
	notify.Send(a.maintenanceRequests)
}

// findOwnCredential returns that of the hub's token or, without one, the latest of the hub's name.
func (a *Authenticator) findOwnCredential() (credentialID, error) {
	if parsed, isToken := parseUnverified(*a.ownToken.Load()); isToken {
		return credentialID{parsed.Subject, parsed.EnrolledAt, parsed.KnownRevocations}, nil
	}
	stored, err := a.readCredential(a.options.NodeName)
	return credentialID{a.options.NodeName, stored.EnrolledAt, stored.KnownRevocations}, err
}

// publishPins pins this hub's identity key and copies the pins of the other hubs. It requires writeMutex.
func (a *Authenticator) publishPins() error {
	credential, err := a.findOwnCredential()
	if err != nil {
		return err
	}
	own, pins, trusted := a.replica.identity.Load(), a.replica.listPins(), a.replica.listTrustedIdentities()
	// Only a change on this hub replaces its pin. Two hubs with one identity key would otherwise replace each other's without end.
	if (!a.isOwnPinCurrent || !reflect.DeepEqual(credential, a.pinnedCredential)) && (pins[own.id].Sequence == 0 || !reflect.DeepEqual(credential, pins[own.id].Credential)) {
		pins[own.id] = pinRecord{own.getPublicKey(), credential, max(pins[own.id].Sequence+1, credential.EnrolledAt)}
	}
	if pinned := pins[own.id].Credential.Name; pinned != credential.Name {
		a.options.Logger.Error("another hub has this hub's identity key; give each its own identity file, and run `coppice key revoke` with that key",
			"key", own.id, "other_hub", pinned)
	}
	var batch recordBatch
	for _, id := range slices.Sorted(maps.Keys(pins)) {
		stored, err := readRecord[pinRecord](a.replica.handle.Load(), formatPinID(id, own.id))
		if err != nil {
			return err
		}
		if trusted[id] != nil && !reflect.DeepEqual(stored.value.mergeConflict(pins[id]), stored.value) {
			addUpdate(&batch, stored, pins[id])
		}
	}
	if err := a.replica.commit(&batch); err != nil {
		return err
	}
	a.isOwnPinCurrent, a.pinnedCredential = true, credential
	return nil
}

// IdentityInfo describes the identity key of a hub.
type IdentityInfo struct {
	ID string `json:"id"`
	// Name is that of the hub's credential.
	Name string `json:"name"`
	// Status is "current" (this node signs with it), "active" or "revoked".
	Status string `json:"status"`
}

// ListIdentities returns the pinned identity keys, by id.
func (a *Authenticator) ListIdentities() ([]IdentityInfo, error) {
	if err := a.replica.refresh(); err != nil {
		return nil, err
	}
	identities, pins, trusted := []IdentityInfo{}, a.replica.listPins(), a.replica.listTrustedIdentities()
	for _, id := range slices.Sorted(maps.Keys(pins)) {
		info := IdentityInfo{ID: id, Name: pins[id].Credential.Name, Status: "active"}
		if own := a.replica.identity.Load(); trusted[id] == nil {
			info.Status = "revoked"
		} else if own != nil && own.id == id {
			info.Status = "current"
		}
		identities = append(identities, info)
	}
	return identities, nil
}
