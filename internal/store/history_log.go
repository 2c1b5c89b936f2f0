package store

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"time"
	"unicode/utf8"

	"github.com/portmere/coppice/internal/binread"
	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/fieldmerge"
	"github.com/portmere/coppice/internal/revhistory"
	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
)

// The history log lists the records in the order of their commits, for uploads and for expiry. Each record takes one
// position, and a commit is stored under its last. Positions follow the clock, in microseconds, so those of a restored
// node exceed the ones that its peers have seen.

// historyLog is the state of the log in memory.
type historyLog struct {
	// lastPosition changes under the commit lock.
	lastPosition atomic.Uint64
	// change is nil, or is closed by the next commit with a forwarded record.
	change   atomic.Pointer[chan struct{}]
	withheld withheldHistory
}

// historyCommit collects the log entry of one transaction.
type historyCommit struct {
	// origin identifies the peer that has sent the records, or is 0.
	origin uint64
	// items has a byte for isForwarded, and the key without its prefix, for each of itemCount records.
	items        []byte
	itemCount    uint64
	hasForwarded bool
	// values has the records by key, if it is not nil.
	values map[string][]byte
}

func (c *historyCommit) addRecord(key, value []byte, isForwarded bool) {
	var flag byte
	if isForwarded {
		flag, c.hasForwarded = 1, true
	}
	c.items, c.itemCount = layout.AppendField(append(c.items, flag), key[layout.KeyPrefixLength:]), c.itemCount+1
	if c.values != nil {
		c.values[string(key)] = value
	}
}

func (d *Database) buildHistoryLogKey(position uint64) []byte {
	return binary.BigEndian.AppendUint64(d.space.AppendPrefix(nil, layout.KindHistoryLog), position)
}

// getHistoryLogRange covers the commits with a record above position.
func (d *Database) getHistoryLogRange(position uint64) kv.Range {
	bounds := kv.NewPrefixRange(d.space.AppendPrefix(nil, layout.KindHistoryLog))
	bounds.Lower = kv.ComputeSuccessor(d.buildHistoryLogKey(position))
	return bounds
}

func (d *Database) loadHistoryLog() error {
	if err := d.loadWithheldHistory(); err != nil {
		return err
	}
	bounds := d.getHistoryLogRange(0)
	bounds.Descending = true
	return d.engine.Scan(bounds, func(key, _ []byte) error {
		d.historyLog.lastPosition.Store(binary.BigEndian.Uint64(key[layout.KeyPrefixLength:]))
		return kv.ErrStopIteration
	})
}

// appendHistoryLog runs under the commit lock.
func (t *transaction) appendHistoryLog() {
	d, c, now := t.database, &t.history, time.Now()
	if c.itemCount == 0 {
		return
	}
	position := max(d.historyLog.lastPosition.Load(), uint64(max(now.UnixMicro(), 0))) + c.itemCount
	d.historyLog.lastPosition.Store(position)
	value := binary.AppendUvarint(binary.AppendUvarint(make([]byte, 4, 32+len(c.items)), uint64(now.Unix())), c.origin)
	value = append(binary.AppendUvarint(value, c.itemCount), c.items...)
	layout.SealChecksum(value)
	t.batch.Set(d.buildHistoryLogKey(position), value)
}

func (l *historyLog) signalChange() {
	if change := l.change.Swap(nil); change != nil {
		close(*change)
	}
}

// GetLastHistoryPosition returns the position of the latest record.
func (d *Database) GetLastHistoryPosition() uint64 { return d.historyLog.lastPosition.Load() }

// WatchHistory returns a channel that is closed by the next commit with a record for ReadHistoryPage, or by SetPolicy.
func (d *Database) WatchHistory() <-chan struct{} {
	for {
		if change := d.historyLog.change.Load(); change != nil {
			return *change
		}
		d.historyLog.change.CompareAndSwap(nil, new(make(chan struct{})))
	}
}

// A historyLogEntry is one commit. A damaged or expired one has no items.
type historyLogEntry struct {
	lastPosition, origin uint64
	time                 time.Time
	items                []historyLogItem
}

type historyLogItem struct {
	key         []byte
	isForwarded bool
}

func (d *Database) decodeHistoryLogEntry(key, value []byte) historyLogEntry {
	entry := historyLogEntry{lastPosition: binary.BigEndian.Uint64(key[layout.KeyPrefixLength:])}
	content, err := layout.VerifyChecksum(value)
	if err != nil {
		return entry
	}
	fields := binread.Decoder{Data: content}
	entry.time, entry.origin = time.Unix(int64(fields.ReadUvarint()), 0), fields.ReadUvarint()
	for range fields.ReadCount(len(content)) {
		isForwarded := fields.ReadUint8() != 0
		entry.items = append(entry.items, historyLogItem{append(d.space.AppendPrefix(nil, layout.KindHistory), fields.ReadField()...), isForwarded})
	}
	return entry
}

// A HistoryItem is an encoded revhistory.Record of the document ID.
type HistoryItem struct {
	ID     string
	Record []byte
}

// A HistoryPage has the forwarded records up to the position Through.
type HistoryPage struct {
	Items   []HistoryItem
	Through uint64
	// IsComplete tells that Through was the end of the log.
	IsComplete bool
}

// A HistoryRequest selects about MaxBytes of the records above the position After, except those that PeerOrigin has sent.
type HistoryRequest struct {
	After, PeerOrigin uint64
	// A record whose delta exceeds MaxDeltaBytes travels without it.
	MaxBytes, MaxDeltaBytes int
}

// ReadHistoryPage returns durable records of the shard of h.
func (h *Handle) ReadHistoryPage(request HistoryRequest) (page HistoryPage, _ error) {
	const maxScannedCount = 1 << 14
	d, after, byteCount, scannedCount := h.database, request.After, 0, 0
	if after > d.historyLog.lastPosition.Load() {
		after = 0 // The position is from a log that this node has lost.
	}
	page.Through, page.IsComplete = after, true
	err := d.read(func(r *reader) error {
		return r.scan(d.getHistoryLogRange(after), func(key, value []byte) error {
			entry := d.decodeHistoryLogEntry(key, value)
			for index, item := range entry.items {
				position := entry.lastPosition - uint64(len(entry.items)-1-index)
				if position <= after {
					continue
				} else if scannedCount++; byteCount >= request.MaxBytes || scannedCount > maxScannedCount {
					page.IsComplete = false
					return kv.ErrStopIteration
				}
				if page.Through = position; item.isForwarded && entry.origin != request.PeerOrigin {
					found, err := h.readHistoryItem(r, item.key, request.MaxDeltaBytes)
					if err != nil {
						return err
					} else if found.Record != nil {
						page.Items, byteCount = append(page.Items, found), byteCount+len(found.ID)+len(found.Record)
					}
				}
			}
			return nil
		})
	})
	if err != nil || len(page.Items) == 0 {
		return page, err
	}
	return page, d.WaitUntilDurable()
}

// readHistoryItem returns no record if key is expired, damaged or of another shard.
func (h *Handle) readHistoryItem(r *reader, key []byte, maxDeltaBytes int) (HistoryItem, error) {
	item := HistoryItem{ID: string((&binread.Decoder{Data: key[layout.KeyPrefixLength:]}).ReadField())}
	value, err := r.readValue(key)
	if err != nil || value == nil || !h.shard.Contains(item.ID) {
		return item, err
	}
	if stored, isValid := h.database.decodeStoredRecord(item.ID, value); isValid {
		if len(stored.ReverseDelta) > maxDeltaBytes {
			stored.DropDelta()
		}
		item.Record = revhistory.AppendRecord(nil, &stored.Record)
	}
	return item, nil
}

// ReceiveHistory stores the records that the peer origin has sent, and returns the documents among them that have
// conflicts. The result is applied but not yet durable. A device is the writer or uploader of all its records, whatever
// they claim. It ignores records that are invalid or expired, or that do not fit on the disk. It withholds those whose document
// h may write under neither its present nor a former grant.
func (h *Handle) ReceiveHistory(items []HistoryItem, origin uint64, isFromDevice bool) (conflictedIDs []string, _ error) {
	d, now := h.database, time.Now()
	if !d.KeepsHistory() || d.isTablet() {
		return nil, nil
	}
	// In the order of the log, every batch would wait for the locks of all hot documents, and hold them against merges and writes.
	items = slices.SortedStableFunc(slices.Values(items), func(a, b HistoryItem) int { return strings.Compare(a.ID, b.ID) })
	author := h.WithFormerAccess(h.listHistoryAccess)
	oldestMillis := now.Add(-d.getHistoryRetention()).UnixMilli()
	err := d.updateInBatches(len(items), new(durabilityPoint),
		func(index int) (string, int) { return items[index].ID, len(items[index].Record) },
		func(t *transaction, index int) error {
			c := t.byID[items[index].ID]
			record, err := revhistory.DecodeRecord(items[index].Record)
			if err != nil || document.ValidateID(c.id) != nil || !utf8.ValidString(record.Author) || !utf8.ValidString(record.UploadedBy) {
				return nil //nolint:nilerr // A failure would end every session of the peer, and withhold its documents.
			}
			if isFromDevice || h.access.Tier == TierDevice {
				record.AssignToDevice(h.access.Name, now.UnixMilli())
			}
			if h.CheckShard(c.id) != nil || record.ReceivedAtMillis != 0 && record.ReceivedAtMillis < oldestMillis {
				return nil
			} else if author.checkHistoryWrite(c) != nil {
				return t.withholdHistoryRecord(h, c.id, &record)
			}
			if t.history.origin = origin; t.history.values == nil {
				t.history.values = make(map[string][]byte)
			}
			if c.previous.Flags&layout.FlagConflicted != 0 {
				conflictedIDs = append(conflictedIDs, c.id)
			}
			return t.putHistoryRecord(c.id, &record, true, true)
		})
	if errors.Is(err, ErrDiskFull) && d.engine.Failure.Err() == nil {
		return nil, nil
	}
	conflictedIDs = slices.Compact(slices.Sorted(slices.Values(conflictedIDs)))
	for _, id := range conflictedIDs {
		d.scheduleMerge(id)
	}
	return conflictedIDs, err
}

// checkHistoryWrite returns nil if h, under a present or former grant, may add records to the history of c.
func (h *Handle) checkHistoryWrite(c *change) error {
	stored := &c.previous
	if stored.IsEvicted() {
		stored = new(layout.Header) // A depot forwards the push, whatever channels its marker has.
	}
	return h.tryFormerAccess(func(writer *Handle) error { return writer.checkWriteRules(c.id, stored, nil) })
}

// getHistoryRetention is that of the policy. A tablet keeps a record until it is uploaded.
func (d *Database) getHistoryRetention() time.Duration {
	dayCount := d.Policy().HistoryDays
	if d.isTablet() && d.KeepsHistory() {
		dayCount = fieldmerge.MaxHistoryDays
	}
	return time.Duration(dayCount) * 24 * time.Hour
}

// ExpireHistory deletes the records that are older than history_days.
func (d *Database) ExpireHistory(ctx context.Context) error {
	retention := d.getHistoryRetention()
	return errors.Join(d.deleteHistoryWhile(func(entry *historyLogEntry) bool {
		return time.Since(entry.time).Abs() >= retention && ctx.Err() == nil
	}), ctx.Err())
}

// ReleaseHistory tells that an upstream has stored the records up to position. A tablet deletes them.
func (h *Handle) ReleaseHistory(position uint64) error {
	if !h.database.isTablet() || !h.shard.IsWhole() {
		return nil
	}
	return h.database.deleteHistoryWhile(func(entry *historyLogEntry) bool { return entry.lastPosition <= position })
}

// deleteHistoryWhile deletes the oldest commits with their records, and causes no fsync. The key of the last one
// stays without a value, so that no position is used twice.
func (d *Database) deleteHistoryWhile(isObsolete func(*historyLogEntry) bool) error {
	const maxBatchKeyCount = 4096
	for after, hasMore := uint64(0), true; hasMore; {
		var keys [][]byte
		var lastKey []byte
		hasMore = false
		err := d.read(func(r *reader) error {
			return r.scan(d.getHistoryLogRange(after), func(key, value []byte) error {
				entry := d.decodeHistoryLogEntry(key, value)
				if hasMore = len(keys) >= maxBatchKeyCount; hasMore || len(entry.items) > 0 && !isObsolete(&entry) {
					return kv.ErrStopIteration
				}
				for _, item := range entry.items {
					keys = append(keys, item.key)
				}
				if lastKey != nil {
					keys = append(keys, lastKey)
				}
				lastKey = d.buildHistoryLogKey(entry.lastPosition)
				return nil
			})
		})
		if err == nil && len(keys) > 0 {
			after = binary.BigEndian.Uint64(lastKey[layout.KeyPrefixLength:]) - 1
			err = d.applyKeys(kv.Commit{IsLazy: true}, func(batch kv.Batch) {
				for _, key := range keys {
					batch.Delete(key)
				}
				batch.Set(lastKey, nil)
			})
		}
		if err != nil {
			return err
		}
	}
	return nil
}
