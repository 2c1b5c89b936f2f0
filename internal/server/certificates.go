package server

import (
	"context"
	"crypto/tls"
	"log/slog"
	"os"
	"sync/atomic"

	"github.com/portmere/coppice/internal/config"
	"github.com/portmere/coppice/internal/httpapi"
	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/server/address"
)

// certificates holds the TLS files of a server, which can be replaced while it runs.
type certificates struct {
	settings config.TLS
	metrics  *httpapi.Metrics
	server   atomic.Pointer[tls.Certificate]
}

// loadFiles reads all files and returns the configuration of outgoing connections. After an error
// nothing has changed.
func (c *certificates) loadFiles() (*tls.Config, error) {
	server, err := c.settings.LoadCertificate()
	if err != nil {
		return nil, err
	}
	authorities, err := c.settings.LoadAuthorities()
	if err != nil {
		return nil, err
	}
	c.server.Store(server)
	if server != nil {
		c.metrics.SetCertificateExpiry("server", server.Leaf.NotAfter)
	}
	if len(authorities) > 0 {
		c.metrics.SetCertificateExpiry("authority", authorities.GetEarliestExpiry())
	}
	return authorities.BuildClientConfig(), nil
}

// buildListenerConfig returns nil for plain HTTP.
func (c *certificates) buildListenerConfig() *tls.Config {
	if c.server.Load() == nil {
		return nil
	}
	return &tls.Config{
		MinVersion:     tls.VersionTLS12,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return c.server.Load(), nil },
	}
}

func (c *certificates) publish(publisher *address.Publisher, logger *slog.Logger) {
	if err := publisher.PublishCertificate(c.server.Load()); err != nil {
		logger.Warn("cannot publish the certificate; commands on this machine need --config or --ca-file", "error", err)
	}
}

// reloadOnSignals applies the files to new connections. Open ones are not affected.
func (c *certificates) reloadOnSignals(ctx context.Context, signals <-chan os.Signal, n *node.Node, publisher *address.Publisher, logger *slog.Logger) {
	for {
		select {
		case <-signals:
		case <-ctx.Done():
			return
		}
		clientConfig, err := c.loadFiles()
		if err != nil {
			logger.Error("cannot reload the certificates; the previous ones stay in use", "error", err)
			continue
		}
		n.SetTLS(clientConfig)
		c.publish(publisher, logger)
		logger.Info("reloaded the certificates")
	}
}
