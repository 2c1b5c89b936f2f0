package simulation

import (
	"net/http"
	"testing"
	"time"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/test/require"
)

// Bug 1500. The credentials come from the link of the orders, which reaches its hub.
func TestEmptyDepotDeniesDocumentsOnlyOfANewDatabase(t *testing.T) {
	runAuthScenario(t, 2, func(t *testing.T, f *authFleet, depot *authServer) {
		running, stopped := f.hubs[0], f.hubs[1]
		depot.setUpstreams(t, running)
		stopped.losePower()
		addLink := func(database string) {
			require.NoError(t, depot.process.node.SetLink(node.Link{Database: database, Upstreams: listURLs(f.replicas[:2]), Token: depot.link.Token}))
		}
		depot.link.Token = f.requestDepotToken(t, running, "orders", "invoices", "reports")
		depot.replaceDisk(nil)
		unblock := f.blockRoutes(f.replicas[2:3], f.replicas[:1], false)
		depot.startProcess()
		addLink("invoices")
		unblock()
		time.Sleep(quietTime)
		addLink("reports")
		for range 2 {
			time.Sleep(quietTime)
			depot.requireReply(t, f.fleetToken, "GET /orders/absent", http.StatusNotFound, "")
			depot.requireReply(t, "", "GET /reports/absent", http.StatusNotFound, "")
			depot.requireReply(t, "", "GET /invoices/absent", http.StatusServiceUnavailable, "has not synced")
			depot.losePower()
			depot.startProcess()
		}

		stopped.startProcess() // It lacks the invoices too.
		time.Sleep(quietTime)
		depot.requireReply(t, "", "GET /invoices/absent", http.StatusNotFound, "")
	})
}

func (*authFleet) requestDepotToken(t *testing.T, hub *authServer, databases ...string) string {
	t.Helper()
	grants := auth.Grants{}
	for _, database := range databases {
		grants[database] = auth.Grant{Read: []string{"*"}, Write: []string{"*"}}
	}
	issued, err := hub.process.authenticator.Issue(auth.IssueRequest{Credentials: []auth.Credential{{Name: "new-depot", Role: auth.RoleDepot, Grants: grants}}})
	require.NoError(t, err)
	return issued[0].Token
}

// Bug 1822. The hubs hold no order, so the depot starts no recovery.
func TestEmptyDepotServesOnceItsHubHasAWitness(t *testing.T) {
	runAuthScenario(t, 2, func(t *testing.T, f *authFleet, depot *authServer) {
		depot.setUpstreams(t, f.hubs...)
		depot.link.Token = f.requestDepotToken(t, f.hubs[0], "orders")
		time.Sleep(quietTime)
		for _, hub := range f.hubs {
			hub.losePower()
		}
		depot.replaceDisk(nil)
		depot.startProcess()
		time.Sleep(quietTime)
		f.hubs[0].startProcess()
		time.Sleep(quietTime)
		f.hubs[1].startProcess()
		time.Sleep(quietTime)
		depot.requireReply(t, "", "GET /orders/absent", http.StatusNotFound, "")
		depot.requireReply(t, "", "GET /orders/_all_docs", http.StatusOK, "")
	})
}
