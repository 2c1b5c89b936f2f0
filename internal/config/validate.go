package config

import (
	"fmt"
	"math"
	"net"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/remote"
	"github.com/portmere/coppice/internal/store"
)

// maxMiB keeps the conversion of a size to bytes from overflowing.
const maxMiB = 1 << 24

// Validate returns an *Error for the first setting that a node cannot run with.
func (c *Config) Validate() error {
	for _, choice := range []struct {
		key, value string
		allowed    []string
	}{
		{"role", c.GetNodeRole(), []string{"hub", "depot", "tablet"}},
		{"log.level", c.Log.Level, []string{"debug", "info", "warn", "error"}},
		{"log.format", c.Log.Format, []string{"text", "json"}},
	} {
		if !slices.Contains(choice.allowed, choice.value) {
			return newError(choice.key, "%q is not one of %s", choice.value, strings.Join(choice.allowed, ", "))
		}
	}
	switch {
	case c.Data == "":
		return newError("data", "must not be empty")
	case c.Admin.User == "" || strings.Contains(c.Admin.User, ":"):
		return newError("admin.user", "must be non-empty and contain no colon")
	case c.HTTP.MaxConnections < 1:
		return newError("http.max_connections", "%d is not positive", c.HTTP.MaxConnections)
	case c.Storage.CacheMiB < 0 || c.Storage.CacheMiB > maxMiB:
		return newError("storage.cache_mib", "%d is not between 1 and %d", c.Storage.CacheMiB, maxMiB)
	case c.Storage.FingerprintMiB != nil && (math.IsNaN(*c.Storage.FingerprintMiB) || *c.Storage.FingerprintMiB < 0 || *c.Storage.FingerprintMiB > maxMiB):
		return newError("storage.fingerprint_mib", "%g is not between 0 and %d", *c.Storage.FingerprintMiB, maxMiB)
	case c.TLS.Certificate != "" && c.TLS.Key == "":
		return newError("tls.key", "required with tls.certificate")
	case c.TLS.Certificate == "" && c.TLS.Key != "":
		return newError("tls.certificate", "required with tls.key")
	}
	if err := c.validateListen(); err != nil {
		return err
	}
	if err := c.ValidateObjectStorage(); err != nil {
		return err
	}
	if err := c.validateShards(); err != nil {
		return err
	}
	for _, origin := range c.HTTP.CORSOrigins {
		if !isOrigin(origin) {
			return newError("http.cors_origins", "%q is not * or an origin as a browser sends it: scheme://host[:port] without a wildcard, path or default port", origin)
		}
	}
	links := c.ExpandLinks()
	for index, link := range links {
		key := fmt.Sprintf("link[%d]", index)
		if slices.ContainsFunc(links[:index], func(other Link) bool { return other.Database == link.Database }) {
			return newError(key+".database", "%q has more than one link", link.Database)
		}
		if err := link.validate(key); err != nil {
			return err
		}
		if link.OnDemand && c.Role == "hub" {
			return newError(key+".on_demand", "a hub holds every attachment; set role to depot or tablet")
		}
		// The only hub of a fleet has a token for its future peers.
		if c.Role != "hub" && len(link.Upstreams)+len(link.Peers) == 0 && (link.Token+link.TokenFile != "" || link.Manual) {
			return newError(key+".upstreams", "required with token, token_file or manual, because a stored link is only replaced whole")
		}
	}
	return nil
}

func isOrigin(text string) bool {
	if text == "*" || text == "null" || text == "file://" {
		return true
	}
	origin, err := url.Parse(text)
	return err == nil && origin.Host != "" && strings.EqualFold(origin.Scheme+"://"+origin.Host, strings.TrimSuffix(text, "/")) &&
		!strings.Contains(text, "*") && !slices.Contains([]string{"http:80", "https:443"}, origin.Scheme+":"+origin.Port())
}

func (c *Config) validateListen() error {
	host, port, err := net.SplitHostPort(c.Listen)
	if err == nil {
		_, err = strconv.ParseUint(port, 10, 16)
	}
	if err != nil {
		return newError("listen", "%q is not host:port with a port from 0 to 65535", c.Listen)
	}
	if !remote.IsLoopbackHost(host) && c.TLS.Certificate == "" && !c.TLS.ProxyTerminated {
		return newError("listen", "%q is not a loopback address, so TLS is required: set tls.certificate and tls.key, "+
			"or tls.proxy_terminated if a proxy terminates TLS", c.Listen)
	}
	return nil
}

func (l *Link) validate(key string) error {
	switch {
	case l.Database == "":
		return newError(key+".database", "required")
	case l.RevsLimit < 0 || l.RevsLimit > store.MaxRevsLimit:
		return newError(key+".revs_limit", "%d is not between 1 and %d", l.RevsLimit, store.MaxRevsLimit)
	case l.AttachmentBudgetMiB < 0 || l.AttachmentBudgetMiB > maxMiB:
		return newError(key+".attachment_budget_mib", "%d is not between 1 and %d", l.AttachmentBudgetMiB, maxMiB)
	case l.AttachmentBudgetMiB > 0 && !l.OnDemand:
		return newError(key+".on_demand", "required with attachment_budget_mib")
	case l.OnDemand && (len(l.Upstreams) == 0 || len(l.Peers) > 0):
		return newError(key+".on_demand", "needs upstreams and no peers")
	case l.Channels != nil && len(l.Channels) == 0:
		return newError(key+".channels", "must not be empty; omit the key to hold all documents")
	case l.Channels != nil && len(l.Upstreams) == 0:
		return newError(key+".upstreams", "required with channels")
	case l.Channels != nil && len(l.Peers) > 0:
		return newError(key+".channels", "not allowed with peers: a hub holds all documents")
	}
	if err := store.ValidateUserDatabaseName(l.Database); err != nil {
		return newError(key+".database", "%v", err)
	}
	for _, channel := range l.Channels {
		if err := document.ValidateChannel(channel); err != nil {
			return newError(key+".channels", "%v", err)
		}
	}
	if err := validateURLs(key+".upstreams", l.Upstreams); err != nil {
		return err
	}
	return validateURLs(key+".peers", l.Peers)
}

// validateURLs does not quote the values, because they may hold passwords.
func validateURLs(key string, values []string) error {
	for index, value := range values {
		if _, err := remote.ParseURL(value); err != nil {
			return newError(fmt.Sprintf("%s[%d]", key, index), "expected a server URL such as https://hub-1.example.com:5984")
		}
	}
	return nil
}
