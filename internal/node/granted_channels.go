package node

import (
	"slices"

	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/replicate"
	"github.com/portmere/coppice/internal/store"
)

// A link requests its configured channels, but the subscription of its database has only those that the credential may
// read. So a document leaves if it moves outside the grants, or if its channel is no longer granted, and a depot
// does not claim to hold a channel that it no longer receives.

// grantedKey holds a grantedChannels, unless the latest upstream granted all that the link requested.
const grantedKey = "link/granted"

// grantedChannels is an upstream's answer to the request of a link. An empty Requested is every channel.
type grantedChannels struct {
	Requested []string `json:"requested"`
	Granted   []string `json:"granted"`
}

// restoreSubscription applies the latest answer to the link's channels, or else those channels.
func (l *link) restoreSubscription() error {
	var stored grantedChannels
	isStored, err := l.database.DecodeMetadata(grantedKey, &stored)
	if err != nil {
		return err
	}
	channels := l.settings.Channels
	if isStored && l.followsGrants() && slices.Equal(stored.Requested, channels) {
		channels = append([]string{}, stored.Granted...)
	}
	return l.node.applySubscription(l.database, channels)
}

// followsGrants is false on a hub, which must drop nothing because of its credential.
func (l *link) followsGrants() bool {
	return l.node.options.Role != RoleHub && l.settings.Database != authDatabase
}

// followGrants makes granted, the SentChannels of an upstream's Hello, the subscription. It returns the subscription's version.
func (l *link) followGrants(granted []string) (version uint64, err error) {
	l.subscriptionMutex.Lock()
	defer l.subscriptionMutex.Unlock()
	if !l.followsGrants() || isEqualSubscription(l.database.Subscription(), granted) {
		return l.subscriptionVersion.Load(), nil
	}
	entry := store.MetadataEntry{Key: grantedKey}
	if !isEqualSubscription(l.settings.Channels, granted) {
		entry = store.EncodeMetadata(grantedKey, grantedChannels{l.settings.Channels, granted})
	}
	if err = l.database.PutMetadata(entry); err == nil {
		err = l.node.applySubscription(l.database, granted)
	}
	return l.subscriptionVersion.Add(1), err
}

// checkSubscription ends a session that began under another subscription than the grants in peer give.
func (o *sessionObserver) checkSubscription(peer *protocol.Hello) error {
	if o.isPeer {
		return nil
	}
	version, err := o.link.followGrants(peer.SentChannels)
	if err != nil || version == o.session.subscriptionVersion {
		return err
	}
	o.session.subscriptionVersion = version
	for _, l := range o.link.members {
		if o.isAdditional || l != o.link {
			l.interruptSessions()
		}
	}
	return replicate.ErrSubscriptionChanged
}
