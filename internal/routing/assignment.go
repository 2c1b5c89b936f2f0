package routing

import (
	"cmp"
	"slices"
)

const (
	// HubStep divides the number of every move that is written on a hub, so that it outranks a chain of other nodes' moves.
	HubStep = 1 << 16
	// MaxNumber bounds Assignment.Number. JSON tools represent it exactly.
	MaxNumber = 1<<53 - 1
	// maxRestoredStep bounds how far restoreLostMove raises the number, so that a forged move cannot use up the numbers.
	maxRestoredStep = 64 * HubStep
)

// Revision identifies a revision by the results of RevisionID.Generation and RevisionID.Fingerprint in package revtree.
type Revision struct{ Generation, Fingerprint uint64 }

func compareRevisions(left, right Revision) int {
	return cmp.Or(cmp.Compare(left.Generation, right.Generation), cmp.Compare(left.Fingerprint, right.Fingerprint))
}

// An Assignment gives a document its channels. A request is one that no server has issued: it has only the first four fields.
type Assignment struct {
	// Number is 0 for a creation, and positive for a move.
	Number uint64
	// Source is the channels that a move replaces. It is empty for a creation. For a provisional migrated move, see selectMigratedSource.
	Source   []string
	Channels []string
	// Revision is the write that asked for the assignment. Every revision descends from the zero value,
	// which an issued creation has in place of a revision of generation 1.
	Revision Revision
	// Author is the credential that asked for it. It is empty if that had full access, and so needs no author's rights.
	Author string
	// AuthorLeaves is the sum of the leaves that the author's last push has left, while no other sender has changed them.
	// Zero stands for Revision alone. It is outside Digest, and changes only with the tree. See correction.go.
	AuthorLeaves Revision
	// IsReadByAuthor is set on a creation if its author and its issuer may read one of Channels.
	IsReadByAuthor bool
	// IsFinal is set if a hub has issued it. Otherwise it is provisional.
	IsFinal bool
	// IsMigrated is set if it was derived from the routing of release 0.4.0. See migrated.go.
	IsMigrated bool
	// IsCorrection is set on a provisional move from channels that its depot does not serve, and on the provisional moves that follow it.
	// A hub may be unable to issue it from any sender.
	IsCorrection bool
	// IsOverruled is set on a correction that a hub has received without issuing it. It then follows no assignment.
	IsOverruled bool
	// Time is the issuer's clock, in Unix milliseconds. It decides only between equal numbers.
	Time uint64
}

func (a Assignment) isBasedOn(base Assignment) bool {
	if a.IsMigrated {
		return a.Number > base.Number && a.mayReplaceChannels(base.Channels)
	}
	return a.Number == base.Number+1 && slices.Equal(a.Source, base.Channels) && !a.IsOverruled
}

// isIssuedAs reports whether issued answers the request a, even under another number.
func (a Assignment) isIssuedAs(issued Assignment) bool {
	return a.Revision.Generation > 0 && a.Revision == issued.Revision && slices.Equal(a.Channels, issued.Channels)
}

// compareRanks orders assignments by ascending number, and within a number the one that holds first. It is a total order.
func compareRanks(left, right Assignment) int {
	if order := cmp.Or(cmp.Compare(left.Number, right.Number), compareTrueFirst(left.IsFinal, right.IsFinal),
		compareTrueFirst(!left.IsMigrated, !right.IsMigrated), cmp.Compare(left.Time, right.Time)); order != 0 {
		return order
	}
	return cmp.Or(compareEffects(left, right), cmp.Compare(left.Author, right.Author), compareRevisions(left.Revision, right.Revision),
		compareTrueFirst(left.IsOverruled, right.IsOverruled))
}

// compareEffects returns 0 for two issues of the same creation or move, of which a state keeps only the first in rank.
// A correction equals only its own copies, so that overruling it affects no other move.
func compareEffects(left, right Assignment) int {
	if left.Number != right.Number {
		return cmp.Compare(left.Number, right.Number)
	}
	order := cmp.Or(slices.Compare(left.Source, right.Source), slices.Compare(left.Channels, right.Channels), compareTrueFirst(!left.IsMigrated, !right.IsMigrated))
	if left.IsCorrection && right.IsCorrection {
		return cmp.Or(order, compareRevisions(left.Revision, right.Revision))
	} else if left.Number > 0 {
		return cmp.Or(order, compareTrueFirst(!left.IsCorrection, !right.IsCorrection))
	}
	return cmp.Or(order, cmp.Compare(left.Author, right.Author), compareTrueFirst(left.IsReadByAuthor, right.IsReadByAuthor))
}

func compareTrueFirst(left, right bool) int {
	switch {
	case left == right:
		return 0
	case left:
		return -1
	}
	return 1
}

// normalizeAssignments establishes the invariants of State.Assignments in place.
func normalizeAssignments(assignments []Assignment) []Assignment {
	slices.SortFunc(assignments, func(left, right Assignment) int {
		return cmp.Or(compareEffects(left, right), compareRanks(left, right))
	})
	for index := len(assignments) - 1; index > 0; index-- {
		if kept, other := &assignments[index-1], assignments[index]; compareEffects(*kept, other) == 0 {
			kept.adoptAuthorLeaves(other)
			kept.IsOverruled = kept.IsOverruled || other.IsOverruled
		}
	}
	assignments = slices.CompactFunc(assignments, func(left, right Assignment) bool { return compareEffects(left, right) == 0 })
	slices.SortFunc(assignments, compareRanks)
	base := State{Assignments: assignments}.getBase()
	return slices.DeleteFunc(assignments, func(move Assignment) bool {
		return move.Number > 0 && move.Number <= base.Number && compareRanks(move, base) != 0
	})
}

// selectRequests returns the suffix of requests that continues current. That starts after the request that current
// has issued, even under another number, and otherwise at the first one that is based on current.
func selectRequests(requests []Assignment, current Assignment) []Assignment {
	for index, request := range requests {
		if request.isBasedOn(current) {
			return requests[index:]
		}
		if request.isIssuedAs(current) {
			return requests[index+1:]
		}
	}
	return nil
}

// computeHubNumber returns the first multiple of HubStep above number.
func computeHubNumber(number uint64) uint64 { return (number/HubStep + 1) * HubStep }
