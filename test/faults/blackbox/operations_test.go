//go:build unix

package blackbox

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/portmere/coppice/internal/client"
	"github.com/portmere/coppice/internal/remote"
)

const attachmentName = "photo"

var errDiskReplaced = errors.New("the disk was replaced during the request")

type wireAttachment struct {
	Data []byte `json:"data,omitempty"`
	Stub bool   `json:"stub,omitzero"`
}

type wireDocument struct {
	ID          string                    `json:"_id"`
	Revision    string                    `json:"_rev,omitempty"`
	Deleted     bool                      `json:"_deleted,omitzero"`
	Attachments map[string]wireAttachment `json:"_attachments,omitempty"`
	Conflicts   []string                  `json:"_conflicts,omitempty"`
	EditIndex   int                       `json:"edit_index"`
	Body        jsontext.Value            `json:",embed"`
}

// A session is a series of requests to one disk of a replica. It ignores replies once that disk is replaced.
type session struct {
	*fleet
	replica *replica
	held    *holdings
}

// openSession returns nil while the disk is being replaced.
func (f *fleet) openSession(r *replica) *session {
	if held := r.held.Load(); held != nil {
		return &session{f, r, held}
	}
	return nil
}

// callDatabase reports any status but 2xx, 404 and 409, and a missing reply that no fault explains.
func (s *session) callDatabase(method, path string, request, response any) error {
	phase := s.faultPhase.Load()
	err := s.sendRequest(s.replica.process, method, "/"+s.replica.database+"/"+path, request, response)
	if s.replica.held.Load() != s.held {
		return errDiskReplaced
	}
	switch remote.GetStatusCode(err) {
	case 0:
		s.checkFailure(phase, err)
	case http.StatusNotFound, http.StatusConflict:
	default:
		s.withLock(func() { s.reportViolation("unexpected status", "%s %v/%s: %v", method, s.replica, path, err) })
	}
	return err
}

// checkFailure takes the faultPhase in which the request began.
func (f *fleet) checkFailure(phase int64, err error) {
	if err != nil && phase%2 == 0 && phase == f.faultPhase.Load() {
		f.withLock(func() { f.reportViolation("failure without a fault", "%v", err) })
	}
}

func (s *session) copyHoldings() *holdings {
	held := new(holdings)
	s.withLock(func() { *held = *s.held })
	return held
}

// recordLeaves requires s.mutex.
func (s *session) recordLeaves(documentIndex int, leaves, required []*edit) {
	s.checkLeaves(fmt.Sprint(s.replica, "/", formatDocumentID(documentIndex)), leaves, required)
	s.checkDeparture(s.replica, documentIndex, leaves, s.held[documentIndex])
	s.held[documentIndex] = mergeLeaves(s.held[documentIndex], leaves)
	if len(leaves) > 0 && !isReassignable(documentIndex) && !s.replica.receivesCrew(getHomeCrew(documentIndex)) {
		s.reportViolation("filter ignored", "%v holds %s", s.replica, formatDocumentID(documentIndex))
	}
}

// readLeaves verifies the body and the attachment of every leaf.
func (s *session) readLeaves(documentIndex int) (leaves []*edit, err error) {
	var required []*edit
	s.withLock(func() { required = s.held[documentIndex] })
	var rows []struct {
		Document wireDocument `json:"ok"`
	}
	err = s.callDatabase(http.MethodGet, formatDocumentID(documentIndex)+"?open_revs=all&attachments=true", nil, &rows)
	if err != nil && remote.GetStatusCode(err) != http.StatusNotFound {
		return nil, err
	}
	s.withLock(func() {
		for _, row := range rows {
			shown := &row.Document
			e := s.edits[min(shown.EditIndex, len(s.edits)-1)]
			if e.documentIndex != documentIndex || e.isDeleted != shown.Deleted || e.bodyHash != sha256.Sum256(shown.Body) ||
				!bytes.Equal(e.attachment, shown.Attachments[attachmentName].Data) {
				s.reportViolation("wrong content", "%v/%s shows %s as %.300s", s.replica, shown.ID, shown.Revision, shown.Body)
				continue
			}
			s.recordRevision(e, shown.Revision)
			leaves = append(leaves, e)
			if e.attachment != nil {
				s.counts[countAttachments]++
			}
		}
		s.recordLeaves(documentIndex, leaves, required)
	})
	return leaves, nil
}

// readFeed checks the leaves of all documents, without loading them into the node's document cache.
func (s *session) readFeed() (*holdings, error) {
	var feed struct {
		Rows []struct {
			ID      string `json:"id"`
			Changes []struct {
				Revision string `json:"rev"`
			} `json:"changes"`
		} `json:"results"`
	}
	required, shown, leavesByID := s.copyHoldings(), new(holdings), map[string][]*edit{}
	err := s.callDatabase(http.MethodGet, "_changes?style=all_docs", nil, &feed)
	s.withLock(func() {
		for _, row := range feed.Rows {
			leavesByID[row.ID] = nil // A document that changes meanwhile may have two rows.
			for _, change := range row.Changes {
				leavesByID[row.ID] = append(leavesByID[row.ID], s.editsByRevision[change.Revision])
			}
		}
	})
	for index := 0; index < documentCount && err == nil; index++ {
		// Only its body identifies an edit that has had no reply.
		shown[index] = leavesByID[formatDocumentID(index)]
		if slices.Contains(shown[index], nil) {
			shown[index], err = s.readLeaves(index)
		} else {
			s.withLock(func() { s.recordLeaves(index, shown[index], required[index]) })
		}
	}
	return shown, err
}

// writeEdits sends edits of distinct documents, and reports whether all were acknowledged.
// The replica must have shown each parent in this session.
func (s *session) writeEdits(documents ...wireDocument) (isAcknowledged bool) {
	edits, isStale := make([]*edit, len(documents)), make([]bool, len(documents))
	s.withLock(func() {
		for index := range documents {
			e := s.edits[documents[index].EditIndex]
			edits[index], isStale[index] = e, e.parent != nil && !slices.Contains(s.held[e.documentIndex], e.parent)
			e.writer = s.replica
			s.recordRouting(e, s.held[e.documentIndex])
		}
	})
	results := make([]client.WriteResult, 1)
	var err error
	if len(documents) != 1 {
		err = s.callDatabase(http.MethodPost, "_bulk_docs", map[string]any{"docs": documents}, &results)
	} else if err = s.callDatabase(http.MethodPut, documents[0].ID, documents[0], &results[0]); remote.GetStatusCode(err) == http.StatusConflict {
		results[0].Error, err = "conflict", nil
	}
	if err != nil {
		return false
	}
	var refused []*edit
	s.withLock(func() {
		for index, e := range edits {
			e.isRefused = results[index].Error != ""
			if e.isRefused {
				refused = append(refused, e)
				if e.revision != "" {
					s.reportViolation("refused write stored", "%v", e)
				}
				s.counts[countRefusedWrites]++
				continue
			}
			s.recordRevision(e, results[index].Revision)
			if isStale[index] {
				s.reportViolation("stale write accepted", "%v accepted %v on %v", s.replica, e, e.parent)
			}
			s.held[e.documentIndex] = mergeLeaves(s.held[e.documentIndex], []*edit{e})
			s.counts[countAcknowledgedWrites]++
		}
	})
	for _, e := range refused {
		if leaves, _ := s.readLeaves(e.documentIndex); slices.Contains(leaves, e.parent) {
			s.withLock(func() {
				s.reportViolation("spurious conflict", "%v refused a write on its leaf %v", s.replica, e.parent)
			})
		}
	}
	return len(refused) == 0
}

// replicateOnce requires the target, after a success, to hold what the source held before.
func (f *fleet) replicateOnce(runner *process, r replication) error {
	source, target, phase := f.openSession(r.source), f.openSession(r.target), f.faultPhase.Load()
	if source == nil || target == nil {
		return errDiskReplaced
	}
	sent := source.copyHoldings()
	if err := f.requestReplication(runner, r, false); err != nil {
		f.checkFailure(phase, fmt.Errorf("replicate %v to %v on %s: %w", r.source, r.target, runner.name, err))
		return err
	}
	if r.source.held.Load() != source.held || r.target.held.Load() != target.held {
		return errDiskReplaced
	}
	f.withLock(func() {
		f.counts[countReplications]++
		var foreignEdits holdings
		for _, e := range f.edits {
			if !e.isRefused && !r.target.receivesCrew(e.crewIndex) {
				foreignEdits[e.documentIndex] = append(foreignEdits[e.documentIndex], e)
			}
		}
		for index, leaves := range sent {
			// An edit that the leaves do not cover may have reached the source, and moved the document out of the filter.
			mustPass, _ := f.judgeFilter(r.target, index, leaves, true)
			if mustPass || r.target.receivesAll(leaves) && len(frontier(leaves).ListUncovered(foreignEdits[index])) == 0 {
				target.held[index] = mergeLeaves(target.held[index], leaves)
			}
		}
	})
	return nil
}
