package auth

import (
	"fmt"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"

	"github.com/portmere/coppice/internal/auth/statement"
	"github.com/portmere/coppice/internal/store"
)

// A sync of DatabaseName carries statements away from a hub, and only between servers that accept each other's
// tokens. The exchange carries them to a hub, from any sender. It compares digests, then hashes, and sends what is missing.

const (
	// StatementsPath is the endpoint that answers an ExchangeRequest with an ExchangeReply.
	StatementsPath = "/_statements"
	// MaxExchangeBytes fits the statement of a credential with the longest grants and former grants.
	MaxExchangeBytes = (maxFormerGrants + 2) * maxGrantBytes
	// MaxRefusedExchangeBytes bounds the request of a sender whose credential the hub does not accept.
	MaxRefusedExchangeBytes = 64 << 10
	// pageBytes lets a short connection make progress.
	pageBytes = 12 << 10
)

// An ExchangeRequest is one step of the exchange. All its members are optional.
type ExchangeRequest struct {
	// Offered is a concatenation of statement.ShortHash.
	Offered    []byte                `json:"offered,omitempty"`
	Statements []statement.Statement `json:"statements,omitempty"`
	// RootKeyID names the sender's oldest signing key. A hub that lacks it has an empty disk, or belongs to another fleet.
	RootKeyID string `json:"root,omitempty"`
	// NeedsDigest asks for ExchangeReply.Digest, and IsLast tells that the sender has no further statement.
	NeedsDigest bool `json:"digest,omitzero"`
	IsLast      bool `json:"last,omitzero"`
	// PasswordHashes, unless it is nil, gives a hub those of the admins and asks for its own.
	PasswordHashes [][]byte `json:"password_hashes,omitzero"`
}

// An ExchangeReply answers an ExchangeRequest.
type ExchangeReply struct {
	Digest []byte `json:"digest,omitempty"`
	// Missing holds the offered hashes that the hub lacks.
	Missing []byte `json:"missing,omitempty"`
	// Statements tells a refused hub which keys and hubs were revoked.
	Statements []statement.Statement `json:"statements,omitempty"`
	// IsCatchingUp tells that the hub does not accept the statements of every pinned identity key yet.
	IsCatchingUp   bool     `json:"catching_up,omitzero"`
	PasswordHashes [][]byte `json:"password_hashes,omitempty"`
}

// A Sender describes the caller of AnswerExchange.
type Sender struct {
	// Principal is nil unless the caller is a server or an admin whose credential this hub accepts.
	Principal *Principal
	// Token is the one that the caller presented, valid or not.
	Token string
}

// Trust selects the identity keys whose statements a hub accepts from a sender that it has not authenticated.
type Trust int

const (
	// TrustPinned is for a hub that is current.
	TrustPinned Trust = iota
	// TrustOwn is for a hub that is catching up, and may lack the revocation of another hub.
	TrustOwn
	// TrustNone is for a hub with an empty disk. A sender could give it a key and withhold the revocations.
	TrustNone
)

// AnswerExchange durably stores the statements of request that verify.
func (a *Authenticator) AnswerExchange(sender Sender, request ExchangeRequest, trust Trust) (reply ExchangeReply, err error) {
	if a.options.Role != RoleHub {
		return reply, fmt.Errorf("%w; this node is a %s", ErrNotHub, a.options.Role)
	}
	if len(request.Offered)%statement.ShortHashBytes != 0 {
		return reply, fmt.Errorf("%w: offered has %d bytes, expected a multiple of %d", ErrInvalidRequest, len(request.Offered), statement.ShortHashBytes)
	}
	if _, hasRootKey := a.replica.getKey(request.RootKeyID); sender.Principal != nil {
		trust = TrustPinned
	} else if !hasRootKey {
		trust = TrustNone
	} else {
		request.Statements = slices.DeleteFunc(slices.Clone(request.Statements), a.replica.predatesFleet)
	}
	reply.IsCatchingUp = trust != TrustPinned
	unverified, err := a.acceptStatements(request.Statements, trust)
	if err != nil {
		return reply, err
	}
	if err := a.viewIndex(func(index *statement.Index) {
		if request.NeedsDigest {
			reply.Digest = index.GetDigest()
		}
		for hash := range slices.Chunk(request.Offered, statement.ShortHashBytes) {
			if !index.Contains(statement.ShortHash(hash)) {
				reply.Missing = append(reply.Missing, hash...)
			}
		}
	}); err != nil {
		return reply, err
	}
	if sender.Principal == nil {
		if token, err := a.verifySignature(sender.Token); err == nil && token.Role == RoleHub && request.NeedsDigest {
			reply.Statements = a.replica.listHubRevocations(token.Subject)
		}
		return reply, nil
	}
	for _, s := range unverified {
		if !strings.HasPrefix(s.RecordID, credentialPrefix) && !strings.HasPrefix(s.RecordID, cutoffPrefix) {
			a.options.Logger.Warn("a server holds a record that this hub lacks and no trusted hub has signed; repeat the change if it is yours",
				"server", sender.Principal.Name, "record", s.RecordID)
		}
	}
	if request.IsLast {
		a.reportedDepots.Store(sender.Principal.Name, true)
	}
	if request.PasswordHashes != nil && (sender.Principal.Role == RoleHub || sender.Principal.Admin) {
		if err = a.acceptPasswordHashes(request.PasswordHashes); err == nil {
			reply.PasswordHashes, err = a.ListPasswordHashes()
		}
	}
	return reply, err
}

// predatesFleet reports whether s has a signing key or a password that is older than every key of this hub. The hub has
// then signed it before it began a new fleet on an empty disk, and lacks its revocation. Any new token names a key for RootKeyID.
func (r *replica) predatesFleet(s statement.Statement) bool {
	root, _ := r.getKey(r.findRootKey(""))
	var key keyRecord
	var user userRecord
	switch {
	case strings.HasPrefix(s.RecordID, keyPrefix) && json.Unmarshal(s.Content, &key) == nil:
		return !key.Revoked && key.CreatedAt.Before(root.CreatedAt)
	case strings.HasPrefix(s.RecordID, userPrefix) && json.Unmarshal(s.Content, &user) == nil:
		return !user.Removed && user.getPasswordTime() < root.CreatedAt.UnixMilli()
	}
	return false
}

// acceptStatements stores each statement that a key which trust selects has signed.
// It repeats that until no pin among them makes a further key trusted.
func (a *Authenticator) acceptStatements(remaining []statement.Statement, trust Trust) (unverified []statement.Statement, err error) {
	for {
		var verified []statement.Statement
		unverified = nil
		own, trusted := a.replica.identity.Load(), a.replica.listTrustedIdentities()
		for _, s := range remaining {
			if (trust == TrustPinned || trust == TrustOwn && own != nil && s.SignerID == own.id) && s.IsSignedBy(trusted[s.SignerID]) {
				verified = append(verified, s)
			} else {
				unverified = append(unverified, s)
			}
		}
		if len(verified) == 0 {
			return unverified, nil
		}
		unlock, err := a.beginManagement()
		if err != nil {
			return nil, err
		}
		storedCount, err := a.storeStatements(verified)
		if err == nil && storedCount > 0 {
			a.options.Logger.Info("received statements that this hub lacked", "count", storedCount)
			err = a.reconcileKeyCopy()
		}
		if unlock(); err != nil || storedCount == 0 {
			return unverified, err
		}
		remaining = unverified
	}
}

// listHubRevocations returns the pins, the revoked keys, and the revocations of hubName and of every pinned hub.
func (r *replica) listHubRevocations(hubName string) (statements []statement.Statement) {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	ids := []string{revocationPrefix + hubName}
	for id, pin := range r.pins {
		ids = append(ids, id, revocationPrefix+pin.Credential.Name)
	}
	for id, key := range r.keys {
		if key.Revoked {
			ids = append(ids, keyPrefix+id)
		}
	}
	slices.Sort(ids)
	for _, id := range slices.Compact(ids) {
		statements = append(statements, r.statements[id]...)
	}
	return statements
}

// HasReportedDepot tells whether a depot has completed an exchange with this process.
func (a *Authenticator) HasReportedDepot() bool {
	for range a.reportedDepots.Range {
		return true
	}
	return false
}

// HasUnreportedDepot tells whether a depot with a valid credential has completed no exchange with this process.
func (a *Authenticator) HasUnreportedDepot() (bool, error) {
	// A listing reads every credential, so it is repeated only once the depot that it found has reported.
	hasReported := func(name string) bool {
		_, found := a.reportedDepots.Load(name)
		return found
	}
	if name := a.unreportedDepot.Load(); name != nil && !hasReported(*name) {
		return true, nil
	}
	credentials, err := a.ListCredentials()
	for _, credential := range credentials {
		if credential.Role == RoleDepot && !credential.Revoked && !hasReported(credential.Name) {
			a.unreportedDepot.Store(&credential.Name)
			return true, err
		}
	}
	return false, err
}

// MayHaveDepot is false if records, the database DatabaseName, lists no credential of a depot.
func MayHaveDepot(records *store.Database) (hasDepot bool) {
	err := listRecords(records.WithAccess(store.FullAccess), credentialPrefix, func(_ string, stored credentialRecord) {
		hasDepot = hasDepot || stored.Role == RoleDepot
	})
	return hasDepot || err != nil
}
