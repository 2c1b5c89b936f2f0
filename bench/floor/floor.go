//go:build linux

// Package floor measures the lower bound of one durable write over HTTP: an fdatasync alone, a
// request to an empty net/http handler in another process, and a handler that does only the former.
//
//	taskset -c 8-15 go run ./bench floor -server-cores 0-7
package floor

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"syscall"
	"time"

	"github.com/portmere/coppice/bench/harness"
	"github.com/portmere/coppice/internal/client"
)

// The sizes are those of one branch of bench/wide.
const requestCount, requestBytes, commitBytes = 2000, 5600, 4200

// Command runs the benchmark.
var Command = harness.Command{Name: "floor", Description: "measure the lower bound of one durable write over HTTP", Declare: declareFlags}

func declareFlags(flags *flag.FlagSet) harness.RunFunc {
	serverCores := flags.String("server-cores", "0", "taskset list of the server's cores, such as 0-7")
	isServer := flags.Bool("serve", false, "internal: serve on descriptor 3, with the log on descriptor 4")
	return func(ctx context.Context) error {
		if *isServer {
			return serveRequests(os.NewFile(3, "listener"), &logWriter{file: os.NewFile(4, "log")})
		}
		return measureFloor(ctx, *serverCores)
	}
}

// A logWriter overwrites allocated blocks, as the store does.
type logWriter struct {
	file        *os.File
	commitCount int64
	record      [commitBytes]byte
}

func (w *logWriter) commitRecord() error {
	_, err := w.file.WriteAt(w.record[:], w.commitCount*commitBytes)
	w.commitCount++
	return errors.Join(err, syscall.Fdatasync(int(w.file.Fd())))
}

func serveRequests(socket *os.File, log *logWriter) error {
	listener, err := net.FileListener(socket)
	if err != nil {
		return err
	}
	return http.Serve(listener, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_, err := io.Copy(io.Discard, request.Body)
		if err == nil && request.URL.Path == "/durable" {
			err = log.commitRecord()
		}
		if err != nil {
			http.Error(writer, err.Error(), http.StatusInternalServerError)
		}
	}))
}

func measureFloor(ctx context.Context, serverCores string) error {
	file, err := os.CreateTemp("", "coppice-floor-")
	if err != nil {
		return err
	}
	_, err = file.Write(make([]byte, requestCount*commitBytes))
	if err := errors.Join(err, file.Sync(), os.Remove(file.Name())); err != nil {
		return err
	}
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		return err
	}
	socket, err := listener.File()
	if err != nil {
		return err
	}
	server := exec.CommandContext(ctx, "taskset", "-c", serverCores, os.Args[0], "floor", "-serve")
	server.ExtraFiles, server.Stderr = []*os.File{socket, file}, os.Stderr
	if err := errors.Join(server.Start(), socket.Close(), listener.Close()); err != nil {
		return err
	}
	defer func() { _ = server.Process.Kill() }()
	c, err := client.New(client.Options{URL: "http://" + listener.Addr().String()})
	if err != nil {
		return err
	}
	body := make([]byte, requestBytes)
	return errors.Join(
		printMeanTime("write and fdatasync", (&logWriter{file: file}).commitRecord),
		printMeanTime("HTTP round trip", func() error { return c.DoJSON(ctx, http.MethodPost, "/", body, nil) }),
		printMeanTime("both", func() error { return c.DoJSON(ctx, http.MethodPost, "/durable", body, nil) }),
	)
}

func printMeanTime(name string, operation func() error) error {
	start := time.Now()
	for range requestCount {
		if err := operation(); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
	}
	fmt.Printf("%-20s %.3f ms\n", name, time.Since(start).Seconds()*1000/requestCount)
	return nil
}
