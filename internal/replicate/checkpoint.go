package replicate

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/store"
)

// A checkpoint is stored by the receiver under the source's epoch. Its namespace keeps a
// restricted credential from writing the checkpoint of any other source.
const (
	checkpointPrefix    = store.SyncMetadataPrefix + "checkpoint/"
	replicaPrefix       = store.SyncMetadataPrefix + "replica/"
	subscribedNamespace = "subscribed/"
)

func getNamespace(access store.Access) string {
	if access.IsFull() {
		return "full/"
	}
	return fmt.Sprintf("%q/", access.Name)
}

// checkpoint is the receiver's position: every entry of a channel up to its position has been
// merged or is listed in setAside.
type checkpoint struct {
	prefix string
	// storedKey and storedValue are what the store holds; the key may be of an earlier epoch.
	storedKey   string
	storedValue []byte
	// hasNewContent tells that offers have arrived, or a merge has finished, since the checkpoint was saved.
	hasNewContent bool

	horizon   uint64
	positions map[string]uint64
	// setAside maps a document ID to the reason why it is not merged.
	setAside map[string]string
}

// isInLog tells whether the epoch at index still includes sequence. If not, the source was
// rolled back to before that sequence number.
func isInLog(epochs []protocol.Epoch, index int, sequence uint64) bool {
	return index == len(epochs)-1 || sequence < epochs[index+1].FirstSequence
}

// loadCheckpoint returns the checkpoint of the source's newest epoch that has one, or an empty
// one. The horizon decides validity, not the positions: an entry below a position was never
// offered if a change up to the horizon had replaced it, and a rollback brings that entry back.
func (s *session) loadCheckpoint() (*checkpoint, error) {
	c := &checkpoint{positions: map[string]uint64{}, setAside: map[string]string{}}
	c.prefix = checkpointPrefix + getNamespace(s.options.Handle.Access())
	if s.local.Subscribed {
		c.prefix = checkpointPrefix + subscribedNamespace
	}
	for index, epoch := range slices.Backward(s.peer.Epochs) {
		key := formatKey(c.prefix, epoch.ID)
		value, err := s.database.GetMetadata(key)
		if err != nil {
			return nil, err
		}
		if value == nil {
			continue
		}
		c.storedKey, c.storedValue = key, value
		// An undecodable checkpoint costs a reconciliation, like an invalid one.
		if stored, err := protocol.DecodeCheckpoint(value); err == nil && isInLog(s.peer.Epochs, index, stored.Horizon) {
			c.horizon = stored.Horizon
			for _, cursor := range stored.Cursors {
				c.positions[cursor.Channel] = cursor.After
			}
			for _, entry := range stored.SetAside {
				c.setAside[entry.ID] = entry.Reason
			}
		}
		break
	}
	return c, nil
}

func formatKey(prefix string, id uint64) string { return fmt.Sprintf("%s%016x", prefix, id) }

func (c *checkpoint) listSetAside(limit int) []protocol.SetAside {
	ids := slices.Sorted(maps.Keys(c.setAside))
	var entries []protocol.SetAside
	for _, id := range ids[:min(len(ids), limit)] {
		entries = append(entries, protocol.SetAside{ID: id, Reason: c.setAside[id]})
	}
	return entries
}

// saveCheckpoint returns once the checkpoint and everything merged before it are durable. The
// store's log is ordered, so no disk image holds a checkpoint without its data.
//
// A checkpoint that a one-shot client moved past nothing but empty pages shares the server's next
// fsync instead. If a crash loses it, the client scans those pages again.
func (s *session) saveCheckpoint(c *checkpoint) error {
	entries := s.encodeCheckpoint(c)
	isLazy := !c.hasNewContent && !s.isClient && !s.local.Continuous
	c.hasNewContent = false
	switch {
	case isLazy:
		return s.database.PutMetadataLazily(entries...)
	case len(entries) == 0:
		return s.database.WaitUntilDurable()
	}
	return s.database.PutMetadata(entries...)
}

// encodeCheckpoint returns the entries that bring the store up to date, and records them as
// stored. While too many documents are set aside to list them, the previous checkpoint stays.
func (s *session) encodeCheckpoint(c *checkpoint) []store.MetadataEntry {
	if len(c.setAside) > protocol.MaxStoredSetAside {
		return nil
	}
	record := protocol.Checkpoint{Horizon: c.horizon, SetAside: c.listSetAside(protocol.MaxStoredSetAside)}
	channels := slices.Sorted(maps.Keys(c.positions))
	for _, channel := range channels[:min(len(channels), protocol.MaxChannels)] {
		record.Cursors = append(record.Cursors, protocol.Cursor{Channel: channel, After: c.positions[channel]})
	}
	epoch := getCurrentEpoch(s.peer)
	key, value := formatKey(c.prefix, epoch), record.Encode()
	if key == c.storedKey && bytes.Equal(value, c.storedValue) {
		return nil
	}
	entries := []store.MetadataEntry{{Key: key, Value: value}}
	if c.storedKey != "" && c.storedKey != key {
		entries = append(entries, store.MetadataEntry{Key: c.storedKey})
	}
	if s.peer.ReplicaID != 0 && c.horizon > 0 {
		observed := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, epoch), c.horizon)
		entries = append(entries, store.MetadataEntry{Key: s.getReplicaKey(), Value: observed})
	}
	c.storedKey, c.storedValue = key, value
	return entries
}

func (s *session) getReplicaKey() string {
	return formatKey(replicaPrefix+getNamespace(s.options.Handle.Access()), s.peer.ReplicaID)
}

// detectRollback tells whether this node has seen the peer's database at a point that is not
// in the peer's log. It only informs the peer; no checkpoint depends on it.
func (s *session) detectRollback() (bool, error) {
	if s.peer.ReplicaID == 0 {
		return false, nil
	}
	observed, err := s.database.GetMetadata(s.getReplicaKey())
	if err != nil || len(observed) != 16 {
		return false, err
	}
	epochID, horizon := binary.BigEndian.Uint64(observed), binary.BigEndian.Uint64(observed[8:])
	index := slices.IndexFunc(s.peer.Epochs, func(epoch protocol.Epoch) bool { return epoch.ID == epochID })
	if index < 0 {
		// A full list may have lost the epoch to truncation.
		return len(s.peer.Epochs) < protocol.MaxEpochs, nil
	}
	return !isInLog(s.peer.Epochs, index, horizon), nil
}

// DeleteSubscriptionCheckpoints forgets the positions in all upstreams' feeds. It must precede
// the removal of a channel from the subscription, whose documents are then dropped.
func DeleteSubscriptionCheckpoints(database *store.Database) error {
	var entries []store.MetadataEntry
	err := database.ScanMetadata(checkpointPrefix+subscribedNamespace, func(key string, _ []byte) error {
		entries = append(entries, store.MetadataEntry{Key: key})
		return nil
	})
	if err != nil || len(entries) == 0 {
		return err
	}
	return database.PutMetadata(entries...)
}

// buildCursors returns one cursor per channel, or one for the whole feed if channels is nil.
func buildCursors(channels []string, positions map[string]uint64) []store.Cursor {
	if channels == nil {
		return []store.Cursor{{After: positions[""]}}
	}
	cursors := make([]store.Cursor, len(channels))
	for i, channel := range channels {
		cursors[i] = store.Cursor{Channel: channel, After: max(positions[channel], positions[""])}
	}
	return cursors
}

func advanceCursors(cursors []store.Cursor, through uint64) {
	for i := range cursors {
		cursors[i].After = max(cursors[i].After, through)
	}
}

func hasPosition(cursors []store.Cursor) bool {
	return slices.ContainsFunc(cursors, func(cursor store.Cursor) bool { return cursor.After > 0 })
}
