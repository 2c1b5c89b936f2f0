package store

import (
	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/revhistory"
	"github.com/portmere/coppice/internal/revtree"
)

// This file supplies what a merge needs to find two contents under one revision id.

// verifyRevisionID implements revtree.Options.VerifyID for a leaf that has passed validateLeaf.
func verifyRevisionID(leaf *revtree.Leaf, parent revtree.RevisionID) bool {
	return revhistory.MatchesContentID(leaf.ID, document.ComputeRevisionID(parent, leaf.Deleted, leaf.Body, leaf.Attachments))
}

// rankBody implements revtree.Options.RankBody. The id of a revision from CouchDB cannot be verified, but it has its attachments and exact numbers.
func rankBody(leaf *revtree.Leaf, parent revtree.RevisionID) (rank int) {
	if verifyRevisionID(leaf, parent) {
		return 4
	}
	if len(leaf.Attachments) > 0 {
		rank += 2
	}
	if document.HasUnroundedNumber(leaf.Body) {
		rank++
	}
	return rank
}

// loadHeldContent sets the body of a copy of a leaf of c, and returns its content hash.
func (t *transaction) loadHeldContent(c *change, leaf *revtree.Leaf) (contentHash [16]byte, err error) {
	if leaf.Body, err = t.reader.loadBody(c.id, leaf); err != nil {
		return contentHash, t.database.noteReadError(c.id, err)
	}
	return document.ComputeContentHash(leaf), nil
}

// checkRepeatedWrite raises an alarm if a replicated edit names the leaf held with another content.
// The edit has no effect, as in CouchDB, and its sender keeps that content.
func (t *transaction) checkRepeatedWrite(c *change, held, written revtree.Leaf) {
	if revtree.IsStrippedTombstone(&held, &written) {
		held.Attachments, written.Attachments = nil, nil
	}
	if contentHash, err := t.loadHeldContent(c, &held); err == nil && contentHash != document.ComputeContentHash(&written) {
		t.database.raiseAlarm("a write repeated a revision id with another content; the stored content was kept", c.id)
	}
}
