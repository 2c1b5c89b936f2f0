package workload

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"
)

// Leaf is a leaf revision as a replica reports it.
type Leaf struct {
	Revision string
	// ContentHash is the result of HashContent, or zero if the replica returned no body.
	ContentHash uint64
	IsDeleted   bool
}

// Generation returns the number before the hyphen in Revision, or zero if there is none.
func (l Leaf) Generation() int {
	text, _, _ := strings.Cut(l.Revision, "-")
	generation, _ := strconv.Atoi(text)
	return generation
}

// Compare orders live leaves so that the winner is the greatest.
func (l Leaf) Compare(other Leaf) int {
	if difference := l.Generation() - other.Generation(); difference != 0 {
		return difference
	}
	return strings.Compare(l.Revision, other.Revision)
}

// Replica maps each document id of one crew to its leaves, with the reported winner first.
type Replica map[string][]Leaf

// HashContent hashes a body, given without its opening brace, and the attachment's bytes, if any.
func HashContent(bodyMembers, attachment []byte) uint64 {
	return xxh3.HashSeed(bodyMembers, xxh3.Hash(attachment))
}

// Presence says whether an author's edits must have reached a replica.
type Presence int

// The values of Presence.
const (
	Absent Presence = iota
	Optional
	Required
)

// Findings counts what Check examined and what was wrong.
type Findings struct {
	ReplicaCount  int `json:"replicas"`
	DocumentCount int `json:"documents"`
	// TrueConflictCount counts documents that correctly hold more than one leaf.
	TrueConflictCount int `json:"true_conflicts"`
	// Violations counts each kind of violation; Examples describes the first few.
	Violations map[string]int `json:"violations,omitempty"`
	Examples   []string       `json:"examples,omitempty"`
}

// The kinds of violation.
const (
	LostEdit       = "lost_edit"
	FalseConflict  = "false_conflict"
	DuplicateLeaf  = "duplicate_leaf"
	BodylessLeaf   = "bodyless_leaf"
	UnexpectedLeaf = "unexpected_leaf"
	WrongWinner    = "wrong_winner"
	Diverged       = "diverged"
)

const maximumExampleCount = 5

// Record adds one violation.
func (f *Findings) Record(kind, description string) {
	f.Add(Findings{Violations: map[string]int{kind: 1}, Examples: []string{kind + ": " + description}})
}

// Add merges other into f.
func (f *Findings) Add(other Findings) {
	f.ReplicaCount += other.ReplicaCount
	f.DocumentCount += other.DocumentCount
	f.TrueConflictCount += other.TrueConflictCount
	for kind, count := range other.Violations {
		if f.Violations == nil {
			f.Violations = map[string]int{}
		}
		f.Violations[kind] += count
	}
	f.Examples = append(f.Examples, other.Examples[:min(len(other.Examples), maximumExampleCount-len(f.Examples))]...)
}

// Check compares a replica with the edit graph. The replica must hold the last revision of every
// Required branch or a descendant of it, may hold that of any Optional one, and holds the base
// revision if and only if it holds no branch.
// It holds every losing tombstone, and no live leaf of a former document. Leaves
// are matched by generation and content, so the check shares no code with
// the system under test.
func (c *Crew) Check(replicaName string, replica Replica, getPresence func(Author) Presence) Findings {
	findings := Findings{ReplicaCount: 1, DocumentCount: len(replica)}
	knownCount := 0
	for rank := range c.Documents {
		document := &c.Documents[rank]
		leaves, isHeld := replica[document.ID]
		if isHeld {
			knownCount++
		}
		kinds := c.checkDocument(document, leaves, getPresence)
		for _, kind := range kinds {
			findings.Record(kind, fmt.Sprintf("%s holds %d leaves, starting with %v, of %s in %s, which has base generation %d and branches %v",
				replicaName, len(leaves), leaves[:min(len(leaves), TabletsPerCrew)], document.ID, c.Channels[0], document.BaseGeneration, document.Branches))
		}
		if len(kinds) == 0 && len(leaves)-c.countLosingTombstones(document) > 1 {
			findings.TrueConflictCount++
		}
	}
	if knownCount < len(replica) {
		findings.Record(UnexpectedLeaf, fmt.Sprintf("%s holds %d documents that are not in %s", replicaName, len(replica)-knownCount, c.Channels[0]))
	}
	return findings
}

func (c *Crew) checkDocument(document *Document, allLeaves []Leaf, getPresence func(Author) Presence) (kinds []string) {
	leaves := slices.DeleteFunc(slices.Clone(allLeaves), func(leaf Leaf) bool { return leaf.IsDeleted })
	tombstoneCount := len(allLeaves) - len(leaves)
	switch expectedCount := c.countLosingTombstones(document); {
	case document.fate != 0 && len(leaves) > 0:
		return []string{UnexpectedLeaf}
	case document.fate != 0: // A replica may or may not hold the tombstone of a document that it never held live.
		return nil
	case tombstoneCount < expectedCount:
		kinds = append(kinds, LostEdit)
	case tombstoneCount > expectedCount:
		kinds = append(kinds, UnexpectedLeaf)
	}
	var heldAuthors []Author
	for _, leaf := range leaves {
		author, kind := c.identifyLeaf(document, leaf)
		switch {
		case kind != "":
			kinds = append(kinds, kind)
		case slices.Contains(heldAuthors, author):
			kinds = append(kinds, DuplicateLeaf)
		case author.Kind != AuthorLoad && getPresence(author) == Absent:
			kinds = append(kinds, UnexpectedLeaf)
		default:
			heldAuthors = append(heldAuthors, author)
		}
	}
	for _, branch := range document.Branches {
		switch isHeld, isSuperseded := slices.Contains(heldAuthors, branch.Author), document.isSuperseded(branch, heldAuthors); {
		case isHeld && isSuperseded:
			kinds = append(kinds, FalseConflict)
		case !isHeld && !isSuperseded && branch.Generation > 0 && getPresence(branch.Author) == Required:
			kinds = append(kinds, LostEdit)
		}
	}
	switch {
	case len(leaves) == 0 && len(kinds) == 0 && !document.IsPhoto():
		kinds = append(kinds, LostEdit)
	case len(heldAuthors) > 1 && slices.Contains(heldAuthors, Author{}):
		kinds = append(kinds, FalseConflict)
	}
	if len(leaves) > 0 && slices.MaxFunc(leaves, Leaf.Compare) != allLeaves[0] {
		kinds = append(kinds, WrongWinner)
	}
	return kinds
}

// identifyLeaf returns the author whose branch ends in leaf, or the kind of violation if there is none.
func (c *Crew) identifyLeaf(document *Document, leaf Leaf) (author Author, kind string) {
	if leaf.ContentHash == 0 {
		return Author{}, BodylessLeaf
	}
	generation := leaf.Generation()
	if generation == document.BaseGeneration && leaf.ContentHash == c.HashRevision(document, Author{}, generation) {
		return Author{}, ""
	}
	for _, branch := range document.Branches {
		isLast := generation == branch.Generation || branch.Author.Kind == AuthorInteractive
		if isLast && leaf.ContentHash == c.HashRevision(document, branch.Author, generation) {
			return branch.Author, ""
		}
	}
	return Author{}, UnexpectedLeaf
}

// HashRevision returns the expected ContentHash of a revision. Results are cached in the Crew.
func (c *Crew) HashRevision(document *Document, author Author, generation int) uint64 {
	key := newRevisionKey(document, author, generation)
	hash, ok := c.hashes[key]
	if !ok {
		history := c.NewHistory(document, author)
		hash = HashContent(history.AppendBody(nil, generation)[1:], history.GeneratePhoto())
		if c.hashes == nil {
			c.hashes = map[revisionKey]uint64{}
		}
		c.hashes[key] = hash
	}
	return hash
}
