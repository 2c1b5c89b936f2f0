package auth

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestOnlyASecondKeyIsReportedAsRegistered(t *testing.T) {
	for reason, expected := range map[string]bool{ErrKeyRegistered.Error(): true, "You are not allowed to access this db.": false} {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("Content-Type", "application/json")
			writer.WriteHeader(http.StatusForbidden)
			_, _ = fmt.Fprintf(writer, `{"error":"forbidden","reason":%q}`, reason)
		}))
		err := RequestKeyRegistration(t.Context(), server.Client(), server.URL, "token", nil)
		server.Close()
		if err == nil || errors.Is(err, ErrKeyRegistered) != expected {
			t.Errorf("reason %q: error = %v, expected an error that is ErrKeyRegistered: %t", reason, err, expected)
		}
	}
}
