//go:build linux

package api

import (
	"context"
	"errors"
	"io/fs"
	"net/http"
	"net/url"
	"path/filepath"
	"time"

	"github.com/portmere/coppice/bench/harness"
	"github.com/portmere/coppice/internal/client"
	"github.com/portmere/coppice/internal/cluster"
)

// server is the process under test.
type server struct {
	name          string
	url           *url.URL // with the administrator's credentials
	client        *client.Client
	processID     int
	dataDirectory string
	stop          func() error
}

func startServer(ctx context.Context, s settings) (target *server, err error) {
	var prefix []string
	if s.serverCores != "" {
		prefix = []string{"taskset", "-c", s.serverCores}
	}
	if s.couchDB != "" {
		target, err = startCouchDB(s, prefix)
	} else {
		target, err = startCoppice(ctx, s, prefix)
	}
	if err != nil {
		return nil, err
	}
	if target.client, err = client.New(client.Options{URL: target.url.String()}); err == nil {
		ctx, cancel := context.WithTimeout(ctx, time.Minute)
		defer cancel()
		err = cluster.WaitUntil(ctx, func() error { return target.client.DoJSON(ctx, http.MethodGet, "/_up", nil, nil) })
	}
	if err == nil && s.couchDB != "" {
		_, err = harness.DisableStartupJitter(ctx, target.client)
	}
	if err != nil {
		return nil, errors.Join(err, target.stop())
	}
	return target, nil
}

func startCoppice(ctx context.Context, s settings, prefix []string) (*server, error) {
	directory := filepath.Join(s.Directory, "data")
	nodes, err := cluster.New(cluster.Options{Binary: s.Binary, Directory: directory})
	if err != nil {
		return nil, err
	}
	node, err := nodes.AddNode("hub", "hub")
	if err == nil {
		node.CommandPrefix = prefix
		err = node.Start(ctx)
	}
	if err != nil {
		return nil, errors.Join(err, nodes.Close())
	}
	adminURL, err := url.Parse(node.AdminURL())
	return &server{name: "Coppice", url: adminURL, processID: node.PID(), dataDirectory: directory, stop: nodes.Close}, err
}

func startCouchDB(s settings, prefix []string) (*server, error) {
	directory := filepath.Join(s.Directory, "data")
	process, err := harness.StartCouchDB(append(prefix, s.couchDB), directory)
	if err != nil {
		return nil, err
	}
	return &server{
		name: "CouchDB", url: &url.URL{Scheme: "http", Host: process.Address, User: url.UserPassword(s.user, s.password)},
		processID: process.ProcessID, dataDirectory: directory, stop: process.Kill,
	}, nil
}

// measureDiskBytes returns the size of the server's files by file name extension.
func (s *server) measureDiskBytes() (map[string]int64, error) {
	sizes := map[string]int64{}
	err := filepath.WalkDir(s.dataDirectory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		if info, err := entry.Info(); err == nil { // a compaction may have removed the file
			sizes[filepath.Ext(path)] += info.Size()
		}
		return nil
	})
	return sizes, err
}
