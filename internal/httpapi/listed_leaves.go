package httpapi

import (
	"fmt"
	"hash/maphash"
	"slices"
	"strings"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/portmere/coppice/internal/revtree"
)

// CouchDB's replicator ends at a revision that the feed has listed and that it cannot fetch. So a credential may
// still fetch the leaves that were listed to it, for a short time after the document has left its channels.
// It skips those that this server no longer holds.

const (
	// maxListedLeafCount exceeds the rows that a replicator's queue and the socket buffers hold between the feed and the fetch.
	maxListedLeafCount = 1 << 18
	listedLeafLifetime = 10 * time.Minute
)

// listedLeafSeed is secret, so that no caller can construct a collision.
var listedLeafSeed = maphash.MakeSeed()

// listedLeaves holds the Unix time of each leaf's last listing, by hashListedLeaf.
type listedLeaves = lru.Cache[uint64, int64]

func newListedLeaves() *listedLeaves {
	cache, _ := lru.New[uint64, int64](maxListedLeafCount) // fails only if the size is not positive
	return cache
}

func (e *exchange) isCouchDBReplicator() bool {
	return strings.HasPrefix(e.request.UserAgent(), "CouchDB-Replicator/")
}

// computeReaderHash covers the grants, so that a change of them ends the access.
func (e *exchange) computeReaderHash() uint64 {
	return maphash.Bytes(listedLeafSeed, fmt.Appendf(nil, "%d%q%q%t", e.handle.Database().IncarnationID(), e.access.Name, e.access.Read, e.access.ReadAll))
}

func hashListedLeaf(readerHash uint64, id string, revision revtree.RevisionID) uint64 {
	return maphash.String(listedLeafSeed, fmt.Sprintf("%d%q%s", readerHash, id, revision.String()))
}

func (f *changesFeed) recordListedLeaves(id string, revisions []revtree.RevisionID) {
	if !f.recordsLeaves {
		return
	}
	if f.readerHash == 0 {
		f.readerHash = f.computeReaderHash()
	}
	for _, revision := range revisions {
		f.server.listedLeaves.Add(hashListedLeaf(f.readerHash, id, revision), time.Now().Unix())
	}
}

// hasListedAll reports whether the feed has recently listed each of revisions of the request's document to the caller.
func (e *exchange) hasListedAll(revisions []revtree.RevisionID) bool {
	readerHash := e.computeReaderHash()
	return len(revisions) > 0 && !slices.ContainsFunc(revisions, func(revision revtree.RevisionID) bool {
		listTime, _ := e.server.listedLeaves.Peek(hashListedLeaf(readerHash, e.documentID, revision))
		return time.Since(time.Unix(listTime, 0)) > listedLeafLifetime
	})
}
