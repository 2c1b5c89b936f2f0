package httpapi

import (
	"bytes"
	"cmp"
	"errors"
	"net/http"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/edit"
	"github.com/portmere/coppice/internal/store"
)

// Local documents hold the checkpoints of CouchDB replicators. As in CouchDB, a write is never
// a conflict, and its revision is the supplied one plus 1.
//
// A checkpoint is stored with the database's incarnation id before its body, and reads as missing
// in any other incarnation. Stock replicators would match a restored checkpoint by its session id
// alone, resume from the source's later sequence, and never resend the revisions that were lost.

var errLocalAttachments = newBadRequestError("Local documents cannot have attachments.")

// isCheckpoint reports whether body is a replication log of CouchDB's protocol, or of package couchclient up to 0.3.0.
func isCheckpoint(name string, body []byte) bool {
	var members struct {
		SessionID       jsontext.Value `json:"session_id"`
		History         jsontext.Value `json:"history"`
		CouchDBSequence jsontext.Value `json:"source_last_seq"`
		PouchDBSequence jsontext.Value `json:"last_seq"`
		Nonce           jsontext.Value `json:"nonce"`
	}
	return json.Unmarshal(body, &members) == nil && members.History != nil &&
		(members.SessionID != nil && (members.CouchDBSequence != nil || members.PouchDBSequence != nil) ||
			members.Nonce != nil && strings.HasPrefix(name, "coppice-"))
}

func (e *exchange) readLocalDocument() (body []byte, version uint64, err error) {
	body, version, err = e.handle.GetLocal(e.documentID)
	body, hasIncarnationID := bytes.CutPrefix(body, []byte(e.formatIncarnationID()))
	if !hasIncarnationID {
		body, hasIncarnationID = bytes.CutPrefix(body, []byte(anyIncarnation))
	}
	// Earlier versions stored some checkpoints without an incarnation id.
	if err == nil && (!bytes.HasPrefix(body, []byte("{")) || !hasIncarnationID && isCheckpoint(e.documentID, body)) {
		err = errMissing
	}
	return body, version, err
}

func (h *documentReader) getLocalDocument() error {
	body, version, err := h.readLocalDocument()
	h.countCheckpointRead(errors.Is(err, errMissing) || errors.Is(err, store.ErrNotFound))
	if err != nil {
		return err
	}
	h.setLocalVersionTag(version)
	h.buffer = append(document.AppendLocalJSON(h.buffer, document.LocalPrefix+h.documentID, version, body), '\n')
	return h.finish(http.StatusOK)
}

func (h *documentWriter) putLocalDocument() error {
	var data []byte
	var err error
	if mediaType, parameters := h.parseContentType(); mediaType == multipartRelated {
		data, _, err = h.readRelatedDocument(parameters["boundary"])
	} else {
		data, err = h.readBody(MaxQueryRequestBytes)
	}
	if err != nil {
		return err
	}
	parsed, err := document.ParseLocal(data)
	if err != nil {
		return err
	}
	parsed.ID = document.LocalPrefix + h.documentID
	if h.query.Has("rev") {
		if parsed.LocalVersion, err = document.ParseLocalVersion(h.query.Get("rev")); err != nil {
			return err
		}
	}
	if parsed.Deleted {
		return h.commitLocalDocument(&parsed, http.StatusOK)
	}
	return h.commitLocalDocument(&parsed, http.StatusCreated)
}

func (h *documentWriter) copyLocalDocument() error {
	destination, err := parseDestination(h.request.Header.Get("Destination"))
	if err != nil {
		return err
	}
	body, version, err := h.readLocalDocument()
	if err != nil {
		return err
	}
	if h.query.Has("rev") {
		if requested, err := document.ParseLocalVersion(h.query.Get("rev")); err != nil || requested != version {
			return cmp.Or[error](err, errMissing)
		}
	}
	if document.IsLocalID(destination.ID) {
		destination.Body = body
		return h.commitLocalDocument(&destination, http.StatusCreated)
	}
	parsed, err := document.ParseReplicable(body)
	if err != nil {
		return err
	}
	parsed.ID, parsed.Revision = destination.ID, destination.Revision
	revision, err := h.newEditor().Put(edit.Convert(&parsed))
	return h.sendRevision(http.StatusCreated, parsed.ID, revision, err)
}

func (h *documentWriter) deleteLocalDocument() error {
	if _, _, err := h.readLocalDocument(); err != nil {
		return err
	}
	return h.commitLocalDocument(&document.Parsed{ID: document.LocalPrefix + h.documentID, Deleted: true}, http.StatusOK)
}

func (h *documentWriter) commitLocalDocument(parsed *document.Parsed, status int) error {
	version, err := h.writeLocalDocument(parsed)
	if err != nil {
		return err
	}
	h.setLocalVersionTag(version)
	h.buffer = append(appendLocalWriteResult(h.buffer, parsed.ID, version), '\n')
	return h.finish(status)
}

// setLocalVersionTag sets the ETag, from which clients read the revision. It never yields a 304,
// because two bodies of a local document can have one version.
func (e *exchange) setLocalVersionTag(version uint64) {
	e.writer.Header()["Etag"] = []string{`"0-` + strconv.FormatUint(version, 10) + `"`}
}

// writeLocalDocument returns the new version, which is 0 after a deletion.
func (h *documentWriter) writeLocalDocument(parsed *document.Parsed) (uint64, error) {
	if err := document.ValidateLocalID(parsed.ID); err != nil {
		return 0, err
	}
	if len(parsed.Attachments) > 0 {
		return 0, errLocalAttachments
	}
	name := strings.TrimPrefix(parsed.ID, document.LocalPrefix)
	if parsed.Deleted {
		if err := h.handle.DeleteLocal(name); !errors.Is(err, store.ErrNotFound) {
			return 0, err
		}
		return 0, nil
	}
	body := parsed.Body
	if h.isShardedPullCheckpoint(name, body) {
		h.copyCheckpoint(parsed)
		body = append([]byte(anyIncarnation), body...)
	} else if isCheckpoint(name, body) {
		return parsed.LocalVersion + 1, h.checkPushStart(name, body, parsed.LocalVersion > 0, func() error {
			return h.handle.PutLocal(name, append([]byte(h.formatIncarnationID()), body...), parsed.LocalVersion+1)
		})
	}
	return parsed.LocalVersion + 1, h.handle.PutLocal(name, body, parsed.LocalVersion+1)
}

func appendLocalWriteResult(dst []byte, id string, version uint64) []byte {
	dst = document.AppendString(append(dst, `{"ok":true,"id":`...), id)
	return append(strconv.AppendUint(append(dst, `,"rev":"0-`...), version, 10), `"}`...)
}
