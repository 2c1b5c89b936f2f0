package store

import (
	"slices"

	"github.com/portmere/coppice/internal/store/repair"
)

// NeedsRecovery reports whether the database is known to lack changes that it once had.
func (st *settingsStore) NeedsRecovery() bool { return st.settings.Load().NeedsRecovery }

// HasLostData is NeedsRecovery, except after MarkIncomplete or a rebuild that has lost no document.
func (st *settingsStore) HasLostData() bool {
	stored := st.settings.Load()
	return stored.NeedsRecovery && (stored.DamageScope == nil || len(stored.DamageScope.IDHashes) > 0)
}

// MayLackAnyDocument is HasLostData, except after a rebuild that has identified the lost documents.
func (st *settingsStore) MayLackAnyDocument() bool {
	stored := st.settings.Load()
	return stored.NeedsRecovery && stored.DamageScope == nil
}

// MarkIncomplete sets NeedsRecovery for a database that lacks documents, but has lost none.
func (st *settingsStore) MarkIncomplete() error {
	return st.updateSettings(func(s *settings) error {
		if !s.NeedsRecovery {
			s.beginRecovery(new(repair.DamageScope), 0)
		}
		return nil
	})
}

// MarkRolledBack sets NeedsRecovery for a database that may have lost a later state of any document
// that it stored up to sequence. It keeps an earlier finding that covers every document.
func (st *settingsStore) MarkRolledBack(sequence uint64) error {
	return st.updateSettings(func(s *settings) error {
		if !s.NeedsRecovery || s.DamageScope != nil {
			s.beginRecovery(nil, sequence)
		}
		return nil
	})
}

func (s *settings) beginRecovery(scope *repair.DamageScope, sequence uint64) {
	if !s.NeedsRecovery {
		s.IncarnationID += s.getCurrentEpoch().ID // differs between copies of one disk
	} else if s.RecoverySequence != nil {
		sequence = max(sequence, *s.RecoverySequence)
	}
	s.NeedsRecovery, s.DamageScope, s.RecoverySequence = true, scope, &sequence
}

// RenewIncarnationAfter replaces an IncarnationID that no epoch after epochID has assigned. It does nothing unless
// epochID is an earlier epoch of the database.
func (st *settingsStore) RenewIncarnationAfter(epochID uint64) (isRenewed bool, err error) {
	err = st.updateSettings(func(s *settings) error {
		index := slices.IndexFunc(s.Epochs, func(epoch Epoch) bool { return epoch.ID == epochID })
		later := s.Epochs[index+1:]
		isRenewed = index >= 0 && len(later) > 0 && !slices.ContainsFunc(later, func(epoch Epoch) bool { return epoch.ID == s.IncarnationID })
		if isRenewed {
			s.IncarnationID = s.getCurrentEpoch().ID
		}
		return nil
	})
	return isRenewed, err
}

// MarkRecovered durably clears NeedsRecovery.
func (d *Database) MarkRecovered() error {
	if err := d.recordRollbackTime(); err != nil {
		return err
	}
	if d.blobIndex.phase.Load() < phaseFiles {
		defer d.collector.requestMaintenance()
	}
	return d.updateSettings(func(s *settings) error {
		s.NeedsRecovery, s.DamageScope, s.RecoverySequence = false, nil, nil
		return nil
	})
}

// MayBeDamaged reports whether the state of id at RecoverySequence, or its absence, may be older
// than one that the database has had. It is false unless NeedsRecovery.
func (st *settingsStore) MayBeDamaged(id string) bool {
	stored := st.settings.Load()
	return stored.NeedsRecovery && stored.DamageScope.Contains(id)
}

// RecoverySequence returns the last sequence before the latest loss, while NeedsRecovery. A document
// with a higher sequence was written or received since.
func (d *Database) RecoverySequence() uint64 {
	if sequence := d.settings.Load().RecoverySequence; sequence != nil {
		return *sequence
	}
	return d.DurableSequence() // a read-only engine has started no epoch
}
