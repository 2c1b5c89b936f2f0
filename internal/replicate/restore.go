package replicate

import (
	"bytes"
	"errors"

	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/store"
)

// A restore of all hubs can undo a removal that a subscriber has followed at one server, while its checkpoint at another is still
// valid and past the document. So a subscriber pulls from the start once, at the first server that has caught up since that restore.
// A server that merely lags has no later protocol.Hello.RestoreTime, and so returns no dropped document.

// restartedPullPrefix is followed by a server's epoch. The value is the RestoreTime for which its checkpoint was deleted.
const restartedPullPrefix = store.SyncMetadataPrefix + "restarted-pull/"

// hasMissedRestore tells whether the client's earlier positions are void. Both sides compute it from the two Hellos.
func (s *session) hasMissedRestore() bool {
	client, server := s.peer, s.local
	if s.isClient {
		client, server = server, client
	}
	return client.Subscribed && client.RestoreTime < server.RestoreTime && s.hasCapability(protocol.CapabilityVersion6)
}

// loadRestartedCheckpoint first deletes the client's checkpoints at this server. It does so once, so that an interrupted pull keeps its progress.
func (s *session) loadRestartedCheckpoint() (*checkpoint, error) {
	marker := store.EncodeMetadata(formatKey(restartedPullPrefix, s.peer.GetCurrentEpochID()), s.peer.RestoreTime)
	if stored, err := s.database.GetMetadata(marker.Key); err != nil {
		return nil, err
	} else if bytes.Equal(stored, marker.Value) {
		return s.loadCheckpoint()
	}
	entries := []store.MetadataEntry{marker}
	for _, epoch := range s.peer.Epochs {
		key := formatKey(checkpointPrefix+subscribedNamespace, epoch.ID)
		entries = append(entries, store.MetadataEntry{Key: key}, store.MetadataEntry{Key: key + refusalRecordSuffix})
	}
	// A node on a full disk must sync, and its next session starts again.
	if err := s.database.PutMetadata(entries...); err != nil && !errors.Is(err, store.ErrDiskFull) {
		return nil, err
	}
	return s.newCheckpoint(), nil
}
