package security_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/portmere/coppice/internal/cluster"
	"github.com/portmere/coppice/internal/config"
	"github.com/portmere/coppice/test/require"
)

// startBucket returns the section for an S3 server in memory.
func startBucket(t *testing.T) config.ObjectStorage {
	var objects sync.Map
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		name := strings.TrimPrefix(r.URL.Path, "/photos/")
		w.Header().Set("ETag", `"0"`)
		switch content, exists := objects.Load(name); {
		case r.Method == http.MethodPut:
			if body, err := io.ReadAll(r.Body); err == nil {
				objects.Store(name, body)
			}
		case r.Method == http.MethodDelete:
			objects.Delete(name)
			w.WriteHeader(http.StatusNoContent)
		case r.URL.Query().Has("list-type"):
			fmt.Fprint(w, "<ListBucketResult><IsTruncated>false</IsTruncated>")
			for key := range objects.Range {
				if strings.HasPrefix(key.(string), r.URL.Query().Get("prefix")) {
					fmt.Fprintf(w, "<Contents><Key>%s</Key></Contents>", key)
				}
			}
			fmt.Fprint(w, "</ListBucketResult>")
		case exists:
			http.ServeContent(w, r, "", time.Unix(1, 0), bytes.NewReader(content.([]byte)))
		default:
			http.Error(w, "<Error><Code>NoSuchKey</Code></Error>", http.StatusNotFound)
		}
	}))
	t.Cleanup(server.Close)
	return config.ObjectStorage{Endpoint: server.URL, Bucket: "photos", AccessKey: "test", SecretKey: "test"}
}

func TestConversionAcceptsAHubWithABucket(t *testing.T) {
	t.Parallel()
	bucket := startBucket(t)
	f := startSecuredFleet(t)
	f.hub1.Config.ObjectStorage = bucket
	require.NoError(t, f.hub1.Config.WriteFile(filepath.Join(f.directory, f.hub1.Name, "coppice.toml")))
	require.NoError(t, f.hub1.Restart(t.Context()))
	f.waitForLeaves(f.hub2, "before", f.putPhoto(f.hub1, "before", "", "pixels of before", "crew-1"))
	hubs := f.beginConversion()
	f.restartAsGateway(f.hub1)
	if f.hub1.Config.ObjectStorage.Endpoint != bucket.Endpoint {
		t.Fatalf("the gateway has the bucket %+v, expected %+v", f.hub1.Config.ObjectStorage, bucket)
	}
	f.restartAsGateway(f.hub2)
	f.putPhoto(f.hub1, "after", "", "pixels of after", "crew-1")
	for _, n := range []*cluster.Node{hubs[0], hubs[1], f.hub1} {
		for _, id := range []string{"before", "after"} {
			require.WaitUntil(t, n.Name+" serves the photo of "+id, func() bool {
				response, err := n.Client().Do(t.Context(), http.MethodGet, "/orders/"+id+"/photo", "", nil)
				if err != nil {
					return false
				}
				defer response.Body.Close()
				content, _ := io.ReadAll(response.Body)
				return string(content) == "pixels of "+id
			})
		}
	}
}
