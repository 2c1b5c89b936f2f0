package remote_test

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/portmere/coppice/internal/remote"
	"github.com/portmere/coppice/test/require"
)

func addDays(dayCount int) time.Time { return time.Now().AddDate(0, 0, dayCount) }

// createCertificate is valid between two days relative to today. A nil issuer makes an authority.
func createCertificate(t *testing.T, issuer *tls.Certificate, address string, days [2]int) *tls.Certificate {
	t.Helper()
	public, private, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: rand.Text()}, NotBefore: addDays(days[0]), NotAfter: addDays(days[1]),
		IPAddresses: []net.IP{net.ParseIP(address)}, IsCA: issuer == nil, BasicConstraintsValid: true,
	}
	if issuer == nil {
		issuer = &tls.Certificate{Leaf: template, PrivateKey: private}
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, public, issuer.PrivateKey)
	require.NoError(t, err)
	leaf, err := x509.ParseCertificate(encoded)
	require.NoError(t, err)
	return &tls.Certificate{Certificate: [][]byte{encoded}, Leaf: leaf, PrivateKey: private}
}

func TestVerificationWithAWrongClock(t *testing.T) {
	const loopback = "127.0.0.1"
	current := [2]int{-100, 1000}
	for name, test := range map[string]struct {
		authorityDays, serverDays [2]int
		address                   string
		localTime, issueTime      time.Time
		isForeign                 bool
		expectedError             string
	}{
		"correct clock":              {current, current, loopback, time.Now(), time.Time{}, false, ""},
		"clock at 1970":              {current, current, loopback, time.Unix(0, 0), time.Time{}, false, ""},
		"two days behind":            {current, [2]int{2, 800}, loopback, time.Now(), addDays(30), false, ""},
		"authority renewed later":    {[2]int{50, 1000}, [2]int{2, 800}, loopback, time.Now(), time.Time{}, false, ""},
		"token from a wrong clock":   {current, current, loopback, time.Now(), addDays(5000), false, ""},
		"expired":                    {current, [2]int{-10, -1}, loopback, time.Now(), time.Time{}, false, "clock reads"},
		"clock ahead":                {current, current, loopback, addDays(2000), time.Time{}, false, "clock reads"},
		"expired before the token":   {current, [2]int{2, 20}, loopback, time.Unix(0, 0), addDays(30), false, "clock reads"},
		"expired before its issuer":  {[2]int{50, 1000}, [2]int{2, 20}, loopback, time.Unix(0, 0), time.Time{}, false, "clock reads"},
		"another host at 1970":       {current, current, "127.0.0.2", time.Unix(0, 0), time.Time{}, false, "not 127.0.0.1"},
		"another authority at 1970":  {current, current, loopback, time.Unix(0, 0), time.Time{}, true, "unknown authority"},
		"another authority, in time": {current, current, loopback, time.Now(), time.Time{}, true, "unknown authority"},
	} {
		t.Run(name, func(t *testing.T) {
			authority := createCertificate(t, nil, loopback, test.authorityDays)
			config := &tls.Config{RootCAs: x509.NewCertPool(), Time: func() time.Time { return test.localTime }}
			config.RootCAs.AddCert(authority.Leaf)
			if test.isForeign {
				authority = createCertificate(t, nil, loopback, test.authorityDays)
			}
			server := httptest.NewUnstartedServer(http.NotFoundHandler())
			server.TLS = &tls.Config{Certificates: []tls.Certificate{*createCertificate(t, authority, test.address, test.serverDays)}}
			server.Config.ErrorLog = slog.NewLogLogger(slog.DiscardHandler, slog.LevelError)
			server.StartTLS()
			defer server.Close()
			client := remote.NewSyncClient(config)
			client.Clock.ObserveIssueTime(test.issueTime)
			response, err := client.Get(server.URL)
			if test.expectedError == "" {
				require.NoError(t, err)
				response.Body.Close()
			} else if err == nil || !strings.Contains(err.Error(), test.expectedError) {
				t.Errorf("error = %v, expected one with %q", err, test.expectedError)
			}
		})
	}
}

func TestClockFollowsTheLatestResponse(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { w.Header().Set("Date", r.Header.Get("Date")) }))
	defer server.Close()
	client := remote.NewSyncClient(nil)
	for _, dayCount := range []int{400, 70, -70} {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, server.URL, http.NoBody)
		require.NoError(t, err)
		request.Header.Set("Date", addDays(dayCount).UTC().Format(http.TimeFormat))
		response, err := client.Do(request)
		require.NoError(t, err)
		response.Body.Close()
		if actual, expected := client.Clock.EstimateTime(), addDays(max(dayCount, 0)); actual.Sub(expected).Abs() > time.Hour {
			t.Errorf("EstimateTime() = %v after a response from day %d, expected %v", actual, dayCount, expected)
		}
	}
}

func TestServerClockAheadDoesNotLockOutASlowDevice(t *testing.T) {
	days := [2]int{-100, 1000}
	authority := createCertificate(t, nil, "127.0.0.1", days)
	config := &tls.Config{RootCAs: x509.NewCertPool(), Time: func() time.Time { return time.Unix(0, 0) }}
	config.RootCAs.AddCert(authority.Leaf)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Date", addDays(5000).UTC().Format(http.TimeFormat))
		w.Header().Set("Connection", "close")
	}))
	server.TLS = &tls.Config{Certificates: []tls.Certificate{*createCertificate(t, authority, "127.0.0.1", days)}}
	server.StartTLS()
	defer server.Close()
	client := remote.NewSyncClient(config)
	for range 2 {
		response, err := client.Get(server.URL)
		require.NoError(t, err)
		response.Body.Close()
	}
}
