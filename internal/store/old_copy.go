package store

import (
	"cmp"
	"fmt"
	"time"
)

// oldDropDelay is the time after which the only hub of release 0.5.0 or earlier let nodes drop their edits, with or without a backup.
const oldDropDelay = 30 * 24 * time.Hour

// isSingleHub tells whether c is the catalog of a hub that has no link. Formats 1 to 3 state no profile.
func (c *catalogCopy) isSingleHub() bool {
	for _, database := range c.Databases {
		if database.Metadata[LinkSettingsKey] != nil {
			return false
		}
	}
	return c.Profile == nil || c.Profile.Profile == ProfileServer
}

// reportOldBackup follows the restore of a backup of format 5 or earlier. It raises the alarm if nodes may have dropped later edits
// after oldDropDelay, because those drops left no record that a node could report.
func (s *Store) reportOldBackup(backupTime time.Time) error {
	if backupTime = cmp.Or(backupTime, s.options.BackupFileTime); backupTime.IsZero() || time.Since(backupTime) <= oldDropDelay {
		return nil
	}
	stored, _, err := s.readCatalogCopy()
	if stored.isSingleHub() {
		s.RecordDamage(DamageEvent{Problem: fmt.Sprintf("the only hub has returned to its state of %s; before 0.6.0, devices kept their edits to a reassigned document for only %d days",
			backupTime.UTC().Format(time.RFC3339), oldDropDelay/(24*time.Hour))})
	}
	return err
}

// ReportCopy raises the alarm if the directory, whose files were copied at copyTime or later, is too old for the bucket to have kept its objects.
func (s *Store) ReportCopy(copyTime time.Time) {
	if s.bucket != nil && time.Since(copyTime) > s.options.ObjectRetention {
		s.RecordDamage(DamageEvent{Problem: fmt.Sprintf("the data directory is a copy from %s, older than object_storage.retention_days; "+
			"the bucket may have deleted objects of its attachments, which 'coppice check' lists", copyTime.UTC().Format(time.RFC3339))})
	}
}
