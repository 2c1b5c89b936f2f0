package node

import (
	"errors"
	"maps"
	"reflect"
	"slices"
	"strings"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/portmere/coppice/internal/node/uploads"
	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/replicate"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
)

// maxNoticeListBytes bounds each list of a notice, which precedes all progress of a session.
const maxNoticeListBytes = 8 << 10

// refusalRelay tells the clients of a database which documents its own upstream has refused.
type refusalRelay struct {
	mutex   sync.Mutex
	current relayedRefusals
	// byShard holds the parts of current, by the index of a shard.
	byShard map[int]relayedRefusals
	clients map[*noticeClient]struct{}
}

type relayedRefusals struct {
	listed                              []relayedRefusal
	unlistedCount, unlistedPendingCount int
	path                                []uint64
}

// relayedRefusal holds what decides which clients may learn of the document.
type relayedRefusal struct {
	replicate.Deferral
	channelHistory []string
	origin         uint64
}

// noticeClient is an incoming session that receives notices.
type noticeClient struct {
	access store.Access
	hello  *protocol.Hello
	// send does not block.
	send func(*protocol.Notice)
	sent *protocol.Notice
	// retainedIDs holds documents outside the client's channels for which it has been sent an
	// unconfirmed removal. It may be their author, and it already knows that they exist.
	retainedIDs map[string]bool
}

func (c *noticeClient) canLearnOf(refusal *relayedRefusal) bool {
	return c.retainedIDs[refusal.ID] ||
		slices.ContainsFunc(c.hello.Epochs, func(epoch protocol.Epoch) bool {
			return epoch.ID != 0 && c.access.DeriveOrigin(epoch.ID) == refusal.origin
		}) ||
		c.access.ReadAll && c.hello.RequestedChannels == nil ||
		slices.ContainsFunc(refusal.channelHistory, func(channel string) bool {
			return (c.access.ReadAll || slices.Contains(c.access.Read, channel)) &&
				(c.hello.RequestedChannels == nil || slices.Contains(c.hello.RequestedChannels, channel))
		})
}

// mayHaveWritten tells that the client could hold the document hidden, as its author.
func (c *noticeClient) mayHaveWritten(refusal *relayedRefusal) bool {
	return slices.ContainsFunc(refusal.channelHistory, func(channel string) bool { return c.access.WriteAll || slices.Contains(c.access.Write, channel) })
}

func (c *noticeClient) sendIfChanged(refusals relayedRefusals) {
	notice := &protocol.Notice{UnlistedRefusalCount: uint64(refusals.unlistedCount), UnlistedPendingCount: uint64(refusals.unlistedPendingCount)}
	countUnlisted := func(entry protocol.Deferral) {
		if replicate.Deferral(entry).IsUndecided() {
			notice.UnlistedPendingCount++
		} else {
			notice.UnlistedRefusalCount++
		}
	}
	byteCount := 0
	// A depot needs every ID to tell only the clients concerned.
	acceptsLongList := c.hello.Role == string(RoleDepot) && !c.hello.Resumed
	maxHashCount := c.hello.GetRefusalLimit()
	if c.hello.Resumed {
		maxHashCount = maxNoticeListBytes / 8
	}
	for _, refusal := range refusals.listed {
		if !c.canLearnOf(&refusal) {
			// Most clients hold none of these, so those beyond maxHashCount are not counted.
			switch {
			case refusal.IsUndecided() || !c.mayHaveWritten(&refusal):
			case len(notice.WritableHashes) < maxHashCount:
				notice.WritableHashes = append(notice.WritableHashes, xxh3.HashString(refusal.ID))
			default:
				notice.OmitsHashes = true
			}
			continue
		}
		byteCount += len(refusal.ID) + len(refusal.Reason)
		if (acceptsLongList || byteCount <= maxNoticeListBytes) && len(notice.Refused) < c.hello.GetRefusalLimit() {
			notice.Refused = append(notice.Refused, protocol.Deferral(refusal.Deferral))
		} else {
			countUnlisted(protocol.Deferral(refusal.Deferral))
		}
	}
	fitting := protocol.TruncateRefusals(notice.Refused)
	for _, entry := range notice.Refused[len(fitting):] {
		countUnlisted(entry)
	}
	notice.Refused = fitting
	if len(notice.Refused)+len(notice.WritableHashes) > 0 || notice.UnlistedRefusalCount+notice.UnlistedPendingCount > 0 {
		notice.RelayPath = refusals.path
	}
	notice.UnsubscribedChannels, notice.UnsubscribedCount = listUnsubscribedChannels(c.access, c.hello.RequestedChannels)
	if !reflect.DeepEqual(notice, c.sent) {
		c.sent = notice
		c.send(notice)
	}
}

func (r *refusalRelay) addClient(client *noticeClient) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.clients == nil {
		r.clients = map[*noticeClient]struct{}{}
	}
	r.clients[client] = struct{}{}
	client.sendIfChanged(r.current)
}

// addRetainedDocuments extends client.retainedIDs, up to protocol.MaxDeferred.
func (r *refusalRelay) addRetainedDocuments(client *noticeClient, ids []string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if client.retainedIDs == nil {
		client.retainedIDs = map[string]bool{}
	}
	previousCount := len(client.retainedIDs)
	for _, id := range ids[:min(len(ids), protocol.MaxDeferred-previousCount)] {
		client.retainedIDs[strings.Clone(id)] = true
	}
	if len(client.retainedIDs) > previousCount && len(r.current.listed) > 0 {
		client.sendIfChanged(r.current)
	}
}

func (r *refusalRelay) removeClient(client *noticeClient) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.clients, client)
}

func (r *refusalRelay) hasRefusals() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return len(r.current.listed) > 0
}

// publish replaces the refusals with those of ledger. epoch is the current epoch of the database of handle.
func (r *refusalRelay) publish(handle *store.Handle, epoch uint64, ledger uploads.Ledger) error {
	refusals, err := ledger.ListRefusals(handle)
	if err != nil {
		return err
	}
	next := relayedRefusals{unlistedCount: refusals.UnlistedCount, unlistedPendingCount: refusals.UnlistedPendingCount, path: slices.Concat(refusals.Path, []uint64{epoch})}
	// A refusal concerns no client until its ID has arrived, just as on a depot that is cut off.
	if newest := ledger.GetNewest(); newest.AwaitsRanges {
		next.unlistedCount -= newest.UnlistedRefusalCount
	}
	for _, entry := range refusals.Listed {
		if store.IsPendingRecordID(entry.ID) {
			continue // Its sender learns of it by store.Handle.ListRefusedUploads.
		}
		refusal, err := readRelayedRefusal(handle, ledger, entry)
		if err == nil {
			next.listed = append(next.listed, refusal)
		} else if !errors.Is(err, store.ErrNotFound) {
			return err
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if next = r.replacePartLocked(handle.Shard().Index, next); !reflect.DeepEqual(next, r.current) {
		r.current = next
		for client := range r.clients {
			client.sendIfChanged(next)
		}
	}
	return nil
}

// replacePartLocked returns the union of the refusals of all shards. Only hubs refuse for a gateway, so the paths are equal.
func (r *refusalRelay) replacePartLocked(shardIndex int, part relayedRefusals) relayedRefusals {
	if r.byShard == nil {
		r.byShard = map[int]relayedRefusals{}
	}
	r.byShard[shardIndex] = part
	union := relayedRefusals{path: part.path}
	for _, index := range slices.Sorted(maps.Keys(r.byShard)) {
		union.listed = append(union.listed, r.byShard[index].listed...)
		union.unlistedCount += r.byShard[index].unlistedCount
		union.unlistedPendingCount += r.byShard[index].unlistedPendingCount
	}
	return union
}

func readRelayedRefusal(handle *store.Handle, ledger uploads.Ledger, entry replicate.Deferral) (relayedRefusal, error) {
	const prefix = "refused by the server's upstream: "
	refusal := relayedRefusal{Deferral: replicate.Deferral{ID: entry.ID, Reason: prefix + strings.TrimPrefix(entry.Reason, prefix), Code: entry.Code}}
	var sequence uint64
	if err := handle.View(entry.ID, func(document *store.Document) error {
		sequence = document.Sequence
		for _, channel := range revtree.UnionChannels(document.State.Routing().History, document.State.CurrentChannels()) {
			refusal.channelHistory = append(refusal.channelHistory, strings.Clone(channel))
		}
		return nil
	}); err != nil {
		return refusal, err
	}
	page, err := handle.Scan(store.ScanOptions{Cursors: []store.Cursor{{After: sequence - 1}}, Limit: 1, SyncOnly: true})
	if len(page.Entries) > 0 && page.Entries[0].ID == entry.ID {
		refusal.origin = page.Entries[0].Origin
	}
	if entry.Code == protocol.ReasonChangedSinceRefusal || ledger.IsUnanswered(store.Entry{Sequence: sequence, Origin: refusal.origin}) {
		refusal.Deferral = replicate.NewNoticeEntry(entry.ID, protocol.ReasonChangedSinceRefusal)
	} else if entry.Code == protocol.ReasonWithheld || entry.Code == protocol.ReasonUnverified {
		refusal.Reason = entry.Reason
	}
	return refusal, err
}
