package revhistory

import (
	"slices"

	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/fieldmerge"
	"github.com/portmere/coppice/internal/revtree"
)

// maxCachedBytes bounds the intermediate snapshots that a Graph retains.
const maxCachedBytes = 32 << 20

// A Graph is what one node knows about the revisions of a document. It is not safe for concurrent use.
type Graph struct {
	policy   *fieldmerge.Policy
	leaves   []*revtree.Leaf
	vertices map[revtree.RevisionID]*vertex
	// tombstoneHash is the result of HashUnmarkedTombstones.
	tombstoneHash uint64
	cachedBytes   int
	// canRead is nil, or set by RestrictToReader.
	canRead func(channels []string) bool
	// lastMark is the mark of the latest traversal.
	lastMark int
}

// A vertex is one revision.
type vertex struct {
	id   revtree.RevisionID
	kind MergeKind
	// parents starts with the parent in the revision tree. It may be incomplete unless hasAllParents is set.
	parents, children []*vertex
	hasAllParents     bool
	// followsResolution tells that the revision, or an ancestor, was the only live leaf beside the current unmarked tombstones.
	followsResolution bool
	leaf              *revtree.Leaf
	// hasRecord tells that the revision starts the path of a record.
	hasRecord  bool
	provenance Provenance
	// sources are the records that rebuild this revision from another.
	sources  []*Record
	snapshot []byte
	mark     int
}

// NewGraph combines the paths of tree, which must have a leaf, with records, which it retains. Where two
// disagree about a parent, tree counts first, then the records of servers, and then the earlier record.
func NewGraph(tree Tree, records []Record, policy *fieldmerge.Policy) *Graph {
	g := &Graph{policy: policy, leaves: tree.Leaves(), vertices: make(map[revtree.RevisionID]*vertex)}
	g.tombstoneHash = HashUnmarkedTombstones(g.leaves)
	for _, leaf := range g.leaves {
		g.addPath(tree.Path(leaf.ID)).leaf = leaf
	}
	var resolved []*vertex
	for _, record := range sortVerifiedFirst(records) {
		v := g.addPath(record.Path)
		if v.hasRecord = true; record.outranks(v.provenance) {
			v.provenance = record.Provenance
		}
		if !record.Replaced.IsZero() {
			replaced := g.addVertex(record.Replaced)
			replaced.sources = append(replaced.sources, record)
			if g.tombstoneHash != 0 && record.TombstoneHash == g.tombstoneHash {
				resolved = append(resolved, replaced)
			}
		}
	}
	g.addMergeParents()
	for _, v := range g.traverse(resolved, func(v *vertex) []*vertex { return v.children }) {
		v.followsResolution = true
	}
	return g
}

func sortVerifiedFirst(records []Record) []*Record {
	sorted := make([]*Record, 0, len(records))
	for _, isUnverified := range [...]bool{false, true} {
		for index := range records {
			if records[index].IsUnverified == isUnverified {
				sorted = append(sorted, &records[index])
			}
		}
	}
	return sorted
}

// RestrictToReader makes the content of each replaced revision unknown, unless canRead accepts its channels or it is empty.
func (g *Graph) RestrictToReader(canRead func(channels []string) bool) { g.canRead = canRead }

func (g *Graph) addVertex(id revtree.RevisionID) *vertex {
	v := g.vertices[id]
	if v == nil {
		v = &vertex{id: id, kind: GetMergeKind(id), hasAllParents: id.Generation() == 1}
		g.vertices[id] = v
	}
	return v
}

// addPath returns the vertex of path[0].
func (g *Graph) addPath(path []revtree.RevisionID) *vertex {
	first := g.addVertex(path[0])
	child := first
	for _, id := range path[1:] {
		parent := g.addVertex(id)
		if len(child.parents) == 0 {
			child.addParent(parent)
			child.hasAllParents = child.kind == NoMerge
		}
		child = parent
	}
	return first
}

func (v *vertex) addParent(parent *vertex) {
	v.parents, parent.children = append(v.parents, parent), append(parent.children, v)
}

// addMergeParents completes each merge revision whose tombstones are all present.
func (g *Graph) addMergeParents() {
	var merges []*vertex
	losers := make(map[*vertex][]revtree.RevisionID)
	for _, leaf := range g.leaves {
		merge, parents := g.vertices[decodeMergedInto(leaf)], g.vertices[leaf.ID].parents
		if merge == nil || len(merge.parents) == 0 || len(parents) == 0 {
			continue
		}
		if losers[merge] == nil {
			merges = append(merges, merge)
		}
		losers[merge] = append(losers[merge], parents[0].id)
	}
	for _, merge := range merges {
		if merge.hasAllParents = MarkRevisionID(merge.id, merge.kind, losers[merge]) == merge.id; merge.hasAllParents {
			for _, id := range losers[merge] {
				merge.addParent(g.vertices[id])
			}
		}
	}
}

// traverse returns starts and every vertex that getNeighbors reaches from them, breadth first, and sets their
// mark to g.lastMark. Wrong records may form cycles.
func (g *Graph) traverse(starts []*vertex, getNeighbors func(*vertex) []*vertex) (visited []*vertex) {
	g.lastMark++
	visit := func(vertices []*vertex) {
		for _, v := range vertices {
			if v.mark != g.lastMark {
				v.mark, visited = g.lastMark, append(visited, v)
			}
		}
	}
	visit(starts)
	for index := 0; index < len(visited); index++ {
		visit(getNeighbors(visited[index]))
	}
	return visited
}

// rebuildContent returns the content of v. ok is false if no chain of records leads to it from a leaf.
func (g *Graph) rebuildContent(v *vertex) (content fieldmerge.Content, ok bool) {
	if v.hasLeafBody() {
		return getContent(v.leaf), true
	}
	// Each failed attempt removes a record.
	for {
		snapshot, hasChain := g.rebuildSnapshot(v)
		if !hasChain {
			return fieldmerge.Content{}, false
		}
		if snapshot == nil {
			continue
		}
		content, channels, ok := decodeSnapshot(snapshot)
		if !ok || g.canRead != nil && !g.canRead(channels) && !content.IsEmpty() {
			return fieldmerge.Content{}, false
		}
		return content, true
	}
}

func (v *vertex) hasLeafBody() bool { return v.leaf != nil && v.leaf.Body != nil }

// rebuildSnapshot applies the shortest chain of records that ends at target. If one of them fails its verification,
// it removes that record and returns nil.
func (g *Graph) rebuildSnapshot(target *vertex) (snapshot []byte, hasChain bool) {
	var start *vertex
	nextRecords := make(map[*vertex]*Record)
	g.traverse([]*vertex{target}, func(v *vertex) (sources []*vertex) {
		if start == nil && (v.snapshot != nil || v.hasLeafBody()) {
			start = v
		}
		for index := 0; start == nil && index < len(v.sources); index++ {
			if source := g.vertices[v.sources[index].Path[0]]; nextRecords[source] == nil {
				nextRecords[source], sources = v.sources[index], append(sources, source)
			}
		}
		return sources
	})
	if start == nil {
		return nil, false
	}
	if snapshot = start.snapshot; snapshot == nil {
		snapshot = buildSnapshot(start.leaf)
	}
	for v := start; v != target; {
		record := nextRecords[v]
		v = g.vertices[record.Replaced]
		if snapshot = record.rebuildReplaced(snapshot); snapshot == nil || record.IsUnverified && !v.isHashOf(snapshot) {
			v.sources = slices.DeleteFunc(v.sources, func(source *Record) bool { return source == record })
			return nil, true
		}
		g.cacheSnapshot(v, snapshot)
	}
	return snapshot, true
}

// cacheSnapshot empties a full cache, so that a walk toward older revisions applies each record once.
func (g *Graph) cacheSnapshot(v *vertex, snapshot []byte) {
	if g.cachedBytes += len(snapshot); g.cachedBytes > maxCachedBytes {
		for _, cached := range g.vertices {
			cached.snapshot = nil
		}
		g.cachedBytes = len(snapshot)
	}
	v.snapshot = snapshot
}

// isHashOf reports whether the id of v is that of a revision with snapshot.
func (v *vertex) isHashOf(snapshot []byte) bool {
	content, _, ok := decodeSnapshot(snapshot)
	return ok && (v.hasContentID(content, false) || v.hasContentID(content, true))
}

// hasContentID reports whether the id of v is that of a revision with content and isDeleted.
func (v *vertex) hasContentID(content fieldmerge.Content, isDeleted bool) bool {
	var parent revtree.RevisionID
	if len(v.parents) > 0 {
		parent = v.parents[0].id
	}
	return MatchesContentID(v.id, document.ComputeRevisionID(parent, isDeleted, content.Body, content.Attachments))
}
