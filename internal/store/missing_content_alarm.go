package store

import (
	"fmt"
	"slices"
	"strings"
)

// maxMissingFindingCount bounds the size of damageFileName. Further missing content raises an alarm that lasts until it is acknowledged.
const maxMissingFindingCount = 1024

// A missingFinding is a part of the alarm that ends with its missing marker: an unreachable node may still have the content.
type missingFinding struct {
	DamageEvent
	Database string   `json:"database"`
	ID       string   `json:"id"`
	SHA256   [32]byte `json:"sha256"`
}

func (d *Database) recordMissingFinding(missing AttachmentRequest) {
	s := d.engine.store
	event := s.logDamage(DamageEvent{Problem: fmt.Sprintf("database %q: %s", d.name, DescribeMissingContent(missing))})
	added := missingFinding{event, d.name, strings.Clone(missing.ID), missing.Attachment.SHA256}
	s.updateAlarm(func(state *alarmState) bool {
		if slices.ContainsFunc(state.Missing, func(listed missingFinding) bool {
			return listed.Database == added.Database && listed.ID == added.ID && listed.SHA256 == added.SHA256
		}) {
			return false
		} else if len(state.Missing) >= maxMissingFindingCount {
			return state.addEvent(event)
		}
		state.Missing = append(slices.Clip(state.Missing), added)
		return true
	})
}

// endMissingFindings removes the findings of d that hasEnded selects.
func (d *Database) endMissingFindings(hasEnded func(MissingAttachment) bool) {
	s := d.engine.store
	s.updateAlarm(func(state *alarmState) bool {
		previousCount := len(state.Missing)
		state.Missing = slices.DeleteFunc(slices.Clone(state.Missing), func(finding missingFinding) bool {
			if finding.Database != d.name || !hasEnded(MissingAttachment{finding.ID, finding.SHA256}) {
				return false
			}
			s.options.Logger.Info("missing content has arrived or is no longer referenced; its alarm ends", "database", d.name, "document", finding.ID)
			return true
		})
		return len(state.Missing) < previousCount
	})
}
