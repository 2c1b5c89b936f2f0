package server

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/portmere/coppice/internal/handover"
)

const (
	// headerTimeout bounds a TLS handshake and a request header. No timeout bounds a whole
	// request, so feeds and uploads may last; httpapi ends bodies that stall.
	headerTimeout = 30 * time.Second
	idleTimeout   = 2 * time.Minute
	// At shutdown, requests get drainTimeout to finish before their contexts are
	// cancelled, which ends feeds, and shutdownTimeout before their connections close.
	drainTimeout    = time.Second
	shutdownTimeout = 10 * time.Second
	maxHeaderBytes  = 256 << 10
)

type httpOptions struct {
	handler        http.Handler
	tlsConfig      *tls.Config        // nil for plain HTTP
	quicEndpoint   *handover.Endpoint // nil without QUIC
	maxConnections int
	// limits is nil, or the result of newConnectionLimits for maxConnections.
	limits *connectionLimits
	logger *slog.Logger
}

type connectionKey struct{}

// serveHTTP serves HTTP/1.1 on listener, and sync on options.quicEndpoint, until ctx ends, then shuts down gracefully.
func serveHTTP(ctx context.Context, listener net.Listener, options httpOptions) error {
	limits := cmp.Or(options.limits, newConnectionLimits(int64(options.maxConnections)))
	listener = &limitedListener{listener, limits}
	if options.tlsConfig != nil {
		listener = tls.NewListener(listener, limitSyncHandshakes(options.tlsConfig))
	}
	requestContext, cancelRequests := context.WithCancel(context.WithoutCancel(ctx))
	defer cancelRequests()
	server := &http.Server{
		Handler:           http.HandlerFunc(options.serveRequest),
		ReadHeaderTimeout: headerTimeout,
		IdleTimeout:       idleTimeout,
		MaxHeaderBytes:    maxHeaderBytes,
		ErrorLog:          slog.NewLogLogger(httpErrorHandler{options.logger.Handler()}, slog.LevelWarn),
		BaseContext:       func(net.Listener) context.Context { return requestContext },
		ConnContext:       attachConnection,
	}
	served := make(chan error, 1)
	if options.quicEndpoint != nil {
		quicListener, err := options.quicEndpoint.Listen(options.tlsConfig, limits.hasCapacityForQUIC)
		if err != nil {
			options.logger.Warn(noQUICWarning, "error", err)
		} else {
			// Its failure leaves TCP.
			go func() { _ = server.Serve(&limitedListener{quicListener, limits}) }()
		}
	}
	go func() { served <- server.Serve(listener) }()
	select {
	case err := <-served:
		return errors.Join(fmt.Errorf("accept connections: %w", err), server.Close())
	case <-ctx.Done():
	}
	options.logger.Info("shutting down")
	defer time.AfterFunc(drainTimeout, cancelRequests).Stop()
	shutdownContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), shutdownTimeout)
	defer cancel()
	if err := server.Shutdown(shutdownContext); err != nil {
		options.logger.Warn("closing connections with unfinished requests", "timeout", shutdownTimeout)
		return server.Close()
	}
	return nil
}

func attachConnection(ctx context.Context, c net.Conn) context.Context {
	if tlsConnection, ok := c.(*tls.Conn); ok {
		c = tlsConnection.NetConn()
	}
	return context.WithValue(ctx, connectionKey{}, c)
}

func (o *httpOptions) serveRequest(w http.ResponseWriter, r *http.Request) {
	c := r.Context().Value(connectionKey{}).(*connection)
	if o.quicEndpoint != nil && handover.IsJoinRequest(r) {
		if o.quicEndpoint.ServeJoin(w, r) {
			c.limits.removeConnection(c)
		}
		return
	}
	if isSyncUpgrade(r) {
		c.acquireSetUpSlot()
		defer c.releaseSetUpSlot()
	} else if _, isOnQUIC := c.Conn.Conn.(*handover.Conn); isOnQUIC {
		w.Header().Set("Connection", "close")
		http.Error(w, "QUIC serves only GET /{database}/_sync", http.StatusMisdirectedRequest)
		return
	}
	o.handler.ServeHTTP(w, r)
}
