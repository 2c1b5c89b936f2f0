package node

import (
	"bytes"
	"errors"
	"io/fs"
	"path/filepath"

	"github.com/portmere/coppice/internal/privatefile"
	"github.com/portmere/coppice/internal/store"
)

// A tablet that reaches nobody has one sign that its disk may be old: its files are copies. No tool
// that copies files can set a file's creation or change time, so each linked database stores that of
// a file that is never written again.
const (
	copyMarkerFileName = "copy-marker"
	markerTimeKey      = "link/marker-time"
	// copiedKey holds the sequence at which the database was found copied, until it has caught up.
	copiedKey = "link/copied"
)

// readMarkerTime creates the marker if it is absent. It returns 0 on an injected file system.
func (n *Node) readMarkerTime() (int64, error) {
	if n.options.Store.FS != nil {
		return 0, nil
	}
	path := filepath.Join(n.options.Store.Directory, copyMarkerFileName)
	changeTime, err := readChangeTime(path)
	if errors.Is(err, fs.ErrNotExist) {
		if err = privatefile.Write(path, nil); err == nil {
			changeTime, err = readChangeTime(path)
		}
	}
	return changeTime, err
}

// detectCopy tells whether database has been copied and has not caught up since.
func (n *Node) detectCopy(database *store.Database) (isCopy bool, err error) {
	if n.options.Role != RoleTablet || n.options.Store.FS != nil {
		return false, nil
	}
	changeTime, err := n.readMarkerTime()
	storedTime, timeError := database.GetMetadata(markerTimeKey)
	copied, copiedError := database.GetMetadata(copiedKey)
	entry := encodeMetadata(markerTimeKey, changeTime)
	switch err = errors.Join(err, timeError, copiedError); {
	case err != nil || bytes.Equal(storedTime, entry.Value):
		return copied != nil, err
	case storedTime == nil:
		return copied != nil, database.PutMetadata(entry)
	}
	return true, database.PutMetadata(entry, encodeMetadata(copiedKey, getEpochStart(database)))
}

// getEpochStart returns the last sequence before the current epoch.
func getEpochStart(database *store.Database) uint64 {
	epochs := database.Epochs()
	return epochs[len(epochs)-1].FirstSequence - 1
}
