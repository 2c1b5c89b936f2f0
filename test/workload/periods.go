package workload

// CountPeriods returns the number of equal periods into which the server's edits are divided.
// Each tablet goes offline at the start of its Tablet.OfflinePeriod.
func (f Fleet) CountPeriods() int {
	if f.HasStaggeredCheckpoints {
		return TabletsPerCrew
	}
	return 1
}

// countServerEditsBefore returns how many of the server's edits of document precede period. They
// are evenly spaced, at a random offset for each document.
func (c *Crew) countServerEditsBefore(document *Document, period int) int {
	branch, ok := document.GetBranch(Author{Kind: AuthorServer})
	if !ok {
		return 0
	}
	periodCount, random := c.fleet.CountPeriods(), newStream(c.fleet.Seed, streamServerEdits, document.index)
	return ((branch.Generation-document.BaseGeneration)*period + random.generateInt(periodCount)) / periodCount
}

// ListServerEdits returns the parts of the server's branches that are written in period.
func (c *Crew) ListServerEdits(period int) (edits []Edit) {
	for _, edit := range c.ListEdits(Author{Kind: AuthorServer}) {
		edit.ForkDepth = c.countServerEditsBefore(edit.Document, period)
		edit.Generation = edit.Document.BaseGeneration + c.countServerEditsBefore(edit.Document, period+1)
		if edit.Generation > edit.GetForkGeneration() {
			edits = append(edits, edit)
		}
	}
	return edits
}

// getRevisionAuthor returns the author of the revision at generation on the path to the end of author's branch.
func (d *Document) getRevisionAuthor(author Author, generation int) Author {
	if generation <= d.BaseGeneration {
		return Author{}
	}
	if author.Kind == AuthorTablet {
		if branch, _ := d.GetBranch(author); generation <= d.BaseGeneration+branch.ForkDepth {
			return Author{Kind: AuthorServer}
		}
	}
	return author
}

// isSuperseded reports whether the last revision of branch is an ancestor of a branch of one of authors.
func (d *Document) isSuperseded(branch Branch, authors []Author) bool {
	for _, author := range authors {
		if author != branch.Author && branch.Generation > 0 && d.getRevisionAuthor(author, branch.Generation) == branch.Author {
			return true
		}
	}
	return false
}
