package store

import (
	"fmt"
	"slices"
)

// A Handle performs document operations on a Database and enforces an Access.
// All methods are safe for concurrent use.
//
// A document is readable if its audience meets the Read channels; any other document is
// indistinguishable from a missing one. checkWrite and checkAddedChannels hold the write rules.
type Handle struct {
	database    *Database
	access      Access
	read, write channelSet
}

// WithAccess returns a Handle that is limited to access.
func (d *Database) WithAccess(access Access) *Handle {
	return &Handle{
		database: d, access: access,
		read: newChannelSet(access.Read, access.ReadAll), write: newChannelSet(access.Write, access.WriteAll),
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

func (h *Handle) canRead(document *header) bool {
	return document.isHeld() && h.read.meetsAudience(document.channels)
}

// checkWrite requires the history of an existing document to meet both Read and Write.
// WriteAll may write any document, because a depot forwards edits from any tablet.
func (h *Handle) checkWrite(c *change) error {
	switch {
	case h.access.WriteAll:
		return nil
	case len(h.write) == 0:
		return fmt.Errorf("%w: the credential has no write grant", ErrForbidden)
	case c.previous.exists() && (!h.read.meetsHistory(c.previous.channels) || !h.write.meetsHistory(c.previous.channels)):
		return fmt.Errorf("%w: document %q is outside the granted channels", ErrForbidden, c.id)
	default:
		return nil
	}
}

// checkAddedChannels requires every channel that a write adds to the history to be in Write, and a new
// document to have a channel. Not even WriteAll may make a document readable that never was.
func (h *Handle) checkAddedChannels(c *change, channels []string) error {
	if c.previous.exists() && !h.read.meetsHistory(c.previous.channels) &&
		slices.ContainsFunc(channels, func(channel string) bool { return h.read.contains([]byte(channel)) }) {
		return fmt.Errorf("%w: document %q is outside the granted channels", ErrForbidden, c.id)
	}
	if h.access.WriteAll {
		return nil
	}
	history := c.getHistory()
	if len(history) == 0 && len(channels) == 0 {
		return fmt.Errorf("%w: new document %q needs a granted channel", ErrForbidden, c.id)
	}
	for _, channel := range channels {
		if _, isKnown := slices.BinarySearch(history, channel); !isKnown && !h.write.contains([]byte(channel)) {
			return fmt.Errorf("%w: no write grant for channel %q", ErrForbidden, channel)
		}
	}
	return nil
}

// expandChannel returns the index channels that cover channel for h. The empty channel is everything readable.
func (h *Handle) expandChannel(channel string) ([]string, error) {
	switch {
	case channel == "" && h.read != nil:
		// An empty name among the grants must not select the whole feed.
		return slices.DeleteFunc(slices.Clone(h.access.Read), func(name string) bool { return name == "" }), nil
	case !h.read.contains([]byte(channel)):
		return nil, fmt.Errorf("%w: no read grant for channel %q", ErrForbidden, channel)
	default:
		return []string{channel}, nil
	}
}
