package auth

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/portmere/coppice/internal/store"
)

const (
	// logoutPrefix, followed by a name, is a metadata key of DatabaseName. Like a cookie, it is local to one server.
	logoutPrefix = "logout/"
	// sessionDirectoryKey holds the Options.DirectoryID in which the session secret was last used.
	sessionDirectoryKey = "session-directory"
	// maxLogoutCount bounds the ended sessions that are kept for one name. One more also ends every
	// session of that name that started before the oldest of them.
	maxLogoutCount = 256
)

// logoutRecord lists the sessions of one name that have ended, but whose cookies have not expired.
type logoutRecord struct {
	EndedThrough sessionID      `json:"ended_through,omitzero"`
	Sessions     []endedSession `json:"sessions"`
}

type endedSession struct {
	ID        sessionID `json:"id"`
	ExpiresAt time.Time `json:"expires_at"`
}

func (s endedSession) isExpired() bool { return time.Now().After(s.ExpiresAt) }

// sessionID is the time of a login in Unix nanoseconds, made unique. A refreshed cookie keeps it.
type sessionID int64

// sessionRegistry is safe for concurrent use.
type sessionRegistry struct {
	mutex    sync.RWMutex
	latestID sessionID
	logouts  map[string]logoutRecord
}

func (r *sessionRegistry) generateID() sessionID {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.latestID = max(r.latestID+1, sessionID(time.Now().UnixNano()))
	return r.latestID
}

func (r *sessionRegistry) hasEnded(name string, id sessionID) bool {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	record := r.logouts[name]
	return id <= record.EndedThrough || slices.ContainsFunc(record.Sessions, func(s endedSession) bool { return s.ID == id })
}

// endSession returns the record to store.
func (r *sessionRegistry) endSession(name string, id sessionID) logoutRecord {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	record := r.logouts[name]
	record.Sessions = append(slices.DeleteFunc(slices.Clone(record.Sessions), endedSession.isExpired), endedSession{id, time.Now().Add(SessionLifetime)})
	if len(record.Sessions) > maxLogoutCount {
		slices.SortFunc(record.Sessions, func(a, b endedSession) int { return cmp.Compare(a.ID, b.ID) })
		record.EndedThrough, record.Sessions = max(record.EndedThrough, record.Sessions[0].ID), record.Sessions[1:]
	}
	r.logouts[name] = record
	return record
}

// loadLogouts must precede every other use of r.
func (r *sessionRegistry) loadLogouts(database *store.Database) error {
	var expired []store.MetadataEntry
	err := database.ScanMetadata(logoutPrefix, func(key string, value []byte) error {
		var record logoutRecord
		if err := json.Unmarshal(value, &record); err != nil {
			return fmt.Errorf("read %s: %w: %w", key, store.ErrCorruption, err)
		}
		record.Sessions = slices.DeleteFunc(record.Sessions, endedSession.isExpired)
		if len(record.Sessions) == 0 {
			expired = append(expired, store.MetadataEntry{Key: key})
			return nil
		}
		for _, session := range record.Sessions {
			r.latestID = max(r.latestID, session.ID)
		}
		r.logouts[strings.TrimPrefix(key, logoutPrefix)] = record
		return nil
	})
	_ = database.PutMetadataLazily(expired...) // On a full disk they stay until the next start.
	return err
}

// endCopiedSessions replaces the session secret of a copy, which lacks the later logouts. After a failure, the next start repeats it.
func (a *Authenticator) endCopiedSessions() {
	if a.getSecretsPath() == "" {
		return
	}
	database, err := a.options.Store.OpenOrCreateDatabase(DatabaseName)
	if err != nil {
		return // New reports it.
	}
	var storedID int64
	isFound, err := database.DecodeMetadata(sessionDirectoryKey, &storedID)
	if isFound && err == nil && storedID == a.options.DirectoryID {
		return
	} else if isFound || err != nil {
		a.sessionSecret = generateSecret()
		err = a.saveSecrets(a.signingKeys)
	}
	if err == nil {
		_ = database.PutMetadata(store.EncodeMetadata(sessionDirectoryKey, a.options.DirectoryID))
	}
}

// endSession takes effect at once. After an error, it lasts only until the node restarts.
func (a *Authenticator) endSession(name string, id sessionID) error {
	a.writeMutex <- struct{}{}
	defer a.unlockWrites()
	value, err := json.Marshal(a.sessions.endSession(name, id))
	a.cancelInvalidBindings()
	if a.getSecretsPath() == "" {
		return nil // No cookie outlives the process.
	}
	if err = errors.Join(err, a.replica.refresh()); err == nil {
		err = a.replica.handle.Load().Database().PutMetadata(store.MetadataEntry{Key: logoutPrefix + name, Value: value})
	}
	return err
}
