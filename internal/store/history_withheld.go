package store

import (
	"cmp"
	"context"
	"encoding/binary"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/zeebo/xxh3"

	"github.com/portmere/coppice/internal/binread"
	"github.com/portmere/coppice/internal/notify"
	"github.com/portmere/coppice/internal/revhistory"
	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
)

// A server that has missed a reassignment or a grant cannot tell yet that a sender may write a document. The sender deletes
// its history records once they are answered, so the server withholds them: no reader or peer gets them, and they expire like any
// other. It judges them again when the document or the credentials change.

// withheldHistoryID replaces the document id in the key of a withheld record. No document has it.
const withheldHistoryID = "_withheld"

// withheldHistory tells which withheld records are due for a review.
type withheldHistory struct {
	// filter is a Bloom filter of the ids that have had withheld records since the start. It is nil while it is empty.
	filter atomic.Pointer[withheldFilter]

	mutex     sync.Mutex
	dueIDs    map[string]bool
	areAllDue bool
}

type withheldFilter [1 << 10]atomic.Uint64

func (f *withheldFilter) findBit(id string) (word *atomic.Uint64, mask uint64) {
	hash := xxh3.HashString(id)
	return &f[hash/64%uint64(len(f))], 1 << (hash % 64)
}

func (w *withheldHistory) addID(id string) {
	if w.filter.Load() == nil {
		w.filter.CompareAndSwap(nil, new(withheldFilter))
	}
	word, mask := w.filter.Load().findBit(id)
	word.Or(mask)
}

// requestWithheldReview follows a change of the document id.
func (d *Database) requestWithheldReview(id string) {
	w := &d.historyLog.withheld
	filter := w.filter.Load()
	if filter == nil {
		return
	} else if word, mask := filter.findBit(id); word.Load()&mask == 0 {
		return
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.dueIDs == nil {
		w.dueIDs = map[string]bool{}
	}
	w.dueIDs[strings.Clone(id)] = true
	notify.Send(d.engine.store.pendingSignals)
}

// requestFullWithheldReview follows a change of the credentials.
func (d *Database) requestFullWithheldReview() {
	if w := &d.historyLog.withheld; w.filter.Load() != nil {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.areAllDue = true
		notify.Send(d.engine.store.pendingSignals)
	}
}

func (d *Database) buildWithheldPrefix(id string) []byte {
	return layout.AppendField(d.buildHistoryPrefix(withheldHistoryID), id)
}

// scanWithheldIDs calls visit with the document id of each withheld record.
func (d *Database) scanWithheldIDs(visit func(id string)) error {
	prefix := d.buildHistoryPrefix(withheldHistoryID)
	return d.engine.Scan(kv.NewPrefixRange(prefix), func(key, _ []byte) error {
		visit(string((&binread.Decoder{Data: key[len(prefix):]}).ReadField()))
		return nil
	})
}

func (d *Database) loadWithheldHistory() error {
	defer d.requestFullWithheldReview()
	return d.scanWithheldIDs(d.historyLog.withheld.addID)
}

// withholdHistoryRecord stores record of the document id, which h has sent but may not write.
func (t *transaction) withholdHistoryRecord(h *Handle, id string, record *revhistory.Record) error {
	senders, err := h.appendSender(nil)
	if err != nil || len(senders) == 0 || h.CheckUploadGrant() != nil {
		return err
	}
	sender, err := json.Marshal(senders[0])
	if err != nil {
		return err
	}
	key := binary.BigEndian.AppendUint64(layout.AppendField(t.database.buildWithheldPrefix(id), string(sender)), record.ComputeKey())
	value := (&storedRecord{Record: *record}).encode()
	t.batch.Set(key, value)
	t.history.addRecord(key, value, false)
	t.database.historyLog.withheld.addID(id)
	return nil
}

// reviewWithheldHistory admits the due records whose senders may now write their documents.
func (d *Database) reviewWithheldHistory(ctx context.Context) (err error) {
	w, authority := &d.historyLog.withheld, d.engine.store.pendingAuthority.Load()
	if authority == nil || !d.KeepsHistory() {
		return nil
	}
	ids := map[string]bool{}
	w.mutex.Lock()
	maps.Copy(ids, w.dueIDs)
	areAllDue := w.areAllDue
	w.dueIDs, w.areAllDue = nil, false
	w.mutex.Unlock()
	if areAllDue {
		err = d.scanWithheldIDs(func(id string) { ids[id] = true })
	}
	for _, id := range slices.Sorted(maps.Keys(ids)) {
		for hasMore := true; hasMore && ctx.Err() == nil; {
			var failure error
			hasMore, failure = d.admitWithheldHistory(*authority, id)
			hasMore, err = hasMore && failure == nil, cmp.Or(err, failure)
		}
	}
	if err != nil {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.areAllDue = true
	}
	return err
}

// admitWithheldHistory admits one batch of records of the document id.
func (d *Database) admitWithheldHistory(authority PendingAuthority, id string) (hasMore bool, _ error) {
	prefix, byteCount, isConflicted := d.buildWithheldPrefix(id), 0, false
	err := d.update([]string{id}, new(durabilityPoint), func(t *transaction) error {
		c := t.byID[id]
		t.history.values, isConflicted = map[string][]byte{}, c.previous.Flags&layout.FlagConflicted != 0
		return t.reader.scan(kv.NewPrefixRange(prefix), func(key, value []byte) error {
			if hasMore = byteCount >= d.engine.store.tuning.maxBatchBytes; hasMore {
				return kv.ErrStopIteration
			}
			var sender PendingSender
			stored, isValid := d.decodeStoredRecord(id, value)
			if !isValid || json.Unmarshal((&binread.Decoder{Data: key[len(prefix):]}).ReadField(), &sender) != nil {
				return nil //nolint:nilerr // A damaged record expires.
			}
			rights, err := authority.FindRights(d, sender, time.UnixMilli(stored.ReceivedAtMillis))
			if err == nil {
				err = d.newReplayHandle(rights).checkHistoryWrite(c)
			}
			if isVerdict(err) {
				return nil
			} else if err != nil {
				return err
			}
			byteCount += len(value)
			t.batch.Delete(key)
			return t.putHistoryRecord(id, &stored.Record, true, true)
		})
	})
	if err == nil && byteCount > 0 && isConflicted {
		d.scheduleMerge(id)
	}
	return hasMore, err
}
