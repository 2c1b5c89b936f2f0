package auth

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"hash"
	"net/http"
	"sync"
	"sync/atomic"

	"golang.org/x/crypto/argon2"
)

// Argon2id parameters. Changing them needs a new field in userRecord.
const (
	argonPassCount = 2
	argonMemoryKiB = 19 << 10
	argonHashBytes = 32
)

// account is one version of a user. A change of the user replaces the account.
type account struct {
	record    userRecord
	principal *Principal
	// verifiedDigest is the keyed digest of the password once a login has proved
	// it. From then on no attempt, right or wrong, computes the password hash.
	verifiedDigest atomic.Pointer[[32]byte]
	// mutex serializes attempts. A burst of first logins therefore computes one
	// hash, and concurrent guesses cannot overtake the failed-login limit.
	mutex sync.Mutex
}

func newAccount(name string, stored userRecord) *account {
	user := &account{record: stored}
	user.principal = &Principal{Name: name, Admin: stored.Admin, grants: stored.Grants, account: user}
	return user
}

func (a *Authenticator) newAdminAccount() *account {
	digest := a.computeDigest("password", a.options.AdminPassword)
	// The digest stands in for the hash, so a new password invalidates the admin's cookies.
	admin := newAccount(a.options.AdminUser, userRecord{Admin: true, PasswordHash: digest[:]})
	admin.verifiedDigest.Store(&digest)
	return admin
}

// findAccount returns nil for an unknown name. The node's own admin hides a replicated user.
func (a *Authenticator) findAccount(name string) *account {
	if a.admin != nil && name == a.options.AdminUser {
		return a.admin
	}
	return a.replica.getAccount(name)
}

// computeDigest returns the HMAC of message under the node's secret, separated by purpose.
func (a *Authenticator) computeDigest(purpose, message string) (digest [32]byte) {
	mac, isReused := a.sessionMACs.Get().(hash.Hash)
	if !isReused {
		mac = hmac.New(sha256.New, a.sessionSecret)
	}
	defer a.sessionMACs.Put(mac)
	mac.Reset()
	mac.Write([]byte(purpose + "\x00" + message))
	mac.Sum(digest[:0])
	return digest
}

// computePasswordHash waits for a slot, which bounds the CPU and memory that logins take from sync.
func (a *Authenticator) computePasswordHash(ctx context.Context, password string, salt []byte) ([]byte, error) {
	if err := a.hashSlots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer a.hashSlots.Release(1)
	a.passwordHashCount.Add(1)
	return argon2.IDKey([]byte(password), salt, argonPassCount, argonMemoryKiB, 1, argonHashBytes), nil
}

func (u *account) isVerifiedPassword(digest [32]byte) bool {
	verified := u.verifiedDigest.Load()
	return verified != nil && hmac.Equal(verified[:], digest[:])
}

func (a *Authenticator) verifyPassword(request *http.Request, name, password string) (*Principal, error) {
	// The node's own admin can log in even if the system database is unreadable.
	if name != a.options.AdminUser {
		if err := a.replica.refresh(); err != nil {
			return nil, err
		}
	}
	if user := a.findAccount(name); user != nil {
		return a.verifyAccount(request, user, password)
	}
	_, err := a.verifyAccount(request, a.unknownUser, password)
	return nil, missingRecordError{err}
}

func (a *Authenticator) verifyAccount(request *http.Request, user *account, password string) (*Principal, error) {
	digest := a.computeDigest("password", password)
	connection := connectionKey{name: user.principal.Name, remoteAddress: request.RemoteAddr}
	if a.options.TrustProxy {
		connection.forwardedAddress = getForwardedAddress(request)
	}
	// A connection that has logged in is exempt from the limit until its first
	// failure. The exemption is tested first, so that the timing of a throttled
	// attempt does not depend on the password.
	isExempt := a.logins.isExempt(connection)
	if isExempt && user.isVerifiedPassword(digest) {
		return user.principal, nil
	}
	if isExempt && user.verifiedDigest.Load() != nil {
		a.logins.removeExemption(connection)
	}

	user.mutex.Lock()
	defer user.mutex.Unlock()
	if err := a.logins.checkAttempt(connection, user, digest); err != nil {
		return nil, err
	}
	if user.verifiedDigest.Load() == nil && user != a.unknownUser {
		if isValid, err := a.matchPassword(request.Context(), user, password); err != nil {
			return nil, err
		} else if isValid {
			user.verifiedDigest.Store(&digest)
		}
	}
	if !user.isVerifiedPassword(digest) {
		a.logins.recordFailure(connection, user, digest)
		a.options.Logger.Warn("login failed", "user", user.principal.Name, "address", connection.getClient().network)
		return nil, ErrWrongPassword
	}
	a.logins.recordSuccess(connection)
	return user.principal, nil
}

// IsNodeAdmin reports whether principal is the admin from Options, whose login depends on no replicated record.
func (a *Authenticator) IsNodeAdmin(principal *Principal) bool {
	return a.admin != nil && principal.account == a.admin
}
