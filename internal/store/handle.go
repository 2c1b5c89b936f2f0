package store

import (
	"fmt"
	"slices"

	"github.com/portmere/coppice/internal/store/layout"
)

// A Handle performs document operations on a Database and enforces an Access.
// All methods are safe for concurrent use.
//
// A document is readable if its current channel set meets the Read channels; any other document is
// indistinguishable from a missing one. checkWriteRules holds the write rules.
type Handle struct {
	database    *Database
	access      Access
	read, write layout.ChannelSet
	// readsHidden is set by WithHidden, and omitsChannels by retryWithFormerGrants.
	readsHidden, omitsChannels bool
	// holderProofs is set by withHolderProofs.
	holderProofs map[string]*holderProof
	// appliesPendingRevision is set by applyPendingRevision, and hasFetchedHistory by withFetchedHistory.
	appliesPendingRevision, hasFetchedHistory bool
	// hasEarlierReleaseSender is set by WithEarlierReleaseSender.
	hasEarlierReleaseSender bool
	// withholdsUnrecovered is set by WithoutUnrecovered.
	withholdsUnrecovered bool
	// current is the Handle with the credential's present grants, if those of this one are former ones.
	current *Handle
	// omitsRemovalsThrough is set by WithoutPastRemovals.
	omitsRemovalsThrough uint64
	// findAttestations and listFormerAccess may be nil.
	listFormerAccess func() ([]Access, error)
	findAttestations func(id string) []Attestation
	// staleReadPolicy is nil unless the database is incomplete.
	staleReadPolicy *StaleReadPolicy
}

// WithAccess returns a Handle that is limited to access.
func (d *Database) WithAccess(access Access) *Handle {
	return &Handle{
		database: d, access: access,
		read: layout.NewChannelSet(access.Read, access.ReadAll), write: layout.NewChannelSet(access.Write, access.WriteAll),
	}
}

// Database returns the database of h.
func (h *Handle) Database() *Database { return h.database }

// Access returns the grants of h.
func (h *Handle) Access() Access { return h.access }

func (h *Handle) isTrusted() bool { return h.access.IsFull() }

// getNamespace returns the scope of the local documents and staged bodies of h.
func (h *Handle) getNamespace() string {
	if h.isTrusted() {
		return ""
	}
	return "@" + h.access.Name
}

func (h *Handle) canRead(document *layout.Header) bool {
	return document.Exists() && !h.isRemoved(document) && h.read.MeetsCurrentChannels(document.Channels)
}

// channelHistory is what the write rules know about a document.
type channelHistory struct {
	id       string
	exists   bool
	channels layout.ChannelList
}

func (c *change) getStoredHistory() channelHistory {
	return channelHistory{c.id, c.previous.Exists(), c.previous.Channels}
}

// checkWriteRules decides on a write that routes a document to channels.
//
// The history of an existing document must meet both Read and Write, and every channel that is new
// to it must be in Write. WriteAll may write any document, because a depot forwards edits from any
// tablet. But it may add no channel to one that it could never read: the depot takes such a document
// for new, so any tablet could claim it.
func (h *Handle) checkWriteRules(history channelHistory, channels []string) error {
	if !h.access.WriteAll && len(h.write) == 0 {
		return fmt.Errorf("%w: the credential has no write grant", ErrForbidden)
	}
	if len(channels) > 0 && len(history.channels) > 0 {
		known := layout.NewChannelSet(history.channels.GetHistory(), false)
		channels = slices.DeleteFunc(slices.Clone(channels), func(channel string) bool { return known.Contains([]byte(channel)) })
	}
	isForeign := history.exists && (!h.read.MeetsHistory(history.channels) || !h.write.MeetsHistory(history.channels))
	if proof := h.holderProofs[history.id]; proof != nil && len(h.selectOwnChannels(proof.channels)) > 0 {
		isForeign = false
	}
	if isForeign && (!h.access.WriteAll || len(channels) > 0) {
		return fmt.Errorf("%w: document %q is outside the granted channels", ErrForbidden, history.id)
	}
	for _, channel := range channels {
		if !h.write.Contains([]byte(channel)) {
			return fmt.Errorf("%w: no write grant for channel %q", ErrForbidden, channel)
		}
	}
	if !history.exists && !h.access.WriteAll && len(channels) > 0 && !slices.ContainsFunc(channels, h.isVerifiableChannel) {
		return fmt.Errorf("%w: new document %q needs a channel that the credential reads or this server holds", ErrForbidden, history.id)
	}
	return nil
}

// isVerifiableChannel reports whether a document in channel is safe to take for new, although an upstream
// may have its id. Either this node would know of it, or the upstream requires channel in its history.
func (h *Handle) isVerifiableChannel(channel string) bool {
	return h.database.subscription.Load().Contains([]byte(channel)) || h.read.Contains([]byte(channel))
}

// checkChannels applies the write rules to the stored history, and if they refuse, to the attested one.
func (h *Handle) checkChannels(c *change, channels []string) error {
	if h.isTrusted() {
		return nil
	}
	err := h.checkWriteRules(c.getStoredHistory(), channels)
	if err != nil && h.findAttestations != nil {
		return h.checkWriteRules(h.findAttestedHistory(c), channels)
	}
	return err
}

// checkWrite refuses a write before the document is loaded. checkAddedChannels must follow.
func (h *Handle) checkWrite(c *change) error { return h.checkChannels(c, nil) }

// checkAddedChannels also requires a new document to have a channel.
func (h *Handle) checkAddedChannels(c *change, channels []string) error {
	if len(channels) == 0 && !h.access.WriteAll && h.holderProofs[c.id] == nil && len(c.getHistory()) == 0 {
		attested := h.findAttestedHistory(c)
		if len(attested.channels) == 0 {
			return fmt.Errorf("%w: new document %q needs a granted channel", ErrForbidden, c.id)
		}
		return h.checkWriteRules(attested, nil)
	}
	if err := h.checkConfirmedHistory(c); err != nil {
		return err
	}
	if isGranted := h.buildGrantCheck(c); h.holderProofs[c.id] != nil {
		channels = slices.DeleteFunc(slices.Clone(channels), func(channel string) bool { return !isGranted(channel) })
	}
	return h.checkChannels(c, channels)
}

// expandChannel returns the index channels that cover channel for h. The empty channel is everything readable.
func (h *Handle) expandChannel(channel string) ([]string, error) {
	switch {
	case channel == "" && h.read != nil:
		// An empty name among the grants must not select the whole feed.
		return slices.DeleteFunc(slices.Clone(h.access.Read), func(name string) bool { return name == "" }), nil
	case !h.read.Contains([]byte(channel)):
		return nil, fmt.Errorf("%w: no read grant for channel %q", ErrForbidden, channel)
	default:
		return []string{channel}, nil
	}
}
