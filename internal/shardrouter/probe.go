package shardrouter

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/portmere/coppice/internal/notify"
)

// A paused hub keeps its connections open, and a working one may need minutes for a query or a long poll.
// So a request has no timeout, and fails once its hub does not answer a probe.
const (
	probeInterval = 3 * time.Second
	probeTimeout  = 7 * time.Second
)

// A probeCache shares the probes of each server URL among all requests.
type probeCache struct {
	mutex  sync.Mutex
	probes map[string]*probe
}

type probe struct {
	startTime time.Time
	wait      func() error
}

func (h *Hub) probeHub(serverURL string) error {
	c := &h.probes
	c.mutex.Lock()
	p := c.probes[serverURL]
	if p == nil || time.Since(p.startTime) >= probeInterval {
		p = &probe{time.Now(), sync.OnceValue(func() error { return h.sendProbe(serverURL) })}
		if c.probes == nil {
			c.probes = map[string]*probe{}
		}
		c.probes[serverURL] = p
	}
	c.mutex.Unlock()
	return p.wait()
}

// sendProbe accepts any status.
func (h *Hub) sendProbe(serverURL string) error {
	ctx, cancel := context.WithTimeout(context.Background(), probeTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "/", nil)
	if err != nil {
		return err
	}
	response, err := h.SendRequest(request, serverURL)
	if err != nil {
		return fmt.Errorf("probe: %w", err)
	}
	defer response.Body.Close()
	_, err = io.Copy(io.Discard, response.Body)
	return err
}

// cancelWhenUnresponsive probes serverURL until ctx ends, and calls cancel at the first failure.
func (h *Hub) cancelWhenUnresponsive(ctx context.Context, cancel context.CancelCauseFunc, serverURL string) {
	timer := time.AfterFunc(probeInterval, func() {
		for ctx.Err() == nil {
			if err := h.probeHub(serverURL); err != nil {
				cancel(err)
			}
			notify.Sleep(ctx, probeInterval)
		}
	})
	context.AfterFunc(ctx, func() { timer.Stop() })
}
