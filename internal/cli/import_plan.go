package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"maps"
	"runtime"
	"slices"

	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/dump"
	"github.com/portmere/coppice/internal/revtree"
)

// prepareInput makes every check that can refuse input as a whole, and returns the reader for the import itself.
// It sets summary.IsReplicated, because new_edits may follow the documents. release is never nil.
func (w *importWriter) prepareInput(ctx context.Context, input io.Reader, summary *dump.Summary) (_ io.Reader, release func(), err error) {
	release = func() {}
	export, err := openRegularFile(input)
	isStream := export == nil
	if err != nil || isStream && w.isUnedited {
		return input, release, err
	}
	if isStream {
		if export, release, err = spoolStream(input); err != nil {
			return nil, func() {}, fmt.Errorf("copy the input to the temporary directory, which --unedited avoids: %w", err)
		}
	}
	summary.IsReplicated, err = validateExport(ctx, export, min(runtime.GOMAXPROCS(0), maxSectionCount))
	if err == nil || isStream {
		w.minGenerations, err = w.planRevisions(ctx, export, summary.IsReplicated)
	}
	return export, release, err
}

// visitValidRecords visits the records of export that have a revision, up to invalid input.
func visitValidRecords(ctx context.Context, export *io.SectionReader, visit func(dump.Record) error) error {
	err := readImport(ctx, dump.ReadLatest, io.NewSectionReader(export, 0, export.Size()), new(dump.Summary), func(record dump.Record) error {
		if record.Revision.IsZero() {
			return nil
		}
		return visit(record)
	})
	if errors.As(err, new(*dump.Error)) {
		return nil
	}
	return err
}

// A plannedLine is a replicated revision of a document that has several lines.
type plannedLine struct {
	line      int
	isDeleted bool
	// exported is the revision in the input, and selected the one that would be stored.
	exported, selected revtree.RevisionID
	ancestors          []revtree.RevisionID // of exported
}

// planRevisions refuses an export whose edits could be lost. It returns the generations that the winners
// need in order to outrank the new revisions of edited lines.
func (w *importWriter) planRevisions(ctx context.Context, export *io.SectionReader, isReplicated bool) (map[revisionKey]uint64, error) {
	// Hashes stand for the ids, to bound the memory. A collision only causes a needless inspection.
	seed := maphash.MakeSeed()
	isRepeated, isSuspect := map[uint64]bool{}, map[uint64]bool{}
	err := visitValidRecords(ctx, export, func(record dump.Record) error {
		hash := maphash.String(seed, record.ID)
		_, isSeen := isRepeated[hash]
		isRepeated[hash] = isSeen
		verdict := dump.VerifyContent(record)
		if verdict == dump.Edited || verdict == dump.Unverified && !w.isUnedited {
			isSuspect[hash] = true
		}
		return nil
	})
	minGenerations := map[revisionKey]uint64{}
	if err != nil || len(isSuspect) == 0 {
		return minGenerations, err
	}

	linesByID, unverifiedCount, firstUnverified := map[string][]plannedLine{}, 0, ""
	dryRun := &importWriter{client: w.client, database: w.database, mayBeEdited: w.mayBeEdited, minGenerations: minGenerations}
	dryRun.inspectEntry = func(entry *importEntry) {
		if entry.verdict == dump.Unverified && !w.isUnedited {
			unverifiedCount++
			firstUnverified = cmp.Or(firstUnverified, fmt.Sprintf("%.200q in line %d", entry.ID, entry.Line))
		}
		if !entry.exportedRevision.IsZero() && isRepeated[maphash.String(seed, entry.ID)] {
			parsed, _ := document.ParseValue(entry.Text) // dump.Read has validated it
			ancestors := parsed.Path[slices.Index(parsed.Path, entry.exportedRevision)+1:]
			linesByID[entry.ID] = append(linesByID[entry.ID], plannedLine{entry.Line, parsed.Deleted, entry.exportedRevision, entry.Revision, ancestors})
		}
	}
	err = visitValidRecords(ctx, export, func(record dump.Record) error {
		if !isSuspect[maphash.String(seed, record.ID)] {
			dryRun.previous = revisionKey{}
			return nil
		}
		return dryRun.add(ctx, record, isReplicated)
	})
	if err := errors.Join(err, dryRun.finish(ctx)); err != nil {
		return nil, err
	}
	if unverifiedCount > 0 {
		return nil, newExitError(exitUsage, "%d documents cannot be verified against their _rev, such as %s. Pass --edited if you have changed any of them, "+
			"which gives them a new revision, or --unedited to keep their _rev", unverifiedCount, firstUnverified)
	}
	for _, id := range slices.Sorted(maps.Keys(linesByID)) {
		if err := planWinner(id, linesByID[id], minGenerations); err != nil {
			return nil, err
		}
	}
	return minGenerations, nil
}

// planWinner adds the winner among lines to minGenerations if a new revision would outrank it. It refuses the input
// if that winner is live and unedited, because a copy of it would conflict with its descendants on any node.
func planWinner(id string, lines []plannedLine, minGenerations map[revisionKey]uint64) error {
	descendantLines := map[revtree.RevisionID]int{}
	for _, l := range lines {
		for _, ancestor := range l.ancestors {
			descendantLines[ancestor] = l.line
		}
	}
	var leaves []plannedLine
	for _, l := range lines {
		if descendantLine, isSuperseded := descendantLines[l.exported]; !isSuperseded {
			leaves = append(leaves, l)
		} else if l.selected != l.exported {
			return newExitError(exitUsage, "line %d: revision %s of document %.200q counts as edited, but line %d supersedes it, and a new revision "+
				"would revive it as a conflict. Remove one of the two revisions from the input", l.line, l.exported, id, descendantLine)
		}
	}
	if slices.ContainsFunc(leaves, func(l plannedLine) bool { return !l.isDeleted }) {
		leaves = slices.DeleteFunc(leaves, func(l plannedLine) bool { return l.isDeleted })
	}
	if len(leaves) < 2 {
		return nil
	}
	winner := slices.MaxFunc(leaves, func(a, b plannedLine) int { return a.exported.Compare(b.exported) })
	rival := slices.MaxFunc(leaves, func(a, b plannedLine) int { return a.selected.Compare(b.selected) })
	switch {
	case rival.exported == winner.exported:
	case winner.selected != winner.exported:
		minGenerations[revisionKey{id, winner.exported}] = min(rival.selected.Generation()+1, revtree.MaxGeneration)
	case !winner.isDeleted:
		return newExitError(exitUsage, "line %d: the losing revision %s of document %.200q counts as edited, and its new revision would outrank the unedited "+
			"winner in line %d. Edit both lines to keep the winner, or remove line %[4]d to let the edit win", rival.line, rival.exported, id, winner.line)
	}
	return nil
}
