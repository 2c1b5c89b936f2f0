package store

import (
	"context"
	"encoding/binary"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/portmere/coppice/internal/notify"
	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
)

// An on-demand node may omit only content that a hub holds. So a depot marks each reference that it gains from a client, from a
// local write or from another depot's marked reference, until a hub has acknowledged that change. See journal/omit-only-uploaded-content.md.

const (
	// unuploadedPrefix is followed by the SHA-256, the sequence of the change and the id. The sequence keeps the end of a marker from deleting its successor.
	unuploadedPrefix = "attachments/unuploaded/"
	// UploadTimeout is the age up to which WaitForUpload waits for a marker's end.
	UploadTimeout = 3 * time.Second
)

type unuploadedMarker struct {
	sha      [32]byte
	sequence uint64
	// creationTime is zero for a marker of an earlier run.
	creationTime time.Time
}

// An unuploadedSet mirrors the keys with unuploadedPrefix. A marker outlasts its reference, which a sender may have read already.
type unuploadedSet struct {
	mutex       sync.RWMutex
	markersByID map[string][]unuploadedMarker
	// ended is set when a marker ends. It is nil while nobody waits.
	ended *notify.Latch
}

func (m *unuploadedMarker) buildKey(id string) string {
	return unuploadedPrefix + string(binary.BigEndian.AppendUint64(m.sha[:], m.sequence)) + id
}

func (s *unuploadedSet) addMarker(id string, marker unuploadedMarker) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.markersByID == nil {
		s.markersByID = map[string][]unuploadedMarker{}
	}
	id = strings.Clone(id)
	s.markersByID[id] = append(s.markersByID[id], marker)
}

func (d *Database) loadUnuploadedMarkers() error {
	prefix := d.space.AppendKey(nil, layout.KindMetadata, unuploadedPrefix)
	return d.engine.Scan(kv.NewPrefixRange(prefix), func(key, _ []byte) error {
		var marker unuploadedMarker
		if suffix := key[len(prefix):]; len(suffix) > len(marker.sha)+8 {
			suffix = suffix[copy(marker.sha[:], suffix):]
			marker.sequence = binary.BigEndian.Uint64(suffix)
			d.onDemand.unuploaded.addMarker(string(suffix[8:]), marker)
		}
		return nil
	})
}

// writeUnuploadedMarkers requires the commit lock and the final sequence of c.
func (t *transaction) writeUnuploadedMarkers(c *change) {
	d := t.database
	if d.engine.store.options.Profile != ProfileDepot {
		return
	}
	for _, sha := range c.blobs.added {
		if c.hasOwnEdit || slices.Contains(c.blobs.unuploaded, sha) {
			marker := unuploadedMarker{sha, c.next.Sequence, time.Now()}
			d.addMetadata(t.batch, []MetadataEntry{{Key: marker.buildKey(c.id), Value: []byte{1}}})
			d.onDemand.unuploaded.addMarker(c.id, marker)
		}
	}
}

// ListUnuploadedBlobs returns the content of id that no hub is known to hold. It does no I/O.
func (d *Database) ListUnuploadedBlobs(id string) (digests [][32]byte) {
	s := &d.onDemand.unuploaded
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for _, marker := range s.markersByID[id] {
		if !slices.Contains(digests, marker.sha) {
			digests = append(digests, marker.sha)
		}
	}
	return digests
}

// EndUnuploadedMarkers takes a test of whether a hub holds the state of id at sequence. After an error, the markers return at the next start.
func (d *Database) EndUnuploadedMarkers(isHeld func(id string, sequence uint64) bool) error {
	s := &d.onDemand.unuploaded
	var entries []MetadataEntry
	s.mutex.Lock()
	for id, markers := range s.markersByID {
		markers = slices.DeleteFunc(markers, func(marker unuploadedMarker) bool {
			hasEnded := isHeld(id, marker.sequence)
			if hasEnded {
				entries = append(entries, MetadataEntry{Key: marker.buildKey(id)})
			}
			return hasEnded
		})
		if s.markersByID[id] = markers; len(markers) == 0 {
			delete(s.markersByID, id)
		}
	}
	if len(entries) > 0 && s.ended != nil {
		s.ended.Set(nil)
		s.ended = nil
	}
	s.mutex.Unlock()
	return d.PutMetadataLazily(entries...)
}

// watchMarker returns nil if id has no marker for sha. Otherwise it also returns the latest creation time.
func (s *unuploadedSet) watchMarker(id string, sha [32]byte) (ended *notify.Latch, creationTime time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, marker := range s.markersByID[id] {
		if marker.sha == sha {
			if s.ended == nil {
				s.ended = notify.NewLatch()
			}
			ended, creationTime = s.ended, marker.creationTime
		}
	}
	return ended, creationTime
}

// WaitForUpload reports whether the readable document id refers to content that a hub holds. It waits for new content,
// which a working uplink delivers sooner than a client could download it.
func (h *Handle) WaitForUpload(ctx context.Context, id string, sha [32]byte) (isUploaded bool) {
	for {
		ended, creationTime := h.database.onDemand.unuploaded.watchMarker(id, sha)
		if ended == nil {
			break
		}
		select {
		case <-ended.Done():
		case <-time.After(UploadTimeout - time.Since(creationTime).Abs()):
			return false
		case <-ctx.Done():
			return false
		}
	}
	// The hub may have acknowledged only a later state without the content. After an error, the caller's read reports it.
	_ = h.View(id, func(stored *Document) error {
		_, isUploaded = findReference(stored.State, sha)
		return nil
	})
	return isUploaded
}
