package config

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/spf13/pflag"
)

func loadConfig(t *testing.T, content string, environment map[string]string, arguments ...string) (Config, string, error) {
	t.Helper()
	directory := t.TempDir()
	path := filepath.Join(directory, "node.toml")
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	flags := pflag.NewFlagSet("test", pflag.ContinueOnError)
	AddFlags(flags)
	if err := flags.Parse(append(arguments, "--config", path)); err != nil {
		t.Fatal(err)
	}
	c, err := Load(flags, func(name string) string { return environment[name] })
	if err == nil {
		err = c.Validate()
	}
	return c, directory, err
}

func TestPrecedenceIsFileThenEnvironmentThenFlags(t *testing.T) {
	c, directory, err := loadConfig(t, "\ufeff"+`data = "state"
name = "file"
role = "depot"
listen = "127.0.0.1:1"
[admin]
password = "from-file"
[[link]]
database = "orders"
upstreams = ["https://a.example"]
channels = ["a"]
token = "from-file"
`, map[string]string{"COPPICE_NAME": "environment", "COPPICE_LISTEN": "127.0.0.1:2", "COPPICE_LINK_CHANNELS": "b, c",
		"COPPICE_ADMIN_PASSWORD": "environment", "COPPICE_LINK_TOKEN": "environment"},
		"--listen", "127.0.0.1:3", "--link-token-file", "token", "--admin-password-file", "password")
	if err != nil {
		t.Fatal(err)
	}
	expected := Default()
	expected.Data, expected.Name, expected.Role, expected.Listen = filepath.Join(directory, "state"), "environment", "depot", "127.0.0.1:3"
	expected.Admin.PasswordFile, expected.Path = "password", filepath.Join(directory, filepath.Base(c.Path))
	expected.Links = []Link{{Database: "orders", Upstreams: []string{"https://a.example"}, Channels: []string{"b", "c"}, TokenFile: "token"}}
	if !reflect.DeepEqual(c, expected) {
		t.Errorf("Load() = %+v, expected %+v", c, expected)
	}
}

func TestListFlagsAreTrimmed(t *testing.T) {
	c, _, err := loadConfig(t, "", nil, "--database", "orders", "--upstream", "https://a.example, https://b.example", "--channels", "a, b")
	expected := []Link{{Database: "orders", Upstreams: []string{"https://a.example", "https://b.example"}, Channels: []string{"a", "b"}}}
	if err != nil || !reflect.DeepEqual(c.Links, expected) {
		t.Errorf("links = %+v, %v, expected %+v", c.Links, err, expected)
	}
}

func TestErrorsNameTheKeyAndNoSecret(t *testing.T) {
	const link = "[[link]]\ndatabase = \"orders\"\n"
	for _, test := range []struct {
		content, expected string
		environment       map[string]string
	}{
		{content: "\nlisen = \"x\"", expected: "node.toml:2:1: lisen: unknown key"},
		{content: "[admin]\npasword = \"hunter2\"", expected: "admin.pasword: unknown key"},
		{content: "[admin]\npassword = \"hunter2", expected: "node.toml:2:"},
		{content: "[http]\nmax_connections = \"many\"", expected: "http.max_connections"},
		{content: link + `channels = "a"`, expected: "link.channels"},
		{content: link + `channels = []`, expected: "link[0].channels"},
		{content: link + `upstreams = ["admin:hunter2@hub"]`, expected: "link[0].upstreams[0]"},
		{content: "[[link]]\ndatabase = \"Orders\"", expected: "link[0].database"},
		{content: link + `revs_limit = 1000000`, expected: "link[0].revs_limit"},
		{content: link + "upstreams = ['https://a.example']\n" + `channels = ["a\n"]`, expected: "link[0].channels"},
		{content: link + link, expected: "link[1].database"},
		{content: "[storage]\nfingerprint_mib = -1", expected: "storage.fingerprint_mib"},
		{content: "[storage]\ncache_mib = 0", expected: "storage.cache_mib"},
		{content: link + "revs_limit = 0", expected: "link[0].revs_limit"},
		{content: link + "token = 'hunter2'\ntoken_file = 'a'", expected: "link[0].token_file"},
		{content: "[admin]\npassword = 'hunter2'\npassword_file = 'a'", expected: "admin.password_file"},
		{content: "[http]\ncors_origins = ['file://', 'capacitor://localhost', 'http://a:81/', 'app.example']", expected: `"app.example"`},
		{content: "[http]\ncors_origins = ['https://*.example']", expected: "http.cors_origins"},
		{content: "[http]\ncors_origins = ['https://a.example/app']", expected: "http.cors_origins"},
		{content: "[storage]\nfingerprint_mib = nan", expected: "storage.fingerprint_mib"},
		{content: "role = 'tablet'\n" + link + "token = 'hunter2'", expected: "link[0].upstreams"},
		{environment: map[string]string{"COPPICE_STORAGE_CACHE_MIB": "0"}, expected: "COPPICE_STORAGE_CACHE_MIB"},
		{environment: map[string]string{"COPPICE_ADMIN_PASSWORD": "hunter2", "COPPICE_ADMIN_PASSWORD_FILE": "a"}, expected: "COPPICE_ADMIN_PASSWORD_FILE"},
		{content: `role = "leader"`, expected: "role: "},
		{content: `listen = "5984"`, expected: "listen: "},
		{content: `listen = ":5984"`, expected: "TLS is required"},
		{content: `listen = "192.0.2.1:5984"`, expected: "TLS is required"},
		{content: "[tls]\ncertificate = \"a\"", expected: "tls.key"},
		{environment: map[string]string{"COPPICE_HTTP_MAX_CONNECTIONS": "x"}, expected: "COPPICE_HTTP_MAX_CONNECTIONS"},
		{environment: map[string]string{"COPPICE_LINK_UPSTREAMS": "https://a.example"}, expected: "link.database"},
	} {
		_, _, err := loadConfig(t, test.content, test.environment)
		if err == nil || !strings.Contains(err.Error(), test.expected) || strings.Contains(err.Error(), "hunter2") {
			t.Errorf("Load(%q, %v) error = %v, expected %q and no secret", test.content, test.environment, err, test.expected)
		}
	}
}

func TestProxyTerminationAllowsPlainHTTP(t *testing.T) {
	if _, _, err := loadConfig(t, `listen = ":5984"`, nil, "--tls-proxy-terminated"); err != nil {
		t.Error(err)
	}
}

func TestWriteFileRoundTrip(t *testing.T) {
	expected, actual := Default(), Default()
	expected.Data = t.TempDir()
	expected.Links = []Link{{Database: "orders", Peers: []string{"https://b.example"}, RevsLimit: 100}}
	path := filepath.Join(expected.Data, "node.toml")
	expected.Path = path
	if err := expected.WriteFile(path); err != nil {
		t.Fatal(err)
	}
	if err := actual.readFile(path); err != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("readFile() = %+v, %v, expected %+v", actual, err, expected)
	}
}

func TestPackagedExamplesAreValid(t *testing.T) {
	for _, role := range []string{"hub", "depot", "tablet"} {
		content, err := os.ReadFile(filepath.Join("..", "..", "packaging", role+".toml"))
		if err != nil {
			t.Fatal(err)
		}
		if c, _, err := loadConfig(t, string(content), nil); err != nil || c.Role != role {
			t.Errorf("%s.toml has role %q and error %v", role, c.Role, err)
		}
	}
}

func TestUnknownEnvironmentVariables(t *testing.T) {
	for name, expected := range map[string]string{
		"COPPICE_ADMIN_PASWORD": "COPPICE_ADMIN_PASSWORD", "COPPICE_LISTN": "COPPICE_LISTEN", "COPPICE_RLOE": "COPPICE_ROLE",
		"COPPICE_DATA_DIR": "COPPICE_DATA", "COPPICE_UPSTREAMS": "COPPICE_LINK_UPSTREAMS", "COPPICE_CA_FILE": "COPPICE_TLS_CA_FILE",
	} {
		_, err := CheckEnvironment([]string{name + "=hunter2"})
		if err == nil || !strings.HasPrefix(err.Error(), name) || !strings.Contains(err.Error(), " "+expected) || strings.Contains(err.Error(), "hunter2") {
			t.Errorf("%s: error = %v, expected both its name and %s, and no value", name, err, expected)
		}
	}
	unknownNames, err := CheckEnvironment([]string{"HOME=/", "COPPICE_URL=a", "COPPICE_LINK_TOKEN=a", "COPPICE_SERVICE_PORT=5984"})
	if err != nil || !reflect.DeepEqual(unknownNames, []string{"COPPICE_SERVICE_PORT"}) {
		t.Errorf("CheckEnvironment() = %v, %v, expected only COPPICE_SERVICE_PORT", unknownNames, err)
	}
}

func TestReadTokenFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "token")
	for content, expected := range map[string]string{"a.b": "a.b", "\ufeff\r\n a.b \r\n \r\n": "a.b", "name,token\nt,a.b\n": "", " \n": ""} {
		if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		if token, err := ReadTokenFile("token_file", path); token != expected || (err == nil) != (expected != "") {
			t.Errorf("ReadTokenFile(%q) = %q, %v, expected %q", content, token, err, expected)
		}
	}
}

func TestVariablesOfAKubernetesServiceAreNoError(t *testing.T) {
	environment := []string{"COPPICE_HTTP_SERVICE_HOST=a", "COPPICE_HTTP_PORT=tcp://a:5984", "COPPICE_HTTP_PORT_5984_TCP_ADDR=a"}
	if unknownNames, err := CheckEnvironment(environment); err != nil || len(unknownNames) != len(environment) {
		t.Errorf("CheckEnvironment() = %v, %v, expected every name and no error", unknownNames, err)
	}
	if _, err := CheckEnvironment([]string{"COPPICE_HTTP_PORT=5984"}); err == nil {
		t.Error("COPPICE_HTTP_PORT without a service: expected an error")
	}
}
