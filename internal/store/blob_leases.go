package store

import (
	"encoding/binary"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/portmere/coppice/internal/binread"
	"github.com/portmere/coppice/internal/blob"
	"github.com/portmere/coppice/internal/notify"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
)

// A lease keeps a blob, or its partial file, on disk for the transfer of one document. It survives
// reconnections and restarts. Losing one only repeats a transfer.
type lease struct {
	lastUse time.Time
	// isVerified is set once the holder of a download has shown that it has the content.
	isVerified bool
	// awaitedVersion, which is not stored, is that of the state that a download completes. isSuperseded tells that the document has
	// reached it by another route, as after a failover, so that the holder has no reason to return.
	awaitedVersion revtree.VersionVector
	isSuperseded   bool
}

type leaseKind byte

const (
	leaseDownload leaseKind = 'd' // this node receives the blob
	leaseServe    leaseKind = 's' // a peer fetches the blob
)

const (
	// downloadLeaseTimeout exceeds the three weeks that a tablet may stay offline.
	downloadLeaseTimeout = 30 * 24 * time.Hour
	serveLeaseTimeout    = 10 * time.Minute
	// leaseRenewalInterval bounds how often the use of a lease is written.
	leaseRenewalInterval = time.Minute
)

// A leaseHolder is a credential's namespace for a download, followed by the peer's name for leaseServe.
type leaseHolder struct {
	kind leaseKind
	name string
}

type leaseKey struct {
	leaseHolder
	id  string
	sha [32]byte
	// length is the declared length of a download.
	length int64
}

func (k leaseKey) getPartial() blob.Partial {
	return blob.Partial{Owner: k.name, SHA256: k.sha, Length: k.length}
}

func (k leaseKey) getTimeout(l lease) time.Duration {
	if k.kind == leaseServe || l.isSuperseded {
		return serveLeaseTimeout
	}
	return downloadLeaseTimeout
}

func (k leaseKey) encode(space layout.Keyspace) []byte {
	key := append(space.AppendBlobKey(nil, layout.SectionLease, k.sha[:]), byte(k.kind))
	return binary.AppendUvarint(layout.AppendField(layout.AppendField(key, k.name), k.id), uint64(k.length))
}

func (l lease) encode() []byte {
	value := binary.AppendUvarint(nil, uint64(l.lastUse.Unix()))
	if l.isVerified {
		return append(value, 1)
	}
	return value
}

// leaseTable mirrors the keys of layout.SectionLease. blobIndex.mutex guards it, except for count.
type leaseTable struct {
	count   atomic.Int64
	entries map[leaseKey]lease
	// A commit must not visit the served blobs of its document, of which each peer may have thousands.
	downloadsByDocument, servedByDocument keySets[string, leaseKey]
	byBlob                                keySets[[32]byte, leaseKey]
	byHolder                              keySets[leaseHolder, leaseKey]
}

// restore ignores an entry that cannot be decoded.
func (t *leaseTable) restore(keySuffix, value []byte) {
	var key leaseKey
	k, v := binread.Decoder{Data: keySuffix}, binread.Decoder{Data: value}
	copy(key.sha[:], k.ReadBytes(uint64(len(key.sha))))
	key.kind, key.name, key.id, key.length = leaseKind(k.ReadUvarint()), string(k.ReadField()), string(k.ReadField()), int64(k.ReadUvarint())
	if lastUse := time.Unix(int64(v.ReadUvarint()), 0); !k.HasFailed {
		t.set(key, lease{lastUse: lastUse, isVerified: len(v.Data) > 0})
	}
}

func (t *leaseTable) selectDocumentIndex(key leaseKey) *keySets[string, leaseKey] {
	if key.kind == leaseServe {
		return &t.servedByDocument
	}
	return &t.downloadsByDocument
}

func (t *leaseTable) set(key leaseKey, l lease) {
	if t.entries == nil {
		t.entries = make(map[leaseKey]lease)
	}
	key.id = strings.Clone(key.id)
	t.entries[key] = l
	t.selectDocumentIndex(key).add(key.id, key)
	t.byBlob.add(key.sha, key)
	t.byHolder.add(key.leaseHolder, key)
	t.count.Store(int64(len(t.entries)))
}

func (t *leaseTable) remove(key leaseKey) {
	delete(t.entries, key)
	t.selectDocumentIndex(key).remove(key.id, key)
	t.byBlob.remove(key.sha, key)
	t.byHolder.remove(key.leaseHolder, key)
	t.count.Store(int64(len(t.entries)))
}

func (t *leaseTable) selectKeys(keys map[leaseKey]struct{}, matches func(leaseKey, lease) bool) (selected []leaseKey) {
	for key := range keys {
		if matches(key, t.entries[key]) {
			selected = append(selected, key)
		}
	}
	return selected
}

func (t *leaseTable) containsLease(sha [32]byte, matches func(leaseKey, lease) bool) bool {
	for key := range t.byBlob[sha] {
		if matches(key, t.entries[key]) {
			return true
		}
	}
	return false
}

// endsLease reports whether the modification of c makes the lease of one of its downloads unnecessary.
func (c *change) endsLease(key leaseKey, _ lease) bool {
	return c.next.IsEvicted() || c.mergedBy != nil && c.mergedBy.getNamespace() == key.name || slices.Contains(c.blobs.added, key.sha)
}

// markSupersededDownloads follows the modification of c. It reports whether a lease now expires earlier.
func (t *leaseTable) markSupersededDownloads(c *change) (hasMarked bool) {
	for key := range t.downloadsByDocument[c.id] {
		if l := t.entries[key]; !l.isSuperseded && len(l.awaitedVersion) > 0 && c.state.VersionVector().Dominates(l.awaitedVersion) {
			l.isSuperseded, hasMarked = true, true
			t.entries[key] = l
		}
	}
	return hasMarked
}

// renewLeases creates or renews leases. A verified one stays verified. If the disk is full, they last until the next open.
func (x *blobIndex) renewLeases(keys []leaseKey, isVerified bool) {
	now, renewed := time.Now(), make(map[leaseKey]lease)
	x.mutex.Lock()
	for _, key := range keys {
		if previous := x.leases.entries[key]; now.Sub(previous.lastUse).Abs() >= leaseRenewalInterval || isVerified && !previous.isVerified {
			previous.lastUse, previous.isVerified = now, isVerified || previous.isVerified
			renewed[key] = previous
			x.leases.set(key, renewed[key])
		}
	}
	x.mutex.Unlock()
	if len(renewed) == 0 {
		return
	}
	// A lease on a served blob matters only after a later commit has superseded it, so it needs no fsync.
	_ = x.database.applyKeys(kv.Commit{IsLazy: keys[0].kind == leaseServe}, func(batch kv.Batch) {
		for key, l := range renewed {
			batch.Set(key.encode(x.database.space), l.encode())
		}
	})
}

// deleteLeases ends the leases that selectKeys returns. The result is for discardPartials.
func (x *blobIndex) deleteLeases(batch kv.Batch, selectKeys func(*leaseTable) []leaseKey) []blob.Partial {
	keys, partials := x.forgetLeases(selectKeys)
	x.deleteLeaseKeys(batch, keys)
	return partials
}

// releaseLeases is deleteLeases outside a transaction. If the disk is full, the keys stay until they expire.
func (x *blobIndex) releaseLeases(selectKeys func(*leaseTable) []leaseKey) {
	if keys, partials := x.forgetLeases(selectKeys); len(keys) > 0 {
		x.discardPartials(partials)
		_ = x.database.applyKeys(kv.Commit{IsLazy: true}, func(batch kv.Batch) { x.deleteLeaseKeys(batch, keys) })
	}
}

func (x *blobIndex) deleteLeaseKeys(batch kv.Batch, keys []leaseKey) {
	for _, key := range keys {
		batch.Delete(key.encode(x.database.space))
	}
}

// forgetLeases removes leases from memory. partials lists the files that no remaining lease shares.
func (x *blobIndex) forgetLeases(selectKeys func(*leaseTable) []leaseKey) (keys []leaseKey, partials []blob.Partial) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	keys = selectKeys(&x.leases)
	for _, key := range keys {
		x.leases.remove(key)
		sharesFile := func(other leaseKey, _ lease) bool {
			return other.leaseHolder == key.leaseHolder && other.length == key.length
		}
		if key.kind == leaseDownload && !x.leases.containsLease(key.sha, sharesFile) {
			partials = append(partials, key.getPartial())
		}
		if x.candidates[key.sha] != nil {
			notify.Send(x.wake)
		}
	}
	return keys, partials
}
