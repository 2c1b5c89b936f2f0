package httpapi

import (
	"net/http"
	"strconv"
	"strings"

	"github.com/portmere/coppice/internal/document"
)

// Local documents hold the checkpoints of CouchDB replicators. As in CouchDB, a write is never
// a conflict, and its revision is the supplied one plus 1.

var errLocalAttachments = newBadRequestError("Local documents cannot have attachments.")

func (e *exchange) getLocalDocument() error {
	body, version, err := e.handle.GetLocal(e.documentID)
	if err != nil {
		return err
	}
	e.buffer = append(document.AppendLocalJSON(e.buffer, document.LocalPrefix+e.documentID, version, body), '\n')
	return e.finish(http.StatusOK)
}

func (e *exchange) putLocalDocument() error {
	var data []byte
	var err error
	if mediaType, parameters := e.parseContentType(); mediaType == multipartRelated {
		data, _, err = e.readRelatedDocument(parameters["boundary"])
	} else {
		data, err = e.readBody(MaxQueryRequestBytes)
	}
	if err != nil {
		return err
	}
	parsed, err := document.ParseLocal(data)
	if err != nil {
		return err
	}
	if parsed.ID = document.LocalPrefix + e.documentID; e.query.Has("rev") {
		if parsed.LocalVersion, err = document.ParseLocalVersion(e.query.Get("rev")); err != nil {
			return err
		}
	}
	return e.commitLocalDocument(&parsed, http.StatusCreated)
}

func (e *exchange) deleteLocalDocument() error {
	if _, _, err := e.handle.GetLocal(e.documentID); err != nil {
		return err
	}
	return e.commitLocalDocument(&document.Parsed{ID: document.LocalPrefix + e.documentID, Deleted: true}, http.StatusOK)
}

func (e *exchange) commitLocalDocument(parsed *document.Parsed, status int) error {
	version, err := e.writeLocalDocument(parsed)
	if err != nil {
		return err
	}
	e.buffer = append(appendLocalWriteResult(e.buffer, parsed.ID, version), '\n')
	return e.finish(status)
}

// writeLocalDocument returns the new version, which is 0 after a deletion.
func (e *exchange) writeLocalDocument(parsed *document.Parsed) (uint64, error) {
	if err := document.ValidateLocalID(parsed.ID); err != nil {
		return 0, err
	}
	if len(parsed.Attachments) > 0 {
		return 0, errLocalAttachments
	}
	name := strings.TrimPrefix(parsed.ID, document.LocalPrefix)
	if parsed.Deleted {
		return 0, e.handle.DeleteLocal(name)
	}
	return parsed.LocalVersion + 1, e.handle.PutLocal(name, parsed.Body, parsed.LocalVersion+1)
}

func appendLocalWriteResult(dst []byte, id string, version uint64) []byte {
	dst = document.AppendString(append(dst, `{"ok":true,"id":`...), id)
	return append(strconv.AppendUint(append(dst, `,"rev":"0-`...), version, 10), `"}`...)
}
