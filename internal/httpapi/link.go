package httpapi

import (
	"net/http"
	"slices"

	"github.com/portmere/coppice/internal/node"
)

func (h *syncHandler) getLink() error {
	for _, link := range h.server.node.Links() {
		if slices.Contains(h.server.node.ListStoredNames(h.databaseName), link.Database) {
			return h.sendJSON(http.StatusOK, link.Redact())
		}
	}
	return node.ErrNoLink
}

func (h *syncHandler) putLink() error {
	var link node.Link
	if err := h.decodeJSON(&link); err != nil {
		return err
	}
	if link.Database != "" && link.Database != h.databaseName {
		return newBadRequestError("`database` is %.300q, but the path names %.300q.", link.Database, h.databaseName)
	}
	link.Database = h.databaseName
	if err := h.server.node.SetLink(link); err != nil {
		return err
	}
	return h.sendOK(http.StatusOK)
}

func (h *syncHandler) deleteLink() error {
	if err := h.server.node.RemoveLink(h.databaseName); err != nil {
		return err
	}
	return h.sendOK(http.StatusOK)
}

func (h *syncHandler) overrideRecovery() error {
	for _, name := range h.server.node.ListStoredNames(h.databaseName) {
		if err := h.server.node.OverrideRecovery(name); err != nil {
			return err
		}
	}
	return h.sendOK(http.StatusOK)
}
