package node

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"net/url"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/internal/backoff"
	"github.com/portmere/coppice/internal/notify"
	"github.com/portmere/coppice/internal/privatefile"
	"github.com/portmere/coppice/internal/store"
)

const (
	attestationKeyKey = store.AttestationKeyKey
	// maxRegistrationDelay bounds the doubling delay that keeps an unreachable or older hub from costing every sync a request.
	maxRegistrationDelay = 10 * time.Minute
	// maxRegistrationWait bounds how long a sync waits for a registration, which then continues in the background.
	maxRegistrationWait = 3 * time.Second
)

// storedAttestationKey is the key with which a depot or tablet signs attestations. It is never sent.
type storedAttestationKey struct {
	Seed [ed25519.SeedSize]byte `json:"seed"`
	// RegisteredToken is the SHA-256 of the token with which a hub last recorded the public key, or zero.
	RegisteredToken [sha256.Size]byte `json:"registered_token"`
}

// keyRegistration is what a link remembers of its attestation key until it stops.
type keyRegistration struct {
	// A link that signs registers its key again, in case the hubs were restored from an earlier backup.
	hasSigned, hasRegistered atomic.Bool
	// retryDelay is a time.Duration, and 0 unless the last attempt failed. nextAttempt is in Unix nanoseconds.
	retryDelay, nextAttempt atomic.Int64
	isRunning               atomic.Bool
	saveSeed                sync.Once
}

// findAttestationSeed returns the seed that any database stores, that of Options.AttestationKeyPath,
// or a new one. The links of a node share it, because a credential takes one key.
func (n *Node) findAttestationSeed() [ed25519.SeedSize]byte {
	var key storedAttestationKey
	for _, name := range n.store.DatabaseNames() {
		if database, err := n.store.Database(name); err == nil {
			if found, err := database.DecodeMetadata(attestationKeyKey, &key); found && err == nil {
				return key.Seed
			}
		}
	}
	if saved, _ := os.ReadFile(n.options.AttestationKeyPath); len(saved) == ed25519.SeedSize {
		return [ed25519.SeedSize]byte(saved)
	}
	_, _ = rand.Read(key.Seed[:]) // Read never fails.
	return key.Seed
}

// saveAttestationSeed lets the node sign again after the loss of its data directory.
func (n *Node) saveAttestationSeed(seed []byte) {
	path := n.options.AttestationKeyPath
	if saved, _ := os.ReadFile(path); path == "" || bytes.Equal(saved, seed) {
		return
	}
	if err := privatefile.Write(path, seed); err != nil {
		n.logger.Warn("the attestation key is only in the data directory, and is lost with it", "error", err)
	}
}

// attestationSeed caches the result of findAttestationSeed.
type attestationSeed struct {
	once  sync.Once
	value [ed25519.SeedSize]byte
}

// loadAttestationKey stores the node's key for a link with a token, unless it has one.
func (l *link) loadAttestationKey() (key storedAttestationKey, err error) {
	if found, err := l.database.DecodeMetadata(attestationKeyKey, &key); found || err != nil {
		return key, err
	}
	seed := &l.node.attestationSeed
	seed.once.Do(func() { seed.value = l.node.findAttestationSeed() })
	key.Seed = seed.value
	return key, l.database.PutMetadata(store.EncodeMetadata(attestationKeyKey, key))
}

// findSigningToken returns the link's latest token, or else the first in its URLs, or "".
func (l *link) findSigningToken() string {
	if l.settings.Token != "" {
		return l.getToken()
	}
	for _, serverURL := range slices.Concat(l.settings.Upstreams, l.settings.Peers) {
		if address, err := url.Parse(serverURL); err == nil {
			if password, _ := address.User.Password(); auth.GetRole(password) != "" {
				return password
			}
		}
	}
	return ""
}

// getAttestationSigner returns nil if the link has no token, or no key can be stored. What it signs
// before the key is registered becomes valid then.
func (l *link) getAttestationSigner() *auth.AttestationSigner {
	token := cmp.Or(l.settings.Token, l.findSigningToken())
	if auth.GetRole(token) == "" {
		return nil
	}
	if !l.registration.hasSigned.Swap(true) {
		notify.Send(l.connections)
	}
	key, err := l.loadAttestationKey()
	if embedded := auth.NewAttestationSigner(token, nil); err != nil || embedded != nil && key.RegisteredToken == [sha256.Size]byte{} {
		return embedded
	}
	return auth.NewAttestationSigner(token, ed25519.NewKeyFromSeed(key.Seed[:]))
}

// registerKeyIfDue registers the key once for each token. It returns false while that is outstanding.
func (l *link) registerKeyIfDue(ctx context.Context, token string) (isRegistered bool) {
	if l.node.options.Role == RoleHub && auth.GetRole(token) == auth.RoleHub {
		return true // It signs with its signing key.
	}
	state, digest := &l.registration, sha256.Sum256([]byte(token))
	if time.Now().UnixNano() < state.nextAttempt.Load() {
		return false
	}
	key, err := l.loadAttestationKey()
	if err == nil && key.RegisteredToken == digest && (state.hasRegistered.Load() || !state.hasSigned.Load()) {
		state.saveSeed.Do(func() { l.node.saveAttestationSeed(key.Seed[:]) }) // Version 0.2.0 registered it without a file.
		return true
	}
	if err != nil || state.isRunning.Swap(true) || l.node.supervisor.BeginTask() != nil {
		return false
	}
	result := make(chan bool)
	ctx, cancel := context.WithTimeout(ctx, maxRegistrationWait)
	defer cancel()
	go func() {
		defer l.node.supervisor.EndTask()
		select {
		case result <- l.registerKey(token, key):
		case <-ctx.Done():
			notify.Send(l.connections) // runRenewals schedules the retry.
		}
	}()
	select {
	case isRegistered = <-result:
	case <-ctx.Done():
	}
	return isRegistered
}

// registerKey makes one attempt, and sets the time of the next if it fails.
func (l *link) registerKey(token string, key storedAttestationKey) (isRegistered bool) {
	state := &l.registration
	defer state.isRunning.Store(false)
	err := l.requestKeyRegistration(l.lifetime, token, ed25519.NewKeyFromSeed(key.Seed[:])[ed25519.SeedSize:])
	// Version 0.2.0 ignores the file, so a store that it has created holds a second key.
	if saved, _ := os.ReadFile(l.node.options.AttestationKeyPath); errors.Is(err, auth.ErrKeyRegistered) && len(saved) == ed25519.SeedSize && !bytes.Equal(saved, key.Seed[:]) {
		key.Seed = [ed25519.SeedSize]byte(saved)
		err = l.requestKeyRegistration(l.lifetime, token, ed25519.NewKeyFromSeed(saved)[ed25519.SeedSize:])
	}
	key.RegisteredToken = sha256.Sum256([]byte(token))
	if err == nil {
		l.node.saveAttestationSeed(key.Seed[:])
		err = l.database.PutMetadata(store.EncodeMetadata(attestationKeyKey, key))
	}
	state.hasRegistered.Store(err == nil)
	if err == nil {
		state.retryDelay.Store(0)
	} else if l.lifetime.Err() == nil && !errors.Is(err, ErrOffline) {
		delay := backoff.Backoff{Min: minRenewalInterval, Max: maxRegistrationDelay}.Double(time.Duration(state.retryDelay.Load()))
		if errors.Is(err, auth.ErrKeyRegistered) {
			delay = maxRegistrationDelay
			l.node.logger.Warn("this node's attestations are invalid", "database", l.settings.Database, "error", auth.ErrKeyRegistered)
		}
		state.retryDelay.Store(int64(delay))
		state.nextAttempt.Store(time.Now().Add(delay).UnixNano())
		l.node.logger.Debug("the attestation key is not registered yet", "database", l.settings.Database, "error", err)
	}
	return err == nil
}

func (l *link) requestKeyRegistration(ctx context.Context, token string, publicKey []byte) error {
	return l.callServers(ctx, func(ctx context.Context, serverURL string) error {
		return auth.RequestKeyRegistration(ctx, l.node.httpClient.Client, serverURL, token, publicKey)
	})
}

// ForwardKeyRegistration has the servers from which this node gets its revocations register the
// attestation key of one of its clients.
func (n *Node) ForwardKeyRegistration(ctx context.Context, token string, publicKey []byte) error {
	l := n.getLink(authDatabase)
	if l == nil {
		return ErrNoLink
	}
	return l.requestKeyRegistration(ctx, token, publicKey)
}
