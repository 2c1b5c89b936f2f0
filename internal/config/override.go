package config

import (
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/pflag"
)

// setting is a key that an environment variable and a flag can override.
type setting struct {
	key   string
	flag  string // "" for a secret: command lines are visible to other users
	value any    // *string, *int (positive), **float64, *bool or *[]string
	usage string
}

func (c *Config) listSettings() []setting {
	return []setting{
		{"data", "data", &c.Data, "data `directory`"},
		{"listen", "listen", &c.Listen, "`host:port` to listen on; port 0 selects a free port"},
		{"name", "name", &c.Name, "node name shown to its upstreams"},
		{"role", "role", &c.Role, "hub, depot or tablet; a data directory keeps the role in which it was last served"},
		{"admin.user", "admin-user", &c.Admin.User, "administrator's user name"},
		{"admin.password_file", "admin-password-file", &c.Admin.PasswordFile, "`file` that holds the administrator's password"},
		{"admin.password", "", &c.Admin.Password, ""},
		{"tls.certificate", "tls-certificate", &c.TLS.Certificate, "PEM `file` with the server's certificate chain"},
		{"tls.key", "tls-key", &c.TLS.Key, "PEM `file` with the server's private key"},
		{"tls.ca_file", "ca-file", &c.TLS.CAFile, "PEM `file` with the certificate authorities to trust (default: the system's)"},
		{"tls.proxy_terminated", "tls-proxy-terminated", &c.TLS.ProxyTerminated, "allow plain HTTP off loopback because a proxy terminates TLS"},
		{"http.cors_origins", "cors-origins", &c.HTTP.CORSOrigins, "browser origins allowed by CORS"},
		{"http.max_connections", "max-connections", &c.HTTP.MaxConnections, "limit on open client connections"},
		{"storage.cache_mib", "cache-mib", &c.Storage.CacheMiB, "block cache size in MiB (default: by role)"},
		{"storage.fingerprint_mib", "fingerprint-mib", &c.Storage.FingerprintMiB, "a tablet's disk budget per database for fingerprints of pruned revisions, in MiB (default: 0.25)"},
		{"object_storage.endpoint", "object-endpoint", &c.ObjectStorage.Endpoint, "`URL` of an S3-compatible server for a hub's attachments (default: the data directory)"},
		{"object_storage.bucket", "object-bucket", &c.ObjectStorage.Bucket, "bucket for attachments"},
		{"object_storage.prefix", "object-prefix", &c.ObjectStorage.Prefix, "prefix of all object names"},
		{"object_storage.region", "object-region", &c.ObjectStorage.Region, "the bucket's region (default: from the endpoint, or us-east-1)"},
		{"object_storage.access_key", "object-access-key", &c.ObjectStorage.AccessKey, "access key id"},
		{"object_storage.secret_key_file", "object-secret-key-file", &c.ObjectStorage.SecretKeyFile, "`file` that holds the secret key"},
		{"object_storage.secret_key", "", &c.ObjectStorage.SecretKey, ""},
		{"object_storage.retention_days", "object-retention-days", &c.ObjectStorage.RetentionDays, "days for which an unused object stays, and so the age of the oldest restorable disk snapshot (default: 7)"},
		{"object_storage.ca_file", "object-ca-file", &c.ObjectStorage.CAFile, "PEM `file` with the endpoint's certificate authorities (default: the system's)"},
		{"log.level", "log-level", &c.Log.Level, "debug, info, warn or error"},
		{"log.format", "log-format", &c.Log.Format, "text or json"},
	}
}

func (l *Link) listSettings() []setting {
	return []setting{
		{"link.database", "database", &l.Database, "database that the sync flags apply to"},
		{"link.upstreams", "upstream", &l.Upstreams, "server URLs to sync with, in failover order"},
		{"link.follow_groups", "follow-groups", &l.FollowGroups, "prefer the upstreams that the credential's groups assign"},
		{"link.peers", "peer", &l.Peers, "URLs of the other hubs"},
		{"link.channels", "channels", &l.Channels, "channels to hold (default: all documents)"},
		{"link.token_file", "link-token-file", &l.TokenFile, "`file` that holds the credential presented to upstreams and peers"},
		{"link.token", "", &l.Token, ""},
		{"link.manual", "manual", &l.Manual, "sync only on request"},
		{"link.auth_source", "auth-source", &l.AuthSource, "get keys, users and revocations from this link's servers"},
		{"link.on_demand", "on-demand", &l.OnDemand, "download an attachment only when it is opened or pinned"},
		{"link.attachment_budget_mib", "attachment-budget-mib", &l.AttachmentBudgetMiB, "size beyond which --on-demand evicts attachments, in MiB (default: by role)"},
		{"link.revs_limit", "revs-limit", &l.RevsLimit, "revision ids kept per leaf (default: the database's setting)"},
	}
}

// AddFlags declares --config and the flags of the given keys, or of every key if none is given. A section stands for its keys.
func AddFlags(flags *pflag.FlagSet, keys ...string) {
	flags.StringP("config", "c", "", "TOML configuration `file`")
	defaults := Default()
	for _, s := range append(defaults.listSettings(), new(Link).listSettings()...) {
		section, _, _ := strings.Cut(s.key, ".")
		if s.flag == "" || len(keys) > 0 && !slices.Contains(keys, s.key) && !slices.Contains(keys, section) {
			continue
		}
		switch value := s.value.(type) {
		case *string:
			flags.String(s.flag, *value, s.usage)
		case *int:
			flags.Int(s.flag, *value, s.usage)
		case **float64:
			flags.Float64(s.flag, 0, s.usage)
		case *bool:
			flags.Bool(s.flag, *value, s.usage)
		case *[]string:
			flags.StringSlice(s.flag, *value, s.usage)
		}
		_ = flags.SetAnnotation(s.flag, keyAnnotation, []string{s.key}) // fails only for an undeclared flag
	}
}

// keyAnnotation distinguishes a setting's flag from a command's own flag of the same name.
const keyAnnotation = "coppice-config-key"

// Load merges the defaults, the file named by --config or COPPICE_CONFIG, the
// environment and flags, which AddFlags declared. It does not validate the result.
func Load(flags *pflag.FlagSet, getenv func(string) string) (Config, error) {
	return LoadOver(Default(), flags, getenv)
}

// LoadOver is Load with c as the defaults.
func LoadOver(c Config, flags *pflag.FlagSet, getenv func(string) string) (Config, error) {
	path := getenv("COPPICE_CONFIG")
	if flags.Changed("config") {
		path = flags.Lookup("config").Value.String()
	}
	if path != "" {
		if err := c.readFile(path); err != nil {
			return c, err
		}
	}
	source := overrideSource{flags, getenv}
	if _, err := source.apply(c.listSettings()); err != nil {
		return c, err
	}
	return c, c.overrideLink(source)
}

// overrideLink applies link overrides to the link of the named database, which it
// adds if necessary, or to the only link if no database is named.
func (c *Config) overrideLink(source overrideSource) error {
	var overrides Link
	applied, err := source.apply(overrides.listSettings())
	if err != nil || len(applied) == 0 {
		return err
	}
	index := slices.IndexFunc(c.Links, func(link Link) bool { return link.Database == overrides.Database })
	switch {
	case overrides.Database == "" && len(c.Links) == 1:
		index = 0
	case overrides.Database == "":
		return newError("link.database", "name the database that the sync settings apply to (--database)")
	case index < 0:
		index = len(c.Links)
		c.Links = append(c.Links, Link{})
	}
	_, err = source.apply(c.Links[index].listSettings())
	return err
}

type overrideSource struct {
	flags  *pflag.FlagSet
	getenv func(string) string
}

// apply returns the variable or flag that overrode each key. A key that ends in _file precedes that of its secret.
func (o overrideSource) apply(settings []setting) (map[string]string, error) {
	applied := map[string]string{}
	for _, s := range settings {
		origin := formatVariable(s.key)
		text := o.getenv(origin)
		if fileOrigin := applied[s.key+"_file"]; fileOrigin != "" {
			if text != "" && strings.HasPrefix(fileOrigin, variablePrefix) {
				return nil, newError(s.key, "both %s and %s are set", origin, fileOrigin)
			}
			*s.value.(*string) = ""
			continue
		}
		if flag := o.flags.Lookup(s.flag); flag != nil && flag.Changed && flag.Annotations[keyAnnotation] != nil {
			origin, text = "--"+s.flag, flag.Value.String()
			if list, ok := flag.Value.(pflag.SliceValue); ok {
				*s.value.(*[]string), applied[s.key] = TrimItems(list.GetSlice()), origin
				continue
			}
		} else if text == "" {
			continue
		}
		if expected := s.parseValue(text); expected != "" {
			return nil, newError(s.key, "%s is %q, expected %s", origin, text, expected)
		}
		applied[s.key] = origin
	}
	return applied, nil
}

// parseValue stores text in the setting. On failure it returns what was expected.
func (s setting) parseValue(text string) (expected string) {
	var err error
	switch value := s.value.(type) {
	case *string:
		*value = text
	case *int:
		if *value, err = strconv.Atoi(text); err != nil || *value < 1 {
			return "a positive integer"
		}
	case **float64:
		*value = new(float64)
		if **value, err = strconv.ParseFloat(text, 64); err != nil {
			return "a number"
		}
	case *bool:
		if *value, err = strconv.ParseBool(text); err != nil {
			return "true or false"
		}
	case *[]string:
		*value = TrimItems(strings.Split(text, ","))
	}
	return ""
}

// TrimItems returns a non-nil copy of items without the white space around each.
func TrimItems(items []string) []string {
	trimmed := make([]string, len(items))
	for index, item := range items {
		trimmed[index] = strings.TrimSpace(item)
	}
	return trimmed
}
