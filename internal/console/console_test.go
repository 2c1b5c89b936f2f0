package console

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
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
