package simulation

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/internal/node"
)

const (
	crewCount = 3
	// failBackTimeout is the six minutes of docs/groups.md, and the time for a session and its observation.
	failBackTimeout = 6*time.Minute + 15*time.Second
)

// groupFleet is a run of VariantGroups: tablets edit, while hubs move them between crews and the crews between depots,
// and while nodes lose power and connectivity. No token and no link is ever changed.
type groupFleet struct {
	*authFleet
	depots, tablets []*authServer
	// edits holds the latest acknowledged revision of each document. Only one tablet edits a document, so none has a conflict.
	edits map[string]groupEdit
	// isMoved holds the names of the members that have changed their group.
	isMoved map[string]bool
}

type groupEdit struct{ crew, revision string }

func formatCrew(index int) string { return fmt.Sprint("crew", index) }

func runGroups(base *fleet, random *rand.Rand) time.Duration {
	f, c := newGroupFleet(base, random), &base.configuration
	defer f.stopServers()
	steps := []func(){
		func() { f.moveMember(pickOne(random, f.tablets...).name, formatCrew(random.IntN(crewCount))) },
		func() { f.moveMember(formatCrew(random.IntN(crewCount)), "at-"+pickOne(random, f.depots...).name) },
		func() { f.isolateServer(pickOne(random, f.servers...)) },
		func() { pickOne(random, f.servers...).losePower() },
	}
	for range min(c.StepCount, 40) {
		for _, s := range f.servers {
			if s.process == nil && generatePercent(random, 60) {
				s.startProcess()
			}
		}
		f.editDocument(pickOne(random, f.tablets...))
		pickOne(random, steps...)()
		time.Sleep(generateDuration(random, pickOne(random, c.MeanStepInterval, 3*time.Second)))
	}
	f.removeFaults()
	f.startServers()
	return f.waitUntilMembersFollow()
}

// newGroupFleet returns a converged fleet in which each tablet starts at the first hub.
func newGroupFleet(base *fleet, random *rand.Rand) *groupFleet {
	f := &groupFleet{authFleet: newAuthFleet(base, random), edits: map[string]groupEdit{}, isMoved: map[string]bool{}}
	f.depots = f.servers[len(f.hubs):]
	hub, hubURLs := f.hubs[0], []string(nil)
	for _, s := range f.hubs {
		hubURLs = append(hubURLs, urlPrefix+s.name)
	}
	hub.startProcess()
	authenticator := hub.process.authenticator
	enroll := func(s *authServer, credential auth.Credential) {
		issued, err := authenticator.Issue(auth.IssueRequest{Credentials: []auth.Credential{credential}, Replace: true})
		f.requireNoError(err)
		s.link = node.Link{Database: databaseName, Upstreams: hubURLs, Token: issued[0].Token, FollowGroups: true}
	}
	for _, depot := range f.depots {
		enroll(depot, auth.Credential{Name: depot.name, Grants: auth.Grants{databaseName: {Write: []string{auth.AllChannels}}}})
		f.requireNoError(authenticator.PutGroup(auth.Group{Name: "at-" + depot.name, Upstreams: []string{urlPrefix + depot.name}, Servers: []string{depot.name}}))
	}
	for index := range crewCount {
		channels := []string{formatCrew(index)}
		f.requireNoError(authenticator.PutGroup(auth.Group{
			Name: channels[0], Grants: auth.Grants{databaseName: {Read: channels, Write: channels}}, Groups: []string{"at-" + f.depots[0].name},
		}))
	}
	for _, r := range f.replicas[len(f.servers):] {
		tablet := &authServer{fleet: f.authFleet, name: r.name, role: r.role}
		tablet.replaceDisk(nil)
		enroll(tablet, auth.Credential{Name: tablet.name, Groups: []string{formatCrew(0)}})
		f.tablets = append(f.tablets, tablet)
	}
	f.servers = slices.Concat(f.servers, f.tablets)
	f.startServers()
	f.waitUntilMembersFollow()
	return f
}

// moveMember uses any hub, so that moves on separated hubs are concurrent.
func (f *groupFleet) moveMember(name, group string) {
	if hub := pickOne(f.random, f.hubs...); hub.process != nil {
		if status, _ := hub.sendRequest("", http.MethodPost, "/_groups/_move", fmt.Sprintf(`{"names":[%q],"groups":[%q]}`, name, group)); status == http.StatusOK {
			f.isMoved[name] = true
			f.recordStep(hub, "moved member", name+" to "+group)
		}
	}
}

func (s *authServer) getSubscription() []string {
	database, err := s.process.node.Store().Database(databaseName)
	s.fleet.requireNoError(err)
	return database.Subscription()
}

// editDocument creates or changes a document of the crew to which tablet belongs as far as it knows.
func (f *groupFleet) editDocument(tablet *authServer) {
	if tablet.process == nil || len(tablet.getSubscription()) != 1 {
		return
	}
	crew := tablet.getSubscription()[0]
	id := fmt.Sprintf("%s-%s-%d", tablet.name, crew, f.random.IntN(3))
	path := "/" + databaseName + "/" + id
	if previous, exists := f.edits[id]; exists {
		path += "?rev=" + previous.revision
	}
	var written struct{ Rev string }
	if status, reply := tablet.sendRequest("", http.MethodPut, path, fmt.Sprintf(`{"channels":[%q],"value":%d}`, crew, f.random.Uint32())); status == http.StatusCreated {
		f.requireNoError(json.Unmarshal([]byte(reply), &written))
		f.edits[id] = groupEdit{crew, written.Rev}
		f.recordStep(tablet, "edited", id+" "+written.Rev)
	}
}

// waitUntilMembersFollow requires convergence, and then that each tablet returns to its depot in the time that docs/groups.md gives.
func (f *groupFleet) waitUntilMembersFollow() time.Duration {
	var convergenceTime time.Time
	for startTime := time.Now(); !f.hasFailed(); time.Sleep(2 * time.Second) {
		displacedTablets, err := f.checkMembers()
		if err != nil {
			if elapsed := time.Since(startTime); elapsed > convergenceTimeout {
				f.reportFailure("fleet", "no convergence after %v: %v", elapsed, err)
			}
			continue
		} else if len(displacedTablets) == 0 {
			return time.Since(startTime)
		} else if convergenceTime.IsZero() {
			convergenceTime = time.Now()
		}
		for _, name := range displacedTablets {
			// The new depot only forwards the hidden documents of a tablet's former crew, which sends the tablet to a hub once more.
			if elapsed := time.Since(convergenceTime); elapsed > 2*failBackTimeout || elapsed > failBackTimeout && !f.isMoved[name] {
				f.reportFailure(name, "does not sync with its depot %v after the fleet has converged", elapsed)
			}
		}
	}
	return 0
}

// checkMembers requires every node to hold exactly the latest edits of its crews. It returns the tablets that do not sync with their crew's depot.
func (f *groupFleet) checkMembers() (displacedTablets []string, _ error) {
	groups, groupError := f.hubs[0].process.authenticator.ListGroups()
	f.requireNoError(groupError)
	credentials, err := f.hubs[0].process.authenticator.ListCredentials()
	f.requireNoError(err)
	crewsByNode, depotByCrew := map[string][]string{}, map[string]string{}
	for _, group := range groups {
		if len(group.Groups) > 0 {
			depot := group.Groups[0][len("at-"):]
			depotByCrew[group.Name], crewsByNode[depot] = depot, append(crewsByNode[depot], group.Name)
		}
	}
	for _, credential := range credentials {
		crewsByNode[credential.Name] = append(crewsByNode[credential.Name], credential.Groups...)
	}
	for _, s := range f.servers {
		crews := crewsByNode[s.name]
		if s.role != node.RoleHub {
			status, err := s.process.node.SyncStatus(databaseName)
			f.requireNoError(err)
			if subscription := s.getSubscription(); !status.CaughtUp || subscription == nil || !slices.Equal(subscription, crews) {
				return nil, fmt.Errorf("%s subscribes to %v with the status %+v, expected %v and caught up", s.name, subscription, status, crews)
			}
			if s.role == node.RoleTablet && status.Server != urlPrefix+depotByCrew[crews[0]] {
				displacedTablets = append(displacedTablets, s.name)
			}
		}
		if err := f.checkDocuments(s, crews); err != nil {
			return nil, err
		}
	}
	return displacedTablets, nil
}

func (f *groupFleet) checkDocuments(s *authServer, crews []string) error {
	for _, id := range slices.Sorted(maps.Keys(f.edits)) {
		var expected, actual struct {
			Revision  string   `json:"_rev"`
			Conflicts []string `json:"_conflicts"`
		}
		if edit := f.edits[id]; s.role == node.RoleHub || slices.Contains(crews, edit.crew) {
			expected.Revision = edit.revision
		}
		status, reply := s.sendRequest("", http.MethodGet, "/"+databaseName+"/"+id+"?conflicts=true", "")
		f.requireNoError(json.Unmarshal([]byte(reply), &actual))
		if actual.Revision != expected.Revision || len(actual.Conflicts) > 0 || status != http.StatusOK && status != http.StatusNotFound {
			return fmt.Errorf("%s answers %d %s for %s, expected the revision %q alone", s.name, status, reply, id, expected.Revision)
		}
	}
	return nil
}
