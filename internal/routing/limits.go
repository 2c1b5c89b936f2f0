package routing

import "errors"

// Limits on one state. ApplyWrite and Admit refuse to add an assignment beyond them.
const (
	// MaxAssignments limits the assignments and the requests, each.
	MaxAssignments = 1024
	// MaxCreations limits the creations, which only hubs that create one id concurrently add to.
	MaxCreations = 64
	// MaxHistory limits the channels of the history.
	MaxHistory = 4096
	// MaxChannelReferences limits the sum of the channel counts of all assignments and requests.
	MaxChannelReferences = 1 << 16
	// DecodeLimitFactor times each limit above is the largest state that can be decoded, because Join refuses nothing.
	DecodeLimitFactor = 16

	// maxTextBytes limits the name of a channel or an author.
	maxTextBytes = 4096
	// maxDeletions is the largest number of leaves that package revtree decodes.
	maxDeletions = 800_000
)

var (
	// ErrLimitExceeded reports a change beyond one of this package's limits.
	ErrLimitExceeded = errors.New("routing limit exceeded")
	// ErrInvalidEncoding reports bytes that are not a valid state.
	ErrInvalidEncoding = errors.New("invalid routing state")
)

func (s State) exceedsLimits(factor int) bool {
	referenceCount := 0
	for _, assignments := range [...][]Assignment{s.Assignments, s.Requests} {
		for index := range assignments {
			referenceCount += len(assignments[index].Source) + len(assignments[index].Channels)
		}
	}
	return max(len(s.Assignments), len(s.Requests)) > factor*MaxAssignments || len(s.listCreations()) > factor*MaxCreations ||
		len(s.History) > factor*MaxHistory || referenceCount > factor*MaxChannelReferences
}
