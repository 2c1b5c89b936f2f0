package auth

import (
	"fmt"
	"slices"

	"github.com/portmere/coppice/internal/auth/statement"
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
	// UnverifiedCount is the number of the request's statements that no trusted identity key has signed.
	UnverifiedCount int `json:"unverified,omitzero"`
	// IsCatchingUp tells that the hub trusts only its own identity key for now.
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

// AnswerExchange durably stores the statements of request that verify. isCatchingUp tells that this hub may lack the
// revocation of another hub.
func (a *Authenticator) AnswerExchange(sender Sender, request ExchangeRequest, isCatchingUp bool) (reply ExchangeReply, err error) {
	if a.options.Role != RoleHub {
		return reply, fmt.Errorf("%w; this node is a %s", ErrNotHub, a.options.Role)
	}
	if len(request.Offered)%statement.ShortHashBytes != 0 {
		return reply, fmt.Errorf("%w: offered has %d bytes, expected a multiple of %d", ErrInvalidRequest, len(request.Offered), statement.ShortHashBytes)
	}
	reply.IsCatchingUp = isCatchingUp && sender.Principal == nil
	if reply.UnverifiedCount, err = a.acceptStatements(request.Statements, reply.IsCatchingUp); err != nil {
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
	if reply.UnverifiedCount > 0 {
		a.options.Logger.Error("a server holds statements that no trusted hub has signed; compare its credentials, keys and users with this hub's",
			"server", sender.Principal.Name, "count", reply.UnverifiedCount)
	}
	if request.IsLast {
		a.reportedDepots.Store(sender.Principal.Name, true)
	}
	if request.PasswordHashes != nil && (sender.Principal.Role == RoleHub || sender.Principal.Admin) {
		if err = a.acceptPasswordHashes(request.PasswordHashes); err == nil {
			reply.PasswordHashes, err = a.listPasswordHashes()
		}
	}
	return reply, err
}

// acceptStatements stores each statement that a trusted identity key has signed, or only this hub's if trustsOnlyItself
// is set. It repeats that until no pin among them makes a further key trusted.
func (a *Authenticator) acceptStatements(remaining []statement.Statement, trustsOnlyItself bool) (unverifiedCount int, err error) {
	for {
		var verified, unverified []statement.Statement
		own, trusted := a.replica.identity.Load(), a.replica.listTrustedIdentities()
		for _, s := range remaining {
			if (!trustsOnlyItself || own != nil && s.SignerID == own.id) && s.IsSignedBy(trusted[s.SignerID]) {
				verified = append(verified, s)
			} else {
				unverified = append(unverified, s)
			}
		}
		if len(verified) == 0 {
			return len(unverified), nil
		}
		unlock, err := a.beginManagement()
		if err != nil {
			return 0, err
		}
		storedCount, err := a.storeStatements(verified)
		if err == nil && storedCount > 0 {
			a.options.Logger.Info("received statements that this hub lacked", "count", storedCount)
			err = a.reconcileKeyCopy()
		}
		if unlock(); err != nil || storedCount == 0 {
			return len(unverified), err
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
