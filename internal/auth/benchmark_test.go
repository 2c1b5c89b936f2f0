package auth

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/portmere/coppice/test/require"
)

const stormTabletCount = 8000

func issueStormRequests(b *testing.B, hub *Authenticator) []*http.Request {
	request := IssueRequest{Replace: true}
	for index := range stormTabletCount {
		request.Credentials = append(request.Credentials, Credential{Name: fmt.Sprint("tablet-", index), Grants: crewGrants})
	}
	issued, err := hub.Issue(request)
	require.NoError(b, err)
	requests := make([]*http.Request, len(issued))
	for index, credential := range issued {
		requests[index] = &http.Request{Header: http.Header{"Authorization": {"Bearer " + credential.Token}}}
	}
	return requests
}

// BenchmarkStorm authenticates and binds 8,000 distinct tokens per operation.
func BenchmarkStorm(b *testing.B) {
	hub := openAuthenticator(b, Options{})
	requests := issueStormRequests(b, hub)
	for _, cache := range []string{"cold", "warm"} {
		b.Run(cache, func(b *testing.B) {
			for b.Loop() {
				if cache == "cold" {
					hub.tokens.Purge()
				}
				for _, request := range requests {
					principal, err := hub.Authenticate(request)
					if err != nil {
						b.Fatal(err)
					}
					_, cancel := hub.Bind(b.Context(), principal)
					cancel()
				}
			}
		})
	}
}

// BenchmarkIssue issues 8,000 credentials per operation.
func BenchmarkIssue(b *testing.B) {
	for b.Loop() {
		issueStormRequests(b, openAuthenticator(b, Options{}))
	}
}

func BenchmarkBasicAuthentication(b *testing.B) {
	hub := openAuthenticator(b, Options{})
	request := newRequest("192.0.2.1:1")
	request.SetBasicAuth("admin", adminPassword)
	for b.Loop() {
		if _, err := hub.Authenticate(request); err != nil {
			b.Fatal(err)
		}
	}
}

func BenchmarkPasswordHash(b *testing.B) {
	hub := openAuthenticator(b, Options{})
	for b.Loop() {
		_, err := hub.computePasswordHash(b.Context(), userPassword, hub.sessionSecret)
		require.NoError(b, err)
	}
}
