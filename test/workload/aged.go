package workload

// The rates at which a fleet ages, per year.
const (
	writerIDsPerYear         = 1000
	resolvedConflictsPerYear = 716
	// formerDocumentsPerYear is per live document. Half are deleted, and half reassigned.
	formerDocumentsPerYear = 10

	// GenerationsPerWriterID gives a hot document 300 edits a day.
	GenerationsPerWriterID = 110
	// ConflictBranchDepth is the number of edits on the losing branch of a resolved conflict.
	ConflictBranchDepth = 5

	offlineConflictCount = resolvedConflictsPerYear * offlineSeconds / yearSeconds
)

// fate says what the second revision of a former document does. It is zero for any other document.
type fate uint8

const (
	fateDeleted fate = iota + 1
	fateReassigned
)

// CountWriterIDs returns the number of writer ids that edited each hot document before AuthorLoad.
func (f Fleet) CountWriterIDs() int { return writerIDsPerYear * f.AgeDays / 365 }

// WriterResolvesConflict reports whether the writer id with the given index leaves a losing
// tombstone in each hot document.
func WriterResolvesConflict(writerIndex int) bool {
	return isSpreadEvent(writerIndex, writerIDsPerYear, resolvedConflictsPerYear)
}

// ResolvesConflict reports whether the edit's revision at generation has a concurrent branch,
// which is deleted at once.
func (e Edit) ResolvesConflict(generation int) bool {
	base := e.Document.BaseGeneration
	branch, _ := e.Document.GetBranch(e.Author)
	return e.Document.AgedGeneration > 0 && e.Author.Kind == AuthorServer && isSpreadEvent(generation-base-1, branch.Generation-base, offlineConflictCount)
}

// isSpreadEvent is true for eventCount evenly spaced indices in every indexCount.
func isSpreadEvent(index, indexCount, eventCount int) bool {
	return (index+1)*eventCount/indexCount > index*eventCount/indexCount
}

// countLosingTombstones returns the number of conflicts that have been resolved in the document.
func (c *Crew) countLosingTombstones(document *Document) (count int) {
	if document.AgedGeneration == 0 {
		return 0
	}
	if _, ok := document.GetBranch(Author{Kind: AuthorServer}); ok {
		count = offlineConflictCount
	}
	return count + c.fleet.CountWriterIDs()*resolvedConflictsPerYear/writerIDsPerYear
}

// addFormerDocuments adds documents that left the crew before its tablets first synced. The
// reassigned ones go on changing at the usual rate.
func (c *Crew) addFormerDocuments() {
	for index := range c.loadedCount * formerDocumentsPerYear * c.fleet.AgeDays / 365 {
		document := c.addDocument(2)
		document.fate = []fate{fateDeleted, fateReassigned}[index%2]
		if document.fate == fateReassigned && !c.fleet.Unchanged && isSpreadEvent(index/2, 100, changedPercent) {
			c.addBranch(len(c.Documents)-1, Author{Kind: AuthorServer}, 1)
		}
	}
}
