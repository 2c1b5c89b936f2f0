package node

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/internal/remote"
	"github.com/portmere/coppice/internal/replicate/transport"
	"github.com/portmere/coppice/internal/store"
)

// peerNamePrefix, in the metadata of authDatabase, is followed by a peer's URL. The value is the name that it last had.
const peerNamePrefix = "link/peer-name/"

// DescribeCredential returns the auth.ServerCredential that this node states to other servers, or "".
func (n *Node) DescribeCredential() string {
	if l := n.getLink(authDatabase); l != nil {
		return auth.FormatServerCredential(l.getToken())
	}
	return ""
}

// checkPeerCredential fails if the server is a revoked peer, or a revoked source of credentials. It reads
// authDatabase only if that has changed.
func (o *sessionObserver) checkPeerCredential() error {
	if !o.isPeer && o.link.settings.Database != authDatabase {
		return nil
	}
	// A hub that has become a gateway stays among the configured peers of its successors.
	if o.isPeer && o.session.hasHello && !o.session.delivery.IsHub && o.link.node.isShardedHub() {
		return fmt.Errorf("the peer %q is not a hub", o.session.delivery.Server)
	}
	records, err := o.link.node.store.Database(authDatabase)
	if errors.Is(err, store.ErrDatabaseNotFound) {
		return nil
	} else if err != nil || records.DurableSequence() == o.session.checkedAuthSequence {
		return err
	}
	o.session.checkedAuthSequence = records.DurableSequence()
	credential, isStated := auth.ParseServerCredential(transport.GetServerCredential(o.session.conn))
	if isStated {
		err = credential.CheckNotRevoked(records)
	}
	if err != nil || !o.isPeer {
		return err
	}
	if err := auth.CheckNotRevoked(records, o.session.delivery.Server); err != nil {
		return err
	}
	// A peer without a token, or of an older version, must not shed its revocation by changing its name.
	key := peerNamePrefix + remote.RedactURL(o.session.serverURL)
	previousName, err := records.GetMetadata(key)
	if err == nil && !isStated && previousName != nil {
		err = auth.CheckNotRevoked(records, string(previousName))
	}
	if name := cmp.Or(credential.Name, o.session.delivery.Server); err == nil && name != string(previousName) {
		_ = records.PutMetadataLazily(store.MetadataEntry{Key: key, Value: []byte(name)}) // A hub on a full disk must sync.
	}
	return err
}
