package store

import (
	"fmt"
	"slices"

	"github.com/portmere/coppice/internal/shard"
	"github.com/portmere/coppice/internal/store/layout"
)

// A Handle performs document operations on a Database and enforces an Access.
// All methods are safe for concurrent use.
//
// A document is readable if its current channel set meets the Read channels; any other document is
// indistinguishable from a missing one. Package routing holds the write rules.
type Handle struct {
	database    *Database
	access      Access
	read, write layout.ChannelSet
	// shard is that of the database, or is set by WithShard.
	shard shard.Shard
	// readsHidden is set by WithHidden.
	readsHidden bool
	// omitsRouting is set by WithoutRouting.
	omitsRouting bool
	// withholdsUnrecovered is set by WithoutUnrecovered.
	withholdsUnrecovered bool
	// omitsRemovalsThrough is set by WithoutPastRemovals.
	omitsRemovalsThrough uint64
	// listFormerAccess and listHistoryAccess may be nil.
	listFormerAccess, listHistoryAccess func() ([]Access, error)
	replay                              replayOptions
	// staleReadPolicy is nil unless the database is incomplete.
	staleReadPolicy *StaleReadPolicy
}

// WithAccess returns a Handle that is limited to access.
func (d *Database) WithAccess(access Access) *Handle {
	return &Handle{
		database: d, access: access, shard: d.partitioning.ownShard,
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

// checkWriteRules refuses a change that names channels, by the stored header of the document id alone. Unless h has WriteAll, the history
// of an existing document must meet both Read and Write, and every channel that is new to it must be in Write.
func (h *Handle) checkWriteRules(id string, stored *layout.Header, channels []string) error {
	switch {
	case h.access.WriteAll:
		return nil
	case len(h.write) == 0:
		return fmt.Errorf("%w: the credential has no write grant", ErrForbidden)
	case stored.Exists() && (!h.read.MeetsHistory(stored.Channels) || !h.write.MeetsHistory(stored.Channels)):
		return fmt.Errorf("%w: document %q is outside the granted channels", ErrForbidden, id)
	}
	for _, channel := range channels {
		if !h.write.Contains([]byte(channel)) && !(layout.ChannelSet{channel: {}}).MeetsHistory(stored.Channels) {
			return fmt.Errorf("%w: no write grant for channel %q", ErrForbidden, channel)
		}
	}
	return nil
}

// checkWrite refuses a write before the document is loaded, so that no other error describes the document to an outsider.
func (h *Handle) checkWrite(c *change) error { return h.checkWriteRules(c.id, &c.previous, nil) }

// checkTabletChange applies the grants of a tablet's client. A server judges the result by those of the tablet.
func (h *Handle) checkTabletChange(c *change, channels []string) error {
	if len(channels) == 0 && !h.access.WriteAll && len(c.getHistory()) == 0 {
		return fmt.Errorf("%w: new document %q needs a granted channel", ErrForbidden, c.id)
	}
	return h.checkWriteRules(c.id, &c.previous, channels)
}

// restrictScope returns the channels of scope that h may read. A nil scope is every channel.
func (h *Handle) restrictScope(scope []string) layout.ChannelSet {
	// The scope of a gateway's session is usually its grants, whose thousands of channels each page would otherwise hash again.
	if scope == nil || h.read != nil && slices.Equal(scope, h.access.Read) {
		return h.read
	}
	return layout.NewChannelSet(scope, false).Intersect(h.read)
}

// expandCursors applies expandChannel to each of cursors. channels is nil if the result covers the whole feed.
func (h *Handle) expandCursors(cursors []Cursor) (expanded []Cursor, channels layout.ChannelSet, _ error) {
	if h.read != nil && slices.EqualFunc(cursors, h.access.Read, func(cursor Cursor, name string) bool { return cursor.Channel == name && name != "" }) {
		return cursors, h.read, nil // as in restrictScope
	}
	expanded, channels = make([]Cursor, 0, len(cursors)), make(layout.ChannelSet, len(cursors))
	for _, cursor := range cursors {
		names, err := h.expandChannel(cursor.Channel)
		if err != nil {
			return nil, nil, err
		}
		for _, name := range names {
			expanded = append(expanded, Cursor{Channel: name, After: cursor.After})
			channels[name] = struct{}{}
		}
	}
	if channels.Contains(nil) {
		channels = nil
	}
	return expanded, channels, nil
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
