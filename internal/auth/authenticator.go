// Package auth authenticates requests and manages device credentials and users.
//
// A credential is a JWT signed with Ed25519 by a hub. Public keys, revocations
// and users are signed statements in the system database DatabaseName, which replicates
// to every hub and depot, so a server authenticates without contacting another.
// docs/security.md gives the trust model.
package auth

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/semaphore"

	"github.com/portmere/coppice/internal/store"
)

// DatabaseName is the system database of public keys, credentials, revocations and users.
const DatabaseName = store.AuthDatabaseName

var (
	// ErrUnauthorized marks every failure to authenticate. The message never contains a secret.
	ErrUnauthorized = errors.New("authentication failed")
	// ErrNoCredentials reports a request without credentials. It wraps ErrUnauthorized.
	ErrNoCredentials = fmt.Errorf("%w: the request has no credentials", ErrUnauthorized)
	// ErrWrongPassword reports an unknown user or a wrong password. It wraps ErrUnauthorized.
	ErrWrongPassword = fmt.Errorf("%w: name or password is incorrect", ErrUnauthorized)
	// ErrTooManyAttempts reports that the failed-login limit is in effect.
	ErrTooManyAttempts = errors.New("too many failed logins; retry later")
	// ErrInvalidRequest reports a malformed credential, grant, name or password.
	ErrInvalidRequest = errors.New("invalid request")
	// ErrNotFound reports an unknown credential, user or key.
	ErrNotFound = errors.New("not found")
	// ErrNameInUse reports a name that another credential or user has.
	ErrNameInUse = errors.New("name is in use")
	// ErrNotHub reports an operation that only a hub performs.
	ErrNotHub = errors.New("credentials, keys, users and policies are managed on a hub")
	// ErrRenewalUnavailable reports that a depot could not obtain a renewal from a hub.
	ErrRenewalUnavailable = errors.New("no hub renewed the token")
)

// missingRecordError marks a failure that a record which has not reached this server would prevent.
type missingRecordError struct{ error }

func (e missingRecordError) Unwrap() error { return e.error }

// IsRecordMissing reports whether authentication failed because the signing key or the user is unknown.
func IsRecordMissing(err error) bool { return errors.As(err, new(missingRecordError)) }

// Options configures an Authenticator.
type Options struct {
	Store    *store.Store
	Role     Role   // of this node; the default is RoleHub
	NodeName string // recorded with the signing keys that this node publishes
	// Directory holds the secrets file. If empty, the secrets last until Close.
	Directory string
	// DirectoryID differs after Directory was replaced by a copy.
	DirectoryID int64
	// IdentityPath, if not empty, keeps a hub's identity key outside Directory, so that it outlasts a restore.
	IdentityPath string
	// IdentitySeed is the identity key of a hub without files.
	IdentitySeed []byte
	// OwnToken is the first value of SetOwnToken.
	OwnToken string
	// AdminUser and AdminPassword define this node's own administrator. Both or neither must be set.
	AdminUser, AdminPassword string
	// TrustProxy takes the client's address from the last X-Forwarded-For entry
	// and treats every request as received over TLS.
	TrustProxy bool
	// ForwardRenewal obtains a renewed token from a hub, for a node that is not one.
	ForwardRenewal func(ctx context.Context, token string) (string, error)
	// ForwardPasswordCheck has a hub check the password of an admin, for a depot.
	ForwardPasswordCheck func(ctx context.Context, check PasswordCheck) (isValid bool, err error)
	Logger               *slog.Logger
	// Random supplies signing keys. It defaults to crypto/rand.
	Random io.Reader
}

// Authenticator is safe for concurrent use.
type Authenticator struct {
	options        Options
	startTime      time.Time
	sessionSecret  []byte
	sessionMACs    sync.Pool // of HMACs keyed with sessionSecret
	admin          *account  // nil if not configured
	unknownUser    *account  // absorbs the failed logins of names that do not exist
	replica        *replica
	tokens         *lru.Cache[[32]byte, *Principal] // verified tokens by SHA-256
	providerLogins *lru.Cache[[32]byte, *providerLogin]
	providerClocks providerClocks
	logins         *loginLimiter
	hashSlots      *semaphore.Weighted

	passwordHashCount atomic.Uint64
	forwardedNames    sync.Map // credentials whose renewal is being forwarded

	sessions sessionRegistry
	// reportedDepots holds the names that have completed an exchange of statements, and unreportedDepot one that had not.
	reportedDepots  sync.Map
	unreportedDepot atomic.Pointer[string]
	statementIndex  statementIndex
	roster          roster

	ownToken            atomic.Pointer[string]
	passwordObserver    atomic.Pointer[func()]
	maintenanceRequests chan struct{}
	// Only followProviderKeys uses keyRefreshTime.
	keyRefreshRequests chan chan struct{}
	keyRefreshTime     time.Time

	// writeMutex serializes management operations and guards the next four fields. It is a channel because it
	// is held during fsync, for which a simulated clock must advance.
	writeMutex  chan struct{}
	signingKeys []signingKey
	// isOwnPinCurrent tells that this process has pinned its identity key with pinnedCredential.
	isOwnPinCurrent  bool
	pinnedCredential credentialID
	// restoredHandle is the latest handle of the replica for which restoreAfterRepair has nothing to do.
	restoredHandle *store.Handle

	bindingMutex sync.Mutex
	bindings     map[*binding]struct{}

	stop      context.CancelFunc
	waitGroup sync.WaitGroup
}

// binding is a context that ends when its principal is no longer valid.
type binding struct {
	principal *Principal
	cancel    context.CancelCauseFunc
}

// accessEndedError is the cause of a context that Bind has ended. It wraps the reason.
type accessEndedError struct{ error }

func (e accessEndedError) Unwrap() error { return e.error }

var errBindingExpired = accessEndedError{ErrExpired}

func (b *binding) endAccess(reason error) { b.cancel(accessEndedError{reason}) }

// NewEndedBinding returns a child of parent for which CheckBinding returns reason.
func NewEndedBinding(parent context.Context, reason error) context.Context {
	ctx, cancel := context.WithCancelCause(parent)
	cancel(accessEndedError{reason})
	return ctx
}

// CheckBinding returns the reason why access has ended, if that has cancelled ctx, which is a result of Bind or derived from one.
func CheckBinding(ctx context.Context) error {
	if ctx.Err() == nil {
		return nil
	}
	ended, _ := errors.AsType[accessEndedError](context.Cause(ctx))
	return ended.error
}

// tokenCacheSize exceeds the number of devices in a fleet of 40,000.
const tokenCacheSize = 1 << 16

// New loads the node's secrets and the system database. On a hub it publishes
// the signing keys, so that depots know them before any token does.
func New(options Options) (*Authenticator, error) {
	options.Role = cmp.Or(options.Role, RoleHub)
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	if (options.AdminUser == "") != (options.AdminPassword == "") {
		return nil, errors.New("the admin user and the admin password must be set together")
	}
	a := &Authenticator{
		options:     options,
		startTime:   time.Now(),
		unknownUser: newAccount("", userRecord{}),
		logins:      newLoginLimiter(),
		tokens:      newCache[[32]byte, *Principal](tokenCacheSize),
		hashSlots:   semaphore.NewWeighted(int64(max(1, min(runtime.GOMAXPROCS(0)/4, 4)))),
		sessions:    sessionRegistry{logouts: map[string]logoutRecord{}},
		writeMutex:  make(chan struct{}, 1),
		bindings:    map[*binding]struct{}{},

		statementIndex:      statementIndex{mutex: make(chan struct{}, 1)},
		roster:              roster{mutex: make(chan struct{}, 1)},
		providerLogins:      newCache[[32]byte, *providerLogin](tokenCacheSize),
		keyRefreshRequests:  make(chan chan struct{}),
		maintenanceRequests: make(chan struct{}, 1),
	}
	a.ownToken.Store(&options.OwnToken)
	if err := a.loadSecrets(); err != nil {
		return nil, err
	}
	a.endCopiedSessions()
	if options.AdminUser != "" {
		a.admin = a.newAdminAccount()
	}
	var ctx context.Context
	ctx, a.stop = context.WithCancel(context.Background())
	a.replica = newReplica(options.Logger, a.cancelInvalidBindings, a.requestPendingReview, a.announcePasswordChange)
	a.replica.isDepot = options.Role == RoleDepot
	if options.Role == RoleTablet {
		return a, nil
	}
	err := a.replica.open(options.Store)
	if err == nil {
		err = a.sessions.loadLogouts(a.replica.handle.Load().Database())
	}
	if err != nil {
		a.stop()
		return nil, fmt.Errorf("load database %s: %w", DatabaseName, err)
	}
	if options.Role == RoleHub {
		a.restoredHandle = a.replica.handle.Load()
		if err = a.loadIdentity(); err == nil {
			err = errors.Join(a.publishPins(), a.reconcileKeyCopy(), a.prepareSigningKeys(), a.moveAdminPasswordHashes())
		}
		// A node with a full disk must still start; each management operation tries again.
		if err != nil {
			options.Logger.Error("the hub's keys are not published", "error", err)
		}
		a.waitGroup.Go(func() { a.followProviderKeys(ctx) })
	}
	a.waitGroup.Go(func() { a.followChanges(ctx) })
	return a, nil
}

// Close stops the background work. Call it before closing the store.
func (a *Authenticator) Close() {
	a.stop()
	a.waitGroup.Wait()
}

// Authenticate identifies the caller by the Authorization header (Bearer, or
// Basic with a password or a token) or else by the session cookie. Like CouchDB,
// it ignores a header of any other form.
func (a *Authenticator) Authenticate(request *http.Request) (*Principal, error) {
	scheme, token, _ := strings.Cut(request.Header.Get("Authorization"), " ")
	if strings.EqualFold(scheme, "Bearer") {
		return a.verifyBearerToken(request.Context(), strings.TrimSpace(token))
	}
	if name, password, ok := request.BasicAuth(); ok {
		return a.verifyLogin(request, name, password)
	}
	cookie, err := request.Cookie(a.selectCookieName(request))
	if err != nil || cookie.Value == "" {
		return nil, ErrNoCredentials
	}
	return a.verifySession(cookie.Value)
}

// verifyLogin accepts a user's password, or a token under any name.
func (a *Authenticator) verifyLogin(request *http.Request, name, password string) (*Principal, error) {
	if isToken(password) {
		return a.VerifyToken(password)
	}
	return a.verifyPassword(request, name, password)
}

// Bind returns a context that is cancelled, with the reason as its cause, when
// the principal's token expires or is revoked, its groups change, or its user is changed or
// removed. The caller must call cancel.
func (a *Authenticator) Bind(parent context.Context, principal *Principal) (ctx context.Context, cancel context.CancelFunc) {
	cancelDeadline := func() {}
	if principal.claims != nil {
		parent, cancelDeadline = context.WithDeadlineCause(parent, principal.claims.ExpiresAt.Time, errBindingExpired)
	} else if principal.login != nil {
		parent, cancelDeadline = context.WithDeadlineCause(parent, principal.login.ExpiresAt, errBindingExpired)
	}
	bound := &binding{principal: principal}
	ctx, bound.cancel = context.WithCancelCause(parent)
	a.bindingMutex.Lock()
	a.bindings[bound] = struct{}{}
	a.bindingMutex.Unlock()
	// Checked after the registration, so that no revocation falls between the two.
	if err := a.checkPrincipal(principal); err != nil {
		bound.endAccess(err)
	}
	return ctx, func() {
		a.bindingMutex.Lock()
		delete(a.bindings, bound)
		a.bindingMutex.Unlock()
		bound.cancel(nil)
		cancelDeadline()
	}
}

func (a *Authenticator) cancelInvalidBindings() {
	a.bindingMutex.Lock()
	defer a.bindingMutex.Unlock()
	for bound := range a.bindings {
		if err := a.checkPrincipal(bound.principal); err != nil {
			bound.endAccess(err)
		}
	}
}

// EndBindings cancels the contexts of the principals that match.
func (a *Authenticator) EndBindings(cause error, matches func(*Principal) bool) {
	a.bindingMutex.Lock()
	defer a.bindingMutex.Unlock()
	for bound := range a.bindings {
		if matches(bound.principal) {
			bound.endAccess(cause)
		}
	}
}

// CheckPrincipal fails if the access of an authenticated principal has ended since.
func (a *Authenticator) CheckPrincipal(principal *Principal) error {
	if a.IsNodeAdmin(principal) {
		return a.checkPrincipal(principal) // It depends on no record.
	}
	if err := a.replica.refresh(); err != nil {
		return err
	}
	return a.checkPrincipal(principal)
}

// checkPrincipal reports why a principal that was once authenticated no longer is.
func (a *Authenticator) checkPrincipal(principal *Principal) error {
	if principal.login != nil {
		return a.checkProviderLogin(principal)
	}
	return cmp.Or(a.checkValidity(principal), a.checkGroups(principal))
}

func (a *Authenticator) checkValidity(principal *Principal) error {
	if principal.HasSession() && a.sessions.hasEnded(principal.Name, principal.sessionID) {
		return errSessionInvalid
	}
	if principal.claims != nil {
		return a.checkClaims(principal.claims)
	}
	if principal.account != a.admin && principal.account != a.replica.getAccount(principal.Name) {
		return fmt.Errorf("%w: user %q was changed or removed", ErrUnauthorized, principal.Name)
	}
	return nil
}

// beginManagement locks out other management operations and brings the replica up to date.
func (a *Authenticator) beginManagement() (unlock func(), err error) {
	if a.options.Role != RoleHub {
		return nil, fmt.Errorf("%w; this node is a %s", ErrNotHub, a.options.Role)
	}
	a.writeMutex <- struct{}{}
	if err = a.replica.refresh(); err == nil {
		err = a.loadIdentity()
	}
	if err != nil {
		a.unlockWrites()
		return nil, err
	}
	return a.unlockWrites, nil
}

func (a *Authenticator) unlockWrites() { <-a.writeMutex }

func newCache[K comparable, V any](size int) *lru.Cache[K, V] {
	cache, err := lru.New[K, V](size)
	if err != nil {
		panic(err) // size is a positive constant
	}
	return cache
}
