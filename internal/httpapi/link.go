package httpapi

import (
	"net/http"

	"github.com/portmere/coppice/internal/node"
)

func (e *exchange) getLink() error {
	for _, link := range e.server.node.Links() {
		if link.Database == e.databaseName {
			return e.sendJSON(http.StatusOK, link.Redact())
		}
	}
	return node.ErrNoLink
}

func (e *exchange) putLink() error {
	var link node.Link
	if err := e.decodeJSON(&link, rejectUnknownMembers); err != nil {
		return err
	}
	link.Database = e.databaseName
	if err := e.server.node.SetLink(link); err != nil {
		return err
	}
	return e.sendOK(http.StatusOK)
}

func (e *exchange) deleteLink() error {
	if err := e.server.node.RemoveLink(e.databaseName); err != nil {
		return err
	}
	return e.sendOK(http.StatusOK)
}

func (e *exchange) overrideRecovery() error {
	if err := e.server.node.OverrideRecovery(e.databaseName); err != nil {
		return err
	}
	return e.sendOK(http.StatusOK)
}
