package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"github.com/portmere/coppice/internal/client"
	"github.com/portmere/coppice/internal/config"
	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/remote"
)

// Exit codes are part of the documented interface.
const (
	exitSuccess      = 0
	exitFailure      = 1
	exitUsage        = 2 // invalid arguments, configuration or input
	exitNotFound     = 3
	exitConflict     = 4
	exitUnauthorized = 5
	exitUnavailable  = 6 // unreachable or not ready; a retry may succeed
	exitCorruption   = 7
	exitInterrupted  = 130
)

// exitError selects the exit code of the error that it wraps.
type exitError struct {
	code int
	error
}

func (e *exitError) Unwrap() error { return e.error }

func newExitError(code int, format string, arguments ...any) error {
	return &exitError{code, fmt.Errorf(format, arguments...)}
}

func getExitCode(err error) int {
	if explicit, ok := errors.AsType[*exitError](err); ok {
		return explicit.code
	}
	if errors.Is(err, context.Canceled) {
		return exitInterrupted
	}
	if errors.As(err, new(*config.Error)) {
		return exitUsage
	}
	if errors.As(err, new(*url.Error)) {
		return exitUnavailable
	}
	if response, ok := errors.AsType[*remote.StatusError](err); ok && response.Kind == "corruption" {
		return exitCorruption
	}
	return convertStatusCode(remote.GetStatusCode(err))
}

func convertStatusCode(statusCode int) int {
	switch statusCode {
	case http.StatusBadRequest, http.StatusRequestEntityTooLarge:
		return exitUsage
	case http.StatusNotFound:
		return exitNotFound
	case http.StatusConflict, http.StatusPreconditionFailed:
		return exitConflict
	case http.StatusUnauthorized, http.StatusForbidden:
		return exitUnauthorized
	case http.StatusTooManyRequests, http.StatusBadGateway, http.StatusServiceUnavailable, http.StatusGatewayTimeout:
		return exitUnavailable
	}
	return exitFailure
}

// describeError adds the usual remedy to errors that have one. A 401 in an *exitError is an
// upstream's answer to the node, which the command's own credentials cannot change.
func describeError(err error) string {
	switch {
	case errors.Is(err, context.Canceled):
		return "interrupted"
	case remote.GetStatusCode(err) == http.StatusUnauthorized && !errors.As(err, new(*exitError)):
		return escapeControls(err.Error()) + "\nPass the node's --config or --data, or set COPPICE_ADMIN_PASSWORD or COPPICE_TOKEN."
	}
	return escapeControls(err.Error())
}

// escapeControls keeps the stored text that a server's reason may quote from controlling the terminal.
func escapeControls(message string) string {
	var escaped strings.Builder
	for _, r := range message {
		if strconv.IsPrint(r) || r == '\n' || r == '\t' {
			escaped.WriteRune(r)
		} else {
			escaped.WriteString(strings.Trim(strconv.QuoteRune(r), "'"))
		}
	}
	return escaped.String()
}

// errIncompleteResponse marks a response that has begun, and so cannot carry the cause of its failure.
var errIncompleteResponse = errors.New("the response is incomplete or invalid")

// explainIncompleteResponse asks the server for the cause of errIncompleteResponse, and returns any other error as it is.
func explainIncompleteResponse(ctx context.Context, c *client.Client, err error) error {
	if !isIncompleteResponse(err) {
		return err
	}
	var server struct {
		damageStatus
		ObjectStorage node.ObjectStorageStatus `json:"object_storage"`
	}
	_ = c.DoJSON(ctx, http.MethodGet, "/_status", nil, &server) // Without an answer, err is all that is known.
	switch {
	case ctx.Err() != nil:
		return ctx.Err()
	case server.Damage != nil:
		return newExitError(exitCorruption, "%w; the server reports damaged storage (%s); repeat it once the server has repaired that", err, server.Damage)
	case server.ObjectStorage.Error != "":
		return newExitError(exitUnavailable, "%w: %s", err, server.ObjectStorage.Error)
	}
	return &exitError{exitUnavailable, err}
}

// isIncompleteResponse includes a response that is aborted before its header, which gives io.EOF.
func isIncompleteResponse(err error) bool {
	return errors.Is(err, errIncompleteResponse) || errors.Is(err, io.EOF)
}
