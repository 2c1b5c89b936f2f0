package e2e

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"testing"

	"github.com/portmere/coppice/internal/client"
	"github.com/portmere/coppice/test/clustertest"
	"github.com/portmere/coppice/test/require"
)

func TestMetricsCredentialReadsEveryMetricOfTheAlertRules(t *testing.T) {
	t.Parallel()
	nodes := startGroupedFleet(t)
	hub := nodes["hub-1"]
	token := runOnNode(t, hub, 0, "credential", "issue", "prometheus", "--role", "metrics")
	tlsConfig, err := hub.Config.TLS.LoadClientConfig()
	require.NoError(t, err)
	fetchText := func(name, path string) (string, error) {
		c, err := client.New(client.Options{URL: nodes[name].URL(), TLS: tlsConfig, User: "prometheus", Password: token})
		require.NoError(t, err)
		response, err := c.Do(t.Context(), http.MethodGet, path, "", nil)
		if err != nil {
			return "", err
		}
		defer response.Body.Close()
		text, err := io.ReadAll(response.Body)
		return string(text), err
	}
	metrics, err := fetchText("hub-1", "/metrics")
	require.NoError(t, err)
	rules, err := os.ReadFile("../../packaging/prometheus-alerts.yml")
	require.NoError(t, err)
	for _, name := range regexp.MustCompile(`coppice_\w+`).FindAllString(string(rules), -1) {
		require.NoError(t, requireText(metrics, `(?m)^`+name+`[ {]`))
	}
	_, err = fetchText("depot-1", "/metrics")
	require.NoError(t, err)
	if _, err = fetchText("hub-1", "/_all_dbs"); err == nil {
		t.Error("the metrics credential has listed the databases")
	}
	runOnNode(t, hub, 0, "credential", "revoke", "prometheus")
	clustertest.WaitUntil(t, func() error {
		_, err := fetchText("depot-1", "/metrics")
		return requireText(fmt.Sprint(err), "revoked")
	})
}
