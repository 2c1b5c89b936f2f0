package store

import (
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/portmere/coppice/internal/notify"
)

// pendingIndex lists the staged items that hold pending revisions, by document id.
type pendingIndex struct {
	// count is the number of documents, so that a write takes no lock if there are none.
	count atomic.Int64
	mutex sync.Mutex
	byID  map[string]*pendingDocument
	// signals is nil until getSignals.
	signals chan struct{}
}

type pendingDocument struct {
	items map[pinnedItem]struct{}
	// reviewedHistory is a channel history under which every item is refused.
	reviewedHistory []string
	isReviewed      bool
	// addedAt is the time of the latest item. queriedAt is when the upstream was last asked about every item, or zero.
	addedAt, queriedAt time.Time
}

// addItem ignores an item that holds no pending revision.
func (x *pendingIndex) addItem(item pinnedItem) {
	if !strings.HasPrefix(item.namespace, pendingNamespacePrefix) {
		return
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.byID == nil {
		x.byID = map[string]*pendingDocument{}
	}
	if x.byID[item.key.Group] == nil {
		x.byID[item.key.Group] = &pendingDocument{items: map[pinnedItem]struct{}{}}
	}
	d := x.byID[item.key.Group]
	d.items[item], d.addedAt, d.queriedAt = struct{}{}, time.Now(), time.Time{}
	notify.Send(x.signals)
	x.count.Store(int64(len(x.byID)))
}

func (x *pendingIndex) removeItem(item pinnedItem) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if d := x.byID[item.key.Group]; d != nil {
		if delete(d.items, item); len(d.items) == 0 {
			delete(x.byID, item.key.Group)
		}
	}
	x.count.Store(int64(len(x.byID)))
}

func (x *pendingIndex) contains(id string) bool {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return x.byID[id] != nil
}

func (x *pendingIndex) listIDs() []string {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return slices.Sorted(maps.Keys(x.byID))
}

// listUnreviewed returns the items of id, unless they were reviewed under history.
func (x *pendingIndex) listUnreviewed(id string, history []string) []pinnedItem {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if d := x.byID[id]; d != nil && (!d.isReviewed || !slices.Equal(d.reviewedHistory, history)) {
		return slices.Collect(maps.Keys(d.items))
	}
	return nil
}

func (x *pendingIndex) markReviewed(id string, history []string) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if d := x.byID[id]; d != nil {
		d.reviewedHistory, d.isReviewed = history, true
	}
}

// getSignals returns a channel that starts with a value if there are items.
func (x *pendingIndex) getSignals() chan struct{} {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.signals == nil {
		if x.signals = make(chan struct{}, 1); len(x.byID) > 0 {
			notify.Send(x.signals)
		}
	}
	return x.signals
}

// beginQuery returns the items of id, if a query is due. The interval grows with their age, up to maxInterval.
func (x *pendingIndex) beginQuery(id string, maxInterval time.Duration) []pinnedItem {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	d := x.byID[id]
	if d == nil || time.Since(d.queriedAt) < min(d.queriedAt.Sub(d.addedAt), maxInterval) {
		return nil
	}
	d.queriedAt = time.Now()
	return slices.Collect(maps.Keys(d.items))
}

func (x *pendingIndex) cancelQuery(id string) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if d := x.byID[id]; d != nil {
		d.queriedAt = time.Time{}
	}
}
