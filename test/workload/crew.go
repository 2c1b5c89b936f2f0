package workload

import (
	"encoding/binary"
	"math"
	"slices"
)

const (
	hotDocumentCount      = 10
	hotBaseGeneration     = 60
	changedPercent        = 30
	offlineDocumentCount  = 30
	offlineHotBranchDepth = 5
	busyDocumentCount     = 500
	oversizedBodyBytes    = 7_000_000
	oversizedBranchCount  = 2000
	// InteractiveDocumentCount documents of each crew are reserved for each hub's interactive writes.
	InteractiveDocumentCount = 8
	partitionDocumentCount   = 4
	partitionBranchDepth     = 3
	reservedDocumentCount    = MaximumHubCount*InteractiveDocumentCount + partitionDocumentCount
)

// AuthorKind says where and when a revision is written.
type AuthorKind uint8

// The kinds of author.
const (
	// AuthorLoad writes the revisions that every replica holds before the tablets go offline.
	AuthorLoad AuthorKind = iota
	// AuthorServer edits at the crew's depot or hub while the tablets are offline. Author.Index
	// distinguishes its branches of one document.
	AuthorServer
	// AuthorTablet edits offline. Author.Index is the tablet's.
	AuthorTablet
	// AuthorInteractive edits at a hub during a storm, any number of times. Author.Index is the hub's.
	AuthorInteractive
	// AuthorPartition edits at a hub while the hubs are partitioned. Author.Index is the hub's.
	AuthorPartition
)

// Author identifies the writer of a branch.
type Author struct {
	Kind  AuthorKind
	Index int
}

// Branch is a chain of edits by one author that starts at the document's base revision, or ForkDepth revisions after it.
type Branch struct {
	Author Author
	// Generation is that of the branch's last revision. It is zero for AuthorInteractive.
	Generation int
	// ForkDepth is the number of revisions of AuthorServer between the base revision and the first edit.
	ForkDepth int
}

// Document is the true, unpruned edit graph of one document: a chain of BaseGeneration revisions,
// and the branches that descend from the last of them.
type Document struct {
	ID string
	// BaseGeneration is zero for a photo document, which a tablet creates offline.
	BaseGeneration int
	Branches       []Branch
	// AgedGeneration is the last generation that an aged fleet wrote before AuthorLoad, or zero.
	AgedGeneration int

	// IsReplicated says that the revisions of AuthorLoad and AuthorServer are written with their paths
	// and the ids of AppendRevisionHash. Otherwise each edit is an ordinary write.
	IsReplicated bool

	index uint64
	fate  fate
	// file is nil unless the bodies come from a corpus.
	file *corpusFile
	// isOversized gives the revisions after the base a body of oversizedBodyBytes.
	isOversized bool
}

// IsPhoto reports whether the document's only revision has a photo attached.
func (d *Document) IsPhoto() bool { return d.BaseGeneration == 0 }

// GetBranch returns the author's branch. The base chain is the branch of AuthorLoad.
func (d *Document) GetBranch(author Author) (branch Branch, ok bool) {
	if author.Kind == AuthorLoad {
		return Branch{Generation: d.BaseGeneration}, !d.IsPhoto()
	}
	for _, branch := range d.Branches {
		if branch.Author == author {
			return branch, true
		}
	}
	return Branch{}, false
}

// Crew is the edit graph of every document in one crew channel. It is not safe for concurrent use.
type Crew struct {
	Index int
	// Channels are those of every document: the crew's, then the depot's.
	Channels []string
	// Documents are in descending order of edit frequency, followed by the former, oversized and photo documents.
	Documents []Document

	fleet       Fleet
	loadedCount int
	hashes      map[revisionKey]uint64
}

// BuildCrew computes the crew's edit graph, in about a millisecond.
func (f Fleet) BuildCrew(index int) *Crew {
	crew := &Crew{
		Index:       index,
		Channels:    []string{FormatCrewChannel(index), FormatDepotChannel(f.GetDepot(index))},
		fleet:       f,
		loadedCount: f.CountDocuments(index),
	}
	crew.addLoadedDocuments()
	crew.addFormerDocuments()
	for hub := range min(f.HubCount, MaximumHubCount) {
		for slot := range InteractiveDocumentCount {
			document := crew.GetInteractiveDocument(hub, slot)
			document.Branches = []Branch{{Author: Author{AuthorInteractive, hub}}}
		}
		for slot := range partitionDocumentCount {
			crew.addBranch(crew.loadedCount-reservedDocumentCount+slot, Author{AuthorPartition, hub}, partitionBranchDepth)
		}
	}
	if f.Unchanged {
		return crew
	}
	crew.addServerEdits()
	if f.HasOversizedEdits {
		crew.addOversizedServerEdits()
	}
	for slot := range TabletsPerCrew {
		if tablet := f.GetTablet(index*TabletsPerCrew + slot); !tablet.IsNew {
			crew.addOfflineEdits(tablet)
			if f.HasOversizedEdits && slot == 0 {
				crew.addOversizedBody(Author{AuthorTablet, tablet.Index})
			}
		}
	}
	return crew
}

// GetInteractiveDocument returns one of the documents that only the hub's interactive writer edits.
func (c *Crew) GetInteractiveDocument(hub, slot int) *Document {
	return &c.Documents[c.loadedCount-1-hub*InteractiveDocumentCount-slot]
}

func (c *Crew) addLoadedDocuments() {
	if c.fleet.Corpus != nil {
		for _, file := range c.fleet.listCorpusFiles(c.Index) {
			c.addDocument(len(file.base)).file = &file
		}
		return
	}
	random := newStream(c.fleet.Seed, streamCrew, uint64(c.Index))
	agedGeneration := c.fleet.CountWriterIDs() * GenerationsPerWriterID
	for rank := range c.loadedCount {
		if document := c.addDocument(random.generateBetween(1, maximumBaseGeneration)); rank < hotDocumentCount {
			document.AgedGeneration, document.BaseGeneration = agedGeneration, agedGeneration+hotBaseGeneration
		}
	}
}

// addDocument returns a pointer that is valid until the next call.
func (c *Crew) addDocument(baseGeneration int) *Document {
	index := uint64(c.Index)<<20 | uint64(len(c.Documents))
	c.Documents = append(c.Documents, Document{
		ID: FormatDocumentID(c.fleet.Seed, index), BaseGeneration: baseGeneration, IsReplicated: c.fleet.Edits == Rewrites, index: index,
	})
	return &c.Documents[len(c.Documents)-1]
}

func (c *Crew) addBranch(rank int, author Author, editCount int) {
	document := &c.Documents[rank]
	forkDepth := 0
	if author.Kind == AuthorTablet {
		forkDepth = c.countServerEditsBefore(document, c.fleet.GetTablet(author.Index).OfflinePeriod)
	}
	document.Branches = append(document.Branches, Branch{author, document.BaseGeneration + forkDepth + editCount, forkDepth})
}

// addServerEdits takes the hottest document from generation 60 to 900, and every hot document
// past RevsLimit. The edit counts of the other changed documents fall with 1/rank.
func (c *Crew) addServerEdits() {
	for rank := range c.loadedCount * changedPercent / 100 {
		editCount := 1 + 600/(rank+1)
		if rank < hotDocumentCount {
			editCount = 840 - 60*rank
		}
		if file := c.Documents[rank].file; file != nil {
			editCount = len(file.missed)
		}
		if editCount > 0 {
			c.addBranch(rank, Author{Kind: AuthorServer}, editCount)
		}
	}
}

func (c *Crew) addOversizedBody(author Author) {
	c.addDocument(1).isOversized = true
	c.addBranch(len(c.Documents)-1, author, 1)
}

func (c *Crew) addOversizedServerEdits() {
	c.addOversizedBody(Author{Kind: AuthorServer})
	c.addDocument(1).IsReplicated = true
	for index := range oversizedBranchCount {
		c.addBranch(len(c.Documents)-1, Author{AuthorServer, index}, 1)
	}
	c.addPhoto(Author{Kind: AuthorServer})
}

func (c *Crew) addPhoto(author Author) {
	c.addDocument(0)
	c.addBranch(len(c.Documents)-1, author, 1)
}

// addOfflineEdits edits 30 documents: a hot one five times, nine drawn with Zipf frequency, and
// twenty drawn uniformly, which stand for the tablet's own jobs. A busy tablet draws more of those.
func (c *Crew) addOfflineEdits(tablet Tablet) {
	author := Author{AuthorTablet, tablet.Index}
	random := newStream(c.fleet.Seed, streamOfflineEdits, uint64(tablet.Index))
	editableCount := c.loadedCount - reservedDocumentCount
	ranks := []int{random.generateInt(hotDocumentCount)}
	c.addBranch(ranks[0], author, offlineHotBranchDepth)
	documentCount := offlineDocumentCount
	if tablet.IsBusy {
		documentCount = min(busyDocumentCount, editableCount)
	}
	for len(ranks) < documentCount {
		rank := random.generateInt(editableCount)
		if len(ranks) < offlineDocumentCount/3 {
			rank = int(math.Pow(float64(editableCount), random.generateFloat())) - 1
		}
		if !slices.Contains(ranks, rank) {
			ranks = append(ranks, rank)
			c.addBranch(rank, author, 1)
		}
	}
	if tablet.HasPhotos {
		for range PhotoCount {
			c.addPhoto(author)
		}
	}
}

// Edit is one author's branch of one document, or the part of it that one period adds.
type Edit struct {
	Document *Document
	Branch
}

// GetForkGeneration returns the generation of the revision that the edit starts from, or zero if it creates the document.
func (e Edit) GetForkGeneration() int {
	if e.Author.Kind == AuthorLoad {
		return e.Document.AgedGeneration
	}
	return e.Document.BaseGeneration + e.ForkDepth
}

// ListEdits returns the author's branches in the order of writing, which is unrelated to edit frequency.
func (c *Crew) ListEdits(author Author) []Edit {
	var edits []Edit
	random := newStream(c.fleet.Seed, streamServerEdits, uint64(c.Index), uint64(author.Kind))
	for rank := range c.Documents {
		if branch, ok := c.Documents[rank].GetBranch(author); ok {
			edits = append(edits, Edit{&c.Documents[rank], branch})
			last, other := len(edits)-1, random.generateInt(len(edits))
			edits[last], edits[other] = edits[other], edits[last]
		}
		for _, branch := range c.Documents[rank].Branches {
			if author.Kind == AuthorServer && branch.Author.Kind == AuthorServer && branch.Author.Index > 0 {
				edits = append(edits, Edit{&c.Documents[rank], branch})
			}
		}
	}
	return edits
}

// revisionKey identifies one revision of the edit graph.
type revisionKey struct{ documentIndex, version uint64 }

func newRevisionKey(document *Document, author Author, generation int) revisionKey {
	author = document.getRevisionAuthor(author, generation)
	return revisionKey{document.index, uint64(author.Kind)<<56 | uint64(author.Index)<<32 | uint64(generation)}
}

// AppendRevisionHash appends the 32-digit hash that the revision has when it is written as a
// replicated revision. A revision written as an ordinary edit gets its hash from the server.
func (c *Crew) AppendRevisionHash(dst []byte, document *Document, author Author, generation int) []byte {
	key := newRevisionKey(document, author, generation)
	random := newStream(c.fleet.Seed, streamRevisionID, key.documentIndex, key.version)
	return appendHex(appendHex(dst, random.next(), 16), random.next(), 16)
}

// generateBytes returns length random bytes, rounded up to a multiple of 8.
func (c *Crew) generateBytes(document *Document, length int) []byte {
	random := newStream(c.fleet.Seed, streamAttachment, document.index)
	content := make([]byte, 0, length)
	for len(content) < length {
		content = binary.LittleEndian.AppendUint64(content, random.next())
	}
	return content
}
