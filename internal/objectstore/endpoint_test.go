package objectstore

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/portmere/coppice/test/require"
)

// hostRecorder answers every request with an empty listing, and opens no connection.
type hostRecorder struct{ host string }

func (r *hostRecorder) RoundTrip(request *http.Request) (*http.Response, error) {
	r.host = request.URL.Host
	return &http.Response{StatusCode: http.StatusOK, Request: request, Body: io.NopCloser(strings.NewReader("<ListBucketResult></ListBucketResult>"))}, nil
}

func TestAmazonEndpointSelectsTheHostOfItsRegion(t *testing.T) {
	for _, test := range []struct{ host, region, expectedHost string }{
		{"s3.amazonaws.com", "", "s3.us-east-1.amazonaws.com"},
		{"s3.amazonaws.com", "eu-west-1", "s3.eu-west-1.amazonaws.com"},
		{"s3.eu-west-1.amazonaws.com", "", "s3.eu-west-1.amazonaws.com"},
		{"s3.dualstack.eu-west-1.amazonaws.com", "", "s3.dualstack.eu-west-1.amazonaws.com"},
	} {
		var recorder hostRecorder
		c, err := newClient(Options{Endpoint: "https://" + test.host, Region: test.region, Bucket: "photos", AccessKey: "access", SecretKey: "secret"}, &recorder)
		require.NoError(t, err)
		if _, err := c.ListObjects(t.Context(), "holds/"); err != nil || recorder.host != test.expectedHost {
			t.Errorf("%+v: the request went to %q, with error %v", test, recorder.host, err)
		}
	}
}
