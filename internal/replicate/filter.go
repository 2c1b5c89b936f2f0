package replicate

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/selector"
	"github.com/portmere/coppice/internal/store"
)

// A DocumentFilter restricts an ad hoc session to some documents. The sender applies it to its feed.
type DocumentFilter struct {
	message protocol.Filter
	// selector is nil if the filter has none.
	selector *selector.Selector
	// selectsHidden is set by NewHiddenDocumentFilter.
	selectsHidden bool
}

// NewDocumentFilter selects the documents of ids that match selectorText. Either may be nil for no restriction.
func NewDocumentFilter(ids []string, selectorText []byte) (*DocumentFilter, error) {
	if len(ids) > protocol.MaxFilterIDs {
		return nil, fmt.Errorf("doc_ids has %d elements, the limit is %d", len(ids), protocol.MaxFilterIDs)
	}
	message := protocol.Filter{HasIDs: ids != nil, Selector: selectorText}
	for _, id := range ids {
		message.IDHashes = append(message.IDHashes, xxh3.HashString(id))
	}
	return compileFilter(message)
}

// NewHiddenDocumentFilter selects the documents of ids for a push, also hidden ones. The session's Handle must read those.
func NewHiddenDocumentFilter(ids []string) (*DocumentFilter, error) {
	f, err := NewDocumentFilter(ids, nil)
	if err == nil {
		f.selectsHidden = true
	}
	return f, err
}

// compileFilter sorts message.IDHashes in place.
func compileFilter(message protocol.Filter) (f *DocumentFilter, err error) {
	slices.Sort(message.IDHashes)
	f = &DocumentFilter{message: message}
	if len(message.Selector) > 0 {
		if f.selector, err = selector.Parse(message.Selector); err != nil {
			return nil, err
		}
		f.message.Selector = f.selector.Text()
	}
	return f, nil
}

// computeFilterKey identifies the filters of an ad hoc session. It is 0 only for a link, whose checkpoints also cover
// the hidden documents that an ad hoc session skips.
func (o *ClientOptions) computeFilterKey() uint64 {
	if o.Linked {
		return 0
	}
	identity := fmt.Appendf(nil, "%#v %#v", normalizeChannels(o.PushChannels), normalizeChannels(o.PullChannels))
	if o.Filter != nil {
		identity = fmt.Append(identity, o.Filter.message)
		if o.Filter.selectsHidden {
			identity = append(identity, " hidden"...)
		}
	}
	return xxh3.Hash(identity) | 1
}

// applyFilterKey keeps the checkpoints of a filtered session apart from those of any other filter, whose
// positions and deferred documents do not hold for it. The server keys its own by the client's epochs.
func (s *session) applyFilterKey() {
	s.filterKey, s.documentFilter = s.options.computeFilterKey(), s.options.Filter
	for index := range s.local.Epochs {
		s.local.Epochs[index].ID ^= s.filterKey
	}
}

// buildWireHello returns the Hello that a client sends. An ad hoc pull of channels poses as a subscription, because a
// server of any release then sends removals in place of the documents that have left them. The client ignores those.
func (s *session) buildWireHello() *protocol.Hello {
	hello := *s.clientHello
	hello.Subscribed = hello.Subscribed || s.options.Pull && !s.options.Linked && s.options.PullChannels != nil
	return &hello
}

// pullsWithFilter tells that the server must apply the client's DocumentFilter.
func (s *session) pullsWithFilter() bool { return s.options.Filter != nil && s.options.Pull }

// acceptFilter runs on the reader, before the Subscribe that publishes the filter to the sender.
func (s *session) acceptFilter(peer *protocol.Hello, m *protocol.Filter) (err error) {
	if s.isClient || peer.ReplicaID != 0 || peer.Peer || s.subscribed.Load() || s.documentFilter != nil {
		return newUnexpectedError(m)
	}
	if s.documentFilter, err = compileFilter(*m); err != nil {
		return fmt.Errorf("%w: %w", protocol.ErrMalformed, err)
	}
	return nil
}

// hasChannelFilter tells that the request of an ad hoc session has named the channels that this node sends.
func (s *session) hasChannelFilter() bool {
	if s.isClient {
		return s.options.PushChannels != nil
	}
	return s.peer.RequestedChannels != nil && !s.peer.Subscribed
}

// filterEntries removes the entries that the filters of an ad hoc session exclude.
func (f *feedScanner) filterEntries(ctx context.Context, entries []store.Entry) ([]store.Entry, error) {
	filter := f.documentFilter
	if filter == nil && !f.hasChannelFilter() {
		return entries, nil
	}
	var selected []store.Entry
	err := f.schedule(ctx, func() error {
		for index := range entries {
			if isSelected, err := filter.selectsEntry(ctx, f.handle, &entries[index]); err != nil {
				return err
			} else if isSelected {
				selected = append(selected, entries[index])
			}
		}
		return nil
	})
	return selected, err
}

// filterRequest turns a request for a document that the filter no longer selects into one for an absent document.
func (s *session) filterRequest(ctx context.Context, request *store.TransferRequest) error {
	isSelected, err := s.documentFilter.selectsEntry(ctx, s.options.Handle, &store.Entry{ID: request.ID})
	if !isSelected {
		*request = store.TransferRequest{HaveSet: request.HaveSet}
	}
	return err
}

// selectsEntry accepts a nil f. A corrupt document is selected, so that the receiver defers it instead of passing it.
func (f *DocumentFilter) selectsEntry(ctx context.Context, handle *store.Handle, entry *store.Entry) (isSelected bool, err error) {
	if f == nil || entry.Departed && (entry.Dropped || !f.selectsHidden) {
		return !entry.Departed, nil
	}
	if _, isListed := slices.BinarySearch(f.message.IDHashes, xxh3.HashString(entry.ID)); f.message.HasIDs && !isListed {
		return false, nil
	}
	if f.selector == nil {
		return true, nil
	}
	err = handle.View(entry.ID, func(d *store.Document) (err error) {
		isSelected, err = d.MatchSelector(ctx, f.selector, d.State.Leaves())
		return err
	})
	if errors.Is(err, store.ErrNotFound) || errors.Is(err, store.ErrCorruption) {
		return errors.Is(err, store.ErrCorruption), nil
	}
	return isSelected, err
}
