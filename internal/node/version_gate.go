package node

import (
	"fmt"

	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/replicate"
	"github.com/portmere/coppice/internal/version"
)

// checkServerVersion refuses peer, a server at the other end of a link of database, if it runs 0.4.0 or 0.5.0. Such a server rewrites
// the routing of the documents that it merges. Credentials and revocations have no routing, and still sync.
func (n *Node) checkServerVersion(database string, peer *protocol.Hello) error {
	if database == authDatabase || peer.Capabilities.Has(protocol.CapabilityVersion6) {
		return nil
	}
	return &replicate.RefusalError{Code: protocol.CloseIncompatible, Reason: fmt.Sprintf(
		"%v: upgrade the server %q to coppice %s, which %q runs. Upgrade hubs, then depots, then tablets. Both nodes keep their edits until then",
		protocol.ErrIncompatible, peer.Name, version.Get(), n.options.Name)}
}
