package store

import (
	"cmp"
	"fmt"
	"time"
)

// isSingleHub tells whether c is the catalog of a hub that has no link. Formats 1 to 3 state no profile, so only
// their backups are taken for a hub's.
func (c *catalogCopy) isSingleHub(isBackup bool) bool {
	for _, database := range c.Databases {
		if database.Metadata[LinkSettingsKey] != nil {
			return false
		}
	}
	return c.Profile == nil && isBackup || c.Profile != nil && c.Profile.Profile == ProfileServer
}

// reportDroppedEdits raises the alarm if the directory of a single hub has returned to its state at stateTime, and
// devices may have dropped edits that it has acknowledged since.
func (s *Store) reportDroppedEdits(stateTime time.Time) error {
	if stateTime = cmp.Or(stateTime, s.options.BackupFileTime); stateTime.IsZero() || time.Since(stateTime) <= OwnEditRetention {
		return nil
	}
	stored, _, err := s.readCatalogCopy()
	if stored.isSingleHub(!s.options.BackupFileTime.IsZero()) {
		s.RecordDamage(DamageEvent{Problem: fmt.Sprintf("the only hub has returned to its state of %s; devices keep their edits to a reassigned document for only %d days",
			stateTime.UTC().Format(time.RFC3339), OwnEditRetention/(24*time.Hour))})
	}
	return err
}

// ReportCopy raises the alarm if the directory, whose files were copied at copyTime or later, is too old for other nodes
// and the bucket to have kept what it lacks.
func (s *Store) ReportCopy(copyTime time.Time) error {
	if s.bucket != nil && time.Since(copyTime) > s.options.ObjectRetention {
		s.RecordDamage(DamageEvent{Problem: fmt.Sprintf("the data directory is a copy from %s, older than object_storage.retention_days; "+
			"the bucket may have deleted objects of its attachments, which 'coppice check' lists", copyTime.UTC().Format(time.RFC3339))})
	}
	return s.reportDroppedEdits(copyTime)
}
