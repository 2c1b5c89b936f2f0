package httpapi

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
)

func TestReplicationAppliesTheGrantsOfTheOwnURL(t *testing.T) {
	t.Parallel()
	s, other := startTestServer(t), startTestServer(t)
	s.put("/db/granted", `{"channels":["x"]}`)
	s.put("/db/foreign", `{"channels":["y"]}`)
	ownURL := strings.Replace(s.url, "://", "://crew:"+s.withChannels("crew", "x").token+"@", 1) + "/db"
	replicate := func(source, target, members string) testResponse {
		return s.send("POST", "/_replicate", fmt.Sprintf(`{"source":%q,"target":%q%s}`, source, target, members))
	}

	replicate(ownURL, "created", `,"create_target":true`).check("ok", "true")
	s.get("/created/_all_docs").check("rows.*.id", "granted")
	replicate(ownURL, other.getAdminURL()+"/db", "").check("ok", "true")
	other.get("/db/_all_docs").check("rows.*.id", "granted")

	other.put("/db/intruder", `{"channels":["y"]}`)
	replicate(other.getAdminURL()+"/db", ownURL, "")
	s.expect(http.StatusNotFound, "GET", "/db/intruder", "")
	expectEqual(t, "status for one database on both sides", replicate(ownURL, s.getAdminURL()+"/db", "").status, http.StatusBadRequest)
}

func TestReplicationErrorOmitsThePasswordOfAMalformedURL(t *testing.T) {
	t.Parallel()
	s := startTestServer(t)
	for _, prefix := range []string{"", "//", "https:/"} {
		for _, format := range []string{`{"source":%q,"target":"db"}`, `{"source":"db","target":%q,"create_target":true,"continuous":true}`} {
			response := s.expect(http.StatusBadRequest, "POST", "/_replicate", fmt.Sprintf(format, prefix+"user:secret@127.0.0.1:1/db"))
			expectEqual(t, "password in "+response.body, strings.Contains(response.body, "secret"), false)
		}
	}
}
