package revtree

import "fmt"

// Size holds the quantities of a state that have a limit.
type Size [quantityCount]int

// The indexes of a Size.
const (
	quantityLeaves = iota
	quantityVersionVectorEntries
	quantityChannels
	quantityMetadataBytes
	quantityCount
)

var quantityNames = [quantityCount]string{"leaves", "version vector entries", "channels in its history", "bytes of leaf metadata"}

// ScaleLimits returns factor times each limit on one document.
func ScaleLimits(factor int) Size {
	return Size{factor * MaxLeaves, factor * MaxVersionVectorEntries, factor * MaxChannelHistory, factor * MaxMetadataBytes}
}

// Size returns the current quantities of s.
func (s *State) Size() Size {
	return Size{len(s.branches), len(s.versionVector), len(s.channelHistory), s.metadataBytes}
}

const typicalDotBytes = 12

// measureMetadata approximates the bytes that l adds to every whole transfer, beyond those of an ordinary tombstone.
func (l *Leaf) measureMetadata() int {
	byteCount := len(l.ID.text) + typicalDotBytes*max(len(l.Dots)-1, 0)
	for _, channel := range l.Channels {
		byteCount += 1 + len(channel)
	}
	for index := range l.Attachments {
		byteCount += minAttachmentBytes + len(l.Attachments[index].Name) + len(l.Attachments[index].ContentType)
	}
	return byteCount
}

// computeGrowth returns the change of the state's size. It omits the version vector entry of the node's own
// writer, so that an edit which adds nothing else is never refused.
func (m *merger) computeGrowth(newChannelCount int) (growth Size) {
	growth[quantityChannels] = newChannelCount
	for index := range m.incoming {
		if b := &m.incoming[index]; b.isAdded() {
			growth[quantityLeaves]++
			growth[quantityMetadataBytes] += b.measureMetadata()
		} else if b.outcome == outcomeShared {
			growth[quantityMetadataBytes] += typicalDotBytes * countNewWriters(m.state.findBranch(b.ID).Dots, b.Dots)
		}
	}
	for _, b := range m.decided {
		if b.isRemoved() {
			growth[quantityLeaves]--
			growth[quantityMetadataBytes] -= b.measureMetadata()
		}
	}
	for _, d := range m.duplicates {
		growth[quantityLeaves]++
		growth[quantityMetadataBytes] += d.child.measureMetadata()
	}
	growth[quantityVersionVectorEntries] = countNewWriters(m.state.versionVector, m.versionVector)
	return growth
}

func countNewWriters(known VersionVector, dots []Dot) (count int) {
	for _, dot := range dots {
		if known.Counter(dot.Writer) == 0 {
			count++
		}
	}
	return count
}

// checkLimits refuses a mutation that increases a quantity beyond Options.MaxSize.
func (m *merger) checkLimits(newChannelCount int) error {
	current, ceiling := m.state.Size(), ScaleLimits(ceilingFactor)
	for quantity, increase := range m.computeGrowth(newChannelCount) {
		limit := ceiling[quantity]
		if m.options.MaxSize != (Size{}) {
			limit = min(limit, m.options.MaxSize[quantity])
		}
		if total := current[quantity] + increase; increase > 0 && total > limit {
			return fmt.Errorf("%w: the document would have %d %s; the limit is %d", ErrLimitExceeded, total, quantityNames[quantity], limit)
		}
	}
	return nil
}
