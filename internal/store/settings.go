package store

import (
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/portmere/coppice/internal/fieldmerge"
	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
	"github.com/portmere/coppice/internal/store/repair"
)

// settingsStore holds the durable settings of a database, among them its epochs and its state of recovery.
type settingsStore struct {
	*keyspaceStore
	// settingsSemaphore serializes updates of settings.
	settingsSemaphore chan struct{}
	settings          atomic.Pointer[settings]
}

// settings is stored as JSON. A published value is immutable.
type settings struct {
	// Name is a second copy of the catalog entry, for a repair.
	Name             string `json:"name"`
	RevsLimit        int    `json:"revs_limit"`
	NeedsPruning     bool   `json:"needs_pruning,omitzero"`
	NeedsRecovery    bool   `json:"needs_recovery,omitzero"`
	HasOnDemandNodes bool   `json:"has_on_demand_nodes,omitzero"`
	// PeerNeedsWholeIDs is set by NotePeerNeedsWholeIDs.
	PeerNeedsWholeIDs bool `json:"peer_needs_whole_ids,omitzero"`
	// DamageScope and RecoverySequence describe the loss while NeedsRecovery is set. The next epoch assigns a nil RecoverySequence.
	DamageScope      *repair.DamageScope `json:"damage_scope,omitzero"`
	RecoverySequence *uint64             `json:"recovery_sequence,omitzero"`
	// Unrecovered outlasts NeedsRecovery. It is nil if it is empty.
	Unrecovered *unrecoveredSet `json:"unrecovered,omitzero"`
	// UpstreamUnrecovered is the value of SetUpstreamUnrecovered.
	UpstreamUnrecovered []uint64 `json:"upstream_unrecovered,omitempty"`
	// Subscription is nil on a node that holds everything.
	Subscription []string `json:"subscription,omitzero"`
	Epochs       []Epoch  `json:"epochs"`
	// IncarnationID is assigned by the next epoch if it is 0.
	IncarnationID uint64 `json:"incarnation_id,omitzero"`
	// PeerIncarnationID is the value of SetPeerIncarnationID, and PeerIncarnationCount the number of its changes.
	PeerIncarnationID    uint64 `json:"peer_incarnation_id,omitzero"`
	PeerIncarnationCount uint64 `json:"peer_incarnation_count,omitzero"`
	// LocalDesign defines the query indexes that do not replicate; see index.Design.
	LocalDesign jsontext.Value `json:"local_design,omitzero"`
	// EncodedPolicy and policy, its parsed form, are nil until SetPolicy.
	EncodedPolicy jsontext.Value `json:"policy,omitzero"`
	policy        *fieldmerge.Policy
	// UpstreamKeepsHistory is the value of SetUpstreamKeepsHistory.
	UpstreamKeepsHistory bool `json:"upstream_keeps_history,omitzero"`
}

func (e *engine) loadSettings(space layout.Keyspace) (*settings, error) {
	value, err := e.GetValue(space.AppendPrefix(nil, layout.KindSettings))
	if err != nil {
		return nil, err
	}
	return decodeSettings(value)
}

// decodeSettings returns the defaults if value is nil.
func decodeSettings(value []byte) (*settings, error) {
	stored := &settings{RevsLimit: DefaultRevsLimit}
	if value != nil {
		err := json.Unmarshal(value, stored)
		if err == nil && stored.EncodedPolicy != nil {
			stored.policy, err = fieldmerge.ParsePolicy(stored.EncodedPolicy)
		}
		if err != nil {
			return nil, fmt.Errorf("%w: database settings: %w", ErrCorruption, err)
		}
	}
	return stored, nil
}

func (s *settings) encode() []byte {
	value, err := json.Marshal(s, json.Deterministic(true))
	if err != nil {
		panic(fmt.Sprintf("encode validated database settings: %v", err))
	}
	return value
}

func (s *settings) getCurrentEpoch() Epoch { return s.Epochs[len(s.Epochs)-1] }

// updateSettings durably stores the settings as modified by update.
func (st *settingsStore) updateSettings(update func(*settings) error) error {
	st.settingsSemaphore <- struct{}{}
	defer func() { <-st.settingsSemaphore }()
	next := *st.settings.Load()
	if err := update(&next); err != nil {
		return err
	}
	value := next.encode()
	if slices.Equal(value, st.settings.Load().encode()) {
		return st.closed.Err()
	}
	if err := st.commitDurably(func(batch kv.Batch) { batch.Set(st.space.AppendPrefix(nil, layout.KindSettings), value) }); err != nil {
		return err
	}
	st.settings.Store(&next)
	return nil
}

// Epochs returns at most 64 epochs, oldest first; see truncateEpochs. The last one is the current epoch.
func (st *settingsStore) Epochs() []Epoch { return slices.Clone(st.settings.Load().Epochs) }

// CurrentEpoch returns the last of Epochs.
func (st *settingsStore) CurrentEpoch() Epoch { return st.settings.Load().getCurrentEpoch() }

// IncarnationID survives restarts, and changes whenever the database is known to have lost
// changes: when it is recreated, restored, repaired, marked as needing recovery, or opened after a torn write.
func (st *settingsStore) IncarnationID() uint64 { return st.settings.Load().IncarnationID }

// SetPeerIncarnationID durably records the IncarnationID of the other region's replica of this shard.
func (st *settingsStore) SetPeerIncarnationID(id uint64) error {
	if st.settings.Load().PeerIncarnationID == id {
		return nil
	}
	return st.updateSettings(func(s *settings) error {
		s.PeerIncarnationID, s.PeerIncarnationCount = id, s.PeerIncarnationCount+1
		return nil
	})
}

// GetPeerIncarnationCount returns how often SetPeerIncarnationID has changed that id, including the first time.
func (st *settingsStore) GetPeerIncarnationCount() uint64 {
	return st.settings.Load().PeerIncarnationCount
}

// RevsLimit returns the number of revision ids kept per leaf.
func (st *settingsStore) RevsLimit() int { return st.settings.Load().RevsLimit }
