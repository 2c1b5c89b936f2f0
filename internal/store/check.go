package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/revtree"
)

// maxProblemCount bounds Report.Problems.
const maxProblemCount = 1000

// checkedPointerBytes bounds the memory of one pointer in checkDocuments, with room for the garbage collector.
const checkedPointerBytes = 512

// CheckInvariants verifies the documents, indexes and attachments in a snapshot of an open Store.
func (s *Store) CheckInvariants() (Report, error) {
	return s.checkInvariants(func(*Database, string) {})
}

func (s *Store) checkInvariants(onDamagedDocument func(d *Database, id string)) (Report, error) {
	g, err := s.getGeneration()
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
			c.checkDatabase()
			report.DatabaseCount++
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
	blobs             map[[32]byte]struct{}
	counters          counters
	onDamagedDocument func(d *Database, id string)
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
	c.addProblem("pointers", c.checkDocuments())
	c.addProblem("codebooks", c.checkCodebooks())

	var keyCounts [256]int
	var stored counters
	lower, upper := space.getBounds()
	err := c.scan(keyRange{lower: lower, upper: upper}, func(key, value []byte) (err error) {
		kind := key[keyPrefixLength-1]
		if keyCounts[kind]++; kind == kindCounters {
			stored, err = decodeCounters(value)
		}
		return err
	})
	if c.addProblem("keys", err); err != nil {
		return
	}
	for _, kind := range []byte{kindAttached, kindChannel, kindRecord, kindConflict} {
		if keyCounts[kind] != c.expectedKeyCounts[kind] {
			c.addProblem("indexes", fmt.Errorf("%d keys of kind %q, expected %d", keyCounts[kind], kind, c.expectedKeyCounts[kind]))
		}
	}
	// A rebuild keeps the last sequence even if it has lost that record.
	if epochs := c.database.Epochs(); len(epochs) > 0 {
		c.counters.sequence = max(c.counters.sequence, epochs[0].FirstSequence-1)
	}
	if stored != c.counters {
		c.addProblem("counters", fmt.Errorf("stored %+v, expected %+v", stored, c.counters))
	}
	epochs := c.database.Epochs()
	if len(epochs) == 0 || epochs[len(epochs)-1].FirstSequence > stored.sequence+1 {
		c.addProblem("epochs", fmt.Errorf("log %v does not match the last sequence %d", epochs, stored.sequence))
	}
}

// checkDocuments sorts large groups of pointers by record key, so that most reads hit the block of the previous one.
func (c *checker) checkDocuments() error {
	type pointer struct {
		id string
		header
	}
	var group []pointer
	checkGroup := func() {
		slices.SortFunc(group, func(a, b pointer) int {
			return cmp.Or(cmp.Compare(a.partition, b.partition), cmp.Compare(a.sequence, b.sequence))
		})
		for _, p := range group {
			if err := c.checkDocument(p.id, p.header); err != nil {
				c.addProblem(fmt.Sprintf("document %q", p.id), err)
				c.onDamagedDocument(c.database, p.id)
			}
		}
		group = group[:0]
	}
	defer checkGroup()
	return c.scan(newPrefixRange(c.database.space.appendPrefix(nil, kindPointer)), func(key, value []byte) error {
		id := string(key[keyPrefixLength:])
		if h, err := decodePointer(bytes.Clone(value)); err != nil {
			c.addProblem(fmt.Sprintf("document %q", id), err)
		} else if group = append(group, pointer{id, h}); int64(len(group))*checkedPointerBytes >= c.database.engine.store.tuning.cacheBytes {
			checkGroup()
		}
		return nil
	})
}

func (c *checker) checkDocument(id string, h header) (err error) {
	c.counters.add(&h, 1)
	c.counters.sequence = max(c.counters.sequence, h.sequence)
	c.expectedKeyCounts[kindRecord]++
	visitChannels(&h, func(channel []byte, inAudience bool) {
		err = errors.Join(err, c.checkChannel(id, &h, channel, inAudience))
	})
	if h.flags&flagAttachments != 0 {
		err = errors.Join(err, c.requireKey("attachment index entry", c.database.space.appendKey(nil, kindAttached, id)))
	}
	if h.isStub() {
		_, witnessError := c.loadWitness(id, &h)
		return errors.Join(err, witnessError)
	}
	c.report.DocumentCount++
	return errors.Join(err, c.checkState(id, &h))
}

func (c *checker) requireKey(subject string, key []byte) error {
	c.expectedKeyCounts[key[keyPrefixLength-1]]++
	if !c.pointers.SeekPrefixGE(key) {
		return errors.Join(fmt.Errorf("%s %q is missing", subject, key[keyPrefixLength:]), c.pointers.Error())
	}
	return nil
}

func (c *checker) checkChannel(id string, h *header, channel []byte, inAudience bool) error {
	c.expectedKeyCounts[kindChannel]++
	if inAudience && h.flags&flagConflicted != 0 {
		if err := c.requireKey("conflict entry", c.database.space.appendScopedKey(nil, kindConflict, string(channel), id)); err != nil {
			return err
		}
	}
	key := c.database.space.appendChannelKey(nil, channel, h.sequence)
	value, err := c.readValue(key)
	if err != nil {
		return err
	}
	stored, storedID, origin, err := decodeEntry(key, value)
	if len(stored.channels) > maxEntryChannelBytes && bytes.Equal(stored.channels, h.channels) {
		value = stored.appendEntry(nil, string(storedID), origin, false) // format version 1 lists any number of channels
	}
	if err != nil || !bytes.Equal(value, h.appendEntry(nil, id, origin, inAudience)) {
		return fmt.Errorf("entry of channel %q at sequence %d is missing or differs from the pointer", channel, h.sequence)
	}
	return nil
}

func (c *checker) checkState(id string, h *header) error {
	state, err := c.loadPrivateState(id, h)
	if err != nil {
		return err
	}
	if err := state.Validate(); err != nil {
		return err
	}
	expected := buildHeader(state, unionChannels(state.ChannelHistory(), h.channels.getHistory()))
	expected.sequence = h.sequence
	expected.flags |= h.flags & flagRewritten
	expected.addLocalFlags(h.flags)
	if expected.flags&^h.flags&flagAmbiguousWinner != 0 { // format version 1, until reindexStaleWinners
		expected.flags, expected.winner = expected.flags&^flagAmbiguousWinner, h.winner
	}
	if !bytes.Equal(expected.appendPointer(nil), h.appendPointer(nil)) {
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
		if _, isVerified := c.blobs[attachment.SHA256]; isVerified {
			continue
		}
		if _, err := c.database.blobs.Verify(attachment.SHA256); err != nil {
			return fmt.Errorf("attachment %q: %w", attachment.Name, err)
		}
		c.blobs[attachment.SHA256] = struct{}{}
		c.report.BlobCount++
	}
	return nil
}
