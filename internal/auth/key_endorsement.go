package auth

import (
	"cmp"
	"crypto/ed25519"
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"github.com/portmere/coppice/internal/store"
)

// Each key that a hub generates while it has another is signed by that one. A hub that returns to an earlier
// state can thus take its later keys from a depot, and then verify their tokens and revocations.
// A returned key makes tokens valid that may have been revoked since. So it is published only after the
// revocations of its depot, and only while the hub holds every revocation that any depot has reported.

// maxListedKeyIDs keeps a SignedRevocationDigest below maxReplyBytes, and bounds SignedRevocationPage.Keys.
const maxListedKeyIDs = 256

const (
	// unverifiedCutoffsKey, in the metadata of DatabaseName, maps RecordID to Before for the reported
	// revocations whose signing key was unknown or revoked.
	unverifiedCutoffsKey = "auth/unverified-cutoffs"
	// maxUnverifiedCutoffs bounds that map. Further records share overflowRecordID, which no revocation covers.
	maxUnverifiedCutoffs = 4096
	overflowRecordID     = "overflow"
)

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

// encodeStatement starts with a text that no token or signed revocation starts with.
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

// listEndorsedKeys returns the endorsed keys that knownIDs lacks, oldest first. It includes revoked ones, which
// may have signed their own revocation. It returns none if they exceed maxListedKeyIDs.
func (r *replica) listEndorsedKeys(knownIDs []string) (keys []EndorsedKey) {
	for _, id := range r.listKeyIDs() {
		if key, _ := r.getKey(id); key.Endorsement.EndorserID != "" && !slices.Contains(knownIDs, id) {
			keys = append(keys, EndorsedKey{key.PublicKey, key.Issuer, key.CreatedAt, key.Endorsement})
		}
	}
	if len(keys) > maxListedKeyIDs {
		return nil
	}
	return keys
}

// A keyChain holds, by id, keys that are endorsed but not published.
type keyChain map[string]keyRecord

// getChainKey is getKey for the published keys and those of chain.
func (r *replica) getChainKey(chain keyChain, id string) (keyRecord, bool) {
	key, isKnown := r.getKey(id)
	if endorsed, isEndorsed := chain[id]; isEndorsed && !isKnown {
		endorsed.Revoked = key.Revoked
		return endorsed, true
	}
	return key, isKnown
}

// verifyKeyChain returns each unknown key to which endorsements lead from a known one, through
// keys of one issuer whose revocation this hub does not hold.
func (r *replica) verifyKeyChain(keys []EndorsedKey) keyChain {
	chain := keyChain{}
	for previousCount := -1; previousCount < len(chain); {
		previousCount = len(chain)
		for _, key := range keys {
			id, record := computeKeyID(key.PublicKey), keyRecord{PublicKey: key.PublicKey, Issuer: key.Issuer, CreatedAt: key.CreatedAt, Endorsement: key.Endorsement}
			endorser, _ := r.getChainKey(chain, key.Endorsement.EndorserID)
			if _, isKnown := r.getChainKey(chain, id); !isKnown && record.isEndorsedBy(endorser) {
				chain[id] = record
			}
		}
	}
	return chain
}

func (r keyRecord) isEndorsedBy(endorser keyRecord) bool {
	return len(endorser.PublicKey) == ed25519.PublicKeySize && len(r.PublicKey) == ed25519.PublicKeySize && !endorser.Revoked &&
		endorser.Issuer == r.Issuer && ed25519.Verify(endorser.PublicKey, r.encodeStatement(), r.Endorsement.Signature)
}

// updateUnverifiedCutoffs adds unverified to unverifiedCutoffsKey, removes what the stored signed revocations
// cover, and returns the number of remaining records. It requires writeMutex.
func (a *Authenticator) updateUnverifiedCutoffs(unverified []SignedRevocation) (recordCount int, err error) {
	database, cutoffs := a.replica.handle.Load().Database(), map[string]int64{}
	if _, err := database.DecodeMetadata(unverifiedCutoffsKey, &cutoffs); err != nil {
		return 0, err
	}
	stored := maps.Clone(cutoffs)
	maps.DeleteFunc(cutoffs, func(id string, before int64) bool { return before <= a.replica.signedRevocations.getCutoff(id) })
	for _, signedRevocation := range unverified {
		id := signedRevocation.RecordID
		if _, isListed := cutoffs[id]; !isListed && len(cutoffs) >= maxUnverifiedCutoffs {
			id = overflowRecordID
		}
		cutoffs[id] = max(cutoffs[id], signedRevocation.Before)
	}
	if !maps.Equal(cutoffs, stored) {
		err = database.PutMetadata(store.EncodeMetadata(unverifiedCutoffsKey, cutoffs))
	}
	return len(cutoffs), err
}

// publishKeyChain makes the tokens of chain valid, except those of revoked keys. It requires writeMutex.
func (a *Authenticator) publishKeyChain(depotName string, chain keyChain) error {
	var batch recordBatch
	for _, id := range slices.Sorted(maps.Keys(chain)) {
		key, _ := a.replica.getChainKey(chain, id)
		addUpdate(&batch, versioned[keyRecord]{id: keyPrefix + id}, key)
		a.options.Logger.Warn("a depot returned a signing key that this hub lacked", "depot", depotName, "key", id, "revoked", key.Revoked)
	}
	return a.replica.commit(&batch)
}
