package revtree

import "fmt"

// admitChanges makes every check that can refuse the merge.
func (m *merger) admitChanges() (newChannels []string, err error) {
	s := m.state
	var added []*Leaf
	for index := range m.incoming {
		if b := &m.incoming[index]; b.isAdded() {
			added = append(added, &b.Leaf)
		}
	}
	if m.isWrite && len(added) > 0 {
		m.channelHistory = added[0].Channels
	}
	newChannels = subtractChannels(m.channelHistory, s.channelHistory)
	if err := m.checkLimits(len(added), len(newChannels)); err != nil {
		return nil, err
	}
	if m.options.Admit != nil {
		if err := m.options.Admit(added, newChannels); err != nil {
			return nil, err
		}
	}
	for _, leaf := range added {
		if leaf.Body == nil {
			return nil, fmt.Errorf("%w: %s", ErrMissingBody, leaf.ID)
		}
	}
	return newChannels, nil
}

func (m *merger) checkLimits(addedLeaves, newChannels int) error {
	s := m.state
	factor, newWriters, needsDot := MergeLimitFactor, 0, m.isWrite && addedLeaves > 0
	if m.isWrite {
		factor = 1
	}
	for index := range m.incoming {
		needsDot = needsDot || m.incoming[index].outcome == outcomeReissued
	}
	for _, b := range m.decided {
		needsDot = needsDot || b.outcome == outcomeReissued
		if b.isRemoved() {
			addedLeaves--
		}
	}
	for _, entry := range m.summary {
		if s.summary.Counter(entry.Writer) == 0 {
			newWriters++
		}
	}
	if needsDot && (m.result.WriterReused || s.summary.Counter(m.options.Writer) == 0) {
		newWriters++
	}
	for _, count := range [...]struct {
		name                     string
		current, increase, limit int
	}{
		{"leaves", len(s.branches), addedLeaves, factor * MaxLeaves},
		{"summary entries", len(s.summary), newWriters, factor * MaxSummaryEntries},
		{"channels in its history", len(s.channelHistory), newChannels, factor * MaxChannelHistory},
	} {
		if total := count.current + count.increase; count.increase > 0 && total > count.limit {
			return fmt.Errorf("%w: the document would have %d %s; the limit is %d", ErrLimitExceeded, total, count.name, count.limit)
		}
	}
	return nil
}
