package faults

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/portmere/coppice/internal/cluster"
	"github.com/portmere/coppice/internal/node/tasks"
	"github.com/portmere/coppice/internal/remote"
	"github.com/portmere/coppice/test/clustertest"
	"github.com/portmere/coppice/test/proxy"
)

// replicationFixture is one continuous POST /_replicate between processes that have no link.
type replicationFixture struct {
	t                      *testing.T
	source, target, runner *cluster.Node
	remotes                []*cluster.Node // the endpoints other than runner
	proxies                []*proxy.Proxy
	documentCount          int
}

// startReplication sends the request to runnerName, which is "source", "target" or a third node.
// A selector forces CouchDB's protocol.
func startReplication(t *testing.T, runnerName string, hasSelector bool) *replicationFixture {
	fleet, nodes := clustertest.New(t), map[string]*cluster.Node{}
	for _, name := range []string{"source", "target", runnerName} {
		if nodes[name] == nil {
			n, err := fleet.AddNode(name, "hub")
			requireNoError(t, err)
			nodes[name] = n
		}
	}
	f := &replicationFixture{t: t, source: nodes["source"], target: nodes["target"], runner: nodes[runnerName]}
	requireNoError(t, errors.Join(fleet.Start(t.Context()), f.source.Client().CreateDatabase(t.Context(), database)))
	request := map[string]any{"source": database, "target": database, "continuous": true, "create_target": true}
	if hasSelector {
		request["selector"] = map[string]any{"_id": map[string]any{"$gt": ""}}
	}
	for _, n := range []*cluster.Node{f.source, f.target} {
		if n != f.runner {
			p, err := proxy.Start(t.Context(), runnerName, n.Name, n.Config.Listen)
			requireNoError(t, err)
			f.remotes, f.proxies = append(f.remotes, n), append(f.proxies, p)
			request[n.Name] = strings.Replace(n.AdminURL(), n.Config.Listen, p.Address, 1) + "/" + database
		}
	}
	requireNoError(t, f.runner.Client().DoJSON(t.Context(), http.MethodPost, "/_replicate", request, nil))
	return f
}

func (f *replicationFixture) writeDocument() {
	_, err := f.source.Client().PutDocument(f.t.Context(), database, formatDocumentID(f.documentCount), "", struct{}{})
	requireNoError(f.t, err)
	f.documentCount++
}

// checkDelivery writes one more document, and waits until the target has all that the source has.
func (f *replicationFixture) checkDelivery(step string) {
	f.writeDocument()
	for index := range f.documentCount {
		if _, err := f.source.Client().GetWinner(f.t.Context(), database, formatDocumentID(index)); remote.GetStatusCode(err) == http.StatusNotFound {
			continue // lost with the source's disk
		}
		clustertest.WaitUntil(f.t, func() error {
			if _, err := f.target.Client().GetWinner(f.t.Context(), database, formatDocumentID(index)); err != nil {
				return fmt.Errorf("%s after %s: %w", formatDocumentID(index), step, err)
			}
			return nil
		})
	}
}

func (f *replicationFixture) waitForTaskError() {
	clustertest.WaitUntil(f.t, func() error {
		var tasks []tasks.Task
		err := f.runner.Client().DoJSON(f.t.Context(), http.MethodGet, "/_active_tasks", nil, &tasks)
		if err == nil && (len(tasks) != 1 || tasks[0].Error == "") {
			err = fmt.Errorf("tasks = %+v, expected one with an error", tasks)
		}
		return err
	})
}

func TestContinuousReplicationReconnects(t *testing.T) {
	t.Parallel()
	for _, runnerName := range []string{"source", "target", "relay"} {
		t.Run(runnerName, func(t *testing.T) {
			t.Parallel()
			f := startReplication(t, runnerName, false)
			f.checkDelivery("the start")
			for index, n := range f.remotes {
				image := t.TempDir()
				requireNoError(t, errors.Join(n.Kill(), os.CopyFS(image, os.DirFS(n.Config.Data)), n.Start(t.Context())))
				f.checkDelivery("a crash of " + n.Name)

				for _, state := range []proxy.State{proxy.Reset, proxy.Silent} {
					f.proxies[index].SetState(state)
					f.writeDocument()
					f.waitForTaskError()
					f.proxies[index].SetState(proxy.Healthy)
					f.checkDelivery(fmt.Sprintf("a %v link to %s", state, n.Name))
				}

				requireNoError(t, errors.Join(n.Kill(), os.RemoveAll(n.Config.Data), os.CopyFS(n.Config.Data, os.DirFS(image)), n.Start(t.Context())))
				f.checkDelivery("an old disk on " + n.Name)

				requireNoError(t, errors.Join(n.Kill(), os.RemoveAll(n.Config.Data), n.Start(t.Context())))
				requireNoError(t, f.source.Client().CreateDatabase(t.Context(), database))
				f.checkDelivery("an empty disk on " + n.Name)
			}
		})
	}
}

func TestContinuousReplicationRecreatesItsTargetOverCouchDBsProtocol(t *testing.T) {
	t.Parallel()
	f := startReplication(t, "source", true)
	f.checkDelivery("the start")
	requireNoError(t, errors.Join(f.target.Kill(), os.RemoveAll(f.target.Config.Data), f.target.Start(t.Context())))
	f.checkDelivery("an empty disk")
}
