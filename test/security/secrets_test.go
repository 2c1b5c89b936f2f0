package security_test

import (
	"encoding/base64"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/internal/client"
	"github.com/portmere/coppice/internal/cluster"
	"github.com/portmere/coppice/internal/remote"
	"github.com/portmere/coppice/test/clustertest"
	"github.com/portmere/coppice/test/require"
)

// readResponse returns the body of a response, or the text of its error.
func readResponse(t *testing.T, c *client.Client, method, path, body string) string {
	t.Helper()
	reply, err := c.Do(t.Context(), method, path, "application/json", strings.NewReader(body))
	if err != nil {
		return err.Error()
	}
	defer reply.Body.Close()
	content, err := io.ReadAll(reply.Body)
	require.NoError(t, err)
	return string(content)
}

func TestSecretsNeverAppearInOutput(t *testing.T) {
	t.Parallel()
	const wrongPassword, userPassword = "mistyped-s3cret", "user-s3cret-password"
	f := startSecuredFleet(t)
	stopped := f.addNode("stopped", "hub") // reserves an address at which nothing listens
	admin, token := f.hub1.Client(), f.readToken(f.tablet1)
	secrets := []string{wrongPassword, userPassword, f.cluster.AdminPassword()}
	for _, password := range secrets {
		secrets = append(secrets, strings.TrimRight(base64.StdEncoding.EncodeToString([]byte("admin:"+password)), "="))
	}
	for _, n := range []*cluster.Node{f.hub1, f.hub2, f.depot, f.tablet1} {
		secrets = append(secrets, strings.Split(f.readToken(n), ".")[2])
	}

	outputs := map[string]string{}
	record := func(c *client.Client, method, path, body string) {
		outputs[fmt.Sprintf("response %d, to %s %s", len(outputs), method, path)] = readResponse(t, c, method, path, body)
	}
	withPassword := func(n *cluster.Node, password string) string {
		return strings.Replace(n.URL(), "://", "://admin:"+password+"@", 1)
	}
	for _, serverURL := range []string{
		f.hub2.AdminURL(), withPassword(f.hub2, token), withPassword(f.hub2, wrongPassword), withPassword(stopped, wrongPassword),
		withPassword(f.hub2, wrongPassword+"%zz"), withPassword(f.hub2, wrongPassword+" "), "x" + withPassword(f.hub2, wrongPassword),
	} {
		for _, options := range []string{``, `,"continuous":true`, `,"continuous":true,"doc_ids":["a"]`, `,"cancel":true`} {
			record(admin, "POST", "/_replicate", `{"source":"`+serverURL+`/orders","target":"copy","create_target":true`+options+`}`)
		}
		record(admin, "PUT", "/linked/_link", `{"manual":true,"upstreams":["`+serverURL+`"]}`)
		record(admin, "POST", "/linked/_sync", "")
		record(admin, "GET", "/linked/_link", "")
		record(admin, "GET", "/linked/_sync_status", "")
		record(admin, "DELETE", "/linked/_link", "")
	}
	record(admin, "POST", "/_replicate", `{"source":{"url":"`+f.hub2.URL()+`/orders","headers":{"Authorization":"Bearer `+token+`"}},"target":"copy","continuous":true}`)
	record(admin, "POST", "/_replicate", `{"source":{"url":"`+f.hub2.URL()+`/orders","headers":{"Authorization":"`+wrongPassword+`\n"}},"target":"copy"}`)
	record(admin, "PUT", "/_users/ann", `{"password":"`+userPassword+`"}`)
	record(admin, "PUT", "/_users/ann", `{"password":["`+userPassword+`"]}`)
	record(admin, "POST", "/_session", `{"name":"`+userPassword+`","password":"ann"}`)
	record(admin, "POST", "/_session", `{"name":"ann","password":`+userPassword+`}`)
	record(f.newClient(f.hub1, client.Options{User: "admin", Password: wrongPassword}), "GET", "/orders", "")
	record(f.newClient(f.hub1, client.Options{Token: token + "x"}), "GET", "/orders", "")
	if tasks := readResponse(t, admin, "GET", "/_active_tasks", ""); !strings.Contains(tasks, f.hub2.Config.Listen) {
		t.Errorf("_active_tasks = %s, expected the replications from hub-2", tasks)
	}
	for _, n := range []*cluster.Node{f.hub1, f.hub2, f.depot, f.tablet1} {
		for _, path := range []string{
			"/_active_tasks", "/metrics", "/_status", "/orders/_link", "/orders/_sync_status", "/orders/_devices",
			"/_credentials", "/_keys", "/_users", "/_debug/pprof/cmdline",
		} {
			record(n.Client(), "GET", path, "")
		}
		content, err := os.ReadFile(n.LogPath())
		require.NoError(t, err)
		outputs["log of "+n.Name] = string(content)
	}

	var keys struct {
		SigningSeeds []string `json:"signing_seeds"`
	}
	content, err := os.ReadFile(filepath.Join(f.hub1.Config.Data, auth.SecretsFileName))
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(content, &keys))
	if len(keys.SigningSeeds) == 0 {
		t.Error("the hub's secrets file has no signing key")
	}
	identity, err := os.ReadFile(filepath.Join(f.hub1.Config.Data, auth.IdentityFileName))
	require.NoError(t, err)
	secrets = append(secrets, strings.Split(string(identity), "\n")[1])
	for name, output := range outputs {
		for _, secret := range append(secrets, keys.SigningSeeds...) {
			if index := strings.Index(output, secret); index >= 0 {
				t.Errorf("%s contains a secret: %s", name, output[max(0, index-200):index+len(secret)])
			}
		}
	}
}

func TestFilesArePrivate(t *testing.T) {
	if runtime.GOOS == "windows" {
		t.Skip("Windows has no permission bits")
	}
	t.Parallel()
	f := startSecuredFleet(t)
	revision := f.putDocument(f.hub1, "order-1", "", "open", "crew-1")
	var result client.WriteResult
	require.NoError(t, f.hub1.Client().DoJSON(t.Context(), http.MethodPut, "/orders/order-1/photo?rev="+revision, []byte("photo"), &result))
	f.waitForLeaves(f.tablet1, "order-1", result.Revision)
	f.runOn(f.hub1, "", "credential", "issue", "hub-3", "--role", "hub", "--output", filepath.Join(f.directory, "hub-3.token"))
	f.killNodes()
	require.NoError(t, filepath.Walk(f.directory, func(path string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().Perm()&0o077 != 0 {
			t.Errorf("%s has mode %s", path, info.Mode())
		}
		return err
	}))
}

func TestFirstStartGeneratesAPrivateAdminPassword(t *testing.T) {
	t.Parallel()
	n, err := clustertest.New(t).AddNode("hub", "hub")
	require.NoError(t, err)
	n.Config.Admin.Password = ""
	require.NoError(t, n.Start(t.Context()))
	password, err := n.Config.ReadAdminPassword()
	require.NoError(t, err)
	info, err := os.Stat(n.Config.GeneratedPasswordPath())
	require.NoError(t, err)
	if len(password) < 20 || runtime.GOOS != "windows" && info.Mode().Perm() != 0o600 {
		t.Errorf("the password has %d characters and mode %s, expected at least 20 and 0600", len(password), info.Mode())
	}
	if status := remote.GetStatusCode(n.Client().CreateDatabase(t.Context(), databaseName)); status != http.StatusUnauthorized {
		t.Errorf("a request without the password: status = %d, expected 401", status)
	}
	require.NoError(t, n.Restart(t.Context()))
	admin, err := client.New(client.Options{URL: n.URL(), User: "admin", Password: password})
	require.NoError(t, err)
	require.NoError(t, admin.CreateDatabase(t.Context(), databaseName))
	if strings.Contains(n.ReadLogTail(), password) {
		t.Error("the log contains the generated password")
	}
}
