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
	newChannels = SubtractChannels(m.channelHistory, s.channelHistory)
	if err := m.findDuplicates(); err != nil {
		return nil, err
	}
	if err := m.checkLimits(len(newChannels)); err != nil {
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
