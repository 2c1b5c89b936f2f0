//go:build unix

package blackbox

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/portmere/coppice/internal/client"
	"github.com/portmere/coppice/internal/cluster"
	"github.com/portmere/coppice/test/clustertest"
	"github.com/portmere/coppice/test/proxy"
	"github.com/portmere/coppice/test/require"
)

const (
	adminPassword = "black-box-password"
	// recoveryTimeout bounds every request, which may span a pause, and the final convergence.
	recoveryTimeout = 3 * time.Minute
)

// A process is `coppice serve --data DIRECTORY --listen ADDRESS`. Only the test's goroutine changes it.
type process struct {
	name, address, directory, logPath string
	client                            *client.Client
	proxies                           map[*process]*proxy.Proxy // by server
	replicas                          []*replica
	replications                      []replication // continuous; requested once after each start
	command                           *exec.Cmd     // nil while stopped
	images                            []diskImage
}

// A replica is one database of a process.
type replica struct {
	process  *process
	database string
	channel  string // the filter of every replication into it; empty on a hub
	// isUnfiltered is set, under model.mutex, once the last check copies documents outside channel.
	isUnfiltered bool
	// held is nil while the disk is being replaced, and a new pointer afterwards. model.mutex guards its content.
	held atomic.Pointer[holdings]
}

func (r *replica) String() string { return r.process.name + "/" + r.database }

type replication struct{ source, target *replica }

type fleet struct {
	*model
	processes     []*process
	replicas      []*replica
	hubs, tablets []*replica // the tablets use one-shot replications only
	depot, docked *replica
	// faultPhase is odd while a fault may be in force.
	faultPhase atomic.Int64
}

func startFleet(t *testing.T, random *rand.Rand) *fleet {
	f := &fleet{model: &model{t: t, editsByRevision: map[string]*edit{}, counts: map[string]int{}}}
	f.hubs = append(f.addProcess("hub-1", ""), f.addProcess("hub-2", "")...)
	f.depot = f.addProcess("depot", "depot-1")[0]
	f.docked = f.addProcess("docked-tablet", "crew-1")[0]
	f.tablets = append(f.addProcess("tablets-1", "crew-1", "crew-3"), f.addProcess("tablets-2", "crew-1", "crew-2")...)
	f.hubs[0].process.replications = []replication{{f.hubs[0], f.hubs[1]}, {f.hubs[1], f.hubs[0]}}
	f.depot.process.replications = []replication{{f.hubs[0], f.depot}, {f.depot, f.hubs[1]}}
	f.docked.process.replications = []replication{{f.depot, f.docked}, {f.docked, f.depot}}
	for _, p := range f.processes {
		for _, server := range f.processes {
			var err error
			p.proxies[server], err = proxy.Start(t.Context(), p.name, server.name, server.address)
			require.NoError(t, err)
		}
		f.startProcess(p, random)
	}
	return f
}

// addProcess adds a process with one database for each of channels.
func (f *fleet) addProcess(name string, channels ...string) []*replica {
	address, release, err := cluster.ReserveAddress()
	require.NoError(f.t, err)
	p := &process{name: name, address: address, directory: filepath.Join(f.t.TempDir(), name), proxies: map[*process]*proxy.Proxy{}}
	p.logPath = filepath.Join(f.t.ArtifactDir(), name+".log")
	p.client, err = client.New(client.Options{URL: formatURL(address)})
	require.NoError(f.t, err)
	for index, channel := range channels {
		r := &replica{process: p, database: fmt.Sprint("orders-", index), channel: channel}
		r.held.Store(new(holdings))
		p.replicas = append(p.replicas, r)
	}
	f.processes, f.replicas = append(f.processes, p), append(f.replicas, p.replicas...)
	f.t.Cleanup(func() {
		f.killProcess(p)
		release()
		if log, _ := os.ReadFile(p.logPath); f.t.Failed() {
			f.t.Logf("log of %s:\n%s", name, log[max(0, len(log)-8192):])
		}
	})
	return p.replicas
}

func formatURL(address string) string { return "http://admin:" + adminPassword + "@" + address }

func (f *fleet) sendRequest(p *process, method, path string, request, response any) error {
	ctx, cancel := context.WithTimeout(f.t.Context(), recoveryTimeout)
	defer cancel()
	return p.client.DoJSON(ctx, method, path, request, response)
}

// startProcess also draws a new revs_limit for each database.
func (f *fleet) startProcess(p *process, random *rand.Rand) {
	log, err := os.OpenFile(p.logPath, os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	require.NoError(f.t, err)
	defer log.Close()
	command := clustertest.NewCommand(f.t, "serve", "--data", p.directory, "--listen", p.address)
	command.Env = append(command.Env, "COPPICE_ADMIN_USER=admin", "COPPICE_ADMIN_PASSWORD="+adminPassword)
	command.Stdout, command.Stderr = log, log
	require.NoError(f.t, command.Start())
	p.command = command
	clustertest.WaitUntil(f.t, func() error { return f.sendRequest(p, http.MethodGet, "/_up", nil, nil) })
	for _, r := range p.replicas {
		require.NoError(f.t, p.client.CreateDatabase(f.t.Context(), r.database))
		require.NoError(f.t, f.sendRequest(p, http.MethodPut, client.JoinPath(r.database, "_revs_limit"), pickOne(random, 1, 2, 5, 100), nil))
	}
	var requests errgroup.Group
	for _, continuous := range p.replications {
		requests.Go(func() error { return f.requestReplication(p, continuous, true) })
	}
	require.NoError(f.t, requests.Wait())
}

func (f *fleet) killProcess(p *process) {
	if p.command == nil {
		return
	}
	_ = p.command.Process.Kill() // fails only if the process has exited
	if err := p.command.Wait(); p.command.ProcessState.Exited() {
		f.t.Errorf("%s exited by itself: %v", p.name, err)
	}
	p.command = nil
	p.client.CloseIdleConnections()
}

// requestReplication sends POST /_replicate to runner, which reaches other processes through its proxies.
func (f *fleet) requestReplication(runner *process, r replication, isContinuous bool) error {
	formatEndpoint := func(endpoint *replica) string {
		if endpoint.process == runner {
			return endpoint.database
		}
		return formatURL(runner.proxies[endpoint.process].Address) + "/" + endpoint.database
	}
	request := map[string]any{"source": formatEndpoint(r.source), "target": formatEndpoint(r.target), "continuous": isContinuous}
	if r.target.channel != "" {
		request["channels"] = []string{r.target.channel}
	}
	return f.sendRequest(runner, http.MethodPost, "/_replicate", request, nil)
}
