package console

import (
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/portmere/coppice/internal/node/devices"
)

func TestAssetHandler(t *testing.T) {
	for _, c := range []struct {
		path, contentType string
		status            int
	}{
		{"/_utils", "", http.StatusMovedPermanently},
		{"/_utils/", "text/html", http.StatusOK},
		{"/_utils/main.js", "text/javascript", http.StatusOK},
		{"/_utils/absent.js", "application/json", http.StatusNotFound},
		{"/_utils/../assets.go", "application/json", http.StatusNotFound},
	} {
		response := httptest.NewRecorder()
		NewAssetHandler().ServeHTTP(response, httptest.NewRequest(http.MethodGet, c.path, nil))
		if contentType := response.Header().Get("Content-Type"); response.Code != c.status || !strings.HasPrefix(contentType, c.contentType) {
			t.Errorf("GET %s = %d %q, expected %d %q", c.path, response.Code, contentType, c.status, c.contentType)
		}
		if c.status == http.StatusOK && !strings.HasPrefix(response.Header().Get("Content-Security-Policy"), "default-src 'none'") {
			t.Errorf("GET %s has no content security policy", c.path)
		}
	}
}

func TestSelectDevicesCountsAllAndPagesMatches(t *testing.T) {
	now := time.Now()
	known := []devices.Device{{Name: "depot", Connected: true, LastContact: now}}
	for dayCount := range 100 {
		known = append(known, devices.Device{Name: fmt.Sprintf("Tablet-%02d", dayCount), LastContact: now.Add(-time.Duration(dayCount) * 24 * time.Hour)})
	}
	page := selectDevices(known, now, "stale", "", 10)
	if expected := map[string]int{"connected": 1, "day": 1, "week": 6, "three_weeks": 14, "stale": 79}; !maps.Equal(page.Counts, expected) {
		t.Errorf("Counts = %v, expected %v", page.Counts, expected)
	}
	if page.MatchCount != 79 || len(page.Devices) != devicePageLength || page.Devices[0].Name != "Tablet-31" {
		t.Errorf("page has %d of %d devices from %q, expected 50 of 79 from Tablet-31", len(page.Devices), page.MatchCount, page.Devices[0].Name)
	}
	if page = selectDevices(known, now, "", "tABLET-0", 0); page.MatchCount != 10 {
		t.Errorf("search matched %d known, expected 10", page.MatchCount)
	}
}
