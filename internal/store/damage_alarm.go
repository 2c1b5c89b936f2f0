package store

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/portmere/coppice/internal/integrity"
	"github.com/portmere/coppice/internal/store/kv"
)

const (
	// damageFileName is outside the engine, so that it can be written before a repair and no backup copies it.
	damageFileName      = "damage.json"
	maxDamageEventCount = 20
)

// Damage is the alarm that damaged data raises. It survives restarts, until AcknowledgeDamage.
type Damage struct {
	// EventCount includes the events that Events omits.
	EventCount int `json:"event_count"`
	// MayHaveLostData is set if any event was not lossless.
	MayHaveLostData bool `json:"may_have_lost_data"`
	// Events holds the newest 20, oldest first.
	Events []DamageEvent `json:"events"`
}

// String summarizes d in one line.
func (d *Damage) String() string {
	outcome := "no data was lost"
	if d.MayHaveLostData {
		outcome = "edits that no other node had may be lost"
	}
	latest := d.Events[len(d.Events)-1]
	return fmt.Sprintf("%s; finding %d, at %s: %s", outcome, d.EventCount, latest.Time.Format(time.RFC3339), latest.Problem)
}

// A DamageEvent is one finding.
type DamageEvent struct {
	Time    time.Time `json:"time"`
	Problem string    `json:"problem"`
	// IsLossless is set if the node can repair the damage from what it holds itself.
	IsLossless bool `json:"lossless"`
}

type damageAlarm struct {
	// semaphore guards the file and isUnsaved.
	semaphore chan struct{}
	current   atomic.Pointer[Damage]
	isUnsaved bool
}

func (s *Store) getDataDirectory() integrity.Directory {
	return integrity.Directory{FS: s.options.FS, Path: s.options.Directory}
}

func (s *Store) loadDamage() error {
	content, err := s.getDataDirectory().ReadFile(damageFileName)
	if err != nil || content == nil {
		return kv.ClassifyError(err)
	}
	damage := new(Damage)
	if json.Unmarshal(content, damage, json.RejectUnknownMembers(true)) != nil || len(damage.Events) == 0 {
		damage = &Damage{1, true, []DamageEvent{{Time: time.Now().UTC(), Problem: damageFileName + ", the record of earlier damage, is unreadable"}}}
	}
	s.alarm.current.Store(damage)
	return nil
}

// Damage returns the alarm, or nil if it is not raised. The caller must not modify it.
func (s *Store) Damage() *Damage { return s.alarm.current.Load() }

// RecordDamage logs events, sets their time and raises the alarm. It ignores a problem that the alarm lists already.
func (s *Store) RecordDamage(events ...DamageEvent) {
	s.alarm.semaphore <- struct{}{}
	defer func() { <-s.alarm.semaphore }()
	var next Damage
	if previous := s.Damage(); previous != nil {
		next = *previous
	}
	for _, event := range events {
		event.Time, event.Problem = time.Now().UTC(), strings.ToValidUTF8(event.Problem, "?")
		s.options.Logger.Error("stored data is damaged", "problem", event.Problem, "lossless", event.IsLossless)
		if !slices.ContainsFunc(next.Events, func(listed DamageEvent) bool { return listed.Problem == event.Problem }) {
			kept := next.Events[max(0, len(next.Events)-maxDamageEventCount+1):]
			next = Damage{next.EventCount + 1, next.MayHaveLostData || !event.IsLossless, append(slices.Clone(kept), event)}
			s.alarm.isUnsaved = true
		}
	}
	if !s.alarm.isUnsaved {
		return
	}
	s.alarm.current.Store(&next)
	content, err := json.Marshal(&next)
	if err == nil {
		err = s.getDataDirectory().ReplaceFile(damageFileName, append(content, '\n'))
	}
	s.alarm.isUnsaved = err != nil
	if err != nil {
		s.options.Logger.Error("saving the damage alarm failed; closing the store retries", "error", err.Error())
	}
}

// AcknowledgeDamage durably clears the alarm, and deletes the engine files that repairs have replaced.
func (s *Store) AcknowledgeDamage() error {
	// A repair holds catalogSemaphore, and an interrupted one needs both directories.
	return s.updateCatalog(func(*catalogSnapshot) error {
		s.alarm.semaphore <- struct{}{}
		defer func() { <-s.alarm.semaphore }()
		if err := errors.Join(
			integrity.Directory{FS: s.options.FS, Path: s.joinPath(engineDirectoryName)}.RemoveQuarantinedFiles(),
			s.options.FS.RemoveAll(s.joinPath(damagedDirectoryName)),
			s.options.FS.RemoveAll(s.joinPath(damageFileName)),
		); err != nil {
			return kv.ClassifyError(err)
		}
		s.alarm.current.Store(nil)
		s.alarm.isUnsaved = false
		return kv.ClassifyError(integrity.SyncDirectory(s.options.FS, s.options.Directory))
	})
}
