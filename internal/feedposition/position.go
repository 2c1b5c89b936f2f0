// Package feedposition translates a reader's position in one server's change feed into the feeds of that server's peers,
// so that a failover repeats only the latest changes. It performs no I/O.
//
// A server that has merged a peer's feed through a position holds every state that the peer listed up to there.
// A reader who then reaches the end of the server's feed has seen those states or their successors, and may resume on the peer from that position.
package feedposition

import (
	"slices"
	"sync"

	"github.com/portmere/coppice/internal/protocol"
)

// A Position is a point in one server's feed.
//
// A reader at Sequence has skipped the documents whose earlier entries were replaced by entries up to HighWatermark,
// so the position is usable only while the server still has its history through HighWatermark, which the epoch with EpochID wrote.
type Position struct{ Sequence, EpochID, HighWatermark uint64 }

// NewPosition names the epoch that wrote highWatermark, so a restart without writes changes no position.
func NewPosition(epochs []protocol.Epoch, sequence, highWatermark uint64) Position {
	owner := epochs[len(epochs)-1]
	for _, epoch := range epochs {
		if epoch.FirstSequence <= highWatermark {
			owner = epoch
		}
	}
	return Position{sequence, owner.ID, highWatermark}
}

// A Translation is the end of a peer's feed at an earlier time. This server has durably merged every change up to it.
type Translation struct {
	Position
	PeerName   string
	PeerEpochs []protocol.Epoch
	// IsPartial marks a depot's position in the feed of an upstream, which covers only its own channels. It bounds a rewind, and translates nothing.
	IsPartial bool
	// HasPendingDocuments tells that the depot's latest session has deferred changes after Position. A Table sets it.
	HasPendingDocuments bool
	// Acknowledged is the peer's latest, or zero. A Table sets it.
	Acknowledged Acknowledgement
}

// An Acknowledgement tells that a peer holds this server's feed up to Through, while it has its own history through Stored.HighWatermark.
type Acknowledgement struct {
	Through uint64
	Stored  Position
}

// hasMerged tells that t covers the peer's feed through position.
func (t Translation) hasMerged(position Position) bool {
	return position.HighWatermark <= t.Sequence && protocol.ContainsSequence(t.PeerEpochs, position.EpochID, position.HighWatermark)
}

// bindToAcknowledgement returns position with a high watermark that covers t.Acknowledged, or false if a rollback of the peer has undone either.
func (t *Translation) bindToAcknowledgement(position Position) (_ Position, isValid bool) {
	stored := t.Acknowledged.Stored
	if !protocol.ContainsSequence(t.PeerEpochs, position.EpochID, position.HighWatermark) || !protocol.ContainsSequence(t.PeerEpochs, stored.EpochID, stored.HighWatermark) {
		return Position{}, false
	}
	return NewPosition(t.PeerEpochs, position.Sequence, max(position.HighWatermark, stored.HighWatermark)), true
}

// A Table holds the latest Translation for each peer of one database. The zero value is empty. It is safe for concurrent use.
type Table struct {
	mutex            sync.Mutex
	translations     []Translation
	acknowledgements map[string]Acknowledgement
	// pendingPeerName is "", or the upstream whose documents a depot defers.
	pendingPeerName string
	// upload is the latest Acknowledgement of a depot's upstream, or zero.
	upload Acknowledgement
}

// Record replaces the Translation with the same PeerName.
func (t *Table) Record(translation Translation) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if index := slices.IndexFunc(t.translations, func(other Translation) bool { return other.PeerName == translation.PeerName }); index >= 0 {
		t.translations[index] = translation
	} else {
		t.translations = append(t.translations, translation)
	}
}

// RecordPendingDocuments tells whether the latest session of a depot, which is with peerName, defers documents.
func (t *Table) RecordPendingDocuments(peerName string, hasPendingDocuments bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.pendingPeerName = ""; hasPendingDocuments {
		t.pendingPeerName = peerName
	}
}

// RecordAcknowledgement replaces the Acknowledgement of peerName.
func (t *Table) RecordAcknowledgement(peerName string, acknowledgement Acknowledgement) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.acknowledgements == nil {
		t.acknowledgements = map[string]Acknowledgement{}
	}
	t.acknowledgements[peerName] = acknowledgement
}

// RecordUpload replaces the Acknowledgement that GetUpload returns.
func (t *Table) RecordUpload(acknowledgement Acknowledgement) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.upload = acknowledgement
}

// GetUpload returns the latest Acknowledgement of a depot's upstream, or zero.
func (t *Table) GetUpload() Acknowledgement {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.upload
}

// List returns translations that apply to a reader whose scan starts after the call and reaches the end of the feed.
func (t *Table) List() []Translation {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	translations := slices.Clone(t.translations)
	for index := range translations {
		translations[index].Acknowledged = t.acknowledgements[translations[index].PeerName]
		translations[index].HasPendingDocuments = t.pendingPeerName != "" && t.pendingPeerName == translations[index].PeerName
	}
	return translations
}
