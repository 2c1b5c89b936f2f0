package httpapi

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/portmere/coppice/test/require"
)

// An interruptedRecorder calls interrupt during its first Write, as if that had blocked.
type interruptedRecorder struct {
	*httptest.ResponseRecorder
	interrupt func()
}

func (r *interruptedRecorder) Write(data []byte) (int, error) {
	if r.Body.Len() == 0 {
		r.interrupt()
	}
	return r.ResponseRecorder.Write(data)
}

type interruptingReader func()

func (r interruptingReader) Read([]byte) (int, error) {
	r()
	return 0, io.EOF
}

// serveDirectly reports whether the handler aborted the response.
func (s *testServer) serveDirectly(writer http.ResponseWriter, method, path string, body io.Reader) (isAborted bool) {
	request := httptest.NewRequest(method, path, body)
	request.Header.Set("Authorization", "Bearer "+s.token)
	request.Header.Set("Content-Type", "application/json")
	defer func() { isAborted = recover() != nil }()
	s.server.ServeHTTP(writer, request)
	return false
}

func TestRevocationEndsALongResponse(t *testing.T) {
	t.Parallel()
	s := startTestServer(t)
	order := `{"channels":["x"],"notes":"` + strings.Repeat("n", 4000) + `"}`
	s.expect(201, "POST", "/db/_bulk_docs", `{"docs":[`+strings.Repeat(order+",", 999)+order+`]}`)
	s.put("/db/video/content?rev="+s.put("/db/video", order), strings.Repeat("v", 4<<20))
	for _, request := range [][3]string{
		{"GET", "/db/_all_docs?include_docs=true", ""}, {"POST", "/db/_find", `{"selector":{},"limit":9999}`},
		{"GET", "/db/video/content", ""}, {"GET", "/db/video?attachments=true", ""},
	} {
		recorder := &interruptedRecorder{httptest.NewRecorder(), func() { require.NoError(t, s.authenticator.Revoke("crew", false)) }}
		isAborted := s.withChannels("crew", "x").serveDirectly(recorder, request[0], request[1], strings.NewReader(request[2]))
		if recorder.Code != 200 || recorder.Body.Len() > flushThresholdBytes {
			t.Errorf("%s: status %d and %d bytes (aborted: %t), expected 200 and no more than one buffer", request[1], recorder.Code, recorder.Body.Len(), isAborted)
		}
	}
}

func TestRevocationRefusesAnUnfinishedUpload(t *testing.T) {
	t.Parallel()
	s := startTestServer(t)
	for _, request := range [][3]string{{"POST", "/db/_bulk_docs", `{"docs":[{"_id":"a","channels":["x"]}]}`}, {"PUT", "/db/a", `{"channels":["x"]}`}} {
		revoke := interruptingReader(func() { require.NoError(t, s.authenticator.Revoke("crew", false)) })
		recorder := httptest.NewRecorder()
		s.withChannels("crew", "x").serveDirectly(recorder, request[0], request[1], io.MultiReader(strings.NewReader(request[2][:5]), revoke, strings.NewReader(request[2][5:])))
		expectEqual(t, "status of "+request[1], recorder.Code, 401)
	}
	s.expect(404, "GET", "/db/a", "")
}
