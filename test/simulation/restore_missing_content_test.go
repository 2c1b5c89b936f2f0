package simulation

import (
	"net/http"
	"testing"
	"time"

	"github.com/portmere/coppice/test/knownbug"
)

// The on-demand depot has the revision, but no node has the content of its attachment.
func TestRestoredHubsServeAlthoughAnAttachmentIsLost(t *testing.T) {
	knownbug.ExpectFailure(t, 2040, "waits for another hub or for the uploads of 1 of its 1 depots")
	runAuthScenario(t, 2, func(t *testing.T, f *authFleet, depot *authServer) {
		depot.losePower()
		depot.link.OnDemand = true
		depot.startProcess()
		f.hubs[0].requireReply(t, "", "GET /orders", http.StatusOK, "")
		f.hubs[0].sendRequest("", http.MethodPut, "/orders/first", `{"channels":["crew0"]}`)
		time.Sleep(quietTime)
		for _, hub := range f.hubs {
			hub.takeBackup()
		}
		f.hubs[0].sendRequest("", http.MethodPut, "/orders/order", `{"channels":["crew0"],"_attachments":{"photo":{"content_type":"image/jpeg","data":"cGhvdG8="}}}`)
		time.Sleep(quietTime)
		depot.requireReply(t, "", "GET /orders/order", http.StatusOK, `"photo"`)

		for _, hub := range f.hubs {
			hub.replaceDisk(hub.backup)
		}
		for _, hub := range f.hubs {
			hub.startProcess()
		}
		time.Sleep(2 * time.Minute)
		for _, hub := range f.hubs {
			hub.requireReply(t, f.fleetToken, "GET /orders/first", http.StatusOK, "")
		}
	})
}
