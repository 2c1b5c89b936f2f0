package auth

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/portmere/coppice/internal/auth/statement"
	"github.com/portmere/coppice/internal/remote"
)

// A Scope selects the statements that an ExchangeClient offers.
type Scope int

const (
	// ScopeRevocations is for a hub with which no session exists, and which may be revoked: pins, keys and revocations, but no user or grant.
	ScopeRevocations Scope = iota
	// ScopeAll is for a hub that has accepted this server's credential and is not revoked.
	ScopeAll
)

// recordOrder lists the kinds of ScopeRevocations in the order in which they are sent; other kinds follow. Pins verify
// the rest, and revocations precede the keys that make tokens valid.
var recordOrder = []string{pinPrefix, revocationPrefix, keyPrefix}

func rankRecord(id string) int {
	if rank := slices.IndexFunc(recordOrder, func(prefix string) bool { return strings.HasPrefix(id, prefix) }); rank >= 0 {
		return rank
	}
	return len(recordOrder)
}

// ErrHubCatchingUp reports an exchange that must be repeated once the hub accepts the sender's credential.
var ErrHubCatchingUp = errors.New("the hub is catching up on credentials and revocations")

// An ExchangeCall sends one request to a hub.
type ExchangeCall func(ExchangeRequest) (ExchangeReply, error)

// exchangeRequestTimeout bounds one request. An exchange has no timeout, because the next one would offer the same hashes again.
const exchangeRequestTimeout = 30 * time.Second

// NewExchangeCall returns the call of one exchange with the hub at serverURL. header holds the credential, unless serverURL does.
// Once the hub has answered, a request without a response is repeated once, so that the exchange outlasts its connections.
func NewExchangeCall(ctx context.Context, client *http.Client, serverURL string, header http.Header) ExchangeCall {
	sendRequest := func(body []byte) (reply ExchangeReply, err error) {
		ctx, cancel := context.WithTimeout(ctx, exchangeRequestTimeout)
		defer cancel()
		err = callServer(ctx, client, http.MethodPost, serverURL, StatementsPath, header, body, &reply)
		return reply, err
	}
	hasAnswered := false
	return func(request ExchangeRequest) (ExchangeReply, error) {
		body, err := json.Marshal(request)
		if err != nil {
			return ExchangeReply{}, err
		}
		reply, err := sendRequest(body)
		if err != nil && hasAnswered && !errors.As(err, new(*remote.StatusError)) {
			reply, err = sendRequest(body)
		}
		hasAnswered = err == nil
		return reply, err
	}
}

// An ExchangeClient gives one hub the statements that it lacks. It is safe for concurrent use.
type ExchangeClient struct {
	// lastState identifies both sides at the start of the last complete exchange. With the same state, another would change nothing.
	lastState atomic.Pointer[[sha256.Size]byte]
}

// SendStatements runs one exchange for the server a. trust applies to the statements in the reply.
func (c *ExchangeClient) SendStatements(a *Authenticator, call ExchangeCall, scope Scope, trust Trust) error {
	if scope == ScopeAll && a.options.Role == RoleHub {
		return a.exchangePasswordHashes(call) // The session carries the statements.
	}
	first, err := call(ExchangeRequest{NeedsDigest: true, RootKeyID: a.replica.findRootKey("")})
	if err == nil && a.options.Role == RoleHub {
		_, err = a.acceptStatements(first.Statements, trust)
	}
	if err != nil {
		return err
	}
	if scope == ScopeAll && first.IsCatchingUp {
		return ErrHubCatchingUp
	}
	var differences map[string][]statement.ShortHash
	var state [sha256.Size]byte
	if err := a.viewIndex(func(index *statement.Index) {
		state = sha256.Sum256(fmt.Append(slices.Concat(index.GetDigest(), first.Digest), scope, first.IsCatchingUp))
		if last := c.lastState.Load(); last == nil || *last != state {
			differences = index.FindDifferences(first.Digest)
		}
	}); err != nil {
		return err
	}
	maps.DeleteFunc(differences, func(id string, _ []statement.ShortHash) bool {
		return scope == ScopeRevocations && rankRecord(id) == len(recordOrder)
	})
	missing, err := findMissingHashes(call, differences)
	if err != nil {
		return err
	}
	if err := a.sendMissingStatements(call, differences, missing); err != nil {
		return err
	}
	if len(missing) == 0 && scope == ScopeRevocations {
		c.lastState.Store(&state)
		return nil
	}
	// A hub that has stored anything may return to the same digest by a second restore.
	last, err := call(ExchangeRequest{NeedsDigest: len(missing) > 0, IsLast: scope == ScopeAll})
	if err == nil && (len(missing) == 0 || bytes.Equal(last.Digest, first.Digest)) {
		c.lastState.Store(&state)
	}
	return err
}

func findMissingHashes(call ExchangeCall, hashesByRecordID map[string][]statement.ShortHash) (map[statement.ShortHash]bool, error) {
	var offered []byte
	for _, id := range slices.Sorted(maps.Keys(hashesByRecordID)) {
		for _, hash := range hashesByRecordID[id] {
			offered = append(offered, hash[:]...)
		}
	}
	missing := map[statement.ShortHash]bool{}
	for page := range slices.Chunk(offered, pageBytes) {
		reply, err := call(ExchangeRequest{Offered: page})
		if err != nil {
			return nil, err
		}
		for hashes := reply.Missing; len(hashes) >= statement.ShortHashBytes; hashes = hashes[statement.ShortHashBytes:] {
			missing[statement.ShortHash(hashes)] = true
		}
	}
	return missing, nil
}

func (a *Authenticator) sendMissingStatements(call ExchangeCall, hashesByRecordID map[string][]statement.ShortHash, missing map[statement.ShortHash]bool) error {
	ids := slices.DeleteFunc(slices.Collect(maps.Keys(hashesByRecordID)), func(id string) bool {
		return !slices.ContainsFunc(hashesByRecordID[id], func(hash statement.ShortHash) bool { return missing[hash] })
	})
	slices.SortFunc(ids, func(a, b string) int { return cmp.Or(cmp.Compare(rankRecord(a), rankRecord(b)), cmp.Compare(a, b)) })
	var page []statement.Statement
	byteCount := 0
	sendPage := func() (err error) {
		if len(page) > 0 {
			_, err = call(ExchangeRequest{Statements: page, RootKeyID: a.replica.findRootKey("")})
		}
		page, byteCount = nil, 0
		return err
	}
	for _, id := range ids {
		stored, err := readStatements(a.replica.handle.Load(), id)
		if err != nil {
			return err
		}
		for _, s := range stored.statements {
			if !missing[s.Hash.Shorten()] {
				continue
			}
			size := len(id) + len(s.Encode())
			if byteCount+size > pageBytes {
				if err := sendPage(); err != nil {
					return err
				}
			}
			page, byteCount = append(page, s), byteCount+size
		}
	}
	return sendPage()
}
