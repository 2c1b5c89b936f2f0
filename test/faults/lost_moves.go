package faults

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/portmere/coppice/internal/client"
	"github.com/portmere/coppice/internal/httpapi"
	"github.com/portmere/coppice/internal/routing"
	"github.com/portmere/coppice/test/faults/history"
)

// releaseDelay is how long a record may wait for a move that another server still has. It is below refusalTimeout.
const releaseDelay = 6 * time.Second

// lostMoveReasons are those of an edit by a crew that the hub does not know to hold the order, or does not know to hold it again.
var lostMoveReasons = []string{routing.ReasonEditForbidden.String(), routing.ReasonUnverifiedAssignment.String()}

// releaseLostMoves does what the manual asks of an administrator after a server has lost its disk: it releases the edits that
// follow a move which only tablets still have. It releases nothing else, so any other quarantined edit is a violation.
func (l *Load) releaseLostMoves(ctx context.Context) {
	hasServerLoss := false
	l.recorder.update(func(record *history.Record) {
		hasServerLoss = slices.ContainsFunc(record.DiskLosses, func(loss history.DiskLoss) bool { return !strings.HasPrefix(loss.Node, "tablet") })
	})
	hub, path := l.admins[0].client, client.JoinPath(database, "_quarantine")
	var page httpapi.QuarantinePage
	if !hasServerLoss || hub.DoJSON(ctx, http.MethodGet, path, nil, &page) != nil {
		return
	}
	for _, row := range page.Rows {
		if slices.Contains(lostMoveReasons, row.Reason) && time.Since(row.ReceivedAt) > releaseDelay &&
			hub.DoJSON(ctx, http.MethodPost, path+"/"+row.ID+"/_release?accept_move=true", nil, nil) == nil {
			l.releaseCount.Add(1)
		}
	}
}
