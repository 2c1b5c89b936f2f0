package store

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
)

// refetchSet mirrors the refetch keys, so that a commit touches a key only if the marker changes.
// It is modified under the commit lock.
type refetchSet struct {
	mutex sync.RWMutex
	ids   map[string]refetchRequest
	// lost starts with every pending id, because a marker does not tell its cause.
	lost        lostAttachmentSet
	unconfirmed unconfirmedQueues
	// retained holds the documents that await a backup of the only hub. Its epoch is always 0.
	retained          unconfirmedQueue
	repeated          repeatedRemovals
	queries           removalQuerySet
	displacedForwards displacedForwardSet
}

func (s *refetchSet) find(id string) refetchRequest {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.ids[id]
}

// contains reports whether id has a pending marker.
func (s *refetchSet) contains(id string) bool { return s.find(id).isPending }

func (s *refetchSet) isDue(id string, marker *refetchRequest, epoch uint64) bool {
	return (marker.isPending || marker.retainedAt != 0 && !s.retained.contains(id, 0)) && !s.unconfirmed.findQueue(id).contains(id, epoch)
}

func (s *refetchSet) hasDueMarker(epoch uint64) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for id, marker := range s.ids {
		if s.isDue(id, &marker, epoch) {
			return true
		}
	}
	return false
}

// differs reports whether setRefetch would change the marker of id.
func (s *refetchSet) differs(id string, marker refetchRequest) bool {
	stored := s.find(id)
	return !bytes.Equal(stored.encode(), marker.encode())
}

func (d *Database) loadRefetches() error {
	d.refetches.ids = make(map[string]refetchRequest)
	return d.engine.Scan(kv.NewPrefixRange(d.space.AppendPrefix(nil, layout.KindRefetch)), func(key, value []byte) error {
		id, marker := string(key[layout.KeyPrefixLength:]), decodeRefetchRequest(value)
		d.refetches.ids[id] = marker
		if marker.isPending {
			d.refetches.lost.addCandidate(id)
		} else if marker.retainedAt != 0 {
			d.refetches.retained.add(id, 0)
		}
		return nil
	})
}

// setRefetch adds the change of a marker to batch. The caller holds the commit lock and applies batch.
func (d *Database) setRefetch(batch kv.Batch, id string, marker refetchRequest) {
	if !marker.isPending {
		d.refetches.displacedForwards.removeID(id)
	}
	if !d.refetches.differs(id, marker) {
		return
	}
	d.refetches.mutex.Lock()
	defer d.refetches.mutex.Unlock()
	if key := d.space.AppendKey(nil, layout.KindRefetch, id); marker.exists() {
		d.refetches.ids[strings.Clone(id)] = marker
		batch.Set(key, marker.encode())
	} else {
		delete(d.refetches.ids, id)
		batch.Delete(key)
	}
}

// markPending makes the marker of id pending, outside a transaction.
func (d *Database) markPending(id string) error {
	d.refetches.unconfirmed.findQueue(id).remove(id)
	return d.commitKeys(func(batch kv.Batch) {
		marker := d.refetches.find(id)
		marker.isPending = true
		d.setRefetch(batch, id, marker)
	})
}

// ListDueRefetches returns up to limit ids above afterID, in order, that the sync layer must request
// from the upstream with epoch: documents outside the subscription, pending removals and corrupt
// documents. It omits the unconfirmedQueue. A limit of zero is unlimited. The last page also has the ids of QueryRemovals, once.
func (h *Handle) ListDueRefetches(epoch uint64, afterID string, limit int) ([]string, error) {
	d := h.database
	if !d.refetches.hasDueMarker(epoch) {
		return d.refetches.queries.extendWithDue(h.shard, nil, limit), d.closed.Err()
	}
	bounds := kv.NewPrefixRange(d.space.AppendPrefix(nil, layout.KindRefetch))
	bounds.Lower = kv.ComputeSuccessor(d.space.AppendKey(nil, layout.KindRefetch, afterID))
	var ids []string
	err := d.scanPaged(bounds, func(key, value []byte) error {
		if id, marker := string(key[layout.KeyPrefixLength:]), decodeRefetchRequest(value); h.shard.Contains(id) && d.refetches.isDue(id, &marker, epoch) {
			if ids = append(ids, id); len(ids) == limit {
				return kv.ErrStopIteration
			}
		}
		return nil
	})
	return d.refetches.queries.extendWithDue(h.shard, ids, limit), err
}

// HasPendingRemoval reports whether an id that isSelected accepts is dropped or hidden, and still awaits an upstream's answer.
// After the subscription has gained a channel, such a record may be that of a document which never left the channel.
func (d *Database) HasPendingRemoval(isSelected func(id string) bool) (isFound bool, err error) {
	var ids []string
	d.refetches.mutex.RLock()
	for id, marker := range d.refetches.ids {
		if marker.isPending && isSelected(id) && !IsPendingRecordID(id) {
			ids = append(ids, id)
		}
	}
	d.refetches.mutex.RUnlock()
	err = d.readHeaders(len(ids), func(index int) string { return ids[index] }, func(_ *reader, _ int, pointer *layout.Header) error {
		isFound = isFound || pointer.Exists() && !pointer.IsVisible()
		return nil
	})
	return isFound, err
}

// reportCorruptDocument logs err and marks id, so that the sync layer fetches it from a peer.
func (d *Database) reportCorruptDocument(id string, err error) error {
	err = fmt.Errorf("read document %q: %w", id, err)
	if d.refetches.contains(id) {
		return err
	}
	d.noteDamagedDocument(id)
	d.engine.store.metrics.CorruptionCount.Add(1)
	d.engine.store.RecordDamage(DamageEvent{Problem: fmt.Sprintf("database %q: %v", d.name, err)})
	// If the marker cannot be written, the next read of the document tries again.
	_ = d.markPending(id)
	return err
}

// Subscription returns the sorted channels that this node holds, or nil if it holds everything.
func (d *Database) Subscription() []string { return slices.Clone(d.settings.Load().Subscription) }

// isDownstream is false on a hub, which adopts no shorter channel history: its upstream may be its client too.
func (d *Database) isDownstream() bool {
	return d.engine.store.options.Profile != ProfileServer || *d.subscription.Load() != nil
}

// SetSubscription durably replaces the subscription, and marks the documents outside it for refetch.
func (d *Database) SetSubscription(channels []string) error {
	for _, channel := range channels {
		if err := document.ValidateChannel(channel); err != nil {
			return fmt.Errorf("%w: subscription: %w", ErrInvalidArgument, err)
		}
	}
	if channels != nil {
		channels = append([]string{}, sortChannels(channels)...) // an empty subscription is not nil
	}
	return d.updateSettings(func(s *settings) error {
		if slices.Equal(s.Subscription, channels) && (s.Subscription == nil) == (channels == nil) {
			return nil
		}
		// Commits mark their own documents from here on, and the scan covers all earlier ones.
		// The settings are stored last, so an interrupted scan is repeated by the next call.
		set, previous := layout.NewChannelSet(channels, channels == nil), d.subscription.Load()
		err := d.commitKeys(func(kv.Batch) { d.subscription.Store(&set) })
		isWidened := *previous != nil && len(set.Intersect(*previous)) < len(set) || set == nil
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
// marks every eviction marker and hidden document: the checkpoint may be past the change that would bring it back.
func (d *Database) markForSubscription(subscription layout.ChannelSet, isWidened bool) error {
	return d.scanPaged(kv.NewPrefixRange(d.space.AppendPrefix(nil, layout.KindPointer)), func(key, value []byte) error {
		h, err := layout.DecodePointer(value)
		if err != nil || IsPendingRecordID(string(key[layout.KeyPrefixLength:])) || !h.IsVisible() && !isWidened || h.IsVisible() && subscription.MeetsCurrentChannels(h.Channels) {
			return err
		}
		return d.markPending(string(key[layout.KeyPrefixLength:]))
	})
}
