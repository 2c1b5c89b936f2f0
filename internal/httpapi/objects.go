package httpapi

import (
	"net/http"

	"github.com/portmere/coppice/internal/store"
)

// HoldHeader names the hold of a backup with object references.
const HoldHeader = "Coppice-Hold"

// migrateAttachments answers when every file is moved. Closing the connection stops it.
func (h *nodeHandler) migrateAttachments() error {
	migration, err := h.server.store.MigrateAttachments(h.request.Context())
	if err != nil {
		return err
	}
	return h.sendJSON(http.StatusOK, migration)
}

func (h *nodeHandler) listHolds() error {
	bucket := h.server.store.Bucket()
	if bucket == nil {
		return store.ErrNoObjectStorage
	}
	names, err := bucket.ListHolds(h.request.Context())
	if err != nil {
		return err
	}
	return h.sendJSON(http.StatusOK, map[string]any{"holds": names})
}

func (h *nodeHandler) releaseHold() error {
	bucket := h.server.store.Bucket()
	if bucket == nil {
		return store.ErrNoObjectStorage
	}
	if err := bucket.ReleaseHold(h.request.Context(), h.documentID); err != nil {
		return err
	}
	return h.sendOK(http.StatusOK)
}
