// Package server runs one node behind its HTTP API.
package server

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/url"
	"os"
	"os/signal"
	"strconv"
	"sync"
	"syscall"
	"time"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/internal/config"
	"github.com/portmere/coppice/internal/httpapi"
	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/notify"
	"github.com/portmere/coppice/internal/privatefile"
	"github.com/portmere/coppice/internal/replicate"
	"github.com/portmere/coppice/internal/replicate/scheduler"
	"github.com/portmere/coppice/internal/server/address"
	"github.com/portmere/coppice/internal/store"
)

const publishRetryDelay = time.Second

// Run validates settings and serves until ctx ends. It logs to logOutput, and reloads the TLS files on SIGHUP.
// Each of tasks runs beside the open node, and must return when its context ends.
func Run(ctx context.Context, settings config.Config, version string, logOutput io.Writer, tasks ...func(context.Context, *node.Node)) (err error) {
	if err := settings.Validate(); err != nil {
		return err
	}
	logger := NewLogger(settings.Log, logOutput)
	// A signal that arrives while the store opens must not end the process.
	reloadSignals := make(chan os.Signal, 1)
	signal.Notify(reloadSignals, syscall.SIGHUP)
	defer signal.Stop(reloadSignals)
	metrics := httpapi.NewMetrics()
	certificates := &certificates{settings: settings.TLS, metrics: metrics}
	clientConfig, err := certificates.loadFiles()
	if err != nil {
		return err
	}
	options := httpOptions{logger: logger, tlsConfig: certificates.buildListenerConfig()}
	if options.maxConnections, err = limitConnections(settings.HTTP.MaxConnections); err != nil {
		return err
	}
	password, err := settings.ReadAdminPassword()
	if err != nil {
		return err
	}
	nodeOptions, err := BuildNodeOptions(settings, clientConfig, logger)
	if err != nil {
		return err
	}
	// Listening first fails fast on an address in use, and queues peers that start at the same time.
	listener, err := net.Listen("tcp", settings.Listen)
	if err != nil {
		return err
	}
	defer listener.Close()
	// A server behind a proxy trusts forwarded addresses, so it must not be reachable beside the proxy.
	if options.tlsConfig != nil && !settings.TLS.ProxyTerminated {
		if options.quicEndpoint, err = openQUICEndpoint(listener.Addr().(*net.TCPAddr), certificates.server.Load(), settings.Data); err != nil {
			logger.Warn(noQUICWarning, "error", err)
		} else {
			defer options.quicEndpoint.Close() // after the node, whose sessions send their last messages
		}
	}

	nodeOptions.Store.ObserveFsync, nodeOptions.ObserveSession = metrics.ObserveFsync, metrics.ObserveSession
	options.limits = newConnectionLimits(int64(options.maxConnections))
	nodeOptions.HasFewFreeConnections = func() bool { return options.limits.openCount.Load() > options.limits.maxConnections*3/4 }
	if nodeOptions.Role == node.RoleHub { // Only a hub reports starvation, and the probes keep an idle process awake.
		starvation := new(scheduler.StarvationMonitor)
		defer starvation.Start()()
		nodeOptions.Tuning.MeasureStarvation = starvation.MeasureStarvation
	}
	n, err := node.Open(nodeOptions)
	if err != nil {
		return fmt.Errorf("open data directory %s: %w", settings.Data, err)
	}
	defer func() { err = errors.Join(err, n.Close()) }()
	watchClock(n, store.ReadClockOffset, store.ReadBootClockOffset)
	if err := n.Store().RetryAfterReopen(func() error { return EnsureDatabases(n, settings) }); err != nil {
		return err
	}
	// The store's lock now guards the files in the data directory.
	if password == "" {
		password = rand.Text()
		if err := privatefile.Write(settings.GeneratedPasswordPath(), []byte(password+"\n")); err != nil {
			return err
		}
		logger.Info("generated the administrator's password", "user", settings.Admin.User, "file", settings.GeneratedPasswordPath())
	}
	var authenticator *auth.Authenticator
	err = n.Store().RetryAfterReopen(func() (err error) {
		authenticator, err = auth.New(auth.Options{
			Store: n.Store(), Role: auth.Role(n.Role()), NodeName: n.Name(), Directory: settings.Data, DirectoryID: n.DirectoryID(),
			AdminUser: settings.Admin.User, AdminPassword: password, TrustProxy: settings.TLS.ProxyTerminated,
			IdentityPath: settings.GetIdentityPath(), OwnToken: n.GetOwnToken(),
			ForwardRenewal: n.ForwardRenewal, ForwardPasswordCheck: n.ForwardPasswordCheck, Logger: logger,
		})
		return err
	})
	if err != nil {
		return err
	}
	defer authenticator.Close()
	n.SetAuthenticator(authenticator)
	handler := httpapi.New(httpapi.Options{
		Node: n, Authenticator: authenticator, Logger: logger, Metrics: metrics, Version: version, CORSOrigins: settings.HTTP.CORSOrigins,
		AdmitConnection: admitConnection, SpoolDirectory: settings.Data,
	})
	options.handler = handler

	serverURL := formatServerURL(settings, listener.Addr().(*net.TCPAddr))
	publisher := &address.Publisher{Directory: settings.Data, URL: serverURL}
	defer publisher.Close()
	certificates.publish(publisher, logger)
	publishError := publisher.Publish()
	logger.Info("listening", "url", serverURL, "name", n.Name(), "role", settings.Role, "data", settings.Data,
		"max_connections", options.maxConnections, "version", version)
	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if publishError != nil { // A node on a full disk still serves reads.
		logger.Warn("cannot publish the server URL yet", "error", publishError)
		group.Go(func() {
			for publishError != nil && notify.Sleep(ctx, publishRetryDelay) {
				publishError = publisher.Publish()
			}
		})
	}
	group.Go(func() { certificates.reloadOnSignals(ctx, reloadSignals, n, publisher, logger) })
	group.Go(func() { handler.Run(ctx) })
	for _, task := range tasks {
		group.Go(func() { task(ctx, n) })
	}
	return serveHTTP(ctx, listener, options)
}

// NewLogger returns a logger for validated settings.
func NewLogger(settings config.Log, output io.Writer) *slog.Logger {
	var level slog.Level
	_ = level.UnmarshalText([]byte(settings.Level)) // Validate has checked the name
	options := &slog.HandlerOptions{Level: level}
	if settings.Format == "json" {
		return slog.New(slog.NewJSONHandler(output, options))
	}
	return slog.New(slog.NewTextHandler(output, options))
}

// BuildNodeOptions converts validated settings and reads the tokens that they name. clientConfig is for outgoing connections.
func BuildNodeOptions(settings config.Config, clientConfig *tls.Config, logger *slog.Logger) (options node.Options, err error) {
	links := settings.ExpandLinks()
	options = node.Options{
		Store: store.Options{
			Directory:        settings.Data,
			CacheBytes:       int64(settings.Storage.CacheMiB) << 20,
			FingerprintBytes: convertFingerprintBudget(settings.Storage.FingerprintMiB),
		},
		Name: settings.Name, Role: node.Role(settings.GetNodeRole()), Region: settings.Region, TLS: clientConfig, Logger: logger,
		SaveToken: func(database, token string) error { return saveRenewedToken(links, database, token) },
		Tuning:    replicate.Tuning{CountIdleProcessors: scheduler.CountIdleProcessors},
	}
	if path := settings.GetFleetRecordPath(); path != "" {
		options.SaveFleetRecord = func(record []byte) error { return privatefile.Write(path, record) }
		options.LoadFleetRecord = func() ([]byte, error) {
			record, err := os.ReadFile(path)
			if errors.Is(err, os.ErrNotExist) {
				return nil, nil
			}
			return record, err
		}
	}
	options.Store.ObjectRetention = settings.ObjectStorage.GetRetention()
	if options.Store.Objects, err = settings.ObjectStorage.NewClient(); err != nil {
		return options, err
	}
	options.Store.ShardLayout, options.Shards.Seeds = settings.Shards.GetLayout(), settings.Shards.ListSeeds()
	options.Shards.FormerHubs = settings.Shards.FormerHubs
	for _, link := range links {
		if options.Store.ShardLayout.IsSharded(link.Database) {
			options.Shards.RevsLimit = link.RevsLimit
		}
		token, err := readLatestToken(link)
		if err != nil {
			return options, err
		}
		if len(link.Upstreams)+len(link.Peers) > 0 {
			options.Links = append(options.Links, node.Link{
				Database: link.Database, Upstreams: link.Upstreams, Peers: link.Peers, Channels: link.Channels, Token: token, Manual: link.Manual,
				FollowGroups: link.FollowGroups, AuthSource: link.AuthSource, OnDemand: link.OnDemand, AttachmentBudgetBytes: int64(link.AttachmentBudgetMiB) << 20,
			})
		}
	}
	return options, nil
}

// convertFingerprintBudget returns store.Options.FingerprintBytes, in which 0 is the default and a negative value is none.
func convertFingerprintBudget(mebibytes *float64) int64 {
	if mebibytes == nil {
		return 0
	}
	return cmp.Or(int64(*mebibytes*(1<<20)), -1)
}

// EnsureDatabases creates the databases that settings name and applies their revs_limit.
func EnsureDatabases(n *node.Node, settings config.Config) error {
	for _, link := range settings.Links {
		if n.Role() == node.RoleHub && n.Store().ShardLayout().IsSharded(link.Database) {
			continue // The shard map selects its replicas.
		}
		if _, err := n.EnsureDatabase(link.Database, link.RevsLimit); err != nil {
			return fmt.Errorf("link.database %q: %w", link.Database, err)
		}
	}
	return nil
}

// limitConnections lowers configured if connections could otherwise use the
// file descriptors that storage needs.
func limitConnections(configured int) (int, error) {
	fileLimit, err := getOpenFileLimit()
	if err != nil {
		return 0, fmt.Errorf("read the open file limit: %w", err)
	}
	return min(configured, fileLimit-min(fileLimit/2, 4096)), nil
}

// formatServerURL returns the URL at which a local client reaches the listener.
func formatServerURL(settings config.Config, bound *net.TCPAddr) string {
	host, _, _ := net.SplitHostPort(settings.Listen)
	if bound.IP.IsUnspecified() {
		host = "localhost"
	}
	serverURL := url.URL{Scheme: "http", Host: net.JoinHostPort(host, strconv.Itoa(bound.Port))}
	if settings.TLS.Certificate != "" {
		serverURL.Scheme = "https"
	}
	return serverURL.String()
}

// watchClock makes n notice a return to a memory snapshot. A tablet uses readBootOffset, in which its frequent suspensions cause no step.
func watchClock(n *node.Node, readOffset, readBootOffset func() time.Duration) {
	if n.Role() == node.RoleTablet {
		readOffset = readBootOffset
	}
	n.Store().WatchClock(readOffset)
}
