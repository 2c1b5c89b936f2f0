package node_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"testing"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/internal/httpapi"
	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/replicate"
	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/require"
)

func TestTabletWorksOverHTTPAfterAnInterruptedFirstSync(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		f := newFleet(t)
		f.tuning = replicate.Tuning{PageOffers: 5}
		f.add("hub", node.RoleHub, node.Link{}).editMany("crew", 300)
		tablet := f.addTablet("tablet", "crew", "hub")
		tablet.edit("own", "crew")
		_, err := tablet.Sync(t.Context(), databaseName, func(progress replicate.Progress) {
			if progress.Pull.Done >= 10 && tablet.IsOnline() {
				// SetOnline waits for the session, which runs this callback.
				go tablet.SetOnline(false)
				for tablet.IsOnline() {
					runtime.Gosched()
				}
			}
		})
		require.ErrorIs(t, err, node.ErrOffline)
		tablet.restartFrom(tablet.disk)

		authenticator, err := auth.New(auth.Options{Role: auth.RoleTablet, AdminUser: "admin", AdminPassword: "password"})
		require.NoError(t, err)
		defer authenticator.Close()
		handler := httpapi.New(httpapi.Options{Node: tablet.Node, Authenticator: authenticator})
		requireStatus := func(expected int, requests ...string) {
			t.Helper()
			for _, text := range requests {
				parts := append(strings.Fields(text), "")
				request, recorder := httptest.NewRequestWithContext(t.Context(), parts[0], parts[1], strings.NewReader(parts[2])), httptest.NewRecorder()
				request.Header.Set("Content-Type", "application/json")
				request.SetBasicAuth("admin", "password")
				handler.ServeHTTP(recorder, request)
				if recorder.Code != expected {
					t.Errorf("%s: %d %s, expected %d", text, recorder.Code, recorder.Body, expected)
				}
			}
		}
		uncertain := []string{"GET /orders/crew-0299", "GET /orders/_all_docs", "GET /orders/_changes", "GET /orders/_conflicts",
			`POST /orders/_all_docs {"keys":["crew-0299"]}`, `POST /orders/_bulk_get {"docs":[{"id":"crew-0299"}]}`}
		requireStatus(http.StatusServiceUnavailable, uncertain...)
		requireStatus(http.StatusServiceUnavailable, "PUT /orders/crew-0299?rev=1-a {}", "DELETE /orders/crew-0299?rev=1-a", "GET /orders/absent")
		requireStatus(http.StatusOK, "GET /_up", "GET /orders", "GET /orders/own", "GET /orders/crew-0000", "GET /orders/_changes?feed=longpoll",
			`POST /orders/_all_docs {"keys":["own"]}`)
		requireStatus(http.StatusCreated, `PUT /orders/new {"channels":["crew"]}`, "PUT /orders/photo/file content", "PUT /orders/_local/state {}",
			fmt.Sprintf(`PUT /orders/crew-0000?rev=%s {"channels":["crew"]}`, tablet.listLeaves("crew-0000")[0]))

		tablet.sync()
		requireStatus(http.StatusOK, uncertain...)
		requireStatus(http.StatusNotFound, "GET /orders/absent")
	})
}
