package node

import (
	"cmp"
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/internal/integrity"
	"github.com/portmere/coppice/internal/store"
)

const (
	// blockKey holds readiness.Config.BlockReason.
	blockKey = "link/blocked"
	// A store that refuses a revocation may also refuse blockKey. The name of an empty file then records the block,
	// because a rename needs no free space.
	clearBlockMarkerName = "auth-block.off"
	setBlockMarkerName   = "auth-block.on"
)

// loadBlockReason returns readiness.Config.BlockReason of records, the database authDatabase. It creates the marker if that is absent.
func (n *Node) loadBlockReason(records *store.Database) string {
	reason, readError := records.GetMetadata(blockKey)
	isSet, markerError := n.hasBlockMarker(setBlockMarkerName)
	switch {
	case readError != nil || markerError != nil:
		return "its stored state cannot be read"
	case isSet:
		return cmp.Or(string(reason), "its store could not be written")
	}
	if err := n.createBlockMarker(); err != nil {
		n.logger.Warn("cannot create the file that records a refusal of credentials on a full disk", "file", clearBlockMarkerName, "error", err)
	}
	return string(reason)
}

// storeBlockReason ends the block if reason is empty.
func (n *Node) storeBlockReason(records *store.Database, reason string) error {
	if reason == "" {
		return errors.Join(records.PutMetadata(store.MetadataEntry{Key: blockKey}), n.renameBlockMarker(setBlockMarkerName, clearBlockMarkerName))
	}
	err := records.PutMetadata(store.MetadataEntry{Key: blockKey, Value: []byte(reason)})
	if err != nil {
		err = errors.Join(err, n.createBlockMarker(), n.renameBlockMarker(clearBlockMarkerName, setBlockMarkerName))
	}
	return err
}

func (n *Node) locateBlockMarker(name string) (filesystem vfs.FS, path string) {
	filesystem = n.store.GetFilesystem()
	return filesystem, filesystem.PathJoin(n.options.Store.Directory, name)
}

func (n *Node) hasBlockMarker(name string) (bool, error) {
	filesystem, path := n.locateBlockMarker(name)
	_, err := filesystem.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// createBlockMarker does nothing if clearBlockMarkerName exists.
func (n *Node) createBlockMarker() error {
	if exists, err := n.hasBlockMarker(clearBlockMarkerName); exists || err != nil {
		return err
	}
	filesystem, path := n.locateBlockMarker(clearBlockMarkerName)
	file, err := filesystem.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(file.Close(), integrity.SyncDirectory(filesystem, n.options.Store.Directory))
}

// renameBlockMarker does nothing if oldName is absent.
func (n *Node) renameBlockMarker(oldName, newName string) error {
	if exists, err := n.hasBlockMarker(oldName); !exists {
		return err
	}
	filesystem, oldPath := n.locateBlockMarker(oldName)
	_, newPath := n.locateBlockMarker(newName)
	return errors.Join(filesystem.Rename(oldPath, newPath), integrity.SyncDirectory(filesystem, n.options.Store.Directory))
}
