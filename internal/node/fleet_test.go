package node_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/internal/blob"
	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/replicate"
	"github.com/portmere/coppice/internal/replicate/transport"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/require"
)

const databaseName = "orders"

// fleet connects nodes of one process through pipes. Tests run it inside synctest.
type fleet struct {
	t      *testing.T
	tuning replicate.Tuning

	mutex   sync.Mutex
	members map[string]*member
	// grants maps a token to its access; the empty token has full access.
	grants map[string]store.Access
	// byteLimit, if positive, cuts each connection after the client has moved that many bytes.
	byteLimit atomic.Int64
	// link, if set, carries every connection.
	link atomic.Pointer[unreliableLink]
	// attachmentBytes counts the bytes of the responses to on-demand downloads.
	attachmentBytes atomic.Int64
	// onAttachmentRequest, if set, precedes each response to an on-demand download.
	onAttachmentRequest func()
	// silent names a server that accepts connections and never answers.
	silent string
	// unreachable names a server that refuses connections.
	unreachable string
	// readDelay is the time.Duration that each read of any client takes.
	readDelay atomic.Int64
	// credentialReadDelay is the time.Duration that each read of a client of auth.DatabaseName takes.
	credentialReadDelay       atomic.Int64
	areCredentialsUnreachable atomic.Bool
	hasSlowServerWrites       atomic.Bool
	// wrapConnection, if set, replaces the client's end of each connection.
	wrapConnection func(net.Conn) net.Conn
	// dialError, if set, is the result of every dial.
	dialError atomic.Pointer[error]
	// replacedConnect, if set, takes the place of connect and of the options above.
	replacedConnect transport.ConnectFunc
	// fingerprintBytes is store.Options.FingerprintBytes of each member that starts.
	fingerprintBytes int64
}

type member struct {
	*node.Node
	fleet *fleet
	name  string
	role  node.Role
	disk  *vfs.MemFS
	// objects, if not nil, stores attachments from the next start.
	objects blob.ObjectClient
	// syncDelay is the duration of each fsync, from the next start.
	syncDelay time.Duration
	// injector, unless nil, precedes each file operation, from the next start.
	injector errorfs.Injector
	// keySuffix changes node.Options.ProofKey, from the next start.
	keySuffix string
}

func newFleet(t *testing.T) *fleet {
	t.Helper()
	f := &fleet{t: t, members: map[string]*member{}, grants: map[string]store.Access{"": store.FullAccess}}
	t.Cleanup(func() {
		for _, m := range f.members {
			m.stop()
		}
	})
	return f
}

func buildURLs(names ...string) []string {
	var urls []string
	for _, name := range names {
		urls = append(urls, "https://"+name)
	}
	return urls
}

func (f *fleet) connect(ctx context.Context, serverURL, database, token string) (transport.Connection, error) {
	if f.replacedConnect != nil {
		return f.replacedConnect(ctx, serverURL, database, token)
	}
	conn, err := f.dial(ctx, serverURL, database, token)
	if err != nil {
		return transport.Connection{}, err
	}
	return transport.WrapStream(conn), nil
}

func (f *fleet) dial(_ context.Context, serverURL, database, token string) (net.Conn, error) {
	if err := f.dialError.Load(); err != nil {
		return nil, *err
	}
	address, _ := url.Parse(serverURL)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	client, server := net.Pipe()
	m := f.members[address.Host]
	if address.Host == f.silent {
		return client, nil
	}
	if m == nil || m.Node == nil || address.Host == f.unreachable || database == auth.DatabaseName && f.areCredentialsUnreachable.Load() {
		return nil, errors.New("connection refused")
	}
	d, err := m.Store().Database(database)
	if err != nil {
		return nil, err
	}
	if link := f.link.Load(); link != nil && database == databaseName {
		client = link.relayConnection(client)
	}
	if f.hasSlowServerWrites.Load() {
		server = slowWriteConn{server}
	}
	target, access := m.Node, f.grants[token]
	go func() { _ = target.ServeSync(context.Background(), server, d.WithAccess(access)) }()
	if delay := time.Duration(f.readDelay.Load()); delay > 0 {
		client = delayedConn{client, delay}
	}
	if delay := time.Duration(f.credentialReadDelay.Load()); delay > 0 && database == auth.DatabaseName {
		client = &sendTimeExemptConn{delayedConn: delayedConn{client, delay}}
	}
	if f.wrapConnection != nil {
		client = f.wrapConnection(client)
	}
	return &limitedConn{Conn: client, limit: f.byteLimit.Load()}, nil
}

type delayedConn struct {
	net.Conn
	readDelay time.Duration
}

func (c delayedConn) Read(b []byte) (int, error) {
	time.Sleep(c.readDelay)
	return c.Conn.Read(b[:min(len(b), 512)])
}

// A sendTimeExemptConn delays every frame but a SendTime, whose 20 bytes would take as long as a page of offers.
type sendTimeExemptConn struct {
	delayedConn
	undelayedReadCount int
}

func (c *sendTimeExemptConn) Read(b []byte) (int, error) {
	conn := c.delayedConn
	if c.undelayedReadCount > 0 {
		c.undelayedReadCount, conn.readDelay = c.undelayedReadCount-1, 0
	}
	n, err := conn.Read(b)
	sendTime, _ := new(protocol.Framer).AppendFrame(nil, new(protocol.SendTime), false)
	if _, headerErr := protocol.ReadHeader(bytes.NewReader(b[:n])); headerErr == nil && b[0] == sendTime[0] {
		c.undelayedReadCount = 2 // the payload, and the next header in place of this one
	}
	return n, err
}

type limitedConn struct {
	net.Conn
	limit int64
	moved atomic.Int64
}

func (c *limitedConn) count(n int, err error) (int, error) {
	if c.limit > 0 && c.moved.Add(int64(n)) > c.limit {
		_ = c.Close()
	}
	return n, err
}

func (c *limitedConn) Read(b []byte) (int, error)  { return c.count(c.Conn.Read(b[:min(len(b), 4096)])) }
func (c *limitedConn) Write(b []byte) (int, error) { return c.count(c.Conn.Write(b)) }

// add starts a node. A link with neither upstreams nor peers is left out.
func (f *fleet) add(name string, role node.Role, link node.Link) *member {
	f.t.Helper()
	m := &member{fleet: f, name: name, role: role, disk: vfs.NewCrashableMem()}
	link.Database = databaseName
	if len(link.Upstreams)+len(link.Peers) > 0 {
		m.start(link)
	} else {
		m.start()
		_, err := m.Store().CreateDatabase(databaseName)
		require.NoError(f.t, err)
	}
	require.NoError(f.t, m.getDatabase().SetRevsLimit(10))
	return m
}

func (f *fleet) addTablet(name, channel string, upstreams ...string) *member {
	f.t.Helper()
	return f.add(name, node.RoleTablet, node.Link{Upstreams: buildURLs(upstreams...), Channels: []string{channel}, Manual: true})
}

func (m *member) start(links ...node.Link) {
	m.fleet.t.Helper()
	disk := delaySyncs(m.disk, m.syncDelay)
	if m.injector != nil {
		disk = errorfs.Wrap(disk, m.injector)
	}
	n, err := node.Open(node.Options{
		Store: store.Options{Directory: "data", FS: disk, Objects: m.objects, FingerprintBytes: m.fleet.fingerprintBytes}, Name: m.name, Role: m.role, Links: links,
		Transport: &http.Transport{DialTLSContext: m.fleet.dialAttachmentServer, DisableKeepAlives: true},
		Connect:   m.fleet.connect, Tuning: m.fleet.tuning, ProofKey: []byte(m.name + m.keySuffix),
	})
	require.NoError(m.fleet.t, err)
	n.Store().SetPendingAuthority(grantAuthority{m.fleet})
	m.fleet.mutex.Lock()
	defer m.fleet.mutex.Unlock()
	m.Node, m.fleet.members[m.name] = n, m
}

// grantAuthority is the store.PendingAuthority of fleet.grants. Each credential lists every other as a forwarder.
type grantAuthority struct{ fleet *fleet }

func (grantAuthority) GetEnrollment(string) (int64, int64, error) { return 0, 0, nil }

func (a grantAuthority) FindRights(_ *store.Database, sender store.PendingSender, _ time.Time) (rights store.SenderRights, err error) {
	a.fleet.mutex.Lock()
	defer a.fleet.mutex.Unlock()
	err = store.ErrForbidden
	for _, access := range a.fleet.grants {
		if rights.Forwarders = append(rights.Forwarders, access.Name); access.Name == sender.Name {
			rights.Access, err = access, nil
		}
	}
	return rights, err
}

func (m *member) stop() {
	m.fleet.mutex.Lock()
	n := m.Node
	m.Node = nil
	m.fleet.mutex.Unlock()
	if n != nil {
		require.NoError(m.fleet.t, n.Close())
	}
}

func (m *member) copyDisk() *vfs.MemFS { return m.disk.CrashClone(vfs.CrashCloneCfg{}) }

func (m *member) restartFrom(disk *vfs.MemFS, links ...node.Link) {
	m.stop()
	m.disk = disk
	m.start(links...)
}

func (m *member) getDatabase() *store.Database {
	database, err := m.Store().Database(databaseName)
	require.NoError(m.fleet.t, err)
	return database
}

func (m *member) getHandle() *store.Handle { return m.getDatabase().WithAccess(store.FullAccess) }

var bodyCounter atomic.Int64

// edit extends the winner of a document, or creates it.
func (m *member) edit(id, channel string, attachments ...revtree.Attachment) {
	m.fleet.t.Helper()
	edit := store.Edit{ID: id, Channels: []string{channel}, Attachments: attachments}
	edit.Body = fmt.Appendf(nil, `{"channels":[%q],"n":%d}`, channel, bodyCounter.Add(1))
	if leaves := m.listLeaves(id); len(leaves) > 0 {
		edit.Parent = leaves[0]
	}
	results, err := m.getHandle().Write([]store.Edit{edit})
	require.NoError(m.fleet.t, err)
	require.NoError(m.fleet.t, results[0].Err)
}

func (m *member) editRepeatedly(id, channel string, count int) {
	for range count {
		m.edit(id, channel)
	}
}

func (m *member) editMany(channel string, count int) {
	for i := range count {
		m.edit(fmt.Sprintf("%s-%04d", channel, i), channel)
	}
}

// listLeaves returns the leaves, winner first, or nil if the document is not held.
func (m *member) listLeaves(id string) (leaves []revtree.RevisionID) {
	err := m.getHandle().View(id, func(document *store.Document) error {
		for _, leaf := range document.State.Leaves() {
			leaves = append(leaves, leaf.ID)
		}
		return nil
	})
	if !errors.Is(err, store.ErrNotFound) {
		require.NoError(m.fleet.t, err)
	}
	return leaves
}

func (m *member) requireGenerations(id string, expected ...uint64) {
	m.fleet.t.Helper()
	var actual []uint64
	for _, leaf := range m.listLeaves(id) {
		actual = append(actual, leaf.Generation())
	}
	if !slices.Equal(actual, expected) {
		m.fleet.t.Fatalf("%s holds generations %v of %q, expected %v", m.name, actual, id, expected)
	}
}

func (m *member) requireDocumentCount(expected uint64) {
	m.fleet.t.Helper()
	if actual := m.getDatabase().Info().DocumentCount; actual != expected {
		m.fleet.t.Fatalf("%s holds %d documents, expected %d", m.name, actual, expected)
	}
}

func (m *member) sync() replicate.Result {
	m.fleet.t.Helper()
	result, err := m.Sync(m.fleet.t.Context(), databaseName, nil)
	require.NoError(m.fleet.t, err)
	if !result.CaughtUp {
		m.fleet.t.Fatalf("%s is not caught up: %+v", m.name, result)
	}
	return result
}

func (m *member) getStatus() node.SyncStatus {
	status, err := m.SyncStatus(databaseName)
	require.NoError(m.fleet.t, err)
	return status
}

// waitUntilQuiescent lets simulated time pass beyond every retry and backoff interval.
func waitUntilQuiescent() { time.Sleep(3 * time.Minute) }
