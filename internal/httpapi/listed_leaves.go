package httpapi

import (
	"fmt"
	"slices"
	"strings"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/zeebo/xxh3"

	"github.com/portmere/coppice/internal/revtree"
)

// CouchDB's replicator ends at a revision that the feed has listed and that it cannot fetch. So a credential may
// still fetch the leaves that were listed to it, for a short time after the document has left its channels.

const (
	maxListedLeafCount = 1 << 16
	listedLeafLifetime = 10 * time.Minute
)

type listedLeaf struct {
	readerHash xxh3.Uint128
	documentID string
	revision   string
}

// listedLeaves holds the time of each leaf's last listing.
type listedLeaves = lru.Cache[listedLeaf, time.Time]

func newListedLeaves() *listedLeaves {
	cache, _ := lru.New[listedLeaf, time.Time](maxListedLeafCount) // fails only if the size is not positive
	return cache
}

func (e *exchange) isCouchDBReplicator() bool {
	return strings.HasPrefix(e.request.UserAgent(), "CouchDB-Replicator/")
}

// computeReaderHash covers the grants, so that a change of them ends the access.
func (e *exchange) computeReaderHash() xxh3.Uint128 {
	return xxh3.Hash128(fmt.Appendf(nil, "%q%q%q%t", e.formatIncarnationID(), e.access.Name, e.access.Read, e.access.ReadAll))
}

// recordListedLeaves omits a sole leaf, which a reassignment supersedes.
func (e *exchange) recordListedLeaves(id string, leaves []*revtree.Leaf) {
	if len(leaves) == 1 || e.access.ReadAll || !e.isCouchDBReplicator() {
		return
	}
	readerHash, id := e.computeReaderHash(), strings.Clone(id)
	for _, leaf := range leaves {
		e.server.listedLeaves.Add(listedLeaf{readerHash, id, leaf.ID.String()}, time.Now())
	}
}

// hasListedAll reports whether the feed has recently listed each of revisions of the request's document to the caller.
func (e *exchange) hasListedAll(revisions []revtree.RevisionID) bool {
	readerHash := e.computeReaderHash()
	return len(revisions) > 0 && !slices.ContainsFunc(revisions, func(revision revtree.RevisionID) bool {
		listTime, _ := e.server.listedLeaves.Peek(listedLeaf{readerHash, e.documentID, revision.String()})
		return time.Since(listTime) > listedLeafLifetime
	})
}
