package auth

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
)

// Document id prefixes in DatabaseName. The rest of an id is a name or a key id.
const (
	keyPrefix        = "key:"
	credentialPrefix = "credential:"
	revocationPrefix = "revocation:"
	userPrefix       = "user:"
	// reissuePrefix names no record, only a signed revocation: its Before is the enrolment time of a credential that
	// follows a revocation. A depot thus tells a restored hub that the revoked credential is not the latest.
	reissuePrefix = "reissue:"
	// finalRevocationPrefix names only a signed revocation, whose Before is the ValidSince of a credential that follows
	// a final revocation. It sorts before reissuePrefix, so that a depot returns it first.
	finalRevocationPrefix = "final-revocation:"
	// passwordPrefix names only a signed revocation too, which ends the user's passwords that were set before it.
	passwordPrefix = "password:"
	// signedRevocationPrefix is followed by the id of another record.
	signedRevocationPrefix = "withdrawal:"
)

// MayWithdrawAccess tells whether a server that lacks a change of the record id could accept a credential that it must refuse.
func MayWithdrawAccess(id string) bool { return !strings.HasPrefix(id, credentialPrefix) }

// record is the body of a document in DatabaseName. Hubs write concurrently, so
// a document can have several live leaves. mergeConflict folds a losing leaf
// into the winner such that a signed revocation of access always prevails. For the same
// reason access is withdrawn by a field, never by a tombstone, which would lose.
type record[R any] interface{ mergeConflict(loser R) R }

type keyRecord struct {
	PublicKey []byte    `json:"public_key"`
	Issuer    string    `json:"issuer"`
	CreatedAt time.Time `json:"created_at"`
	RetiredAt time.Time `json:"retired_at,omitzero"`
	Revoked   bool      `json:"revoked,omitzero"`
	// Endorsement is absent from the first key of a disk. A hub of version 0.3.0 or earlier drops it.
	Endorsement KeyEndorsement `json:"endorsement,omitzero"`
}

func (r keyRecord) mergeConflict(loser keyRecord) keyRecord {
	r.Revoked = r.Revoked || loser.Revoked
	if r.RetiredAt.IsZero() {
		r.RetiredAt = loser.RetiredAt
	}
	return r
}

// credentialRecord lists an issued credential. The verification of a token does not read it.
type credentialRecord struct {
	Role         Role           `json:"role"`
	Grants       Grants         `json:"grants,omitempty"`
	EnrolledAt   int64          `json:"enrolled_at_ms"`
	IssuerKeyID  string         `json:"issuer_key_id"`
	FormerGrants []formerGrants `json:"former_grants,omitempty"`
	Forwarders   []string       `json:"forwarders,omitempty"`
	// ValidSince is the time of the last revocation of the name that was no replacement, or 1 if there is none.
	// It is 0 in a record that was rebuilt from a token, or written by version 0.3.0 or earlier.
	ValidSince int64 `json:"valid_since_ms,omitzero"`
	// IsReplacement tells that the enrolment has revoked all earlier ones, also those that its hub lacked.
	IsReplacement bool `json:"replacement,omitzero"`
}

func (r credentialRecord) mergeConflict(loser credentialRecord) credentialRecord {
	if loser.EnrolledAt > r.EnrolledAt {
		r, loser = loser, r
	}
	r.FormerGrants = r.mergeFormerGrants(loser)
	return r
}

// revocationRecord revokes every token of one name that was enrolled before a time.
type revocationRecord struct {
	EnrolledBefore int64 `json:"enrolled_before_ms"`
	// IsFinal tells that the credential was not replaced by another.
	IsFinal bool `json:"final,omitzero"`
}

func (r revocationRecord) mergeConflict(loser revocationRecord) revocationRecord {
	if loser.EnrolledBefore > r.EnrolledBefore || loser.EnrolledBefore == r.EnrolledBefore && loser.IsFinal {
		return loser
	}
	return r
}

// versioned is a merged record with the live leaves that it was read from, winner first.
type versioned[R any] struct {
	id     string
	value  R
	leaves []revtree.RevisionID
}

func (v versioned[R]) exists() bool { return len(v.leaves) > 0 }

// readRecord returns the record with the given id; a missing or deleted one has no leaves.
func readRecord[R record[R]](handle *store.Handle, id string) (versioned[R], error) {
	result := versioned[R]{id: id}
	err := handle.View(id, func(document *store.Document) error {
		for _, leaf := range document.State.Leaves() {
			if leaf.Deleted {
				continue
			}
			leaf, err := document.LoadLeaf(leaf)
			if err != nil {
				return err
			}
			var value R
			if err := json.Unmarshal(leaf.Body, &value); err != nil {
				return err
			}
			if result.exists() {
				value = result.value.mergeConflict(value)
			}
			result.value, result.leaves = value, append(result.leaves, leaf.ID)
		}
		return nil
	})
	if err != nil && !errors.Is(err, store.ErrNotFound) {
		return versioned[R]{id: id}, fmt.Errorf("read %s/%s: %w", DatabaseName, id, err)
	}
	return result, nil
}

// listRecords visits the records whose id has prefix, in id order, with the rest of the id.
func listRecords[R record[R]](handle *store.Handle, prefix string, visit func(name string, value R)) error {
	if handle == nil {
		return nil
	}
	end := strings.TrimSuffix(prefix, ":") + ";" // the successor of every id with the prefix
	var ids []string
	err := handle.ListDocuments(store.IDRange{Start: &prefix, End: &end, ExclusiveEnd: true}, func(entry store.Entry) bool {
		ids = append(ids, entry.ID)
		return true
	})
	if err != nil {
		return err
	}
	for _, id := range ids {
		stored, err := readRecord[R](handle, id)
		if err != nil {
			return err
		}
		if stored.exists() {
			visit(id[len(prefix):], stored.value)
		}
	}
	return nil
}

// recordBatch collects record updates for one write.
type recordBatch struct {
	edits []store.Edit
	err   error
}

// addUpdate replaces previous with value and resolves its conflicts.
func addUpdate[R any](batch *recordBatch, previous versioned[R], value R) {
	body, err := json.Marshal(value, json.Deterministic(true))
	batch.err = errors.Join(batch.err, err)
	if !previous.exists() {
		batch.edits = append(batch.edits, store.Edit{ID: previous.id, Body: body})
		return
	}
	batch.edits = append(batch.edits, store.Edit{ID: previous.id, Parent: previous.leaves[0], Body: body})
	for _, loser := range previous.leaves[1:] {
		batch.edits = append(batch.edits, store.Edit{ID: previous.id, Parent: loser, Deleted: true, Body: []byte("{}")})
	}
}

// commit writes the batch durably and applies it to the replica.
func (r *replica) commit(batch *recordBatch) error {
	if batch.err != nil || len(batch.edits) == 0 {
		return batch.err
	}
	results, err := r.handle.Load().Write(batch.edits)
	if err != nil {
		return fmt.Errorf("write to %s: %w", DatabaseName, err)
	}
	for index, result := range results {
		if result.Err != nil {
			return fmt.Errorf("write %s/%s: %w", DatabaseName, batch.edits[index].ID, result.Err)
		}
	}
	return r.refresh()
}
