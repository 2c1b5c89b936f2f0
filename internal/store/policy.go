package store

import (
	"errors"

	"github.com/portmere/coppice/internal/fieldmerge"
	"github.com/portmere/coppice/internal/notify"
)

var defaultPolicy fieldmerge.Policy

// Policy returns the policy of the database, which must not be modified.
func (d *Database) Policy() *fieldmerge.Policy {
	if policy, isSet := d.engine.store.policies.Load(d.LogicalName()); isSet {
		return policy.(*fieldmerge.Policy)
	} else if policy := d.settings.Load().policy; policy != nil {
		return policy
	}
	return &defaultPolicy
}

// SetPolicy applies policy at once to the database logicalName and its shards, and to any that is created later. It
// then stores a copy with each, which applies from the next Open until the first SetPolicy. An error concerns only that copy.
func (s *Store) SetPolicy(logicalName string, policy *fieldmerge.Policy) (err error) {
	s.policies.Store(logicalName, policy)
	defer notify.Send(s.policySignals)
	for _, d := range s.getOpenDatabases() {
		if d.LogicalName() == logicalName {
			d.historyLog.signalChange()
			err = errors.Join(err, d.updateSettings(func(next *settings) error {
				next.setPolicy(policy)
				return nil
			}))
		}
	}
	return err
}

// PolicySignals returns a channel that receives after SetPolicy.
func (s *Store) PolicySignals() <-chan struct{} { return s.policySignals }

func (s *settings) setPolicy(policy *fieldmerge.Policy) {
	if policy != &defaultPolicy {
		s.EncodedPolicy, s.policy = policy.Encode(), policy
	}
}

// KeepsHistory reports whether commits write history records. A tablet has no policy, and follows its upstream.
func (d *Database) KeepsHistory() bool {
	if d.isTablet() {
		return d.settings.Load().UpstreamKeepsHistory
	}
	return d.Policy().HistoryDays > 0
}

// SetUpstreamKeepsHistory durably sets KeepsHistory of a tablet.
func (d *Database) SetUpstreamKeepsHistory(keepsHistory bool) error {
	if !d.isTablet() || d.KeepsHistory() == keepsHistory {
		return nil
	}
	return d.updateSettings(func(s *settings) error {
		s.UpstreamKeepsHistory = keepsHistory
		return nil
	})
}
