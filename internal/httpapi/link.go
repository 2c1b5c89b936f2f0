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
	if err := e.decodeJSON(&link); err != nil {
		return err
	}
	if link.Database != "" && link.Database != e.databaseName {
		return newBadRequestError("`database` is %.300q, but the path names %.300q.", link.Database, e.databaseName)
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
