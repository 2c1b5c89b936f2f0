package replicate

import (
	"bytes"
	"encoding/binary"
	"strings"
	"time"

	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/store"
)

// Every filter of an ad hoc session has checkpoints of its own. They expire, which costs a later session a reconciliation.

const (
	checkpointLifetimeDays = 90
	// expiryScanKey holds the day of the last scan for expired checkpoints.
	expiryScanKey = store.SyncMetadataPrefix + "expiry_scan"
)

func getUnixDay() uint64 { return uint64(max(0, time.Now().Unix()) / (24 * 60 * 60)) }

// computeExpiryDay returns protocol.Checkpoint.ExpiryDay, which is 0 on both sides of a link.
func (s *session) computeExpiryDay() uint64 {
	if s.options.Linked || !s.isClient && s.peer.ReplicaID != 0 {
		return 0
	}
	return getUnixDay() + checkpointLifetimeDays
}

// expireCheckpoints deletes the expired checkpoints, in the first ad hoc pull of each day. After a failure, the next pull does.
func (s *session) expireCheckpoints() {
	if s.computeExpiryDay() == 0 {
		return
	}
	day := getUnixDay()
	encodedDay := binary.AppendUvarint(nil, day)
	if scanDay, err := s.database.GetMetadata(expiryScanKey); err != nil || bytes.Equal(scanDay, encodedDay) {
		return
	}
	var expired, sourceLists []store.MetadataEntry
	if s.database.ScanMetadata(checkpointPrefix, func(key string, value []byte) error {
		if strings.HasPrefix(key, sourcesPrefix) {
			sourceLists = append(sourceLists, store.MetadataEntry{Key: key})
		} else if stored, err := protocol.DecodeCheckpoint(value); err == nil && stored.ExpiryDay != 0 && stored.ExpiryDay <= day {
			expired = append(expired, store.MetadataEntry{Key: key})
		}
		return nil
	}) != nil {
		return
	}
	if len(expired) > 0 {
		expired = append(expired, sourceLists...) // They have no date, and each saves only a round trip.
	}
	_ = s.database.PutMetadataLazily(append(expired, store.MetadataEntry{Key: expiryScanKey, Value: encodedDay})...)
}
