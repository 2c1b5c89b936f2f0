package auth

import (
	"cmp"
	"crypto/ed25519"
	"encoding/binary"
	"maps"
	"slices"
	"time"
)

// Each key that a hub generates while it has another is signed by that one. A hub that returns to an earlier
// state can thus take its later keys from a depot, and then verify their tokens and revocations.

// maxListedKeyIDs keeps a SignedRevocationDigest below maxReplyBytes.
const maxListedKeyIDs = 256

// A KeyEndorsement is the signature of an EndorsedKey by the key EndorserID.
type KeyEndorsement struct {
	EndorserID string `json:"endorser_id"`
	Signature  []byte `json:"signature"`
}

// An EndorsedKey holds the fields of a key's record that its endorsement covers.
type EndorsedKey struct {
	PublicKey   []byte         `json:"public_key"`
	Issuer      string         `json:"issuer"`
	CreatedAt   time.Time      `json:"created_at"`
	Endorsement KeyEndorsement `json:"endorsement"`
}

// encodeStatement starts with a text that no token, attestation or signed revocation starts with.
func (r keyRecord) encodeStatement() []byte {
	return slices.Concat(binary.BigEndian.AppendUint64([]byte("coppice key\x00"), uint64(r.CreatedAt.Unix())), r.PublicKey, []byte(r.Issuer))
}

func (k signingKey) endorseKey(key keyRecord) KeyEndorsement {
	return KeyEndorsement{k.id, ed25519.Sign(k.privateKey, key.encodeStatement())}
}

// listKeyIDs returns the ids of the published keys, oldest first.
func (r *replica) listKeyIDs() []string {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return slices.SortedFunc(maps.Keys(r.keys), func(a, b string) int {
		return cmp.Or(r.keys[a].CreatedAt.Compare(r.keys[b].CreatedAt), cmp.Compare(a, b))
	})
}

// listEndorsedKeys returns the unrevoked endorsed keys that knownIDs lacks, oldest first.
func (r *replica) listEndorsedKeys(knownIDs []string) (keys []EndorsedKey) {
	for _, id := range r.listKeyIDs() {
		if key, _ := r.getKey(id); key.Endorsement.EndorserID != "" && !key.Revoked && !slices.Contains(knownIDs, id) {
			keys = append(keys, EndorsedKey{key.PublicKey, key.Issuer, key.CreatedAt, key.Endorsement})
		}
	}
	return keys
}

// acceptEndorsedKeys publishes each unknown key to which endorsements lead from a known one, through
// unrevoked keys of one issuer. It requires writeMutex.
func (a *Authenticator) acceptEndorsedKeys(depotName string, keys []EndorsedKey) error {
	for {
		var batch recordBatch
		acceptedIDs := map[string]bool{}
		for _, key := range keys {
			id, record := computeKeyID(key.PublicKey), keyRecord{PublicKey: key.PublicKey, Issuer: key.Issuer, CreatedAt: key.CreatedAt, Endorsement: key.Endorsement}
			if _, isKnown := a.replica.getKey(id); isKnown || acceptedIDs[id] || !a.isEndorsementValid(record) {
				continue
			}
			acceptedIDs[id] = true
			addUpdate(&batch, versioned[keyRecord]{id: keyPrefix + id}, record)
			a.options.Logger.Warn("a depot returned a signing key that this hub lacked", "depot", depotName, "key", id)
		}
		if err := a.replica.commit(&batch); err != nil || len(acceptedIDs) == 0 {
			return err
		}
	}
}

func (a *Authenticator) isEndorsementValid(key keyRecord) bool {
	endorser, _ := a.replica.getKey(key.Endorsement.EndorserID)
	return len(endorser.PublicKey) == ed25519.PublicKeySize && len(key.PublicKey) == ed25519.PublicKeySize && !endorser.Revoked &&
		endorser.Issuer == key.Issuer && ed25519.Verify(endorser.PublicKey, key.encodeStatement(), key.Endorsement.Signature)
}
