package httpapi

import (
	"net/http"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/internal/store"
)

func (h *documentReader) postChannelHistory() error {
	if h.handle.Access().Tier == store.TierDevice {
		return newError(http.StatusForbidden, "forbidden", "Only depots, hubs and admins query channel histories.")
	}
	var query store.HistoryQuery
	if err := h.decodeJSON(&query); err != nil {
		return err
	}
	if err := checkBatchLength("path", len(query.Path)); err != nil {
		return err
	}
	history, err := h.handle.AnswerHistoryQuery(query)
	if err != nil {
		return err
	}
	return h.sendJSON(http.StatusOK, auth.HistoryReply{History: history})
}
