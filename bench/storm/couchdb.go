//go:build linux

package storm

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"strings"

	"github.com/portmere/coppice/bench/harness"
	"github.com/portmere/coppice/internal/client"
	"github.com/portmere/coppice/internal/cluster"
	"github.com/portmere/coppice/test/workload"
)

// couchDBSystem has CouchDB hubs with one single-shard database per crew and plain HTTP, and
// tablets that are emulated in this process.
type couchDBSystem struct {
	settings
	cores      coreAssignment
	deployment harness.Deployment
	processes  []*harness.CouchDBProcess
	// cleanUps undo, in reverse order, what was done to servers that this process did not start.
	cleanUps []func() error
}

func (c *couchDBSystem) start(ctx context.Context) (*harness.Deployment, error) {
	d := &c.deployment
	*d = harness.Deployment{Fleet: c.fleet, Crews: c.fleet.ListCrews(nil), Tablets: map[int]harness.Tablet{}}
	credentials := client.Options{User: c.couchDBUser, Password: c.couchDBPassword}
	urls := strings.Split(c.couchDB, ",")
	isExternal := strings.Contains(c.couchDB, "://")
	if isExternal && len(urls) != c.fleet.HubCount {
		return nil, fmt.Errorf("-couchdb has %d URLs, expected one for each of %d hubs", len(urls), c.fleet.HubCount)
	}
	for index := range c.fleet.HubCount {
		hub, options := &harness.Node{Name: harness.FormatHubName(index), HasDatabasePerCrew: true}, credentials
		var err error
		if isExternal {
			options.URL = urls[index]
		} else if options.URL, hub.ProcessID, err = c.startProcess(index); err != nil {
			return nil, err
		}
		if hub.Client, err = client.New(options); err != nil {
			return nil, err
		}
		d.Hubs = append(d.Hubs, hub)
	}
	for _, hub := range d.Hubs {
		if err := c.createDatabases(ctx, hub); err != nil {
			return nil, err
		}
	}
	for _, tablet := range d.ListTablets(d.Crews...) {
		node := harness.Node{Name: harness.FormatTabletName(tablet.Index), HasDatabasePerCrew: true}
		d.Tablets[tablet.Index] = &harness.CouchDBTablet{Node: node, Credentials: credentials, Crew: c.fleet.BuildCrew(tablet.Crew)}
	}
	return d, nil
}

func (c *couchDBSystem) startProcess(hub int) (url string, processID int, err error) {
	process, err := harness.StartCouchDB(append(c.cores.buildCommandPrefix(hub), c.couchDB), filepath.Join(c.Directory, harness.FormatHubName(hub)))
	if err != nil {
		return "", 0, err
	}
	c.processes = append(c.processes, process)
	return "http://" + process.Address, process.ProcessID, nil
}

// createDatabases fails if a crew's database exists, so that no earlier data is changed or deleted.
func (c *couchDBSystem) createDatabases(ctx context.Context, hub *harness.Node) error {
	if err := cluster.WaitUntil(ctx, func() error { return hub.Call(ctx, http.MethodGet, "/_up", nil, nil) }); err != nil {
		return err
	}
	for _, crew := range c.deployment.Crews {
		path := hub.GetDatabasePath(crew)
		if err := hub.Call(ctx, http.MethodPut, path+"?q=1", nil, nil); err != nil {
			return err
		}
		c.addCleanUp(hub, http.MethodDelete, path, nil)
		if err := hub.Call(ctx, http.MethodPut, path+"/_revs_limit", workload.RevsLimit, nil); err != nil {
			return err
		}
	}
	return nil
}

func (c *couchDBSystem) addCleanUp(hub *harness.Node, method, path string, body any) {
	if hub.ProcessID == 0 {
		c.cleanUps = append(c.cleanUps, func() error { return hub.Call(context.Background(), method, path, body, nil) })
	}
}

// connectHubs starts a continuous replication for each crew and ordered pair of hubs, from the current sequence.
func (c *couchDBSystem) connectHubs(ctx context.Context) error {
	describeEndpoint := func(hub *harness.Node, crew int) map[string]any {
		basic := map[string]string{"username": c.couchDBUser, "password": c.couchDBPassword}
		return map[string]any{"url": hub.URL() + hub.GetDatabasePath(crew), "auth": map[string]any{"basic": basic}}
	}
	for _, source := range c.deployment.Hubs {
		for _, crew := range c.deployment.Crews {
			var database, job map[string]any
			if err := source.Call(ctx, http.MethodGet, source.GetDatabasePath(crew), nil, &database); err != nil {
				return err
			}
			for _, target := range c.deployment.Hubs {
				if target == source {
					continue
				}
				request := map[string]any{
					"source": describeEndpoint(source, crew), "target": describeEndpoint(target, crew),
					"continuous": true, "since_seq": database["update_seq"],
				}
				if err := target.Call(ctx, http.MethodPost, "/_replicate", request, &job); err != nil {
					return err
				}
				c.addCleanUp(target, http.MethodPost, "/_replicate", map[string]any{"replication_id": job["_local_id"], "cancel": true})
			}
		}
	}
	return nil
}

func (c *couchDBSystem) stop() (err error) {
	for index := len(c.cleanUps) - 1; index >= 0; index-- {
		err = errors.Join(err, c.cleanUps[index]())
	}
	for _, process := range c.processes {
		err = errors.Join(err, process.Kill())
	}
	return err
}
