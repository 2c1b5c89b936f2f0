package simulation

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/internal/httpapi"
	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/notify"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/simulation/simdisk"
	"github.com/portmere/coppice/test/simulation/simnet"
)

const adminPassword = "admin-password"

// authServer is a hub or a depot behind the real HTTP API. Only the goroutine of the steps changes it.
type authServer struct {
	fleet *authFleet
	name  string
	role  node.Role
	link  node.Link
	// nodeName, if set, replaces name everywhere but in the network.
	nodeName string
	// isUnsharded marks a depot that is no gateway, in a sharded fleet.
	isUnsharded bool

	image  *vfs.MemFS
	backup []byte
	// fleetRecord stands for the file beside the configuration. It is nil if that is missing.
	fleetRecord atomic.Pointer[[]byte]
	// keySeed stands for the secrets file: it gives the same signing keys until the disk is replaced.
	keySeed uint64
	// refused holds the devices that this disk has shown to be revoked.
	refused map[*device]bool
	// mustRefuse holds the devices whose revocation every hub had when this disk was installed.
	mustRefuse map[*device]bool
	// process is nil while the server is down. authFleet.mutex guards it against dialers.
	process *authProcess
}

type authProcess struct {
	node          *node.Node
	authenticator *auth.Authenticator
	disk          *simdisk.Disk
	host          *simnet.Host
	server        *http.Server
	listener      *channelListener
	cancel        context.CancelFunc
	serving       sync.WaitGroup
}

type channelListener struct {
	conns  chan net.Conn
	closed <-chan struct{}
}

func (l *channelListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.conns:
		return conn, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (*channelListener) Close() error   { return nil }
func (*channelListener) Addr() net.Addr { return &net.UnixAddr{Net: "simnet"} }

// traceWriter adds the log of a server to the trace.
type traceWriter struct{ server *authServer }

func (w traceWriter) Write(line []byte) (int, error) {
	w.server.fleet.logEvent(w.server.name, "%s", bytes.TrimSpace(line))
	return len(line), nil
}

func omitTime(_ []string, attribute slog.Attr) slog.Attr {
	if attribute.Key == slog.TimeKey {
		return slog.Attr{}
	}
	return attribute
}

func (s *authServer) startProcess() {
	f := s.fleet
	ctx, cancel := context.WithCancel(context.Background())
	p := &authProcess{
		disk: simdisk.New(s.image, f.random.Uint64(), f.configuration.MaximumFsyncLatency), host: f.network.Attach(s.name),
		listener: &channelListener{make(chan net.Conn), ctx.Done()}, cancel: cancel,
	}
	logger := slog.New(slog.NewTextHandler(traceWriter{s}, &slog.HandlerOptions{ReplaceAttr: omitTime}))
	options := node.Options{
		Logger: logger,
		Name:   cmp.Or(s.nodeName, s.name), Role: s.role, Tuning: f.configuration.Tuning, Store: s.buildStoreOptions(p.disk.FS()),
		Transport: &http.Transport{DisableKeepAlives: true, DialTLSContext: func(dialContext context.Context, _, address string) (net.Conn, error) {
			dialContext, cancel := notify.BindContext(dialContext, ctx)
			defer cancel(nil)
			return f.dialServer(dialContext, p.host, strings.TrimSuffix(address, ":443"))
		}},
	}
	if s.link.Token != "" {
		options.Links = []node.Link{s.link}
	}
	options.LoadFleetRecord = func() ([]byte, error) { return *cmp.Or(s.fleetRecord.Load(), new([]byte)), nil }
	options.SaveFleetRecord = func(record []byte) error {
		s.fleetRecord.Store(&record)
		return nil
	}
	isSharded := f.configuration.ShardCount > 0 && !s.isUnsharded
	if isSharded && s.link.Token != "" && s.role != node.RoleTablet {
		s.addShardOptions(&options)
	}
	f.logEvent(s.name, "start")
	var err error
	p.node, err = node.Open(options)
	f.requireNoError(err)
	if !isSharded || s.role != node.RoleHub {
		_, err = p.node.EnsureDatabase(databaseName, 0)
		f.requireNoError(err)
	}
	identitySeed := sha256.Sum256([]byte(s.name)) // It stands for the file beside the configuration.
	p.authenticator, err = auth.New(auth.Options{
		Logger: logger, IdentitySeed: identitySeed[:], OwnToken: p.node.GetOwnToken(), ForwardPasswordCheck: p.node.ForwardPasswordCheck,
		Store: p.node.Store(), Role: auth.Role(s.role), NodeName: s.name, AdminUser: "admin", AdminPassword: adminPassword,
		ForwardRenewal: p.node.ForwardRenewal, Random: newLockedReader(rand.New(rand.NewPCG(s.keySeed, 0))),
	})
	f.requireNoError(err)
	p.node.SetAuthenticator(p.authenticator)
	p.server = &http.Server{
		Handler:     httpapi.New(httpapi.Options{Node: p.node, Authenticator: p.authenticator}),
		BaseContext: func(net.Listener) context.Context { return ctx }, ReadHeaderTimeout: httpapi.DefaultStallTimeout,
	}
	p.serving.Go(func() { _ = p.server.Serve(p.listener) })
	f.mutex.Lock()
	defer f.mutex.Unlock()
	s.process = p
}

func (s *authServer) buildStoreOptions(fs vfs.FS) store.Options {
	return store.Options{Directory: dataDirectory, FS: fs, Random: newLockedReader(s.fleet.random), CacheBytes: 1 << 20}
}

func (f *authFleet) dialServer(ctx context.Context, host *simnet.Host, name string) (net.Conn, error) {
	clientEnd, serverEnd, err := host.Dial(ctx, name)
	if err != nil {
		return nil, err
	}
	f.mutex.Lock()
	p := f.serversByName[name].process
	f.mutex.Unlock()
	if p != nil {
		select {
		case p.listener.conns <- serverEnd:
			return clientEnd, nil
		case <-p.listener.closed:
		}
	}
	return nil, errors.Join(syscall.ECONNREFUSED, clientEnd.Close(), serverEnd.Close())
}

// losePower does nothing if the server is down.
func (s *authServer) losePower() {
	f, p := s.fleet, s.process
	if p == nil {
		return
	}
	f.logEvent(s.name, "power loss")
	f.mutex.Lock()
	s.process = nil
	f.mutex.Unlock()
	p.host.Detach(generatePercent(f.random, 70))
	s.image = p.disk.CaptureAfterPowerLoss(0)
	p.cancel()
	_ = p.server.Close()
	p.serving.Wait()
	p.authenticator.Close()
	f.requireNoError(p.node.Close())
}

// replaceDisk installs an empty disk, or restores backup onto one.
func (s *authServer) replaceDisk(backup []byte) {
	s.losePower()
	s.fleet.logEvent(s.name, "new disk (restored: %v)", backup != nil)
	s.image, s.keySeed = vfs.NewCrashableMem(), s.fleet.random.Uint64()
	s.refused, s.mustRefuse = map[*device]bool{}, map[*device]bool{}
	if backup != nil {
		s.fleet.requireNoError(store.Restore(bytes.NewReader(backup), s.buildStoreOptions(s.image)))
	}
	for _, d := range s.fleet.devices {
		s.mustRefuse[d] = d.isEstablished
	}
}

func (s *authServer) takeBackup() {
	var backup bytes.Buffer
	s.fleet.requireNoError(s.process.node.Store().Backup(context.Background(), &backup))
	s.backup = backup.Bytes()
}

// sendRequest is a client on the server's own machine. The empty token stands for its admin.
func (s *authServer) sendRequest(token, method, path, body string) (status int, reply string) {
	request, recorder := httptest.NewRequestWithContext(context.Background(), method, path, strings.NewReader(body)), httptest.NewRecorder()
	request.Header.Set("Content-Type", "application/json")
	request.SetBasicAuth("admin", adminPassword)
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	s.process.server.Handler.ServeHTTP(recorder, request)
	return recorder.Code, recorder.Body.String()
}
