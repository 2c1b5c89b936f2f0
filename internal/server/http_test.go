package server

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/portmere/coppice/test/bubbletest"
)

// pipeListener accepts in-memory connections, so that timeouts run on synctest's clock.
type pipeListener struct {
	net.Listener
	connections chan net.Conn
	closed      chan struct{}
}

func (l *pipeListener) Accept() (net.Conn, error) {
	select {
	case c := <-l.connections:
		return c, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *pipeListener) Close() error {
	close(l.closed)
	return nil
}

// startServer returns a function that opens a connection and sends text, and one that shuts down.
func startServer(t *testing.T, maxConnections int, handler http.HandlerFunc) (send func(text string) net.Conn, stop func()) {
	return startServerWithOptions(t, httpOptions{handler: handler, maxConnections: maxConnections})
}

func startServerWithOptions(t *testing.T, options httpOptions) (send func(text string) net.Conn, stop func()) {
	options.logger = slog.New(slog.DiscardHandler)
	listener := &pipeListener{connections: make(chan net.Conn), closed: make(chan struct{})}
	ctx, cancel := context.WithCancel(t.Context())
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		if err := serveHTTP(ctx, listener, options); err != nil {
			t.Error(err)
		}
	}()
	stop = func() { cancel(); <-stopped }
	t.Cleanup(stop)
	return func(text string) net.Conn {
		clientEnd, serverEnd := net.Pipe()
		t.Cleanup(func() { clientEnd.Close() })
		listener.connections <- serverEnd
		fmt.Fprint(clientEnd, text)
		return clientEnd
	}, stop
}

func expectResponse(t *testing.T, c io.Reader, expected string) {
	t.Helper()
	if response, _ := io.ReadAll(c); !strings.Contains(string(response), expected) {
		t.Errorf("response = %q, expected it to contain %q", response, expected)
	}
}

const (
	getRequest  = "GET / HTTP/1.1\r\nHost: test\r\nConnection: close\r\n\r\n"
	postRequest = "POST / HTTP/1.1\r\nHost: test\r\nConnection: close\r\nContent-Length: 10\r\n\r\n"
)

func TestSlowUploadAndLongFeedSurvive(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		send, _ := startServer(t, 10, func(w http.ResponseWriter, r *http.Request) {
			body, err := io.ReadAll(r.Body)
			time.Sleep(time.Hour)
			fmt.Fprint(w, string(body), err, r.Context().Err())
		})
		c := send(postRequest)
		for digit := range 10 {
			time.Sleep(time.Minute)
			fmt.Fprint(c, digit)
		}
		expectResponse(t, c, "0123456789<nil> <nil>")
	})
}

func TestIncompleteHeaderTimesOut(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		send, _ := startServer(t, 10, http.NotFound)
		start := time.Now()
		if _, err := io.ReadAll(send("GET / HTTP/1.1\r\n")); err != nil || time.Since(start) != headerTimeout {
			t.Errorf("connection ended after %v with error %v, expected %v and nil", time.Since(start), err, headerTimeout)
		}
	})
}

func TestShutdownFinishesRequestsAndEndsFeeds(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		send, stop := startServer(t, 10, func(w http.ResponseWriter, r *http.Request) {
			<-r.Context().Done()
			fmt.Fprint(w, "last row")
		})
		c := send(getRequest)
		synctest.Wait()
		go stop()
		expectResponse(t, c, "last row")
	})
}
