package security_test

import (
	"bufio"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/portmere/coppice/test/require"
)

const appOrigin = "https://app.example.com"

func withOrigin(header http.Header, origin string) http.Header {
	header = header.Clone()
	header.Set("Origin", origin)
	return header
}

func TestCORS(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		configured                           []string
		expectedOrigin, expectedCredentials  string
		expectedPreflight, expectedCookiePut int
	}{
		{nil, "", "", 405, 403},
		{[]string{"https://other.example.com"}, "", "", 405, 403},
		{[]string{appOrigin}, appOrigin, "true", 204, 201},
		{[]string{"*"}, "*", "", 204, 401},
	} {
		f := startHub(t, test.configured...)
		cookie := withOrigin(f.logIn("admin", adminPassword), appOrigin)
		header := f.send(cookie, "GET", "/orders", "").header
		if header.Get("Access-Control-Allow-Origin") != test.expectedOrigin || header.Get("Access-Control-Allow-Credentials") != test.expectedCredentials {
			t.Errorf("origins %q: headers = %v", test.configured, header)
		}
		f.requireStatus(test.expectedPreflight, withOrigin(http.Header{"Access-Control-Request-Method": {"PUT"}}, appOrigin), "OPTIONS", "/orders/new", "")
		f.requireStatus(test.expectedCookiePut, cookie, "PUT", "/orders/new", "{}")
		f.requireStatus(201, withOrigin(cookie, f.server.URL), "PUT", "/orders/same-origin", "{}")
	}
}

func TestAttachmentCannotRunScriptOnTheServersOrigin(t *testing.T) {
	t.Parallel()
	f := startHub(t)
	header := f.requireStatus(200, f.admin, "GET", "/orders/own/photo", "").header
	if !strings.Contains(header.Get("Content-Security-Policy"), "sandbox") || header.Get("X-Content-Type-Options") != "nosniff" {
		t.Errorf("attachment headers = %v, expected a sandbox policy and nosniff", header)
	}
}

func TestSessionEndpoints(t *testing.T) {
	t.Parallel()
	f := startHub(t)
	f.requireStatus(201, f.admin, "PUT", "/_users/org.couchdb.user:ann",
		`{"name":"ann","type":"user","roles":[],"password":"ann&password","grants":{"orders":{"read":["crew-1"]}}}`)
	form := http.Header{"Content-Type": {"application/x-www-form-urlencoded"}}
	f.requireStatus(401, form, "POST", "/_session", "name=ann&password=wrong")
	f.requireStatus(200, form, "POST", "/_session", "name=ann&password=ann%26password")
	cookie := f.logIn("ann", "ann&password")
	if body := f.requireStatus(200, cookie, "GET", "/_session", "").body; !strings.Contains(body, `"name":"ann"`) {
		t.Errorf("GET /_session = %s, expected the name ann", body)
	}
	if cleared := f.requireStatus(200, cookie, "DELETE", "/_session", "").header.Get("Set-Cookie"); !strings.HasPrefix(cleared, "AuthSession=;") {
		t.Errorf("DELETE /_session set the cookie %q", cleared)
	}
	f.requireStatus(401, cookie, "GET", "/orders/own", "")
	cookie = f.logIn("ann", "ann&password")
	f.requireStatus(200, cookie, "GET", "/orders/own", "")
	f.requireStatus(200, f.admin, "DELETE", "/_users/ann", "")
	f.requireStatus(401, cookie, "GET", "/orders/own", "")
}

func TestRevocationEndsAnOpenFeed(t *testing.T) {
	t.Parallel()
	f := startHub(t)
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, f.server.URL+"/orders/_changes?feed=continuous&heartbeat=60000", nil)
	require.NoError(t, err)
	request.Header = f.getHeader("tablet")
	reply, err := f.server.Client().Do(request)
	require.NoError(t, err)
	defer reply.Body.Close()
	feed := bufio.NewReader(reply.Body)
	if line, err := feed.ReadString('\n'); err != nil || !strings.Contains(line, `"own"`) {
		t.Fatalf("first row = %q, %v", line, err)
	}
	f.requireStatus(200, f.admin, "DELETE", "/_credentials/tablet", "")
	f.requireStatus(201, f.admin, "PUT", "/orders/later", `{"channels":["crew-1"]}`)
	if rest, _ := io.ReadAll(feed); strings.Contains(string(rest), "later") {
		t.Errorf("the feed continued after the revocation: %s", rest)
	}
}

// The hub has no bucket, so a request that passes the check of its origin gets 400.
func TestAnotherSiteCannotCreateAHold(t *testing.T) {
	const path = "/_backup?object_references=true"
	f := startHub(t, appOrigin)
	cookie := f.logIn("admin", adminPassword)
	f.requireStatus(400, cookie, "GET", path, "")
	cookie.Set("Sec-Fetch-Site", "cross-site")
	f.requireStatus(403, cookie, "GET", path, "")
	f.requireStatus(400, withOrigin(cookie, appOrigin), "GET", path, "")
}
