package httpapi

import "net/http"

func (e *exchange) acknowledgeDamage() error {
	if err := e.server.store.AcknowledgeDamage(); err != nil {
		return err
	}
	return e.sendOK(http.StatusOK)
}
