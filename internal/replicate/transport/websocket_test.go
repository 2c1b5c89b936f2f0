package transport

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestEarlyDataArrivesExactlyIfConfirmed(t *testing.T) {
	for name, test := range map[string]struct {
		earlyData, strippedHeader string
		isDelivered               bool
	}{
		"delivered":                 {"hello", "", true},
		"too large for a header":    {strings.Repeat("x", maxEarlyDataBytes+1), "", false},
		"proxy strips the preface":  {"hello", prefaceHeader, true},
		"proxy strips the data":     {"hello", earlyDataHeader, false},
		"proxy strips the protocol": {"hello", "Sec-WebSocket-Protocol", false},
	} {
		t.Run(name, func(t *testing.T) {
			received := make(chan string, 1)
			server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				r.Header.Del(test.strippedHeader)
				if conn, err := AcceptWebSocket(w, r); err == nil {
					defer conn.Close()
					stream, _ := io.ReadAll(conn)
					received <- string(stream)
				}
			}))
			defer server.Close()
			conn, err := DialWebSocket(t.Context(), server.Client(), server.URL, "orders", nil, EarlyData{Preface: []byte("preface"), Hello: []byte(test.earlyData)})
			if err != nil {
				t.Fatal(err)
			}
			if _, err := io.WriteString(conn, "rest"); err != nil {
				t.Error(err)
			}
			conn.Close()
			expected := "rest"
			if test.isDelivered {
				expected = test.earlyData + expected
			}
			if test.strippedHeader != prefaceHeader {
				expected = "preface" + expected
			}
			if stream := <-received; stream != expected || HasSentEarlyData(conn) != test.isDelivered {
				t.Errorf("stream = %q and confirmation = %v, expected %q and %v", stream, HasSentEarlyData(conn), expected, test.isDelivered)
			}
		})
	}
}

func TestRefusedUpgradeNamesTheProxy(t *testing.T) {
	for status, expected := range map[int]string{
		http.StatusUpgradeRequired: `the proxy "gateway/1.0" did not forward the WebSocket upgrade`,
		http.StatusOK:              `the proxy "gateway/1.0" or a captive portal answered`,
	} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Server", "gateway/1.0")
			w.WriteHeader(status)
		}))
		_, err := DialWebSocket(t.Context(), server.Client(), server.URL, "orders", nil, EarlyData{})
		server.Close()
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("status %d: error = %v, expected one with %q", status, err, expected)
		}
	}
}
