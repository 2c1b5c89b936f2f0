package simulation

import (
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/test/simulation/model"
	"github.com/portmere/coppice/test/simulation/simnet"
)

// This file holds the seeds whose links are never repaired: every connection has a byte or time budget to the
// end of the run. They begin with backlogs that exceed the budget many times, and require progress throughout.

const (
	// progressTimeout is the longest time in which no small document of a backlog may arrive.
	progressTimeout = 3 * time.Minute
	// backlogTimeout bounds the time to deliver a whole backlog, which takes up to 7 minutes at the link's rate.
	backlogTimeout = time.Hour

	// A body of largeBodyBytes takes longer than progressTimeout, so small documents must overtake it.
	largeBodyBytes = 1_800_000
	// The hot content is replaced every hotEditInterval, which is less than its transfer takes.
	hotContentBytes = 60_000
	hotEditInterval = 6 * time.Second
)

// makeLinksUnreliable replaces the network and the sizes of c.
func (c *configuration) makeLinksUnreliable(random *rand.Rand) {
	c.HasUnreliableLinks, c.HasAttachments, c.HasLargeBodies = true, true, false
	c.HubCount, c.DepotCount, c.TabletCount = min(c.HubCount, 2), min(c.DepotCount, 1), 1
	c.DocumentCount, c.StepCount = pickOne(random, 40, 200, 600), min(c.StepCount, 40)
	c.MeanFaultDuration = min(c.MeanFaultDuration, 5*time.Second)
	c.Tuning.PageOffers, c.Tuning.FrameBytes, c.Tuning.QueuedDownloads = 0, 0, 0
	c.Network.BytesPerSecond, c.Network.WindowBytes = 8000, pickOne(random, 64<<10, 1<<20)
	if generatePercent(random, 50) {
		c.Network.MaximumLatency = 250 * time.Millisecond
		c.Network.Budget = simnet.Budget{MinimumLifetime: 5 * time.Second, MaximumLifetime: pickOne(random, 10*time.Second, 20*time.Second)}
		c.Network.Budget.SilentPercent = pickOne(random, 0, 50, 100)
	} else {
		// The first kilobyte is for the handshake.
		c.Network.Budget = simnet.Budget{MinimumBytes: 33_000, MaximumBytes: pickOne(random, 33_000, 100_000)}
	}
}

// backlog is what one end has written and the other must receive.
type backlog struct {
	source, destination *replica
	channels            []string
	hot, large, wide    *document
	small               []*document
	// required holds the revisions that the destination does not cover yet.
	required map[*document]model.Frontier
}

// checkBacklogs makes a tablet and a hub write while they are separated, and requires that each receives the
// other's work while edits and crashes continue. In the second round both hold older states of every document,
// and a tablet without a depot has moved to another hub.
func (f *fleet) checkBacklogs(random *rand.Rand) {
	hub, tablet := f.replicas[0], f.listReplicas(node.RoleTablet)[0]
	channels := append(slices.Clone(tablet.link.Channels), allChannels[0])[:1]
	var backlogs []*backlog
	ends := []*replica{hub, tablet}
	for index, documents := range slices.Collect(slices.Chunk(f.documents, len(f.documents)/2)) {
		count := len(documents)
		backlogs = append(backlogs, &backlog{
			source: ends[index], destination: ends[1-index], channels: channels,
			small: documents[:count-3], hot: documents[count-3], wide: documents[count-2], large: documents[count-1],
		})
	}
	hotAttachments, smallAttachments := f.blobs.addDistinctBlobs(hotContentBytes, random), f.blobs.addDistinctBlobs(200, random)
	hubs := f.listReplicas(node.RoleHub)
	isRoaming := len(hubs) > 1 && f.configuration.DepotCount == 0
	if isRoaming {
		tablet.roamTo(hub)
	}
	f.waitUntilConverged()
	for round := 0; round < 2 && !f.hasFailed(); round++ {
		if round > 0 && isRoaming {
			tablet.roamTo(hubs[1])
		}
		unblock := f.blockRoutes([]*replica{tablet}, f.replicas, false)
		done := make(chan struct{})
		var tasks sync.WaitGroup
		repeat := func(interval time.Duration, step func(*rand.Rand)) {
			random := forkRandom(random)
			tasks.Go(func() {
				for time.Sleep(interval); !isClosed(done); time.Sleep(interval) {
					step(random)
				}
			})
		}
		for _, b := range backlogs {
			b.writeDocuments(smallAttachments, random)
			if attachments := pickOne(random, nil, hotAttachments); generatePercent(random, 50) {
				b.editHotDocument(attachments, random)
				b.requireShown(b.hot)
				repeat(hotEditInterval, func(random *rand.Rand) { b.editHotDocument(attachments, random) })
			}
		}
		if generatePercent(random, 50) {
			repeat(45*time.Second, func(random *rand.Rand) {
				if p := pickOne(random, f.replicas...).getProcess(); p != nil {
					p.stop(stopByKill, "during a backlog")
				}
			})
		}
		unblock()
		var deliveries sync.WaitGroup
		for _, b := range backlogs {
			deliveries.Go(b.waitForDelivery)
		}
		deliveries.Wait()
		close(done)
		tasks.Wait()
	}
}

// roamTo makes hub the only upstream.
func (r *replica) roamTo(hub *replica) {
	r.runUntilSuccess("roam", func(p *process) bool {
		p.updateLink(func() { p.link.Upstreams = listURLs([]*replica{hub}) })
		return !p.isCrashed.Load()
	})
}

// addDistinctBlobs adds so many blobs of byteCount bytes that a backlog rarely repeats one. No action draws them.
func (pool *blobPool) addDistinctBlobs(byteCount int, random *rand.Rand) (digests [][32]byte) {
	const count = 1000
	content := generateBytes(random, byteCount+count)
	for offset := range count {
		digests = append(digests, sha256.Sum256(content[offset:][:byteCount]))
		pool.contents[digests[offset]] = content[offset:][:byteCount]
	}
	return digests
}

func generateBytes(random *rand.Rand, length int) []byte {
	content := make([]byte, length)
	_, _ = newLockedReader(random).Read(content) // ChaCha8.Read never fails.
	return content
}

// addEntropy returns body with a member that no compression reduces below byteCount bytes.
func addEntropy(body string, byteCount int, random *rand.Rand) string {
	return fmt.Sprintf(`%s,"data":"%s"}`, strings.TrimSuffix(body, "}"), base64.StdEncoding.EncodeToString(generateBytes(random, byteCount)))
}

// runUntilSuccess repeats attempt on the replica's current process until it returns true.
func (r *replica) runUntilSuccess(operation string, attempt func(*process) bool) {
	for startTime := time.Now(); !r.fleet.hasFailed(); time.Sleep(time.Second) {
		if p := r.getProcess(); p != nil && p.beginTask() {
			hasSucceeded := attempt(p)
			p.tasks.Done()
			if hasSucceeded {
				return
			}
		}
		if time.Since(startTime) > backlogTimeout {
			r.fleet.reportFailure(r.name, "no progress: cannot %s for %v", operation, backlogTimeout)
		}
	}
}

func (b *backlog) editDocument(d *document, byteCount int, attachments []model.Attachment, random *rand.Rand) {
	b.source.runUntilSuccess("edit "+d.ID, func(p *process) bool {
		w := p.prepareEdit(d, random)
		if w == nil {
			return false
		}
		w.content, w.keepsAttachments = p.fleet.generateContent(random, b.channels, false), false
		w.content.Body, w.content.Attachments = addEntropy(w.content.Body, byteCount, random), attachments
		return p.sendWrites(w)
	})
}

// editHotDocument replaces the attachment with one of attachments or, if there are none, the body.
func (b *backlog) editHotDocument(attachments [][32]byte, random *rand.Rand) {
	if attachments == nil {
		b.editDocument(b.hot, hotContentBytes, nil, random)
	} else {
		b.editDocument(b.hot, 0, []model.Attachment{{Name: "photo0", SHA256: pickOne(random, attachments...)}}, random)
	}
}

// writeDocuments writes the large ones first, so that they precede the small ones in the feed.
func (b *backlog) writeDocuments(smallAttachments [][32]byte, random *rand.Rand) {
	b.required = map[*document]model.Frontier{}
	if generatePercent(random, 30) {
		b.editDocument(b.large, largeBodyBytes, nil, random)
		b.requireShown(b.large)
	}
	if generatePercent(random, 30) {
		b.source.runUntilSuccess("import branches", func(p *process) bool {
			revisions := make([]*model.Revision, 150)
			for index := range revisions {
				revisions[index] = p.addForeignRevision(b.wide, nil, random)
				content := p.fleet.generateContent(random, b.channels, false)
				content.Body, content.Attachments = addEntropy(content.Body, 1000, random), nil
				p.fleet.withLock(func() { revisions[index].Content = content })
			}
			p.importRevisions(b.wide, random, revisions...)
			return true
		})
		b.requireShown(b.wide)
	}
	attachmentPercent := pickOne(random, 0, 10, 100)
	for _, d := range b.small {
		var attachments []model.Attachment
		if generatePercent(random, attachmentPercent) {
			attachments = []model.Attachment{{Name: "photo0", SHA256: pickOne(random, smallAttachments...)}}
		}
		b.editDocument(d, 800, attachments, random)
		b.requireShown(d)
	}
}

func (b *backlog) requireShown(d *document) {
	b.source.fleet.withLock(func() { b.required[d] = b.source.history.shown[d.index] })
}

// waitForDelivery returns when the destination covers the backlog, or the run has failed.
func (b *backlog) waitForDelivery() {
	f := b.source.fleet
	startTime := time.Now()
	progressTime, smallCount := startTime, len(b.small)
	for len(b.required) > 0 && !f.hasFailed() {
		for _, p := range f.listProcesses() {
			p.startManualSync()
		}
		time.Sleep(15 * time.Second)
		outstanding := b.listOutstanding(b.small)
		if len(outstanding) < smallCount || smallCount == 0 {
			progressTime, smallCount = time.Now(), len(outstanding)
		}
		outstanding = append(outstanding, b.listOutstanding([]*document{b.hot, b.wide, b.large})...)
		if time.Since(progressTime) > progressTimeout {
			f.reportFailure(b.destination.name, "no progress: none of %d small documents of %s arrived in %v", smallCount, b.source.name, progressTimeout)
		} else if len(outstanding) > 0 && time.Since(startTime) > backlogTimeout {
			f.reportFailure(b.destination.name, "no progress: %v of %s did not arrive in %v; hot %s, wide %s, large %s",
				outstanding, b.source.name, backlogTimeout, b.hot.ID, b.wide.ID, b.large.ID)
		}
	}
	f.logEvent(b.destination.name, "received the backlog of %s in %v", b.source.name, time.Since(startTime))
	f.countEvent("delivered backlog")
}

// listOutstanding reads documents on the destination, and returns the IDs of those that it still lacks.
func (b *backlog) listOutstanding(documents []*document) (ids []string) {
	p := b.destination.getProcess()
	isRunning := p != nil && p.beginTask()
	if isRunning {
		defer p.tasks.Done()
	}
	for _, d := range documents {
		required, isRequired := b.required[d]
		if !isRequired {
			continue
		}
		if isRunning {
			if o := p.observeDocument(d); o != nil && len(o.leaves.ListUncovered(required)) == 0 {
				delete(b.required, d)
				continue
			}
		}
		ids = append(ids, d.ID)
	}
	return ids
}
