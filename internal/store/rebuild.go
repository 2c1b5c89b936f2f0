package store

import (
	"errors"
	"strconv"

	"github.com/portmere/coppice/internal/integrity"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
	"github.com/portmere/coppice/internal/store/repair"
)

// SyncMetadataPrefix starts the metadata keys that claim that changes were received.
// A rebuild deletes them, because it may have lost those changes.
const SyncMetadataPrefix = "sync/"

// rebuildFrom fills the new engine e, through loader, from the files of a damaged one.
func (e *engine) rebuildFrom(inspection *integrity.Inspection, loader *kv.Loader) error {
	stored, _, err := e.store.readCatalogCopy()
	if err != nil {
		return err
	}
	catalog := repair.Catalog{NextKeyspace: stored.NextKeyspace, Names: make(map[layout.Keyspace]string)}
	for space, database := range stored.Databases {
		catalog.Names[space] = database.Name
	}
	if err := repair.Rebuild(inspection, catalog, loader, repairDestination{e, loader, stored}); err != nil {
		return err
	}
	if stored.Profile != nil {
		loader.Batch.Set(buildProfileKey(), stored.Profile.encode())
	}
	loader.Batch.Set(layout.Catalog.AppendPrefix(nil, layout.KindVersion), []byte(strconv.Itoa(formatVersion)))
	return nil
}

// A repairDestination implements repair.Destination.
type repairDestination struct {
	*engine
	loader      *kv.Loader
	catalogCopy catalogCopy
}

func (e repairDestination) CheckOpen() error   { return e.store.closing.Err() }
func (e repairDestination) CheckFormat() error { return e.checkFormat() }
func (e repairDestination) GenerateID() uint64 { return e.store.generateID() }
func (e repairDestination) FindUnusedKeyspace() (layout.Keyspace, error) {
	return e.findUnusedKeyspace()
}

func (e repairDestination) ScanCatalog(visit func(name string, space layout.Keyspace) error) error {
	return e.scanCatalog(visit)
}

func (e repairDestination) ReadSettings(space layout.Keyspace) (repair.Settings, error) {
	stored, err := e.loadSettings(space)
	if err != nil {
		return repair.Settings{}, err
	}
	return repair.Settings{Name: stored.Name, NeedsRecovery: stored.NeedsRecovery, DamageScope: stored.DamageScope, RecoverySequence: stored.RecoverySequence}, nil
}

func (e repairDestination) OpenDatabase(name string, space layout.Keyspace) (repair.Database, error) {
	d, err := e.store.loadDatabase(e.engine, name, space)
	return repairDatabase{d, e.loader, e.catalogCopy}, err
}

// A repairDatabase implements repair.Database.
type repairDatabase struct {
	*Database
	loader      *kv.Loader
	catalogCopy catalogCopy
}

func (d repairDatabase) GetKeyspace() layout.Keyspace   { return d.space }
func (d repairDatabase) GetLastSequence() uint64        { return d.feed.applied.Sequence }
func (d repairDatabase) RetainsAttachments() bool       { return d.retainsAttachments() }
func (d repairDatabase) IsBlobAbsent(sha [32]byte) bool { return d.blobs.IsAbsent(sha) }

func (d repairDatabase) Read(use func(repair.Reader) error) error {
	return d.read(func(r *reader) error { return use(repairReader{layoutReader{r}}) })
}

func (d repairDatabase) ReplaceDocument(id string, previous, next *layout.Header, record []byte) {
	w := newIndexWriter(d.space)
	defer w.release()
	w.deleteDocument(id, previous)
	w.addDocument(id, next, 0, record)
	w.flush(d.loader.Batch, 0)
}

func (d repairDatabase) RecordRollback() {
	d.addMetadata(d.loader.Batch, []MetadataEntry{d.updateRollbackTime()})
}

func (d repairDatabase) ScanReferenceLog(visit func(sha [32]byte, id string, header layout.Header) error) error {
	return d.scanReferenceLog(visit)
}

// RestoreRefetchRequests makes the marker of each departed document pending. A record and its marker
// may revert separately: without a marker the document is never dropped, and a retained one that
// reverts to a visible state is not requested until its retention expires.
func (d repairDatabase) RestoreRefetchRequests() error {
	subscription := *d.subscription.Load()
	return d.loader.Scan(kv.NewPrefixRange(d.space.AppendPrefix(nil, layout.KindPointer)), func(key, value []byte) error {
		h, err := layout.DecodePointer(value)
		id := string(key[layout.KeyPrefixLength:])
		if marker := d.refetches.find(id); err == nil && (h.IsOutside(subscription) || h.IsHidden() || marker.retainedAt != 0) {
			marker.isPending = true
			d.setRefetch(d.loader.Batch, id, marker)
		}
		return errors.Join(err, d.loader.FlushIfFull())
	})
}

func (d repairDatabase) RestoreCodebooks() error {
	return d.codebooks.restoreCodebooks(func(key, value []byte) error {
		d.loader.Batch.Set(key, value)
		return d.loader.FlushIfFull()
	})
}

func (d repairDatabase) RestoreRedundantMetadata() {
	database, isListed := d.catalogCopy.Databases[d.space]
	if !isListed {
		return
	}
	for _, key := range redundantMetadataKeys {
		d.addMetadata(d.loader.Batch, []MetadataEntry{{key, database.Metadata[key]}})
	}
}

func (d repairDatabase) BeginRecovery(scope *repair.DamageScope, recoverySequence, lastSequence uint64) {
	stored := *d.settings.Load()
	stored.NeedsRecovery, stored.DamageScope, stored.RecoverySequence = true, scope, &recoverySequence
	stored.Epochs, stored.IncarnationID = []Epoch{{ID: d.engine.store.generateID(), FirstSequence: lastSequence + 1}}, 0
	d.loader.Batch.Set(d.space.AppendPrefix(nil, layout.KindSettings), stored.encode())
	checkpoints := kv.NewPrefixRange(d.space.AppendKey(nil, layout.KindMetadata, SyncMetadataPrefix))
	d.loader.Batch.DeleteRange(checkpoints.Lower, checkpoints.Upper)
}

// A repairReader implements repair.Reader.
type repairReader struct{ layoutReader }

func (r repairReader) ReadWideBody(id string, revision revtree.RevisionID) ([]byte, error) {
	return r.readWideBody(id, revision)
}

func (r repairReader) MigrateRouting(id string, state *revtree.State, h *layout.Header) {
	r.database.migrateRouting(id, state, h)
}
