package simulation

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/test/simulation/simnet"
)

// authFleet is a run of VariantAuthentication: hubs and depots that admit each other by real tokens,
// over HTTP and WebSockets, while devices are enrolled and revoked and servers lose their disks.
type authFleet struct {
	*fleet
	random        *rand.Rand
	servers, hubs []*authServer
	serversByName map[string]*authServer
	devices       []*device
	// fleetToken is signed by the key of every link's token, and is never revoked.
	fleetToken string
}

// runAuthentication uses the trace, the network and the configuration of base, but not its replicas.
// It returns the simulated time that convergence took.
func runAuthentication(base *fleet, random *rand.Rand) time.Duration {
	f, c := newAuthFleet(base, random), &base.configuration
	defer f.stopServers()
	steps := []func(*authServer){
		f.issueToken, f.issueToken, f.revokeToken, f.revokeToken, f.renewToken, f.backUpServer, f.isolateServer,
		(*authServer).losePower, f.loseDisk, f.loseDisk, f.loseHubDisks, f.rotateKey,
	}
	for range min(c.StepCount, 60) {
		for _, s := range f.servers {
			if s.process == nil && generatePercent(random, 60) {
				s.startProcess()
			}
		}
		if s := pickOne(random, f.servers...); s.process != nil && !f.hasFailed() {
			pickOne(random, steps...)(s)
		}
		// The intervals double, because a server is most likely to be wrong just after it starts.
		for interval, limit := time.Millisecond, pickOne(random, c.MeanStepInterval, 3*time.Second, 20*time.Second); interval < limit; interval *= 2 {
			time.Sleep(interval)
			f.checkTokens()
		}
	}
	f.removeFaults()
	f.startServers()
	return f.waitUntilServersAgree()
}

func newAuthFleet(base *fleet, random *rand.Rand) *authFleet {
	network := base.configuration.Network
	network.WindowBytes = max(network.WindowBytes, 64<<10)
	base.network = simnet.New(network)
	f := &authFleet{fleet: base, random: random, serversByName: map[string]*authServer{}}
	f.createServers()
	return f
}

func (f *authFleet) startServers() {
	for _, s := range f.servers {
		if s.process == nil {
			s.startProcess()
		}
	}
}

func (f *authFleet) stopServers() {
	for _, s := range f.servers {
		s.losePower()
	}
	time.Sleep(time.Minute) // http.Server.Close does not wait for its handlers.
}

// requireNoError is for operations that no fault of this variant can fail.
func (*authFleet) requireNoError(err error) {
	if err != nil {
		panic(err)
	}
}

// createServers does the work of `coppice fleet init`, with the links of the base fleet's replicas.
func (f *authFleet) createServers() {
	for _, r := range f.replicas[:f.configuration.HubCount+f.configuration.DepotCount] {
		s := &authServer{fleet: f, name: r.name, role: r.role, link: node.Link{Database: databaseName, Upstreams: r.link.Upstreams, Peers: r.link.Peers}}
		s.replaceDisk(nil)
		f.servers, f.serversByName[s.name] = append(f.servers, s), s
	}
	f.hubs = f.servers[:f.configuration.HubCount]
	issuer := f.hubs[0]
	issuer.startProcess()
	f.fleetToken = f.requestToken(issuer, "fleet", auth.RoleTablet, auth.DefaultLifetime).Token
	for _, s := range f.servers {
		if len(s.link.Upstreams)+len(s.link.Peers) > 0 {
			s.link.Token = f.requestToken(issuer, s.name, auth.Role(s.role), auth.DefaultLifetime).Token
		}
	}
	issuer.takeBackup()
	issuer.losePower()
	time.Sleep(time.Millisecond) // No other hub's key is as old as those of the backup.
}

// requestToken returns no token if hub refuses.
func (f *authFleet) requestToken(hub *authServer, name string, role auth.Role, lifetime time.Duration) auth.IssuedCredential {
	grants := fmt.Sprintf(`{%q:{"read":["*"],"write":["*"]}}`, databaseName)
	if role == auth.RoleHub {
		grants = "{}"
	}
	_, reply := hub.sendRequest("", http.MethodPost, "/_credentials",
		fmt.Sprintf(`{"credentials":[{"name":%q,"role":%q,"grants":%s}],"lifetime_seconds":%d}`, name, role, grants, lifetime/time.Second))
	var issued struct{ Credentials [1]auth.IssuedCredential }
	f.requireNoError(json.Unmarshal([]byte(reply), &issued))
	return issued.Credentials[0]
}

func (f *authFleet) issueToken(s *authServer) {
	_, err := s.process.authenticator.VerifyToken(f.fleetToken)
	d := &device{name: fmt.Sprint("device", len(f.devices)), isRecordNeeded: auth.IsRecordMissing(err)}
	lifetime := pickOne(f.random, 30*time.Second, auth.DefaultLifetime, auth.DefaultLifetime)
	if token := f.requestToken(s, d.name, pickOne(f.random, auth.RoleTablet, auth.RoleHub), lifetime); token.Token != "" {
		d.tokens, f.devices = append(d.tokens, token), append(f.devices, d)
		f.recordStep(s, "issued token", d.name)
	}
}

func (f *authFleet) revokeToken(s *authServer) {
	index := slices.IndexFunc(f.devices, func(d *device) bool { return !d.isRevoked && generatePercent(f.random, 50) })
	if index < 0 {
		return
	}
	d := f.devices[index]
	if status, _ := s.sendRequest("", http.MethodDelete, "/_credentials/"+d.name+"?force=true", ""); status == http.StatusOK {
		d.isRevoked, s.refused[d] = true, true
		f.recordStep(s, "revoked token", d.name)
	}
}

func (f *authFleet) renewToken(s *authServer) {
	if len(f.devices) == 0 {
		return
	}
	d := pickOne(f.random, f.devices...)
	if status, reply := s.sendRequest(d.tokens[len(d.tokens)-1].Token, http.MethodPost, auth.RenewalPath, ""); status == http.StatusOK {
		var renewed auth.IssuedCredential
		f.requireNoError(json.Unmarshal([]byte(reply), &renewed))
		d.tokens = append(d.tokens, renewed)
		f.recordStep(s, "renewed token", d.name)
	}
}

func (f *authFleet) recordStep(s *authServer, step, subject string) {
	f.logEvent(s.name, "%s: %s", step, subject)
	f.countEvent(step)
}

// backUpServer keeps only a backup with the key of the links, without which no fleet recovers.
func (f *authFleet) backUpServer(s *authServer) {
	if s.acceptsToken(f.fleetToken) {
		s.takeBackup()
		f.recordStep(s, "take backup", s.name)
	}
}

func (f *authFleet) isolateServer(s *authServer) {
	f.recordStep(s, "partition", s.name)
	unblock, random := f.blockRoutes([]*replica{f.findReplica(s.name)}, f.replicas, false), forkRandom(f.random)
	f.tasks.Go(func() {
		f.waitForFaultEnd(random)
		unblock()
	})
}

// loseDisk always restores the first hub, so that some hub keeps the key of the links.
func (f *authFleet) loseDisk(s *authServer) {
	backup := s.backup
	if s != f.hubs[0] && generatePercent(f.random, 40) {
		backup = nil
	}
	s.replaceDisk(backup)
	f.countEvent("lost disk")
	for _, d := range f.devices {
		d.isEstablished = d.isEstablished && f.hasWitnessOf(d)
		for _, server := range f.servers {
			server.mustRefuse[d] = server.mustRefuse[d] && d.isEstablished && !server.hasStaleUpstream(d)
		}
	}
}

// loseHubDisks leaves survivor, which is down meanwhile, as the only server that is sure to be current.
func (f *authFleet) loseHubDisks(survivor *authServer) {
	survivor.losePower()
	for _, hub := range f.hubs {
		if hub != survivor {
			f.loseDisk(hub)
		}
	}
}

func (f *authFleet) rotateKey(s *authServer) {
	if status, _ := s.sendRequest("", http.MethodPost, "/_keys", ""); status == http.StatusCreated {
		f.recordStep(s, "rotated key", s.name)
	}
}
