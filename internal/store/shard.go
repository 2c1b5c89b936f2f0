package store

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/portmere/coppice/internal/shard"
)

// ErrWrongShard reports a document id that belongs to another shard.
var ErrWrongShard = errors.New("wrong shard")

// ShardCountKey is the metadata key of the shard count under which a replica or a gateway's database was filled.
const ShardCountKey = "link/shard-count"

// ReadStoredShard returns the shard of a replica by its name and ShardCountKey, whatever the Options are. That of any other database is whole.
func (d *Database) ReadStoredShard() (shard.Shard, error) {
	separator := strings.LastIndex(d.name, "$")
	if separator < 0 {
		return shard.Shard{}, nil
	}
	stored := shard.Layout{Database: d.name[:separator]}
	_, err := d.DecodeMetadata(ShardCountKey, &stored.Count)
	_, s := stored.ParseDatabaseName(d.name)
	return s, err
}

// A partitioning is the position of a database in Options.ShardLayout.
type partitioning struct {
	logicalName string
	// ownShard is set in a hub's replica of a shard.
	ownShard shard.Shard
	// heldShards has the shards of the database's documents: ownShard, or on a gateway every shard.
	heldShards []shard.Shard
}

func newPartitioning(shardLayout shard.Layout, name string) (p partitioning) {
	p.logicalName, p.ownShard = shardLayout.ParseDatabaseName(name)
	if p.heldShards = []shard.Shard{p.ownShard}; shardLayout.IsSharded(name) {
		p.heldShards = shardLayout.ListShards()
	}
	return p
}

// LogicalName returns the name under which credentials grant access. It differs from Name only in a shard.
func (d *Database) LogicalName() string { return d.partitioning.logicalName }

// ShardLayout returns Options.ShardLayout.
func (s *Store) ShardLayout() shard.Layout { return s.options.ShardLayout }

// findShard returns the shard of id, which is the zero Shard in an unsharded database.
func (p *partitioning) findShard(id string) shard.Shard { return shard.Find(id, p.heldShards[0].Count) }

// WithShard returns a Handle whose feed and refetches omit the ids of other shards than s, and which refuses to change them.
func (h *Handle) WithShard(s shard.Shard) *Handle {
	if s.IsWhole() {
		return h
	}
	restricted := *h
	restricted.shard = s
	return &restricted
}

// Shard returns the argument of WithShard, or else the shard of the database.
func (h *Handle) Shard() shard.Shard { return h.shard }

// CheckShard returns ErrWrongShard unless id belongs to the shard of h.
func (h *Handle) CheckShard(id string) error { return checkShard(h.shard, id) }

func checkShard(s shard.Shard, id string) error {
	if s.Contains(id) {
		return nil
	}
	return fmt.Errorf("%w: document %.250q belongs to %v, expected %v", ErrWrongShard, id, shard.Find(id, s.Count), s)
}

func (h *Handle) omitOtherShards(entries []Entry) []Entry {
	if h.shard == h.database.partitioning.ownShard {
		return entries
	}
	return slices.DeleteFunc(entries, func(entry Entry) bool { return !h.shard.Contains(entry.ID) })
}

// alignRecordID rehashes recordID until the storage id of its record belongs to s, which takes s.Count attempts on average.
// A pending record thus travels to the shard of its document, and no reader needs more than an id to find a shard.
func alignRecordID(recordID string, s shard.Shard) string {
	for !s.Contains(pendingRecordPrefix + recordID) {
		recordID = computeRecordID("", recordID, "")
	}
	return recordID
}

// AlignPendingRecords gives each record the id of alignRecordID. It follows the conversion of a hub to a gateway, and may be repeated.
func (d *Database) AlignPendingRecords() error {
	for _, entry := range d.pending.listAll() {
		record := entry.PendingRecord
		if record.ID = alignRecordID(entry.ID, d.partitioning.findShard(entry.DocumentID)); record.ID == entry.ID {
			continue
		}
		err := d.copyRecord(&entry, &record)
		if err == nil {
			err = d.deleteRecord(&entry)
		}
		if err != nil && !errors.Is(err, ErrNotFound) {
			return fmt.Errorf("convert pending record %s of document %q: %w", entry.ID, entry.DocumentID, err)
		}
	}
	return d.WaitUntilDurable()
}

// copyRecord stores the push of source, or its mark as discarded, as target.
func (d *Database) copyRecord(source *pendingEntry, target *PendingRecord) error {
	if source.IsDiscarded {
		return d.writeRecord(target, nil, nil)
	}
	push, err := d.loadPush(&source.PendingRecord)
	if err != nil {
		return err
	}
	return d.storeRecord(target, push) // The old record pins the blobs.
}
