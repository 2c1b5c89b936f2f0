package simulation

import (
	"net/http"
	"testing"
	"time"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/test/knownbug"
)

// depot1 lacks crew0, so it stores the push as a pending record. The hub has the same revision.
func TestDepotCatchesUpWithACoveredRecordOfARevokedTablet(t *testing.T) {
	knownbug.ExpectFailure(t, 281, `"pending_edits":1,`)
	runGroupScenario(t, func(t *testing.T, f *groupFleet, _ *auth.Authenticator, tablet *authServer) bool {
		hub, depot := f.hubs[0], f.depots[1]
		time.Sleep(quietTime)
		depot.process.node.SetOnline(false)
		tablet.sendRequest("", http.MethodPut, "/orders/order", `{"channels":["crew0"]}`)
		time.Sleep(quietTime)
		_, order := hub.sendRequest("", http.MethodGet, "/orders/order?revs=true", "")
		depot.sendRequest(tablet.link.Token, http.MethodPost, "/orders/_bulk_docs", `{"new_edits":false,"docs":[`+order+`]}`)
		depot.requireReply(t, "", "GET /orders/_quarantine", http.StatusOK, `"document":"order"`)
		hub.requireReply(t, "", "DELETE /_credentials/"+tablet.name, http.StatusOK, "")

		depot.process.node.SetOnline(true)
		time.Sleep(quietTime)
		hub.requireReply(t, "", "GET /orders/_quarantine", http.StatusOK, `"rows":[]`)
		depot.requireReply(t, "", "GET /orders/_sync_status", http.StatusOK, `"caught_up":true`)
		return false
	})
}
