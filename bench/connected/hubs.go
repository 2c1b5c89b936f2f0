package connected

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/portmere/coppice/bench/harness"
	"github.com/portmere/coppice/internal/cluster"
	"github.com/portmere/coppice/test/workload"
)

// hubs reaches both hubs, and owns the processes of those on this machine.
type hubs struct {
	// nodes are the servers that replicas sync with. If those are gateways, shardHubs are the hubs behind them.
	nodes, shardHubs []*harness.Node
	secrets          harness.Secrets
	cluster          *cluster.Cluster
	processes        [hubCount]*cluster.Node
}

// start gives a hub on its own machine the port after that of the machine's address.
func (h *hubs) start(ctx context.Context, s *settings) (err error) {
	if s.external.IsUsed() {
		deployment, err := s.external.Manifest.Connect(s.fleet, s.external.Secrets)
		h.nodes, h.shardHubs, h.secrets = deployment.Hubs, deployment.ShardHubs, s.external.Secrets
		return err
	}
	var hosts, addresses []string
	for _, address := range s.machines.Addresses {
		host, portText, splitError := net.SplitHostPort(address)
		port, portError := strconv.Atoi(portText)
		if err := errors.Join(splitError, portError); err != nil {
			return fmt.Errorf("-machines: %w", err)
		}
		hosts, addresses = append(hosts, host), append(addresses, net.JoinHostPort(host, strconv.Itoa(port+1)))
	}
	if h.secrets, err = s.machines.ShareSecrets(filepath.Join(s.Directory, "secrets"), hosts); err != nil {
		return err
	}
	if h.cluster, err = cluster.New(cluster.Options{Binary: s.Binary, Directory: s.Directory, AdminPassword: h.secrets.Password}); err != nil {
		return err
	}
	manifest := harness.Manifest{Hubs: make([]harness.Process, hubCount)}
	for index := range hubCount {
		if s.machines.RunsHub(index) {
			if h.processes[index], err = h.cluster.AddNode(harness.FormatHubName(index), "hub"); err != nil {
				return err
			}
		}
		if s.machines.IsSingle() {
			addresses = append(addresses, h.processes[index].Config.Listen)
		}
		manifest.Hubs[index].URL = "https://" + addresses[index]
	}
	for index, process := range h.processes {
		if process != nil {
			process.Config.Listen = addresses[index]
			err = errors.Join(err, harness.ConfigureHub(process, index, manifest.Hubs, h.secrets))
		}
	}
	deployment, connectError := manifest.Connect(s.fleet, h.secrets)
	if err := errors.Join(err, connectError); err != nil {
		return err
	}
	h.nodes = deployment.Hubs
	return h.cluster.Start(ctx)
}

// listServers returns the hubs and any gateways.
func (h *hubs) listServers() []*harness.Node { return slices.Concat(h.shardHubs, h.nodes) }

// listHubPair returns a hub of each region.
func (h *hubs) listHubPair() []*harness.Node { return h.listServers()[:hubCount] }

func (h *hubs) close() error {
	if h.cluster == nil {
		return nil
	}
	return h.cluster.Close()
}

// hubMetrics maps the names in GET /metrics to their values.
type hubMetrics map[string]float64

// readMetrics returns the sums over nodes. It waits for the return of a node that is down.
func readMetrics(ctx context.Context, nodes []*harness.Node) (hubMetrics, error) {
	const timeout = 5 * time.Minute
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	metrics := hubMetrics{}
	for _, node := range nodes {
		var values map[string]float64
		if err := cluster.WaitUntil(ctx, func() (err error) { values, err = node.ReadMetrics(ctx); return err }); err != nil {
			return nil, err
		}
		for name, value := range values {
			metrics[name] += value
		}
	}
	return metrics, nil
}

func (m hubMetrics) subtract(earlier hubMetrics) hubMetrics {
	difference := hubMetrics{}
	for name, value := range m {
		difference[name] = value - earlier[name]
	}
	return difference
}

// readLiveMemory collects twice, which also empties the pools, and saves a heap profile if profilePath is not empty.
func (h *hubs) readLiveMemory(ctx context.Context, profilePath string) (hubMetrics, error) {
	for range 2 {
		for index, node := range h.nodes {
			profile, err := node.Send(ctx, http.MethodGet, "/_debug/pprof/heap?gc=1", nil)
			if err == nil && index == 0 && profilePath != "" {
				err = errors.Join(os.MkdirAll(filepath.Dir(profilePath), 0o750), os.WriteFile(profilePath, profile, 0o600))
			}
			if err != nil {
				return nil, err
			}
		}
	}
	return readMetrics(ctx, h.nodes)
}

// writeInteractively creates documents that no tablet reads at one hub, open loop, and returns the latency of each write.
func writeInteractively(ctx context.Context, s *settings, hub *harness.Node, duration time.Duration) (latencies []time.Duration, err error) {
	var writes sync.WaitGroup
	var mutex sync.Mutex
	startTime := time.Now()
	for index := range int(s.writesPerSecond * duration.Seconds()) {
		dueTime := startTime.Add(time.Duration(float64(index) / s.writesPerSecond * float64(time.Second)))
		if harness.Sleep(ctx, time.Until(dueTime)) != nil {
			break
		}
		writes.Go(func() {
			body := workload.AppendBody(nil, s.fleet.Seed, uint64(index), 0, []string{"reports"})
			_, writeError := hub.Send(ctx, http.MethodPut, fmt.Sprintf("/%s/report-%s-%d", harness.DatabaseName, hub.Name, dueTime.UnixNano()), body)
			mutex.Lock()
			defer mutex.Unlock()
			latencies = append(latencies, time.Since(dueTime))
			if err == nil {
				err = writeError
			}
		})
	}
	writes.Wait()
	return latencies, err
}
