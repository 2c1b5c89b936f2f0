package store

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/portmere/coppice/internal/blob"
	"github.com/portmere/coppice/internal/notify"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/layout"
)

// A server searches among its clients for content that it has lost, or that an edit refers to and its sender
// lacks. Any present or former reader of the document may supply it, because its SHA-256 proves the content.

const (
	// SearchTimeout is how long a search waits for a byte before it counts as failed. It goes on nevertheless.
	SearchTimeout  = 10 * time.Second
	maxSearchCount = 4096
	// searchAnnouncementDelay bounds how often new searches wake the sessions of all clients.
	searchAnnouncementDelay = time.Second
	// searchIdleTimeout exceeds the longest retry delay of a connected requester.
	searchIdleTimeout = 2 * time.Minute
)

// ErrAbsentOnServer reports that a server has no such content for the requester, and ErrAbsentInFleet
// that neither have the servers and clients that it has asked. Any other failure leaves that open.
var (
	ErrAbsentOnServer = errors.New("the server lacks the content, or this node may not read its document there")
	ErrAbsentInFleet  = errors.New("no connected node has the content")
	// ErrAbsenceUnconfirmed is ErrAbsentInFleet without that answer of an upstream, which may have refused the request instead.
	ErrAbsenceUnconfirmed = fmt.Errorf("%w, or this node may not read its document upstream", ErrAbsentInFleet)
)

var errSearchInProgress = errors.New("the server is requesting the content from its clients")

// A SoughtAttachment is content that a client may have for the document ID. It has no name.
type SoughtAttachment struct {
	ID     string
	SHA256 [32]byte
	Length int64
}

func (s SoughtAttachment) getAttachment() revtree.Attachment {
	return revtree.Attachment{SHA256: s.SHA256, Length: s.Length}
}

// searchTable is in memory: the next offer of an edit repeats its search.
type searchTable struct {
	mutex             sync.Mutex
	entries           map[SoughtAttachment]search
	isAnnouncementDue bool
	// requestTime is when a client last asked for the result of any search.
	requestTime time.Time
}

type search struct {
	// progressTime is when the search began, or last received a byte.
	progressTime time.Time
	channels     layout.ChannelList
	// renewalTime is zero until renewAfterIdleTime has restarted the search.
	renewalTime time.Time
	isMerged    bool
}

// renewAfterIdleTime restarts the searches if no client has asked for searchIdleTimeout: the server may have been
// unreachable, and the holder may reconnect after the requester. Each search is restarted once, so that short connections
// reach a verdict too. It returns the rest of the restarted SearchTimeout of key.
func (t *searchTable) renewAfterIdleTime(key SoughtAttachment) time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := time.Now()
	if now.Sub(t.requestTime) >= searchIdleTimeout {
		for sought, entry := range t.entries {
			if entry.renewalTime.IsZero() {
				t.entries[sought] = search{now, entry.channels, now, entry.isMerged}
			}
		}
	}
	t.requestTime = now
	return t.entries[key].renewalTime.Add(SearchTimeout).Sub(now)
}

// searchClients starts a search unless it is running, and reports whether it has failed.
func (d *Database) searchClients(id string, attachment revtree.Attachment) (hasFailed bool, err error) {
	var channels layout.ChannelList
	if err := d.readLocked(id, func(_ *reader, pointer *layout.Header) error {
		channels = slices.Clone(pointer.Channels)
		return nil
	}); err != nil {
		return false, err
	}
	key, table := SoughtAttachment{strings.Clone(id), attachment.SHA256, attachment.Length}, &d.onDemand.searches
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if entry, exists := table.entries[key]; exists {
		return time.Since(entry.progressTime).Abs() >= SearchTimeout, nil
	}
	if table.entries == nil {
		table.entries = map[SoughtAttachment]search{}
	}
	if len(table.entries) < maxSearchCount || table.removeOldestLocked() {
		table.entries[key] = search{progressTime: time.Now(), channels: channels}
		if !table.isAnnouncementDue {
			table.isAnnouncementDue = true
			time.AfterFunc(searchAnnouncementDelay, d.announceSearches)
		}
	}
	return false, nil
}

func (d *Database) announceSearches() {
	table := &d.onDemand.searches
	table.mutex.Lock()
	table.isAnnouncementDue = false
	table.mutex.Unlock()
	d.refetches.lost.announceAddition()
}

// markMerged lets a full table remove the searches of keys, whose verdicts a merge has used.
func (t *searchTable) markMerged(keys []SoughtAttachment) {
	for _, key := range keys {
		t.mutex.Lock()
		if entry, exists := t.entries[key]; exists {
			entry.isMerged = true
			t.entries[key] = entry
		}
		t.mutex.Unlock()
	}
}

// removeOldestLocked spares a search whose failure its requester may not have seen yet.
func (t *searchTable) removeOldestLocked() (isRemoved bool) {
	const minAge = 5 * time.Minute
	if maps.DeleteFunc(t.entries, func(_ SoughtAttachment, entry search) bool { return entry.isMerged }); len(t.entries) < maxSearchCount {
		return true
	}
	var oldest SoughtAttachment
	var highestAge time.Duration
	for key, entry := range t.entries {
		if age := time.Since(entry.progressTime).Abs(); age > highestAge {
			oldest, highestAge = key, age
		}
	}
	if highestAge >= minAge {
		delete(t.entries, oldest)
	}
	return highestAge >= minAge
}

// SearchClientsForUpstream starts a search for content that a depot has left upstream, and that its upstream now requests.
func (h *Handle) SearchClientsForUpstream(id string, sha [32]byte) {
	d := h.database
	// After a failure, the upstream's next request tries again.
	if length, _ := d.findUpstreamMarker(sha, id); length >= 0 && d.engine.store.options.Profile != ProfileTablet {
		_, _ = d.searchClients(id, revtree.Attachment{SHA256: sha, Length: length})
	}
}

// RelaySearch answers an upstream that seeks content which the local state of the document, or its eviction marker, does not refer to.
// It returns ErrNotDownloaded, and asks the document's readers, until one of them has sent the content.
func (d *Database) RelaySearch(sought SoughtAttachment) (*blob.Reader, error) {
	defer d.blobs.Protect(sought.SHA256)()
	if d.hasRelayedContent(sought) {
		return d.openBlob(sought.SHA256)
	}
	_, err := d.searchClients(sought.ID, sought.getAttachment())
	return nil, cmp.Or(err, ErrNotDownloaded)
}

// hasRelayedContent reports whether another node has sent the content for sought.ID, and the file is still here.
func (d *Database) hasRelayedContent(sought SoughtAttachment) bool {
	return d.newRelayHandle(sought.ID).hasSentBlob(sought.SHA256) && !d.blobs.IsAbsent(sought.SHA256)
}

// RecordSearchProgress restarts the SearchTimeout of sought.
func (d *Database) RecordSearchProgress(sought SoughtAttachment) {
	table := &d.onDemand.searches
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if entry, exists := table.entries[sought]; exists {
		table.entries[sought] = search{time.Now(), entry.channels, entry.renewalTime, entry.isMerged}
	}
}

// WatchSoughtAttachments returns what the sync layer requests from the client of h, and a latch that is set when there may be more.
func (h *Handle) WatchSoughtAttachments() (sought []SoughtAttachment, changed *notify.Latch) {
	ids, changed := h.database.refetches.lost.watchCandidates()
	for _, id := range ids {
		lost, _ := h.findLostAttachments(id, true)
		for _, attachment := range lost {
			sought = append(sought, SoughtAttachment{id, attachment.SHA256, attachment.Length})
		}
	}
	table := &h.database.onDemand.searches
	var searches []SoughtAttachment
	table.mutex.Lock()
	for key, entry := range table.entries {
		if h.read.MeetsHistory(entry.channels) {
			searches = append(searches, key)
		}
	}
	table.mutex.Unlock()
	// The search of a sender that may not read the document must reach SearchTimeout. Each delivery of the content would restart it.
	sought = append(sought, slices.DeleteFunc(searches, h.database.hasRelayedContent)...)
	slices.SortFunc(sought, func(a, b SoughtAttachment) int {
		return cmp.Or(strings.Compare(a.ID, b.ID), bytes.Compare(a.SHA256[:], b.SHA256[:]), cmp.Compare(a.Length, b.Length))
	})
	return slices.Compact(sought), changed
}

// newSearchHandle returns a handle without grants, so the client of h must send the content even if the file is here.
func (h *Handle) newSearchHandle(id string) *Handle {
	return h.database.WithAccess(Access{Name: "\x00search " + string(layout.AppendField(nil, id)) + h.getNamespace()})
}

// ResumeSearchDownload is ResumeDownload for sought, which FinishSearchDownload must follow.
func (h *Handle) ResumeSearchDownload(sought SoughtAttachment) (*blob.Upload, error) {
	return h.newSearchHandle(sought.ID).ResumeDownload(sought.ID, sought.getAttachment())
}

// FinishSearchDownload ends the search and the missing marker, if the client has sent the content.
func (h *Handle) FinishSearchDownload(sought SoughtAttachment) error {
	d, downloader, attachment := h.database, h.newSearchHandle(sought.ID), sought.getAttachment()
	defer downloader.ReleaseDownload(sought.ID, attachment)
	if !downloader.hasSentBlob(sought.SHA256) {
		return nil
	}
	table := &d.onDemand.searches
	table.mutex.Lock()
	_, wasSought := table.entries[sought]
	delete(table.entries, sought)
	table.mutex.Unlock()
	if wasSought {
		d.blobIndex.renewLeases([]leaseKey{d.newRelayHandle(sought.ID).buildDownloadKey(sought.ID, &attachment)}, true)
	}
	return d.clearMissingMarker(sought.ID, sought.SHA256)
}
