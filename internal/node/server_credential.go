package node

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/internal/node/readiness"
	"github.com/portmere/coppice/internal/remote"
	"github.com/portmere/coppice/internal/replicate/transport"
	"github.com/portmere/coppice/internal/store"
)

// peerNamePrefix, in the metadata of authDatabase, is followed by the URL of a peer or a source of credentials. The value is the name that it last had.
const peerNamePrefix = "link/peer-name/"

// DescribeCredential returns the auth.ServerCredential and the identity keys that this node states to other servers, or "".
func (n *Node) DescribeCredential() string {
	token := ""
	if l := n.getLink(authDatabase); l != nil {
		token = l.getToken()
	}
	if authenticator := n.authenticator.Load(); authenticator != nil {
		return authenticator.FormatServerStatement(token)
	}
	return auth.FormatServerCredential(token)
}

// A serverIdentity is what the server of one session has stated about itself.
type serverIdentity struct {
	url, name string
	// statement is the server's DescribeCredential.
	statement  string
	credential auth.ServerCredential
	// isStated tells that credential is set.
	isStated bool
}

func (o *sessionObserver) getServerIdentity() serverIdentity {
	server := serverIdentity{url: o.session.serverURL, name: o.session.delivery.Server, statement: transport.GetServerCredential(o.session.conn)}
	server.credential, server.isStated = auth.ParseServerCredential(server.statement)
	return server
}

// checkPeerCredential fails if the server of the session is revoked. It reads authDatabase only if that has changed.
func (o *sessionObserver) checkPeerCredential() error {
	if o.link.node.options.Role == RoleTablet {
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
	return o.checkServer(records, o.getServerIdentity())
}

// checkServer fails if records says that server is revoked. It may run beside the session.
func (o *sessionObserver) checkServer(records *store.Database, server serverIdentity) (err error) {
	isSource := o.link.settings.Database == authDatabase
	// The upstream of a further database may belong to another fleet, which has its own names.
	if server.isStated && (o.isPeer || isSource || server.credential.HasKnownKey(records)) {
		err = server.credential.CheckNotRevoked(records)
	}
	if !o.isPeer && !isSource && !o.link.isServerOfOwnFleet(records, server.url) {
		return err
	}
	key := peerNamePrefix + remote.RedactURL(server.url)
	previousName, readError := records.GetMetadata(key)
	// A hub with an empty disk may have received the revocation, but not yet the keys that vouch for a successor.
	if !o.isPeer || !o.link.node.lacksCredentials() {
		nameError := server.checkNames(records, string(previousName))
		if err = cmp.Or(err, nameError); nameError != nil && previousName != nil {
			return err // The previous name stays stored.
		}
	}
	if o.isPeer {
		err = cmp.Or(err, readError)
		// A stated token decides for its own name, because the record that follows a revocation of that name may arrive only in
		// this session. A revoked hub can sign one with a new key, so the key must be known, unless this hub has an empty disk.
		if !server.isStated || server.credential.Name != server.name || !server.credential.HasKnownKey(records) && !o.link.node.lacksCredentials() {
			err = cmp.Or(err, auth.CheckNotRevoked(records, server.name))
		}
		// A peer without a token, or of an older version, must not shed its revocation by changing its name.
		if err == nil && !server.isStated && previousName != nil {
			err = auth.CheckNotRevoked(records, string(previousName))
		}
	}
	if name := cmp.Or(server.credential.Name, server.name); (o.isPeer && err == nil || !o.isPeer && server.isStated) && name != string(previousName) {
		_ = records.PutMetadataLazily(store.MetadataEntry{Key: key, Value: []byte(name)}) // A hub on a full disk must sync.
	}
	return err
}

// checkNames fails if no key vouches for the server, and a name that it has or had is revoked. A revoked hub can
// issue itself a token under any name, or remove its link and state none.
func (s serverIdentity) checkNames(records *store.Database, previousName string) (err error) {
	for _, name := range []string{s.name, s.credential.Name, previousName} {
		err = cmp.Or(err, auth.CheckNotRevokedByTrustedHub(records, name))
	}
	if err != nil && auth.IsServerVouchedFor(records, s.statement) {
		return nil
	}
	return err
}

// isServerOfOwnFleet tells whether the names in records apply to the server at serverURL.
func (l *link) isServerOfOwnFleet(records *store.Database, serverURL string) bool {
	source := l.node.getLink(authDatabase)
	return source != nil && slices.Contains(source.settings.Upstreams, serverURL) || auth.HasValidSigningKey(records, l.getToken())
}

// isServerRevoked judges a server by the name that checkServer last judged, because only a session states one.
func (n *Node) isServerRevoked(serverURL string) bool {
	records, err := n.store.Database(authDatabase)
	if err != nil {
		return false
	}
	name, _ := records.GetMetadata(peerNamePrefix + remote.RedactURL(serverURL))
	return name != nil && errors.Is(auth.CheckNotRevoked(records, string(name)), auth.ErrServerRevoked)
}

// isSourceRevoked applies to the link of authDatabase, whose sources have one server each.
func (l *link) isSourceRevoked(source int) bool {
	return l.node.isServerRevoked(l.groups[source].urls[0])
}

// reportRevokedSources follows a change of authDatabase, which may end a block.
func (l *link) reportRevokedSources() {
	if l.settings.Database != authDatabase || l.gate.verdict.Load().Credentials != readiness.AdmitNone {
		return
	}
	for source := range l.groups {
		if l.isSourceRevoked(source) {
			l.gate.reportEvent(readiness.SourceRevoked{Source: source})
		}
	}
}

// watchServer closes the connection of the session once its server is revoked, because an idle session would
// otherwise merge one more batch. The next Hello reports the cause.
func (o *sessionObserver) watchServer() (stop func()) {
	l, server, conn := o.link, o.getServerIdentity(), o.session.conn
	if l.node.options.Role == RoleTablet {
		return func() {}
	}
	stopped := make(chan struct{})
	var watching sync.WaitGroup
	watching.Go(func() {
		select {
		case <-l.node.linksStarted: // The last link creates authDatabase.
		case <-stopped:
			return
		}
		records, err := l.node.store.Database(authDatabase)
		if err != nil {
			return // A store that has failed ends the session.
		}
		watcher := records.Watch(nil)
		defer watcher.Close()
		for o.checkServer(records, server) == nil {
			l.reportRevokedSources()
			select {
			case <-watcher.C:
			case <-stopped:
				return
			}
		}
		l.requestExchange(server.url, false)
		_ = conn.Close()
	})
	return func() {
		close(stopped)
		watching.Wait()
	}
}
