package store

import (
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/revtree"
)

// recheckSet mirrors the recheck keys, so that a commit touches a key only if the marker changes.
// The value of a marker summarizes the removals that were announced for the document. Only a
// state that covers them clears it, so a stale upstream cannot. The set is modified under applyMutex.
type recheckSet struct {
	mutex sync.RWMutex
	ids   map[string]revtree.Summary
}

func (s *recheckSet) find(id string) (announced revtree.Summary, isMarked bool) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	announced, isMarked = s.ids[id]
	return announced, isMarked
}

func (s *recheckSet) contains(id string) bool {
	_, isMarked := s.find(id)
	return isMarked
}

// differs reports whether setRecheck would change the marker.
func (s *recheckSet) differs(id string, isMarked bool, announced revtree.Summary) bool {
	stored, wasMarked := s.find(id)
	return wasMarked != isMarked || isMarked && !stored.Dominates(announced)
}

func (d *Database) loadRechecks() error {
	d.rechecks.ids = make(map[string]revtree.Summary)
	return scanRange(d.engine.db, newPrefixRange(d.space.appendPrefix(nil, kindRecheck)), func(key, value []byte) error {
		// A damaged summary still marks the document.
		d.rechecks.ids[string(key[keyPrefixLength:])], _, _ = revtree.DecodeSummary(value)
		return nil
	})
}

// setRecheck adds the change of a marker to batch. The caller holds applyMutex and applies batch.
func (d *Database) setRecheck(batch writeBatch, id string, isMarked bool, announced revtree.Summary) {
	if !d.rechecks.differs(id, isMarked, announced) {
		return
	}
	d.rechecks.mutex.Lock()
	defer d.rechecks.mutex.Unlock()
	if key := d.space.appendKey(nil, kindRecheck, id); isMarked {
		announced = announced.Union(d.rechecks.ids[id])
		d.rechecks.ids[strings.Clone(id)] = announced
		batch.set(key, revtree.AppendSummary(nil, announced))
	} else {
		delete(d.rechecks.ids, id)
		batch.delete(key)
	}
}

// ListRechecks returns up to limit ids above afterID, in order, that the sync layer must request
// from an upstream: documents outside the subscription, pending removals and corrupt documents.
// A limit of zero is unlimited.
func (d *Database) ListRechecks(afterID string, limit int) ([]string, error) {
	d.rechecks.mutex.RLock()
	isEmpty := len(d.rechecks.ids) == 0
	d.rechecks.mutex.RUnlock()
	if isEmpty {
		return nil, d.closed.get()
	}
	return d.listIDs(d.space.appendPrefix(nil, kindRecheck), afterID, limit)
}

// listIDs returns the suffixes above afterID of the keys that start with prefix.
func (d *Database) listIDs(prefix []byte, afterID string, limit int) ([]string, error) {
	bounds := newPrefixRange(prefix)
	bounds.lower = computeSuccessor(append(slices.Clone(prefix), afterID...))
	var ids []string
	err := d.scanPaged(bounds, func(key, _ []byte) error {
		if ids = append(ids, string(key[len(prefix):])); len(ids) == limit {
			return errStopIteration
		}
		return nil
	})
	return ids, err
}

// reportCorruptDocument logs err and marks id, so that the sync layer fetches it from a peer.
func (d *Database) reportCorruptDocument(id string, err error) error {
	err = fmt.Errorf("read document %q: %w", id, err)
	if d.rechecks.contains(id) {
		return err
	}
	d.engine.store.metrics.corruptionCount.Add(1)
	d.engine.store.options.Logger.Error("corrupt document", "database", d.name, "error", err.Error())
	// If the marker cannot be written, the next read of the document tries again.
	_ = d.commitKeys(func(batch writeBatch) { d.setRecheck(batch, id, true, nil) })
	return err
}

// Subscription returns the sorted channels that this node holds, or nil if it holds everything.
func (d *Database) Subscription() []string { return slices.Clone(d.settings.Load().Subscription) }

// SetSubscription durably replaces the subscription, and marks the documents outside it for recheck.
func (d *Database) SetSubscription(channels []string) error {
	for _, channel := range channels {
		if err := document.ValidateChannel(channel); err != nil {
			return fmt.Errorf("%w: subscription: %w", ErrInvalidArgument, err)
		}
	}
	if channels != nil {
		channels = unionChannels([]string{}, channels)
	}
	return d.updateSettings(func(s *settings) error {
		if slices.Equal(s.Subscription, channels) && (s.Subscription == nil) == (channels == nil) {
			return nil
		}
		// Commits mark their own documents from here on, and the scan covers all earlier ones.
		// The settings are stored last, so an interrupted scan is repeated by the next call.
		set, previous := newChannelSet(channels, channels == nil), d.subscription.Load()
		err := d.commitKeys(func(writeBatch) { d.subscription.Store(&set) })
		isWidened := *previous != nil && len(set.intersect(*previous)) < len(set) || set == nil
		if err == nil {
			err = d.markForSubscription(set, isWidened)
		}
		if err != nil {
			d.subscription.Store(previous)
		}
		s.Subscription = channels
		return err
	})
}

// markForSubscription marks the documents outside subscription. If it gained channels, it also
// marks every stub: the checkpoint may be past the change that would bring that document back.
func (d *Database) markForSubscription(subscription channelSet, isWidened bool) error {
	return d.scanPaged(newPrefixRange(d.space.appendPrefix(nil, kindPointer)), func(key, value []byte) error {
		h, err := decodePointer(value)
		if err != nil || h.isStub() && !isWidened || h.isHeld() && subscription.meetsAudience(h.channels) {
			return err
		}
		return d.commitKeys(func(batch writeBatch) { d.setRecheck(batch, string(key[keyPrefixLength:]), true, nil) })
	})
}
