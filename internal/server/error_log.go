package server

import (
	"context"
	"log/slog"
	"strings"
)

// httpErrorHandler receives the log of net/http. It drops the reports of TLS handshakes that the
// client abandoned, as every node does when another upstream answers first.
type httpErrorHandler struct{ slog.Handler }

func (h httpErrorHandler) Handle(ctx context.Context, record slog.Record) error {
	for _, cause := range []string{": EOF", ": connection reset by peer", ": broken pipe"} {
		if strings.HasPrefix(record.Message, "http: TLS handshake error") && strings.HasSuffix(record.Message, cause) {
			return nil
		}
	}
	return h.Handler.Handle(ctx, record)
}
