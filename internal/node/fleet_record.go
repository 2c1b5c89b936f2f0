package node

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/internal/auth/statement"
	"github.com/portmere/coppice/internal/notify"
	"github.com/portmere/coppice/internal/store"
)

// The only hub has no source that could tell it that its empty disk is not that of a new fleet. So it keeps a fleetRecord outside
// its data directory. On an empty disk it restores that as a backup without documents, and then recovers as any restored hub does.

const (
	// minFleetRecordInterval bounds the cost of many changes to the credentials.
	minFleetRecordInterval = time.Second
	// maxFleetRecordInterval covers failed writes, and databases that are created or deleted.
	maxFleetRecordInterval = time.Minute
)

// A fleetRecord is empty if no depot could return the revocations.
type fleetRecord struct {
	Statements []statement.Statement `json:"statements,omitempty"`
	// Witnesses has the depots of each user database, by database and name.
	Witnesses map[string]map[string]witnessRecord `json:"witnesses,omitempty"`
}

// A fleetRecordFile detects damage, because the hub trusts a restored fleetRecord as it does its own disk.
type fleetRecordFile struct {
	SHA256 [sha256.Size]byte `json:"sha256"`
	Record jsontext.Value    `json:"record"`
}

func encodeFleetRecord(record fleetRecord) ([]byte, error) {
	content, err := json.Marshal(record, json.Deterministic(true))
	if err != nil {
		return nil, err
	}
	return json.Marshal(fleetRecordFile{sha256.Sum256(content), content})
}

func decodeFleetRecord(encoded []byte) (record fleetRecord, err error) {
	var file fleetRecordFile
	if err := json.Unmarshal(encoded, &file); err != nil {
		return record, err
	}
	if sha256.Sum256(file.Record) != file.SHA256 {
		return record, errors.New("its SHA-256 checksum does not match; restore a backup, or an intact copy of that file")
	}
	err = json.Unmarshal(file.Record, &record)
	return record, err
}

func (n *Node) keepsFleetRecord() bool {
	return n.options.LoadFleetRecord != nil && n.options.Role == RoleHub && len(n.options.Links) == 0 && !n.options.ManualOnly && !n.store.IsDetached()
}

// restoreFleetRecord precedes inspectDisk. It writes the keys last, so the next start repeats an interrupted call.
func (n *Node) restoreFleetRecord() error {
	if !n.keepsFleetRecord() {
		return nil
	}
	if records, err := n.store.Database(authDatabase); err == nil && records.DurableSequence() > 0 && (!records.NeedsRecovery() || auth.MayHaveKey(records)) {
		return nil
	}
	encoded, err := n.options.LoadFleetRecord()
	if err != nil || encoded == nil {
		return err
	}
	record, err := decodeFleetRecord(encoded)
	if err != nil || len(record.Statements) == 0 {
		return err
	}
	n.logger.Warn("the data directory is empty, but this hub has had depots; waiting for them to return the credentials and documents")
	for name, witnesses := range record.Witnesses {
		database, err := n.openLostDatabase(name)
		if err != nil {
			return err
		}
		for witnessName, witness := range witnesses {
			if err := database.PutMetadataLazily(store.EncodeMetadata(witnessPrefix+witnessName, witness)); err != nil {
				return err
			}
		}
	}
	records, err := n.openLostDatabase(authDatabase)
	if err != nil {
		return err
	}
	return auth.StoreDepotAdmissionRecords(records, record.Statements)
}

func (n *Node) openLostDatabase(name string) (*store.Database, error) {
	database, err := n.store.OpenOrCreateDatabase(name)
	if err != nil {
		return nil, err
	}
	return database, database.MarkRolledBack(database.DurableSequence())
}

// runFleetRecordUpdates requires the authenticator.
func (n *Node) runFleetRecordUpdates() {
	lifetime, hasWarned := n.supervisor.Lifetime(), false
	for lifetime.Err() == nil {
		if records, err := n.store.Database(authDatabase); err == nil {
			watcher := records.Watch(nil)
			err := n.updateFleetRecord(lifetime, records)
			if err != nil && !hasWarned && lifetime.Err() == nil {
				n.logger.Warn("cannot record the fleet's depots beside the configuration, so this hub needs a backup to replace its disk", "error", err)
			}
			hasWarned = err != nil
			select {
			case <-watcher.C:
			case <-n.witnessChanges:
			case <-time.After(maxFleetRecordInterval):
			case <-records.Closed():
			case <-lifetime.Done():
			}
			watcher.Close()
		}
		notify.Sleep(lifetime, minFleetRecordInterval)
	}
}

// updateFleetRecord keeps the stored record while the credentials recover, because it may be later than they are.
func (n *Node) updateFleetRecord(ctx context.Context, records *store.Database) error {
	if records.NeedsRecovery() {
		return nil
	}
	record, err := n.buildFleetRecord(ctx, records)
	if err != nil {
		return err
	}
	encoded, err := encodeFleetRecord(record)
	if err != nil {
		return err
	}
	if stored, err := n.options.LoadFleetRecord(); err == nil && (bytes.Equal(stored, encoded) || stored == nil && len(record.Statements) == 0) {
		return nil
	}
	return n.options.SaveFleetRecord(encoded)
}

func (n *Node) buildFleetRecord(ctx context.Context, records *store.Database) (fleetRecord, error) {
	statements, hasDepot, err := n.authenticator.Load().ListDepotAdmissionRecords(ctx)
	if err != nil {
		return fleetRecord{}, err
	}
	record := fleetRecord{statements, map[string]map[string]witnessRecord{}}
	for _, name := range n.store.DatabaseNames() {
		if store.IsSystemDatabase(name) {
			continue
		}
		witnesses := map[string]witnessRecord{}
		database, err := n.store.Database(name)
		if err == nil {
			err = scanWitnesses(database, func(witnessName string, witness witnessRecord) {
				if !witness.IsHub && !errors.Is(auth.CheckNotRevoked(records, witnessName), auth.ErrServerRevoked) {
					witnesses[witnessName] = witness
				}
			})
		}
		if err != nil {
			return fleetRecord{}, fmt.Errorf("list the witnesses of database %q: %w", name, err)
		}
		record.Witnesses[name], hasDepot = witnesses, hasDepot || len(witnesses) > 0
	}
	if !hasDepot {
		return fleetRecord{}, nil
	}
	return record, nil
}
