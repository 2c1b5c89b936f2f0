package simulation

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/internal/node"
)

// device is the holder of one credential.
type device struct {
	name string
	// tokens holds the issued token and its renewals.
	tokens    []auth.IssuedCredential
	isRevoked bool
	// isRecordNeeded tells that the issuer had an empty disk, so that the token does not outlast every copy of its key.
	isRecordNeeded bool
	// isEstablished tells that every hub has shown the revocation, and that hasWitnessOf has held ever since.
	isEstablished bool
}

func (s *authServer) presentToken(token string) (status int, reply string) {
	return s.sendRequest(token, http.MethodGet, "/_all_dbs", "")
}

func (s *authServer) acceptsToken(token string) bool {
	status, _ := s.presentToken(token)
	return status == http.StatusOK
}

// checkTokens presents every token to every running server.
func (f *authFleet) checkTokens() {
	for _, d := range f.devices {
		for _, s := range f.servers {
			if s.process != nil {
				s.checkToken(d, pickOne(f.random, d.tokens...))
			}
		}
		d.isEstablished = d.isEstablished || !slices.ContainsFunc(f.hubs, func(hub *authServer) bool { return !hub.refused[d] })
	}
}

func (s *authServer) checkToken(d *device, token auth.IssuedCredential) {
	f, isExpired := s.fleet, !time.Now().Before(token.ExpiresAt)
	mustRefuse := s.refused[d] || d.isEstablished && (s.role == node.RoleHub || s.mustRefuse[d])
	status, reply := s.presentToken(token.Token)
	switch isRevoked := status == http.StatusUnauthorized && strings.Contains(reply, "revoked"); {
	case status == http.StatusOK && mustRefuse:
		f.reportFailure(s.name, "revoked credential accepted: %s", d.name)
	case status == http.StatusOK && isExpired:
		f.reportFailure(s.name, "expired token accepted: %s", d.name)
	case isRevoked && !d.isRevoked:
		f.reportFailure(s.name, "valid credential called revoked: %s", d.name)
	case isRevoked:
		s.refused[d] = true
	case mustRefuse && status == http.StatusServiceUnavailable:
		f.countEvent("revoked token met a catch-up")
	}
}

// hasWitnessOf tells whether a hub holds the revocation of d, or else every depot that a restored hub could rely on.
func (f *authFleet) hasWitnessOf(d *device) bool {
	depots := f.servers[len(f.hubs):]
	return slices.ContainsFunc(f.hubs, func(hub *authServer) bool { return hub.refused[d] }) ||
		len(depots) > 0 && !slices.ContainsFunc(depots, func(depot *authServer) bool { return !depot.refused[d] })
}

// hasStaleUpstream tells whether s can catch up from a depot that the revocation of d has not reached.
func (s *authServer) hasStaleUpstream(d *device) bool {
	return slices.ContainsFunc(s.link.Upstreams, func(url string) bool {
		upstream := s.fleet.serversByName[strings.TrimPrefix(url, "https://")]
		return upstream.role == node.RoleDepot && !upstream.refused[d]
	})
}

// waitUntilServersAgree needs no operator: it overrides nothing and issues no token.
func (f *authFleet) waitUntilServersAgree() time.Duration {
	for startTime := time.Now(); !f.hasFailed(); time.Sleep(2 * time.Second) {
		f.checkTokens()
		if err := f.checkServerAgreement(); err == nil {
			return time.Since(startTime)
		} else if time.Since(startTime) > convergenceTimeout {
			f.reportFailure("fleet", "no convergence after %v: %v", convergenceTimeout, err)
		}
	}
	return 0
}

// checkServerAgreement requires every server to be up, to accept each valid token, and to
// apply each revocation that any server holds.
func (f *authFleet) checkServerAgreement() error {
	for _, s := range f.servers {
		if status, reply := s.sendRequest("", http.MethodGet, "/_up", ""); status != http.StatusOK || !s.acceptsToken(f.fleetToken) {
			return fmt.Errorf("%s refuses a valid token; /_up answers %s", s.name, reply)
		}
		if status := s.process.node.AuthStatus(); status != nil && status.LagSeconds > 0 {
			return fmt.Errorf("%s reports %+v, expected no lag", s.name, *status)
		}
	}
	for _, d := range f.devices {
		isHeld := slices.ContainsFunc(f.servers, func(s *authServer) bool { return s.refused[d] })
		for _, token := range d.tokens {
			isValid := time.Now().Before(token.ExpiresAt) && !d.isRevoked && (!d.isRecordNeeded || f.hubs[0].acceptsToken(token.Token))
			for _, s := range f.servers {
				if isAccepted := s.acceptsToken(token.Token); isAccepted && isHeld {
					return fmt.Errorf("%s accepts %s, whose revocation a server holds", s.name, d.name)
				} else if !isAccepted && isValid {
					_, reply := s.presentToken(token.Token)
					return fmt.Errorf("%s refuses the valid token of %s: %s", s.name, d.name, reply)
				}
			}
		}
	}
	return nil
}
