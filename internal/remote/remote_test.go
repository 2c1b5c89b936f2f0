package remote

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
)

func TestSplitCredentials(t *testing.T) {
	address, header, err := SplitCredentials("https://admin:p%40ss@hub.example/a%2Fb/", http.Header{"x-crew": {"7"}})
	user, password, _ := (&http.Request{Header: header}).BasicAuth()
	if err != nil || address != "https://hub.example/a%2Fb" || user != "admin" || password != "p@ss" || header.Get("X-Crew") != "7" {
		t.Errorf("SplitCredentials() = %q, %v, %v", address, header, err)
	}
}

func TestInvalidURLIsNotQuoted(t *testing.T) {
	for _, serverURL := range []string{"admin:hunter2@hub", "ftp://admin:hunter2@hub", "http://admin:hunter2%@hub", "http://hub?hunter2", "http://admin:#hunter2@hub"} {
		if _, err := ParseURL(serverURL); err == nil || strings.Contains(err.Error()+RedactURL(serverURL), "hunter2") {
			t.Errorf("ParseURL(%q) error = %v, expected one without the password", serverURL, err)
		}
	}
}

func TestReadStatusError(t *testing.T) {
	for body, expected := range map[string]string{
		`{"error":"not_found","reason":"missing"}`: "get: not_found: missing (HTTP 404)",
		"<html>": "get: Not Found (HTTP 404)",
	} {
		err := fmt.Errorf("get: %w", ReadStatusError(&http.Response{StatusCode: http.StatusNotFound, Body: io.NopCloser(strings.NewReader(body))}))
		if err.Error() != expected || GetStatusCode(err) != http.StatusNotFound {
			t.Errorf("error for body %q = %v, expected %s", body, err, expected)
		}
	}
}
