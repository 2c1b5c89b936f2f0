package replicate

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/store"
)

// A checkpoint is stored by the receiver under the source's epoch. Its namespace keeps a
// restricted credential from writing the checkpoint of any other source.
const (
	checkpointPrefix    = store.SyncMetadataPrefix + "checkpoint/"
	replicaPrefix       = store.SyncMetadataPrefix + "replica/"
	subscribedNamespace = "subscribed/"
	forwardedNamespace  = "forwarded/"
	foreignNamespace    = "foreign/"
)

func getNamespace(access store.Access) string {
	if access.IsFull() {
		return "full/"
	}
	return fmt.Sprintf("%q/", access.Name)
}

// checkpoint is the receiver's position: every entry of a channel up to its position has been
// merged, is listed in deferred, or is counted in unlistedCount.
type checkpoint struct {
	prefix string
	// storedKey and storedValue are what the store holds; the key may be of an earlier epoch.
	storedKey   string
	storedValue []byte
	// hasNewContent tells that offers have arrived, or a merge has finished, since the checkpoint was saved.
	hasNewContent bool
	// isChanged tells that a later session would repeat work unless the checkpoint is saved.
	isChanged bool
	saveTime  time.Time

	highWatermark uint64
	// positions is sorted by channel. A gateway has thousands, and moves and stores them after every page.
	positions []store.Cursor
	deferralSet
	// storedRefusals describes the refusal record that storedValue names.
	storedRefusals refusalRecord
	// unlistedCount counts the refusals before the positions that deferred has no room for,
	// and unlistedPendingCount those of them that were Deferral.IsPending.
	unlistedCount, unlistedPendingCount int
	// isRewound tells that the stored positions were discarded, because they pass refusals whose IDs are unknown.
	isRewound bool
	// stagedStates maps a document in deferred to the digest of a staged transfer, if merging that
	// staged transfer completes the document. Any other is requested again afterwards.
	stagedStates map[string]uint64
	delivery     deliveryWatermark

	retryPosition string
	retryTime     time.Time
}

// setStagedState removes the entry of id if digest is 0.
func (c *checkpoint) setStagedState(id string, digest uint64) {
	c.isChanged = c.isChanged || c.stagedStates[id] != digest
	c.stagedStates[id] = digest
	if digest == 0 {
		delete(c.stagedStates, id)
	}
}

// markPending precedes each transfer of id that outlasts its request. Of a refused document,
// no change is known to have arrived.
func (c *checkpoint) markPending(id string) {
	switch {
	case c.delivery.isPending(id):
	case c.deferred[id].code != "":
		c.delivery.setPending(id, 0)
	default:
		c.delivery.setPending(id, c.delivery.feedEnd)
	}
}

// restrictPositions forgets the position of every channel that cursors does not name.
func (c *checkpoint) restrictPositions(cursors []store.Cursor) {
	c.positions = nil
	c.setPositions(cursors)
}

// setPositions keeps the position of every channel that cursors does not name. It reports whether one differs, counting an absent one as 0.
func (c *checkpoint) setPositions(cursors []store.Cursor) (isChanged bool) {
	if slices.EqualFunc(c.positions, cursors, func(a, b store.Cursor) bool { return a.Channel == b.Channel }) {
		isChanged = !slices.Equal(c.positions, cursors)
		copy(c.positions, cursors)
		return isChanged
	}
	byChannel := c.indexPositions()
	for _, cursor := range cursors {
		isChanged = isChanged || byChannel[cursor.Channel] != cursor.After
		byChannel[cursor.Channel] = cursor.After
	}
	c.positions = make([]store.Cursor, 0, len(byChannel))
	for _, channel := range slices.Sorted(maps.Keys(byChannel)) {
		c.positions = append(c.positions, store.Cursor{Channel: channel, After: byChannel[channel]})
	}
	return isChanged
}

func (c *checkpoint) indexPositions() map[string]uint64 {
	byChannel := make(map[string]uint64, len(c.positions))
	for _, position := range c.positions {
		byChannel[position.Channel] = position.After
	}
	return byChannel
}

// listPositions returns the first limit positions.
func (c *checkpoint) listPositions(limit int) []protocol.Cursor {
	listed := slices.Grow([]protocol.Cursor(nil), len(c.positions))
	for _, position := range c.positions[:min(len(c.positions), limit)] {
		listed = append(listed, protocol.Cursor(position))
	}
	return listed
}

func (s *session) newCheckpoint() *checkpoint {
	c := &checkpoint{deferralSet: newDeferralSet(), stagedStates: map[string]uint64{}}
	c.prefix = checkpointPrefix + getNamespace(s.options.Handle.Access())
	if s.local.Subscribed {
		c.prefix = checkpointPrefix + subscribedNamespace
	} else if s.filterKey != 0 {
		c.prefix = formatKey(c.prefix, s.filterKey) + "/"
	} else if !s.isClient && s.local.Role == "depot" && s.peer.Role == "depot" {
		// The peer's feed has its pending records only in this direction, so a pull from that peer must not move the position.
		c.prefix += forwardedNamespace
	} else if !s.isClient && isForeignDepot(s.peer, s.local) {
		// The position passes what omitForeignDownloads removes, so it holds only while the depot has these channels.
		c.prefix = formatKey(c.prefix+foreignNamespace, xxh3.HashString(fmt.Sprintf("%q", s.local.HeldChannels))) + "/"
	}
	return c
}

// loadCheckpoint returns the checkpoint of the source's newest epoch that has one, or an empty
// one. The high watermark decides validity, not the positions: an entry below a position was never
// offered if a change up to the high watermark had replaced it, and a rollback brings that entry back.
func (s *session) loadCheckpoint() (*checkpoint, error) {
	empty := s.newCheckpoint()
	for _, epoch := range slices.Backward(s.peer.Epochs) {
		switch c, err := s.readCheckpoint(epoch.ID); {
		case err != nil:
			return nil, err
		case c.storedKey == "":
		case protocol.ContainsSequence(s.peer.Epochs, epoch.ID, c.highWatermark):
			return c, nil
		default:
			empty.storedKey, empty.storedValue, empty.storedRefusals = c.storedKey, c.storedValue, refusalRecord{digest: c.storedRefusals.digest}
			return empty, nil
		}
	}
	return empty, nil
}

// readCheckpoint returns what is stored under epochID. An undecodable checkpoint is empty, and costs a reconciliation.
func (s *session) readCheckpoint(epochID uint64) (*checkpoint, error) {
	c := s.newCheckpoint()
	key := formatKey(c.prefix, epochID)
	value, err := s.database.GetMetadata(key)
	if err != nil || value == nil {
		return c, err
	}
	c.storedKey, c.storedValue = key, value
	if stored, decodeError := protocol.DecodeCheckpoint(value); decodeError == nil {
		c.restore(stored)
		err = s.readRefusalRecord(c, stored.RefusalDigest)
		s.rewindToUnlistedRefusals(c)
	}
	return c, err
}

func (c *checkpoint) restore(stored *protocol.Checkpoint) {
	c.highWatermark, c.delivery.feedEnd = stored.HighWatermark, stored.FeedEnd
	cursors := make([]store.Cursor, len(stored.Cursors))
	for index, cursor := range stored.Cursors {
		cursors[index] = store.Cursor(cursor)
	}
	c.setPositions(cursors)
	for _, entry := range stored.Deferred {
		c.setDeferral(entry.ID, deferralReason{cmp.Or(entry.Code, protocol.ReasonRefused), entry.Reason})
		if Deferral(entry).IsInTransfer() {
			c.delivery.setPending(entry.ID, 0)
		}
	}
	for index, through := range stored.Delivered[:min(len(stored.Delivered), len(stored.Deferred))] {
		if id := stored.Deferred[index].ID; c.delivery.isPending(id) {
			c.delivery.setPending(id, through)
		}
	}
	for _, state := range stored.StagedStates {
		c.stagedStates[state.ID] = state.Digest
	}
	c.unlistedCount, c.unlistedPendingCount = int(stored.UnlistedRefusalCount), int(stored.UnlistedPendingCount)
	c.retryPosition, c.retryTime = stored.RetryPosition, time.Unix(int64(stored.RetryTime), 0)
}

func formatKey(prefix string, id uint64) string { return fmt.Sprintf("%s%016x", prefix, id) }

// saveCheckpoint returns once the checkpoint and everything merged before it are durable. The
// store's log is ordered, so no disk image holds a checkpoint without its data.
//
// A checkpoint that a one-shot client moved past nothing but empty pages shares the server's next
// fsync instead. If a crash loses it, the client scans those pages again.
//
// The previous checkpoint stays if the disk is full. Unless isFinal, a large one is also stored only
// at intervals that grow with its size.
func (s *session) saveCheckpoint(c *checkpoint, isFinal bool) error {
	const intervalPerDocument = time.Millisecond
	var entries []store.MetadataEntry
	count, keepsRefusals := len(c.deferred), s.isRefusalRecordCurrent(c)
	if keepsRefusals {
		count = len(c.transferIDs)
	}
	refusals := c.storedRefusals
	isDue := isFinal || count <= protocol.MaxStoredDeferred || time.Since(c.saveTime) >= time.Duration(count)*intervalPerDocument
	if isDue && len(c.transferIDs) <= maxTransfers {
		var refusalEntries []store.MetadataEntry
		if !keepsRefusals {
			refusals, refusalEntries = s.encodeRefusalRecord(c)
		}
		entries, c.saveTime = s.encodeCheckpoint(c, refusals.digest, refusalEntries), time.Now()
		c.isChanged = c.isChanged && len(entries) > 0
	}
	put := s.database.PutMetadata
	if !c.hasNewContent && len(c.deferred) == 0 && !s.isClient && !s.local.Continuous {
		put = s.database.PutMetadataLazily
	} else {
		c.hasNewContent = false
		if len(entries) == 0 {
			return s.database.WaitUntilDurable()
		}
	}
	err := put(entries...)
	if errors.Is(err, store.ErrDiskFull) && s.toleratesFullDisk() {
		return s.database.WaitUntilDurable()
	} else if err != nil || len(entries) == 0 {
		return err
	}
	if c.isChanged {
		s.hasAdvanced.Store(true)
	}
	c.storedKey, c.storedValue, c.storedRefusals, c.isChanged = entries[0].Key, entries[0].Value, refusals, false
	return nil
}

// encodeCheckpoint returns the entries that bring the store up to date, the checkpoint's own first. They include refusalEntries.
func (s *session) encodeCheckpoint(c *checkpoint, refusalDigest uint64, refusalEntries []store.MetadataEntry) []store.MetadataEntry {
	record := protocol.Checkpoint{HighWatermark: c.highWatermark, Deferred: c.listTransfers(), FeedEnd: c.delivery.feedEnd, RefusalDigest: refusalDigest}
	if refusalDigest == 0 {
		record.Deferred = mergeDeferrals(record.Deferred, c.listRefusals(), len(c.deferred))
	}
	for _, entry := range record.Deferred {
		record.Delivered = append(record.Delivered, c.delivery.pending[entry.ID])
	}
	record.UnlistedRefusalCount, record.UnlistedPendingCount = uint64(c.unlistedCount), uint64(c.unlistedPendingCount)
	record.ExpiryDay = s.computeExpiryDay()
	record.RetryPosition, record.RetryTime = c.retryPosition, uint64(max(0, c.retryTime.Unix()))
	for _, id := range slices.Sorted(maps.Keys(c.stagedStates)) {
		record.StagedStates = append(record.StagedStates, protocol.Offer{ID: id, Digest: c.stagedStates[id]})
	}
	record.Cursors = c.listPositions(protocol.MaxChannels)
	epoch := s.peer.GetCurrentEpochID()
	key, value := formatKey(c.prefix, epoch), record.Encode()
	sourceEntries := s.proposal.listChangedEntries()
	if key == c.storedKey && bytes.Equal(value, c.storedValue) && len(sourceEntries)+len(refusalEntries) == 0 {
		return nil
	}
	entries := slices.Concat([]store.MetadataEntry{{Key: key, Value: value}}, sourceEntries, refusalEntries)
	if c.storedKey != "" && c.storedKey != key {
		entries = append(entries, store.MetadataEntry{Key: c.storedKey}, store.MetadataEntry{Key: c.storedKey + refusalRecordSuffix})
	}
	if s.peer.ReplicaID != 0 && c.highWatermark > 0 {
		observed := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, epoch), c.highWatermark)
		entries = append(entries, store.MetadataEntry{Key: s.getReplicaKey(), Value: observed})
	}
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
	return HasLostSequence(s.peer.Epochs, binary.BigEndian.Uint64(observed), binary.BigEndian.Uint64(observed[8:])), nil
}

// HasLostSequence tells whether a database whose Hello has epochs lacks sequence of the epoch with epochID.
func HasLostSequence(epochs []protocol.Epoch, epochID, sequence uint64) bool {
	if !slices.ContainsFunc(epochs, func(epoch protocol.Epoch) bool { return epoch.ID == epochID }) {
		// A full list may have lost the epoch to truncation, but then it ended before the oldest listed one.
		return len(epochs) < protocol.MaxEpochs || sequence >= epochs[0].FirstSequence
	}
	return !protocol.ContainsSequence(epochs, epochID, sequence)
}

// IsCheckpointAhead tells whether the link of database has pulled changes of epochID that a server with epochs lacks.
func IsCheckpointAhead(database *store.Database, epochs []protocol.Epoch, epochID uint64) (bool, error) {
	namespace := subscribedNamespace
	if database.Subscription() == nil {
		namespace = getNamespace(store.FullAccess)
	}
	value, err := database.GetMetadata(formatKey(checkpointPrefix+namespace, epochID))
	if err != nil || value == nil {
		return false, err
	}
	stored, decodeError := protocol.DecodeCheckpoint(value)
	return decodeError == nil && stored.HighWatermark > 0 && !protocol.ContainsSequence(epochs, epochID, stored.HighWatermark), nil
}

// DeleteSubscriptionCheckpoints forgets the positions in all upstreams' feeds. It must precede
// the removal of a channel from the subscription, whose documents are then dropped.
func DeleteSubscriptionCheckpoints(database *store.Database) error {
	return deleteCheckpoints(database, subscribedNamespace)
}

// DeletePullCheckpoints forgets the positions from which the link of database pulls. Without a
// subscription, those include the positions in the feeds of clients with full access.
func DeletePullCheckpoints(database *store.Database) error {
	if database.Subscription() != nil {
		return DeleteSubscriptionCheckpoints(database)
	}
	return deleteCheckpoints(database, getNamespace(store.FullAccess))
}

func deleteCheckpoints(database *store.Database, namespace string) error {
	var entries []store.MetadataEntry
	err := database.ScanMetadata(checkpointPrefix+namespace, func(key string, _ []byte) error {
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

const maxListedCursors = 16

// encodeCursors is the inverse of buildCursors. Many channels are described by their lowest position
// and the exceptions, so that a Subscribe stays small.
func encodeCursors(cursors []store.Cursor) (encoded []protocol.Cursor) {
	if len(cursors) > maxListedCursors {
		lowest := slices.MinFunc(cursors, func(a, b store.Cursor) int { return cmp.Compare(a.After, b.After) }).After
		cursors = append(slices.DeleteFunc(slices.Clone(cursors), func(c store.Cursor) bool { return c.After == lowest }), store.Cursor{After: lowest})
	}
	for _, cursor := range cursors {
		encoded = append(encoded, protocol.Cursor(cursor))
	}
	return encoded
}

func advanceCursors(cursors []store.Cursor, through uint64) {
	for i := range cursors {
		cursors[i].After = max(cursors[i].After, through)
	}
}

func hasPosition(cursors []store.Cursor) bool {
	return slices.ContainsFunc(cursors, func(cursor store.Cursor) bool { return cursor.After > 0 })
}
