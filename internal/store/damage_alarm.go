package store

import (
	"cmp"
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
// A finding of missing content also ends when the content arrives or loses its reference.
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

// alarmState is the content of damageFileName. Its Damage lasts until AcknowledgeDamage.
type alarmState struct {
	Damage
	// Missing is empty but not nil after the last finding has ended.
	Missing []missingFinding `json:"missing_content,omitzero"`
}

type damageAlarm struct {
	// semaphore guards the file and isUnsaved.
	semaphore chan struct{}
	current   atomic.Pointer[alarmState]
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
	state := new(alarmState)
	if json.Unmarshal(content, state, json.RejectUnknownMembers(true)) != nil || len(state.Events) == 0 && state.Missing == nil {
		state = &alarmState{Damage: Damage{1, true, []DamageEvent{{Time: time.Now().UTC(), Problem: damageFileName + ", the record of earlier damage, is unreadable"}}}}
	}
	s.alarm.current.Store(state)
	return nil
}

// Damage returns the alarm, or nil if it is not raised. The caller must not modify it.
func (s *Store) Damage() *Damage {
	state := s.getAlarmState()
	if len(state.Events)+len(state.Missing) == 0 {
		return nil
	}
	events := slices.Clone(state.Events)
	for _, finding := range state.Missing[max(0, len(state.Missing)-maxDamageEventCount):] {
		events = append(events, finding.DamageEvent)
	}
	if len(state.Missing) > 0 {
		slices.SortStableFunc(events, func(a, b DamageEvent) int { return a.Time.Compare(b.Time) })
	}
	return &Damage{state.EventCount + len(state.Missing), state.MayHaveLostData || len(state.Missing) > 0, events[max(0, len(events)-maxDamageEventCount):]}
}

func (s *Store) getAlarmState() alarmState { return *cmp.Or(s.alarm.current.Load(), new(alarmState)) }

// RecordDamage logs events, sets their time and raises the alarm. It ignores a problem that the alarm lists already.
func (s *Store) RecordDamage(events ...DamageEvent) {
	s.updateAlarm(func(state *alarmState) (isChanged bool) {
		for _, event := range events {
			isChanged = state.addEvent(s.logDamage(event)) || isChanged
		}
		return isChanged
	})
}

// logDamage returns event with its time set.
func (s *Store) logDamage(event DamageEvent) DamageEvent {
	event.Time, event.Problem = time.Now().UTC(), strings.ToValidUTF8(event.Problem, "?")
	s.options.Logger.Error("stored data is damaged", "problem", event.Problem, "lossless", event.IsLossless)
	return event
}

func (d *Damage) addEvent(event DamageEvent) (isAdded bool) {
	if slices.ContainsFunc(d.Events, func(listed DamageEvent) bool { return listed.Problem == event.Problem }) {
		return false
	}
	kept := d.Events[max(0, len(d.Events)-maxDamageEventCount+1):]
	*d = Damage{d.EventCount + 1, d.MayHaveLostData || !event.IsLossless, append(slices.Clone(kept), event)}
	return true
}

// updateAlarm saves the result of update, which must replace the slices of state instead of modifying them.
func (s *Store) updateAlarm(update func(state *alarmState) (isChanged bool)) {
	s.alarm.semaphore <- struct{}{}
	defer func() { <-s.alarm.semaphore }()
	next := s.getAlarmState()
	if !update(&next) && !s.alarm.isUnsaved {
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
