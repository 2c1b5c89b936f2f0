package couchclient_test

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/require"
)

// restorableRemote logs every write to the remote database, so that each prefix of the log is a backup.
type restorableRemote struct {
	*fixture
	// logMutex serializes the requests, except long polls.
	logMutex sync.Mutex
	writeLog []func()
}

// newRestorableRemote calls intercept, with logMutex held, before each request.
func newRestorableRemote(f *fixture, intercept func(*restorableRemote, http.ResponseWriter, *http.Request) (answered bool)) *restorableRemote {
	remote := &restorableRemote{fixture: f}
	f.setInterceptor(func(w http.ResponseWriter, r *http.Request, next http.Handler) bool {
		remote.logMutex.Lock()
		if r.URL.Query().Has("feed") {
			isAhead := remote.removeEpochLocked(r)
			remote.logMutex.Unlock()
			if isAhead {
				<-r.Context().Done()
			}
			return isAhead
		}
		defer remote.logMutex.Unlock()
		if intercept(remote, w, r) {
			return true
		}
		if since := r.URL.Query().Get("since"); since != "" && remote.removeEpochLocked(r) {
			fmt.Fprintf(w, `{"results":[],"last_seq":%q}`, since)
			return true
		}
		if r.Method == http.MethodPut || strings.HasSuffix(r.URL.Path, "_bulk_docs") {
			method, target, header, body := r.Method, r.URL.String(), r.Header.Clone(), readRequestBody(r)
			remote.writeLog = append(remote.writeLog, func() {
				replayed := httptest.NewRequestWithContext(f.t.Context(), method, target, bytes.NewReader(body))
				replayed.Header, replayed.RemoteAddr = header, "127.0.0.1:1"
				recorder := httptest.NewRecorder()
				next.ServeHTTP(recorder, replayed)
				if recorder.Code != http.StatusCreated {
					f.t.Errorf("replay of %s %s: status %d, expected 201", method, target, recorder.Code)
				}
			})
		}
		next.ServeHTTP(w, r)
		return true
	})
	return remote
}

// removeEpochLocked reduces the since parameter to its number, so that the feed, like CouchDB's,
// cannot detect a rollback. It tells whether that number is beyond the end of the feed.
func (r *restorableRemote) removeEpochLocked(request *http.Request) (isAhead bool) {
	query := request.URL.Query()
	number, _, _ := strings.Cut(query.Get("since"), "-")
	query.Set("since", number)
	request.URL.RawQuery = query.Encode()
	sequence, err := strconv.ParseUint(number, 10, 64)
	return err == nil && sequence > r.remote.Database().DurableSequence()
}

func recreateDatabase(t *testing.T, owner *store.Store) *store.Handle {
	require.NoError(t, owner.DeleteDatabase(databaseName))
	database, err := owner.CreateDatabase(databaseName)
	require.NoError(t, err)
	return database.WithAccess(store.FullAccess)
}

// restoreLocked rolls the remote database back to its state after writeCount writes.
func (r *restorableRemote) restoreLocked(writeCount int) {
	r.remote, r.writeLog = recreateDatabase(r.t, r.remoteStore), r.writeLog[:writeCount]
	for _, replay := range r.writeLog {
		replay()
	}
}

func (r *restorableRemote) writeSourceLocked(prefix string, count int) {
	if r.push {
		writeDocuments(r.t, r.local, prefix, count)
		return
	}
	write := func() { writeDocuments(r.t, r.remote, prefix, count) }
	write()
	r.writeLog = append(r.writeLog, write)
}

func (r *restorableRemote) writeSource(prefix string, count int) {
	r.logMutex.Lock()
	defer r.logMutex.Unlock()
	r.writeSourceLocked(prefix, count)
}

// listMissingIDs returns the documents of the source that the target lacks.
func (r *restorableRemote) listMissingIDs() (ids []string) {
	r.logMutex.Lock()
	defer r.logMutex.Unlock()
	source, target := readLeaves(r.t, r.remote), readLeaves(r.t, r.local)
	if r.push {
		source, target = target, source
	}
	for id, leaves := range source {
		if !slices.Equal(target[id], leaves) {
			ids = append(ids, id)
		}
	}
	return ids
}

// replicateWithRestore runs two replications, and undoes the last lostWriteCount writes before the
// request at requestIndex. It returns false if there are not that many requests or writes.
func replicateWithRestore(f *fixture, requestIndex, lostWriteCount int) (restored bool) {
	f.local, f.remote = recreateDatabase(f.t, f.localStore), recreateDatabase(f.t, f.remoteStore)
	requestCount, isActive := 0, true
	remote := newRestorableRemote(f, func(remote *restorableRemote, _ http.ResponseWriter, r *http.Request) bool {
		if isActive && requestCount == requestIndex && lostWriteCount <= len(remote.writeLog) {
			remote.restoreLocked(len(remote.writeLog) - lostWriteCount)
			remote.writeSourceLocked("after-restore-", 1)
			restored = true
		}
		requestCount++
		if isActive && strings.HasSuffix(r.URL.Path, "_changes") {
			remote.writeSourceLocked(fmt.Sprintf("request-%d-", requestCount), 1)
		}
		return false
	})
	for _, prefix := range []string{"first-", "second-"} {
		remote.writeSource(prefix, 3)
		f.replicate()
	}
	remote.logMutex.Lock()
	isActive = false
	remote.logMutex.Unlock()
	remote.writeSource("last-", 1)
	f.replicate()
	if ids := remote.listMissingIDs(); len(ids) > 0 {
		f.t.Errorf("after the loss of %d writes before request %d, the target lacks %v", lostWriteCount, requestIndex, ids)
	}
	return restored
}

func TestRestoreOfEveryBackupBeforeEveryRequest(t *testing.T) {
	const maxRequestCount = 32
	t.Parallel()
	for requestIndex := range maxRequestCount + 1 {
		t.Run(fmt.Sprint(requestIndex), func(t *testing.T) {
			forEachDirection(t, func(t *testing.T, f *fixture) {
				for lostWriteCount := 1; replicateWithRestore(f, requestIndex, lostWriteCount); lostWriteCount++ {
					if requestIndex == maxRequestCount {
						t.Fatalf("two replications send more than maxRequestCount = %d requests", maxRequestCount)
					}
				}
			})
		})
	}
}

func TestContinuousPullCopiesReissuedSequences(t *testing.T) {
	f := newFixture(t, false)
	var once sync.Once
	remote := newRestorableRemote(f, func(remote *restorableRemote, _ http.ResponseWriter, r *http.Request) bool {
		if r.Method == http.MethodPut {
			once.Do(func() { remote.restoreLocked(0) })
		}
		return false
	})
	remote.writeSource("lost-", 10)
	f.startContinuous()
	require.WaitUntil(t, "a checkpoint", f.hasCheckpoint)
	for _, prefix := range []string{"first-", "second-", "third-"} {
		remote.writeSource(prefix, 1)
		require.WaitUntil(t, "the document "+prefix+"0", func() bool { return len(remote.listMissingIDs()) == 0 })
	}
}

func TestRestoreUndoesRetryOfRefusedRevision(t *testing.T) {
	f := newFixture(t, true)
	var once sync.Once
	remote := newRestorableRemote(f, func(_ *restorableRemote, w http.ResponseWriter, r *http.Request) (refused bool) {
		if strings.HasSuffix(r.URL.Path, "_bulk_docs") {
			once.Do(func() {
				w.WriteHeader(http.StatusRequestEntityTooLarge)
				refused = true
			})
		}
		return refused
	})
	remote.writeSource("refused-", 1)
	if failures := f.replicate().Failures; len(failures) != 1 {
		t.Fatalf("failures = %+v, expected one", failures)
	}
	remote.logMutex.Lock()
	backupWriteCount := len(remote.writeLog)
	remote.logMutex.Unlock()
	f.replicate()
	remote.logMutex.Lock()
	remote.restoreLocked(backupWriteCount)
	remote.logMutex.Unlock()
	f.replicate()
	if ids := remote.listMissingIDs(); len(ids) > 0 {
		t.Errorf("the target lacks %v", ids)
	}
}
