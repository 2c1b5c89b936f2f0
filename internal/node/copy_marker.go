package node

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/portmere/coppice/internal/privatefile"
	"github.com/portmere/coppice/internal/store"
)

// A node that reaches nobody has one sign that its disk may be old: its files are copies. No tool
// that copies files can set a file's creation or change time, so the directory keeps its id only
// while a marker file has the recorded time. A restore over the directory keeps existing files, so
// each start, stop and flush after a change replaces the marker, and no earlier record matches it.
//
// Where files have no creation time, chmod, chown and an SELinux relabel change the marker's time too. So the
// marker also reserves disk blocks, which those operations keep and which no copy has. Its content is unique, so that a
// restore which skips equal files rewrites it.
const (
	copyMarkerFileName  = "copy-marker"
	directoryIDFileName = "directory-id"
	// directoryIDKey holds the id of the directory in which the database's link last started.
	directoryIDKey = "link/marker-time"
	// copiedKey holds the sequence at which the database was found copied, until it has caught up.
	copiedKey = "link/copied"
)

// downtimeRetention lets the age of a volume snapshot outlast the restarts that precede its first contact.
const downtimeRetention = 24 * time.Hour

// directoryRecord is the content of directoryIDFileName.
type directoryRecord struct {
	ID         int64 `json:"id"`
	MarkerTime int64 `json:"marker_time"`
	// ModificationTime is that of the marker, in nanoseconds.
	ModificationTime int64 `json:"modification_time,omitzero"`
	// HasCreationTime tells that MarkerTime is a creation time, which identifies the marker by itself.
	HasCreationTime bool `json:"has_creation_time,omitzero"`
	// UsesAlternate selects one of two marker names, so that the recorded marker exists during its replacement.
	UsesAlternate bool `json:"uses_alternate"`
	// StopTime and StartTime enclose the longest downtime that ended within downtimeRetention before the latest start.
	// That of a volume snapshot begins when it was taken.
	StopTime  time.Time `json:"stop_time,omitzero"`
	StartTime time.Time `json:"start_time,omitzero"`
	// copyTime is set in a copy, to the time of the original's marker.
	copyTime time.Time
}

func (r directoryRecord) getMarkerPath(directory string) string {
	if r.UsesAlternate {
		return filepath.Join(directory, copyMarkerFileName+".alternate")
	}
	return filepath.Join(directory, copyMarkerFileName)
}

// readDirectoryRecord returns a record with a new ID if directory is new, copied or restored.
func readDirectoryRecord(directory string) (record directoryRecord, err error) {
	content, err := os.ReadFile(filepath.Join(directory, directoryIDFileName))
	hasRecord := !errors.Is(err, fs.ErrNotExist)
	if hasRecord && err != nil {
		return record, err
	} else if json.Unmarshal(content, &record) != nil {
		record = directoryRecord{}
	}
	markerTime, err := readChangeTime(record.getMarkerPath(directory))
	if info, err := os.Stat(record.getMarkerPath(directory)); err == nil && info.ModTime().UnixNano() == record.ModificationTime && hasReservedBlocks(info) &&
		(!record.HasCreationTime || readCreationTime(record.getMarkerPath(directory)) == 0) {
		markerTime = record.MarkerTime
	}
	switch {
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return record, err
	case err == nil && !hasRecord: // In disk format 2, the marker's time is the id.
		record.ID = markerTime
	case err != nil || markerTime != record.MarkerTime:
		record.ID = time.Now().UnixNano()
		if record.MarkerTime != 0 {
			record.copyTime = time.Unix(0, record.MarkerTime)
		}
		record.StopTime, record.StartTime = time.Time{}, time.Time{}
	case time.Since(record.StartTime) > downtimeRetention || time.Since(time.Unix(0, markerTime)) > record.StartTime.Sub(record.StopTime):
		record.StopTime, record.StartTime = time.Unix(0, markerTime).UTC(), time.Now().UTC()
	}
	return record, nil
}

// replaceMarker stores r with a new marker. After an error or a crash, the stored record still matches its marker.
func (r *directoryRecord) replaceMarker(directory string) (err error) {
	next := directoryRecord{ID: r.ID, UsesAlternate: !r.UsesAlternate, StopTime: r.StopTime, StartTime: r.StartTime}
	if err := privatefile.Write(next.getMarkerPath(directory), []byte(rand.Text())); err != nil {
		return err
	}
	reserveBlocks(next.getMarkerPath(directory))
	info, err := os.Stat(next.getMarkerPath(directory))
	if err != nil {
		return err
	}
	next.ModificationTime, next.HasCreationTime = info.ModTime().UnixNano(), readCreationTime(next.getMarkerPath(directory)) != 0
	if next.MarkerTime, err = readChangeTime(next.getMarkerPath(directory)); err != nil {
		return err
	}
	content, _ := json.Marshal(next) // It has only numbers, times and booleans.
	if err := privatefile.Write(filepath.Join(directory, directoryIDFileName), content); err != nil {
		return err
	}
	_ = os.Remove(r.getMarkerPath(directory)) // The next replacement overwrites it.
	*r = next
	return nil
}

// loadDirectoryID leaves the id 0 on an injected file system.
func (n *Node) loadDirectoryID() (err error) {
	if n.options.Store.FS != nil {
		return nil
	}
	if n.directory, err = readDirectoryRecord(n.options.Store.Directory); err == nil {
		n.directoryID, n.resumedStateTime = n.directory.ID, n.directory.StopTime
		if !n.directory.copyTime.IsZero() {
			n.store.ReportCopy(n.directory.copyTime)
		}
		n.replaceCopyMarker()
	}
	return err
}

// DirectoryID changes when the data directory is found to be a copy.
func (n *Node) DirectoryID() int64 { return n.directoryID }

// refreshCopyMarker replaces the marker if a document has changed since the last time, so that a copy from before
// that change is noticed although the process is killed.
func (n *Node) refreshCopyMarker() {
	if n.options.Store.FS == nil && n.sumSequences() != n.markedSequenceSum {
		n.replaceCopyMarker()
	}
}

func (n *Node) sumSequences() (sum uint64) {
	for _, name := range n.store.DatabaseNames() {
		if database, err := n.store.Database(name); err == nil {
			sum += database.DurableSequence()
		}
	}
	return sum
}

// replaceCopyMarker only logs a failure, because a node must start and stop on a full disk.
func (n *Node) replaceCopyMarker() {
	if n.options.Store.FS != nil {
		return
	}
	n.markedSequenceSum = n.sumSequences()
	if err := n.directory.replaceMarker(n.options.Store.Directory); err != nil {
		n.logger.Warn("cannot replace the copy marker, so a restore over the data directory may go unnoticed", "error", err)
	}
}

// isFromOtherDirectory tells whether the link of database has last started in a directory with another id.
func (n *Node) isFromOtherDirectory(database *store.Database) bool {
	storedID, _ := database.GetMetadata(directoryIDKey) // detectCopy reports an error.
	return storedID != nil && !bytes.Equal(storedID, store.EncodeMetadata(directoryIDKey, n.directoryID).Value)
}

// detectCopy tells whether database has been copied and has not caught up since.
func (n *Node) detectCopy(database *store.Database) (isCopy bool, err error) {
	if n.options.Store.FS != nil {
		return false, nil
	}
	storedID, idError := database.GetMetadata(directoryIDKey)
	copied, copiedError := database.GetMetadata(copiedKey)
	entry := store.EncodeMetadata(directoryIDKey, n.directoryID)
	switch err = errors.Join(idError, copiedError); {
	case err != nil:
		return true, err
	case bytes.Equal(storedID, entry.Value):
		return copied != nil, nil
	case storedID == nil && (!n.isDiskCopied || !n.mayBeNewerThanDisk(database)):
		return copied != nil, database.PutMetadata(entry)
	}
	return true, database.PutMetadata(entry, store.EncodeMetadata(copiedKey, getEpochStart(database)))
}

// getEpochStart returns the last sequence before the current epoch.
func getEpochStart(database *store.Database) uint64 {
	return database.CurrentEpoch().FirstSequence - 1
}
