// Package config loads a node's settings. In increasing precedence they come
// from defaults, one TOML file, COPPICE_* environment variables and flags.
package config

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// Config holds every setting of a node. docs/configuration.md describes the keys.
type Config struct {
	Data          string        `toml:"data"`
	Listen        string        `toml:"listen"`
	Name          string        `toml:"name,omitempty"`
	Role          string        `toml:"role"`
	Region        string        `toml:"region,omitempty"`
	Admin         Admin         `toml:"admin"`
	TLS           TLS           `toml:"tls,omitempty"`
	HTTP          HTTP          `toml:"http"`
	Storage       Storage       `toml:"storage,omitempty"`
	ObjectStorage ObjectStorage `toml:"object_storage,omitempty"`
	Log           Log           `toml:"log"`
	Shards        Shards        `toml:"shards,omitempty"`
	Links         []Link        `toml:"link,omitempty"`

	// Path is the file that the settings were read from, or "".
	Path string `toml:"-"`
}

// Admin is the built-in administrator account.
type Admin struct {
	User         string `toml:"user"`
	Password     string `toml:"password,omitempty"`
	PasswordFile string `toml:"password_file,omitempty"`
}

// TLS configures the listener's certificate and the trust of outgoing connections.
type TLS struct {
	Certificate     string `toml:"certificate,omitempty"`
	Key             string `toml:"key,omitempty"`
	CAFile          string `toml:"ca_file,omitempty"`
	ProxyTerminated bool   `toml:"proxy_terminated,omitempty"`
}

// HTTP configures the HTTP server.
type HTTP struct {
	CORSOrigins    []string `toml:"cors_origins,omitempty"`
	MaxConnections int      `toml:"max_connections"`
}

// Storage overrides the role's storage profile.
type Storage struct {
	CacheMiB int `toml:"cache_mib,omitempty"`
	// FingerprintMiB is nil for the default. Zero keeps only the fingerprints of unsent edits. Servers ignore it.
	FingerprintMiB *float64 `toml:"fingerprint_mib,omitempty"`
}

// Log configures the structured log on standard error.
type Log struct {
	Level  string `toml:"level"`
	Format string `toml:"format"`
}

// Link says with whom one database syncs.
type Link struct {
	Database            string   `toml:"database"`
	Upstreams           []string `toml:"upstreams,omitempty"`
	FollowGroups        bool     `toml:"follow_groups,omitempty"`
	Peers               []string `toml:"peers,omitempty"`
	Channels            []string `toml:"channels,omitempty"`
	Token               string   `toml:"token,omitempty"`
	TokenFile           string   `toml:"token_file,omitempty"`
	Manual              bool     `toml:"manual,omitempty"`
	AuthSource          bool     `toml:"auth_source,omitempty"`
	RevsLimit           int      `toml:"revs_limit,omitempty"`
	OnDemand            bool     `toml:"on_demand,omitempty"`
	AttachmentBudgetMiB int      `toml:"attachment_budget_mib,omitempty"`
}

// Default returns the settings of a node that was given none.
func Default() Config {
	return Config{
		Data:   "coppice-data",
		Listen: "127.0.0.1:5984",
		Role:   "hub",
		Admin:  Admin{User: "admin"},
		HTTP:   HTTP{MaxConnections: 65536},
		Log:    Log{Level: "info", Format: "text"},
	}
}

// Error is a mistake in one setting. It never contains a secret.
type Error struct {
	Key    string
	Reason string
}

func (e *Error) Error() string { return e.Key + ": " + e.Reason }

func newError(key, format string, arguments ...any) error {
	return &Error{Key: key, Reason: fmt.Sprintf(format, arguments...)}
}

// GeneratedPasswordPath is where a node without a configured password stores the one it generates.
func (c *Config) GeneratedPasswordPath() string { return filepath.Join(c.Data, "admin-password") }

// ReadAdminPassword returns the configured password, or else the generated one.
// It returns "" if there is neither.
func (c *Config) ReadAdminPassword() (string, error) {
	if c.Admin.Password != "" {
		return c.Admin.Password, nil
	}
	path := c.Admin.PasswordFile
	if path == "" {
		path = c.GeneratedPasswordPath()
		if _, err := os.Stat(path); os.IsNotExist(err) {
			return "", nil
		}
	}
	return ReadSecretFile("admin.password_file", path)
}

// ReadToken returns the link's bearer credential, or "" if it has none.
func (l *Link) ReadToken() (string, error) {
	if l.Token != "" || l.TokenFile == "" {
		return l.Token, nil
	}
	return ReadTokenFile("link.token_file", l.TokenFile)
}

// ReadTokenFile returns the one token in path, without the white space around it. Errors name key.
func ReadTokenFile(key, path string) (string, error) {
	content, err := ReadTextFile(path)
	// The error would quote a token that was given in place of its file. Each starts with {" in base64.
	if err != nil && strings.HasPrefix(filepath.Base(path), "eyJ") {
		return "", newError(key, "the value looks like a token, expected the name of a readable file")
	} else if err != nil {
		return "", newError(key, "%v", err)
	}
	words := strings.Fields(string(content))
	if len(words) != 1 {
		return "", newError(key, "file %s has %d words, expected one token", path, len(words))
	}
	return words[0], nil
}

// ParseSecret returns the only line of content that is not blank, or "" if there is none.
func ParseSecret(content []byte) (string, error) {
	lines := strings.FieldsFunc(string(content), func(r rune) bool { return r == '\r' || r == '\n' })
	lines = slices.DeleteFunc(lines, func(line string) bool { return strings.TrimSpace(line) == "" })
	if len(lines) > 1 {
		return "", fmt.Errorf("has %d lines, expected only the secret", len(lines))
	}
	return strings.Join(lines, ""), nil
}

// ReadSecretFile applies ParseSecret to the file at path. Errors name key.
func ReadSecretFile(key, path string) (string, error) {
	content, err := ReadTextFile(path)
	if err != nil {
		return "", newError(key, "%v", err)
	}
	secret, err := ParseSecret(content)
	if err != nil {
		return "", newError(key, "file %s %v", path, err)
	}
	if secret == "" {
		return "", newError(key, "file %s is empty", path)
	}
	return secret, nil
}
