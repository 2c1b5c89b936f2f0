package httpapi

import (
	"io"
	"net/http"
	"runtime"
	"runtime/pprof"
	"runtime/trace"
	"time"
)

const maxProfileSeconds = 3600

// getProfile serves the URLs that `go tool pprof` requests. net/http/pprof would also link a parser
// of profiles, which every tablet keeps resident (journal/tablet-memory.md).
func (e *exchange) getProfile() error {
	seconds, debug, gc := e.getIntegerParameter("seconds", 30), e.getIntegerParameter("debug", 0), e.getIntegerParameter("gc", 0)
	switch profile := pprof.Lookup(e.remainder); {
	case e.remainder == "":
		names := []string{"profile", "trace"}
		for _, profile := range pprof.Profiles() {
			names = append(names, profile.Name())
		}
		return e.sendJSON(http.StatusOK, names)
	case e.remainder == "profile":
		return e.recordProfile(seconds, pprof.StartCPUProfile, pprof.StopCPUProfile)
	case e.remainder == "trace":
		return e.recordProfile(seconds, trace.Start, trace.Stop)
	case profile == nil:
		return errMissing
	case e.query.Has("seconds"):
		return newBadRequestError("`seconds` applies only to profile and trace; compare two profiles with pprof -base")
	default:
		if gc > 0 {
			runtime.GC()
		}
		e.writer.Header().Set("Content-Type", "application/octet-stream")
		return profile.WriteTo(e.writer, debug)
	}
}

func (e *exchange) recordProfile(seconds int, start func(io.Writer) error, stop func()) error {
	e.writer.Header().Set("Content-Type", "application/octet-stream")
	if err := start(e.writer); err != nil {
		e.writer.Header().Set("Content-Type", "application/json")
		return newError(http.StatusConflict, "conflict", "%v", err)
	}
	defer stop()
	select {
	case <-time.After(time.Duration(min(seconds, maxProfileSeconds)) * time.Second):
	case <-e.request.Context().Done():
	}
	return nil
}
