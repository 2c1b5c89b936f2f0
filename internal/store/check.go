package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/portmere/coppice/internal/binread"
	"github.com/portmere/coppice/internal/blob"
	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
	"github.com/portmere/coppice/internal/store/queries"
)

// maxProblemCount bounds Report.Problems.
const maxProblemCount = 1000

const (
	// maxCheckedGroupBytes bounds a group of checkDocuments, in which a pointer takes checkedPointerOverhead beside its bytes.
	maxCheckedGroupBytes, checkedPointerOverhead = 192 << 20, 64
	// maxCheckCacheBytes bounds the block cache of Check, which reads most blocks once for each group.
	maxCheckCacheBytes = 192 << 20
)

// CheckInvariants verifies the documents, indexes and attachments in a snapshot of an open Store.
func (s *Store) CheckInvariants() (Report, error) {
	return s.checkInvariants(func(*Database, string) {})
}

func (s *Store) checkInvariants(onDamagedDocument func(d *Database, id string)) (Report, error) {
	g, err := s.getCatalogSnapshot()
	if err != nil {
		return Report{}, err
	}
	if err := s.blobCollection.Acquire(context.Background(), 1); err != nil {
		return Report{}, err
	}
	defer s.blobCollection.Release(1)
	report := Report{Problems: []string{}}
	err = s.readSnapshot(g.engine, func(snapshot *reader, databases []*Database) error {
		for _, d := range databases {
			c := checker{reader: snapshot.forDatabase(d), report: &report, onDamagedDocument: onDamagedDocument, blobs: make(map[[32]byte]struct{})}
			var err error
			if c.hasStaleHeaders, err = c.isMigrationPending(staleHeaderKey); err != nil {
				c.addProblem("format version", err)
			}
			c.checkDatabase()
			report.DatabaseCount++
			if err := cmp.Or(c.objectError, g.engine.Closing.Err()); err != nil {
				return err
			}
		}
		return nil
	})
	return report, err
}

// A checker verifies that every key that a pointer implies exists with the right value.
// It then compares key counts, which proves that there are no other keys.
type checker struct {
	*reader
	report            *Report
	indexes           *queries.Checker
	blobs             map[[32]byte]struct{}
	counters          layout.Counters
	onDamagedDocument func(d *Database, id string)
	// hasStaleHeaders is set until the migration of staleHeaderKey has finished.
	hasStaleHeaders bool
	// objectError is an unavailable object store, which is no damage. It ends the verification of attachments.
	objectError error
	// expectedKeyCounts is indexed by kind.
	expectedKeyCounts [256]int
}

func (c *checker) addProblem(subject string, err error) {
	if err != nil && len(c.report.Problems) < maxProblemCount {
		c.report.Problems = append(c.report.Problems, fmt.Sprintf("database %q: %s: %v", c.database.name, subject, err))
	}
}

func (c *checker) checkDatabase() {
	space := c.database.space
	var err error
	c.indexes, err = queries.NewChecker(newQueryReader(c.reader))
	c.addProblem("query indexes", err)
	c.addProblem("pointers", c.checkDocuments())
	c.addProblem("query indexes", c.indexes.CheckCounts())
	c.addProblem("codebooks", c.checkCodebooks())

	var keyCounts [256]int
	var stored layout.Counters
	lower, upper := space.GetBounds()
	err = c.scan(kv.Range{Lower: lower, Upper: upper}, func(key, value []byte) (err error) {
		kind := layout.DecodeKind(key)
		keyCounts[kind]++
		if kind == layout.KindCounters {
			stored, err = layout.DecodeCounters(value)
		}
		return err
	})
	c.addProblem("keys", err)
	if err != nil {
		return
	}
	for kind, keyCount := range keyCounts {
		if layout.GetKindProperties(byte(kind)).IsCounted && keyCount != c.expectedKeyCounts[kind] {
			c.addProblem("indexes", fmt.Errorf("%d keys of kind %q, expected %d", keyCount, byte(kind), c.expectedKeyCounts[kind]))
		}
	}
	// A rebuild keeps the last sequence even if it has lost that record.
	if epochs := c.database.Epochs(); len(epochs) > 0 {
		c.counters.Sequence = max(c.counters.Sequence, epochs[0].FirstSequence-1)
	}
	if stored != c.counters {
		c.addProblem("counters", fmt.Errorf("stored %+v, expected %+v", stored, c.counters))
	}
	epochs := c.database.Epochs()
	if len(epochs) == 0 || epochs[len(epochs)-1].FirstSequence > stored.Sequence+1 {
		c.addProblem("epochs", fmt.Errorf("log %v does not match the last sequence %d", epochs, stored.Sequence))
	}
}

// checkDocuments sorts large groups of pointers by record key, so that most reads hit the block of the previous one.
func (c *checker) checkDocuments() error {
	type pointer struct {
		localityKey uint32
		sequence    uint64
		// encoded holds the id as a field, and then the stored pointer.
		encoded []byte
	}
	var group []pointer
	var groupBytes int64
	ownShard, shardError := c.database.ReadStoredShard()
	c.addProblem("shard count", shardError)
	checkGroup := func() {
		slices.SortFunc(group, func(a, b pointer) int {
			return cmp.Or(cmp.Compare(a.localityKey, b.localityKey), cmp.Compare(a.sequence, b.sequence))
		})
		for _, p := range group {
			// Each read of a damaged block takes long, and the replacement of the engine waits for this reader.
			if c.database.engine.Closing.Err() != nil {
				break
			}
			var h layout.Header
			decoder := binread.Decoder{Data: p.encoded}
			id := string(decoder.ReadField())
			h.ReadPointer(&decoder)
			c.addProblem("shard", checkShard(ownShard, id))
			if err := c.checkDocument(id, h); err != nil {
				c.addProblem(fmt.Sprintf("document %q", id), err)
				c.onDamagedDocument(c.database, id)
			}
		}
		clear(group)
		group, groupBytes = group[:0], 0
	}
	defer checkGroup()
	return c.scan(kv.NewPrefixRange(c.database.space.AppendPrefix(nil, layout.KindPointer)), func(key, value []byte) error {
		id := key[layout.KeyPrefixLength:]
		h, err := layout.DecodePointer(value)
		if err != nil {
			c.addProblem(fmt.Sprintf("document %q", id), err)
			return nil
		}
		encoded := append(layout.AppendField(make([]byte, 0, len(key)+len(value)), id), value...)
		group, groupBytes = append(group, pointer{h.LocalityKey, h.Sequence, encoded}), groupBytes+checkedPointerOverhead+int64(cap(encoded))
		if groupBytes >= min(maxCheckedGroupBytes, c.database.engine.store.tuning.CacheBytes) {
			checkGroup()
		}
		return nil
	})
}

func (c *checker) checkDocument(id string, h layout.Header) (err error) {
	c.counters.Add(&h, 1)
	c.counters.Sequence = max(c.counters.Sequence, h.Sequence)
	c.expectedKeyCounts[layout.KindRecord]++
	visitChannels(&h, func(channel []byte, isCurrent bool) {
		err = errors.Join(err, c.checkChannel(id, &h, channel, isCurrent))
	})
	if h.Flags&layout.FlagAttachments != 0 {
		err = errors.Join(err, c.requireKey("attachment index entry", c.database.space.AppendKey(nil, layout.KindAttached, id)))
	}
	if h.IsEvicted() {
		_, evictedVersionError := c.loadEvictedVersion(id, &h)
		return errors.Join(err, evictedVersionError)
	}
	c.report.DocumentCount++
	return errors.Join(err, c.checkState(id, &h))
}

func (c *checker) requireKey(subject string, key []byte) error {
	c.expectedKeyCounts[layout.DecodeKind(key)]++
	if exists, err := c.pointers.Contains(key); !exists {
		return errors.Join(fmt.Errorf("%s %q is missing", subject, key[layout.KeyPrefixLength:]), err)
	}
	return nil
}

func (c *checker) checkChannel(id string, h *layout.Header, channel []byte, isCurrent bool) error {
	c.expectedKeyCounts[layout.KindChannel]++
	if isCurrent && h.Flags&layout.FlagConflicted != 0 {
		if err := c.requireKey("conflict entry", c.database.space.AppendScopedKey(nil, layout.KindConflict, string(channel), id)); err != nil {
			return err
		}
	}
	key := c.database.space.AppendChannelKey(nil, channel, h.Sequence)
	value, err := c.readValue(key)
	if err != nil {
		return err
	}
	stored, storedID, origin, err := layout.DecodeEntry(key, value)
	if len(stored.Channels) > layout.MaxEntryChannelBytes && bytes.Equal(stored.Channels, h.Channels) {
		value = stored.AppendEntry(nil, string(storedID), origin, false) // format version 1 lists any number of channels
	}
	// A rewrite of the record clears the retired flags, which mean nothing, and keeps the entries.
	expected := *h
	expected.Flags = h.Flags&^layout.RetiredFlags | stored.Flags&layout.RetiredFlags
	if err != nil || !bytes.Equal(value, expected.AppendEntry(nil, id, origin, isCurrent)) {
		return fmt.Errorf("entry of channel %q at sequence %d is missing or differs from the pointer", channel, h.Sequence)
	}
	return nil
}

func (c *checker) checkState(id string, h *layout.Header) error {
	state, err := c.loadPrivateState(id, h)
	if err != nil {
		return err
	}
	if err := state.Validate(); err != nil {
		return err
	}
	expected := layout.BuildHeader(state, h.Channels.GetHistory())
	if c.hasStaleHeaders {
		expected.Channels, expected.LocalityKey = h.Channels, h.Channels.ComputeLocalityKey()
		if state.LiveLeafCount() == 1 { // an earlier release does not list a delete conflict
			expected.Flags &^= layout.FlagConflicted &^ h.Flags
		}
	}
	expected.Sequence = h.Sequence
	expected.Flags |= h.Flags & layout.FlagRewritten
	expected.AddLocalFlags(h.Flags)
	if expected.Flags&^h.Flags&layout.FlagAmbiguousWinner != 0 { // format version 1, until rebuildStaleHeader
		expected.Flags, expected.Winner = expected.Flags&^layout.FlagAmbiguousWinner, h.Winner
	}
	if !bytes.Equal(expected.AppendPointer(nil), h.AppendPointer(nil)) {
		return errors.New("pointer differs from the state")
	}
	if err := c.checkReferences(id, state); err != nil {
		return err
	}
	for _, leaf := range state.Leaves() {
		if err := c.checkLeaf(id, leaf); err != nil {
			return fmt.Errorf("revision %s: %w", leaf.ID, err)
		}
	}
	c.addProblem("query indexes", c.indexes.CheckEntries(id, h, state))
	return nil
}

func (c *checker) checkLeaf(id string, leaf *revtree.Leaf) error {
	body, err := c.loadBody(id, leaf)
	if err != nil {
		return err
	}
	channels, err := document.ValidateBody(body)
	if err != nil {
		return err
	}
	if !slices.Equal(channels, leaf.Channels) {
		return fmt.Errorf("body has the channels %q, expected %q", channels, leaf.Channels)
	}
	for _, attachment := range leaf.Attachments {
		if _, isVerified := c.blobs[attachment.SHA256]; isVerified || c.objectError != nil {
			continue
		}
		if isLeft, err := c.isLeftUpstream(id, &attachment); err != nil {
			return err
		} else if isLeft {
			continue
		}
		if _, err := c.database.blobs.Verify(attachment.SHA256); errors.Is(err, blob.ErrUnavailable) {
			c.objectError = err
			continue
		} else if err != nil {
			return fmt.Errorf("attachment %q: %w", attachment.Name, err)
		}
		c.blobs[attachment.SHA256] = struct{}{}
		c.report.BlobCount++
	}
	return nil
}
