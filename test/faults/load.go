package faults

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/portmere/coppice/internal/client"
	"github.com/portmere/coppice/internal/cluster"
	"github.com/portmere/coppice/internal/config"
	"github.com/portmere/coppice/internal/remote"
	"github.com/portmere/coppice/test/faults/history"
)

const editorsPerNode = 3

// Load is the clients of one run. Call RevokeStolenDevice, Start, Stop and WaitForConvergence in that order.
type Load struct {
	recorder *recorder
	admins   []*caller // in the order of NodeNames
	devices  []*caller // tablets' credentials on servers
	// feedSequences has each node's feed position, which is kept across all faults.
	feedSequences       []string
	attachmentsByDigest sync.Map
	movedOrders         sync.Map // by index
	releaseCount        atomic.Int64
	stop                context.CancelFunc
	clients             sync.WaitGroup
}

// NewLoad starts the record's clock.
func NewLoad(target *Target) (*Load, error) {
	tlsConfig, err := (&config.TLS{CAFile: target.CAFile}).LoadClientConfig()
	if err != nil {
		return nil, err
	}
	l := &Load{recorder: &recorder{record: history.Record{StartTime: time.Now()}, leafIndexes: map[[sha256.Size]byte]int32{}}}
	addCaller := func(callers *[]*caller, node *TargetNode, device Device) {
		c, clientError := client.New(client.Options{URL: node.URL, User: "admin", Password: target.AdminPassword, Token: device.Token, TLS: tlsConfig})
		*callers, err = append(*callers, &caller{recorder: l.recorder, client: c, node: node, credential: device.Name}), errors.Join(err, clientError)
	}
	for index := range target.Nodes {
		node := &target.Nodes[index]
		if !slices.ContainsFunc(l.recorder.record.Nodes, func(other history.Node) bool { return other.Name == node.Name }) {
			l.recorder.record.Nodes = append(l.recorder.record.Nodes, node.Node)
		}
		l.feedSequences = append(l.feedSequences, "0")
		addCaller(&l.admins, node, Device{})
		if node.Role != "tablet" {
			deviceName := []string{"tablet-1", "tablet-3", "tablet-2", "tablet-3"}[index%4]
			if len(node.Channels) > 0 { // The server must hold the device's channel.
				deviceName = fmt.Sprint("tablet-", strings.TrimPrefix(node.Channels[len(node.Channels)-1], "crew-"))
			}
			addCaller(&l.devices, node, target.findDevice(deviceName))
			addCaller(&l.devices, node, target.findDevice(stolenDevice))
		}
	}
	l.linkRegions()
	for _, device := range target.Devices {
		l.recorder.record.Credentials = append(l.recorder.record.Credentials, device.Credential)
	}
	return l, err
}

func sleep(ctx context.Context, duration time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
}

// WaitUntilReady waits until every node answers GET /_up with 200.
func (l *Load) WaitUntilReady(ctx context.Context) error {
	for _, admin := range l.admins {
		if err := cluster.WaitUntil(ctx, func() error { return admin.client.DoJSON(ctx, http.MethodGet, "/_up", nil, nil) }); err != nil {
			return fmt.Errorf("node %s is not ready: %w", admin.node.Name, err)
		}
	}
	return nil
}

// RevokeStolenDevice revokes one credential and waits until every server refuses it.
func (l *Load) RevokeStolenDevice(ctx context.Context) error {
	start := l.recorder.getTime()
	if err := l.admins[0].client.DoJSON(ctx, http.MethodDelete, client.JoinPath("_credentials", stolenDevice), nil, nil); err != nil {
		return err
	}
	for _, device := range l.devices {
		err := cluster.WaitUntil(ctx, func() error {
			if device.credential == stolenDevice && remote.GetStatusCode(device.client.DoJSON(ctx, http.MethodGet, "/"+database, nil, nil)) != http.StatusUnauthorized {
				return fmt.Errorf("%s does not answer 401 to a revoked credential", device.node.Name)
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	l.recorder.addOperation(history.Operation{Kind: history.KindRevoke, Credential: stolenDevice, Start: start, End: l.recorder.getTime()})
	return nil
}

// Start runs the clients until Stop. Each editor waits for thinkTime, on average, between steps.
func (l *Load) Start(ctx context.Context, seed uint64, thinkTime time.Duration) {
	creator := &editor{caller: l.admins[0], name: "creator", random: rand.New(rand.NewPCG(seed, 0))}
	for index := documentCount; index < totalDocumentCount; index++ {
		creator.createOrder(ctx, index)
	}
	// Stop lets requests finish, so that no write can be applied after it.
	running, stop := context.WithCancel(ctx)
	l.stop = stop
	clientCount := 0
	repeat := func(meanInterval time.Duration, newStep func(*rand.Rand) func()) {
		clientCount++
		random := rand.New(rand.NewPCG(seed, uint64(clientCount)))
		step := newStep(random)
		l.clients.Go(func() {
			for running.Err() == nil {
				step()
				sleep(running, time.Duration(random.ExpFloat64()*float64(meanInterval)))
			}
		})
	}
	for _, c := range slices.Concat(slices.Repeat(l.admins, editorsPerNode), l.devices) {
		repeat(thinkTime, func(random *rand.Rand) func() { return l.newEditorStep(ctx, c, clientCount, random) })
	}
	// The record holds the failures of these requests.
	for index, admin := range l.admins {
		repeat(200*time.Millisecond, func(*rand.Rand) func() { return func() { _ = admin.readFeed(ctx, &l.feedSequences[index]) } })
		repeat(8*time.Second, func(*rand.Rand) func() { return func() { _ = admin.runSync(running) } })
		repeat(time.Second, func(random *rand.Rand) func() {
			return func() {
				admin.recordAlarms(running)
				if random.IntN(8) == 0 {
					admin.send(running, "", "", http.MethodPost, client.JoinPath(database, "_compact"), nil, nil)
				}
			}
		})
	}
	for _, c := range slices.Concat(l.admins, l.devices) {
		interval := thinkTime
		if c.node.Role != "hub" || c.credential != "" {
			interval *= 4 // Frequent conflicts would make the orders too wide for deltas.
		}
		repeat(interval, func(random *rand.Rand) func() {
			e := &editor{caller: c, load: l, name: fmt.Sprint(c.node.Name, "/", clientCount), random: random}
			return func() { e.runFieldStep(ctx) }
		})
	}
	// These editors are separate, because a fault makes them wait.
	for _, admin := range l.admins {
		c := *admin
		c.quorumHubs = []string{l.admins[0].node.Name, l.admins[1].node.Name}
		repeat(5*thinkTime, func(random *rand.Rand) func() { return l.newEditorStep(ctx, &c, clientCount, random) })
	}
}

func (l *Load) newEditorStep(ctx context.Context, c *caller, clientNumber int, random *rand.Rand) func() {
	e := &editor{caller: c, load: l, name: fmt.Sprint(c.node.Name, "/", clientNumber), random: random, ranks: rand.NewZipf(random, 1.1, 2, documentCount-1)}
	return func() { e.runStep(ctx) }
}

// Stop waits for the clients' last requests.
func (l *Load) Stop() {
	l.stop()
	l.clients.Wait()
}

// GetRecord must follow the last request.
func (l *Load) GetRecord() *history.Record { return &l.recorder.record }
