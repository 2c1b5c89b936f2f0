//go:build linux

package api

import (
	"bufio"
	"bytes"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/portmere/coppice/bench/harness"
)

// connection is one HTTP/1.1 connection. It replaces http.Client, whose own cost would limit the rate.
type connection struct {
	index     int
	random    *rand.Rand
	socket    net.Conn
	reader    *bufio.Reader
	header    string
	request   []byte
	response  bytes.Buffer
	latencies []float64
}

// send returns the response body, which is valid until the next call.
func (c *connection) send(method, path string, body []byte, expectedStatus int) ([]byte, error) {
	start := time.Now()
	c.request = append(append(append(append(c.request[:0], method...), ' '), path...), c.header...)
	c.request = append(append(strconv.AppendInt(c.request, int64(len(body)), 10), "\r\n\r\n"...), body...)
	if _, err := c.socket.Write(c.request); err != nil {
		return nil, err
	}
	response, err := http.ReadResponse(c.reader, nil)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	c.response.Reset()
	if _, err := c.response.ReadFrom(response.Body); err != nil {
		return nil, err
	}
	c.latencies = append(c.latencies, time.Since(start).Seconds())
	if response.StatusCode != expectedStatus {
		return nil, fmt.Errorf("%s %s: status %d, expected %d: %.200s", method, path, response.StatusCode, expectedStatus, c.response.Bytes())
	}
	return c.response.Bytes(), nil
}

type result struct {
	itemCount  int
	elapsed    time.Duration
	cpuSeconds float64
	latencies  []float64 // seconds per request
	diskBytes  int64     // set only by the disk phase
}

var errNoWork = errors.New("no work left")

// step sends one request, checks its answer and returns the number of documents or rows in it.
// It returns errNoWork when a finite phase has no work left.
type step func(*connection) (itemCount int, err error)

// runLoad repeats step on each of connectionCount connections, for duration or, if that is 0, until errNoWork.
func (b *benchmark) runLoad(ctx context.Context, name string, connectionCount int, duration time.Duration, run step) (total result, err error) {
	password, _ := b.server.url.User.Password()
	header := " HTTP/1.1\r\nHost: " + b.server.url.Host + "\r\nAccept: application/json\r\nContent-Type: application/json\r\nAuthorization: Basic " +
		base64.StdEncoding.EncodeToString([]byte(b.server.url.User.Username()+":"+password)) + "\r\nContent-Length: "
	group, ctx := errgroup.WithContext(ctx)
	var mutex sync.Mutex
	start, startUsage := time.Now(), harness.ReadUsage(b.server.processID)
	if b.profileDirectory != "" && b.couchDB == "" && name != "" {
		group.Go(func() error { return b.saveProfile(ctx, name) })
	}
	b.phaseCount++
	for index := range connectionCount {
		group.Go(func() error {
			socket, err := new(net.Dialer).DialContext(ctx, "tcp", b.server.url.Host)
			if err != nil {
				return err
			}
			defer socket.Close()
			c := &connection{
				index: index, socket: socket, reader: bufio.NewReaderSize(socket, 64<<10), header: header,
				random: rand.New(rand.NewPCG(b.seed+b.phaseCount, uint64(index))),
			}
			itemCount := 0
			for ctx.Err() == nil && (duration == 0 || time.Since(start) < duration) {
				count, err := run(c)
				if errors.Is(err, errNoWork) {
					break
				} else if err != nil {
					return err
				}
				itemCount += count
			}
			mutex.Lock()
			defer mutex.Unlock()
			total.itemCount, total.latencies = total.itemCount+itemCount, append(total.latencies, c.latencies...)
			total.elapsed, total.cpuSeconds = time.Since(start), harness.ReadUsage(b.server.processID).CPUSeconds-startUsage.CPUSeconds
			return ctx.Err()
		})
	}
	err = group.Wait()
	return total, err
}

func (b *benchmark) saveProfile(ctx context.Context, name string) error {
	response, err := b.server.client.Do(ctx, http.MethodGet, fmt.Sprintf("/_debug/pprof/profile?seconds=%d", max(1, int(b.duration.Seconds()))), "", nil)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	profile, err := io.ReadAll(response.Body)
	return errors.Join(err, os.WriteFile(filepath.Join(b.profileDirectory, name+".pprof"), profile, 0o600))
}
