package auth

import (
	"cmp"
	"crypto/hmac"
	"net/http"
	"net/netip"
	"strings"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/time/rate"
)

const (
	// MaxFailedLogins is the burst of wrong passwords allowed per user and client address.
	MaxFailedLogins = 10
	// FailedLoginInterval is the time after which one more attempt is allowed.
	FailedLoginInterval = 10 * time.Second
	// distributedFactor scales both to the limit per user over all addresses that
	// have not logged in as that user. Exhausting it takes that many addresses.
	distributedFactor = 100

	limiterCacheSize = 1 << 15
)

// connectionKey identifies one user on one TCP connection.
type connectionKey struct{ name, remoteAddress, forwardedAddress string }

// clientKey identifies one user on one IPv4 address or IPv6 /64.
type clientKey struct {
	name    string
	network netip.Prefix
}

func (c connectionKey) getClient() clientKey {
	text := cmp.Or(c.forwardedAddress, c.remoteAddress)
	address, err := netip.ParseAddr(text)
	if err != nil {
		addressPort, _ := netip.ParseAddrPort(text) // Unparsable addresses share the zero prefix.
		address = addressPort.Addr()
	}
	address = address.Unmap()
	network, _ := address.Prefix(min(address.BitLen(), 64))
	return clientKey{c.name, network}
}

// getForwardedAddress returns the entry that the proxy appended; a client can forge the others.
func getForwardedAddress(request *http.Request) string {
	entries := strings.Join(request.Header.Values("X-Forwarded-For"), ",")
	return strings.Clone(strings.TrimSpace(entries[strings.LastIndexByte(entries, ',')+1:]))
}

type clientFailures struct {
	limiter *rate.Limiter
	// The last wrong password. Repeating it is no new guess and is not counted, so
	// a client with an outdated password does not lock out its address.
	lastAccount *account
	lastDigest  [32]byte
}

// loginLimiter bounds password guessing without letting an attacker lock out the
// user. Except for the exemption methods, a call requires the account's mutex.
type loginLimiter struct {
	exemptConnections *lru.Cache[connectionKey, struct{}]
	knownClients      *lru.Cache[clientKey, struct{}]
	clientFailures    *lru.Cache[clientKey, clientFailures]
	userFailures      *lru.Cache[string, *rate.Limiter]
}

func newLoginLimiter() *loginLimiter {
	return &loginLimiter{
		exemptConnections: newCache[connectionKey, struct{}](limiterCacheSize),
		knownClients:      newCache[clientKey, struct{}](limiterCacheSize),
		clientFailures:    newCache[clientKey, clientFailures](limiterCacheSize),
		userFailures:      newCache[string, *rate.Limiter](limiterCacheSize),
	}
}

func (l *loginLimiter) isExempt(connection connectionKey) bool {
	return l.exemptConnections.Contains(connection)
}

func (l *loginLimiter) removeExemption(connection connectionKey) {
	l.exemptConnections.Remove(connection)
}

// checkAttempt returns an error if the attempt must be refused without verifying the password.
func (l *loginLimiter) checkAttempt(connection connectionKey, user *account, digest [32]byte) error {
	client := connection.getClient()
	if failures, ok := l.clientFailures.Get(client); ok {
		if failures.limiter.Tokens() < 1 {
			return ErrTooManyAttempts
		}
		if failures.lastAccount == user && hmac.Equal(failures.lastDigest[:], digest[:]) {
			return ErrWrongPassword
		}
	}
	if limiter, ok := l.userFailures.Get(client.name); ok && limiter.Tokens() < 1 && !l.knownClients.Contains(client) {
		return ErrTooManyAttempts
	}
	return nil
}

func (l *loginLimiter) recordFailure(connection connectionKey, user *account, digest [32]byte) {
	client := connection.getClient()
	failures, ok := l.clientFailures.Get(client)
	if !ok {
		failures.limiter = rate.NewLimiter(rate.Every(FailedLoginInterval), MaxFailedLogins)
	}
	failures.limiter.Allow()
	failures.lastAccount, failures.lastDigest = user, digest
	l.clientFailures.Add(client, failures)

	limiter, ok := l.userFailures.Get(client.name)
	if !ok {
		limiter = rate.NewLimiter(rate.Every(FailedLoginInterval/distributedFactor), MaxFailedLogins*distributedFactor)
		l.userFailures.Add(client.name, limiter)
	}
	limiter.Allow()
}

// recordSuccess does not reset the failures: the user's logins must not give an attacker new attempts.
func (l *loginLimiter) recordSuccess(connection connectionKey) {
	l.exemptConnections.Add(connection, struct{}{})
	l.knownClients.Add(connection.getClient(), struct{}{})
}
