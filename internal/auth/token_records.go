package auth

import (
	"crypto/ed25519"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/portmere/coppice/internal/auth/statement"
)

// A token carries the statement of its signing key, and the content of its credential's record. It therefore
// stays valid on a hub that has lost both, even if no depot holds them.

// Members of a token's header. A token that the fleet's oldest key signs has neither.
const (
	// keyStatementHeader holds the encoded statement of the signing key.
	keyStatementHeader = "key"
	// rootKeyHeader holds the id of the oldest key that the signer knew. Every backup has that key. A server that lacks
	// it has an empty disk, and so lacks every revocation too.
	rootKeyHeader = "root"
)

// findRootKey returns the id of the oldest signing key: keyID, which may be "", unless another is older.
func (r *replica) findRootKey(keyID string) string {
	root, hasRoot := r.getKey(keyID)
	for _, id := range r.listKeyIDs() {
		if key, isKnown := r.getKey(id); isKnown && (!hasRoot || key.CreatedAt.Before(root.CreatedAt)) {
			keyID, root, hasRoot = id, key, true
		}
	}
	return keyID
}

// addKeyStatement completes the header of a token that the key keyID signs.
func (r *replica) addKeyStatement(header map[string]any, keyID string) {
	rootID := r.findRootKey(keyID)
	if statements := r.getStatements(keyPrefix + keyID); len(statements) > 0 && rootID != keyID {
		header[keyStatementHeader], header[rootKeyHeader] = jsontext.Value(statements[0].Encode()), rootID
	}
}

// verifyPresentedKey returns the statement in header, and its public key, if a trusted identity key has signed it.
func (r *replica) verifyPresentedKey(keyID string, header map[string]any) (*statement.Statement, ed25519.PublicKey) {
	rootID, _ := header[rootKeyHeader].(string)
	if _, isKnown := r.getKey(rootID); !isKnown {
		return nil, nil
	}
	encoded, _ := json.Marshal(header[keyStatementHeader]) // It was decoded from JSON.
	presented, err := statement.Decode(keyPrefix+keyID, encoded)
	var key keyRecord
	if err != nil || !presented.IsSignedBy(r.listTrustedIdentities()[presented.SignerID]) || json.Unmarshal(presented.Content, &key) != nil {
		return nil, nil
	}
	return &presented, key.PublicKey
}

// RestoreCredential stores the key and the record of the principal's token if this hub lacks them, and revokes the token's predecessors.
func (a *Authenticator) RestoreCredential(principal *Principal) {
	if a.options.Role != RoleHub || principal.isRecordChecked == nil || principal.HasSession() || principal.isRecordChecked.Load() {
		return
	}
	err := a.writeMissingCredential(principal)
	if presented := principal.claims.presentedKey; err == nil && presented != nil {
		_, err = a.acceptStatements([]statement.Statement{*presented}, TrustPinned)
	}
	if err != nil {
		a.options.Logger.Debug("cannot restore the record of a credential; its next request tries again", "name", principal.Name, "error", err)
	}
	principal.isRecordChecked.Store(err == nil)
}

func (a *Authenticator) writeMissingCredential(principal *Principal) error {
	token := principal.claims
	if stored, err := a.readCredential(token.Subject); err != nil || stored.EnrolledAt >= token.EnrolledAt {
		return err
	}
	unlock, err := a.beginManagement()
	if err != nil {
		return err
	}
	defer unlock()
	previous, err := readEnrolment(a.replica.handle.Load(), token.Subject)
	if err != nil || previous.credential.value.EnrolledAt >= token.EnrolledAt {
		return err
	}
	var batch recordBatch
	addUpdate(&batch, previous.credential, credentialRecord{
		Role: token.Role, Grants: principal.subject.Grants, Groups: token.Groups, EnrolledAt: token.EnrolledAt, KnownRevocations: token.KnownRevocations, IssuerKeyID: token.keyID,
		FormerGrants: previous.credential.value.resolveFormerGrants(token.FormerGrants),
	})
	if previous.credential.exists() && previous.revocation.value.EnrolledBefore < token.EnrolledAt {
		addUpdate(&batch, previous.revocation, previous.revocation.value.mergeConflict(revocationRecord{EnrolledBefore: token.EnrolledAt}))
	}
	return a.replica.commit(&batch)
}
