package node

import "github.com/portmere/coppice/internal/auth"

// SetAuthenticator lets incoming sessions sign and verify attestations.
func (n *Node) SetAuthenticator(authenticator *auth.Authenticator) {
	n.authenticator.Store(authenticator)
}
