package simulation

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/replicate"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/disktest"
	"github.com/portmere/coppice/test/simulation/model"
)

// This file holds the seeds whose disks stay small to the end. More attachments pass through each node than its
// disk holds, and no compaction is ever requested.

const (
	tabletDiskBytes = 6 << 20
	serverDiskBytes = 16 << 20
	photoBytes      = 150_000
	// A video fits on a server, and never on a tablet.
	videoBytes = 5_000_000

	// photoOverheadBytes is what the file of a photo has beside its content.
	photoOverheadBytes = 52

	churnRoundCount, churnEditCount, churnDocumentCount = 3, 45, 8
	// maxUnusedBytes covers codebooks and the downloads that a failover abandoned. maxOverheadBytes also covers the engine's files but its logs.
	maxUnusedBytes, maxOverheadBytes = 2 * photoBytes, 1 << 20
	// maxEngineBytes includes the logs, which are preallocated and recycled whatever the database holds.
	maxEngineBytes = 2 << 20
)

// makeDisksSmall replaces the sizes of c.
func (c *configuration) makeDisksSmall() {
	c.HasSmallDisks, c.HasAttachments, c.HasSubscriptions, c.HasLargeBodies = true, true, true, false
	c.HubCount, c.DepotCount, c.TabletCount = min(c.HubCount, 2), min(c.DepotCount, 1), 1
	c.DocumentCount, c.StepCount = tabletDiskBytes/photoBytes, min(c.StepCount, 40)
	c.Network.WindowBytes, c.Tuning.FrameBytes = max(c.Network.WindowBytes, 64<<10), 0
	delete(c.ActionWeights, "compact")
}

// pickImportableRevision is pickShownRevision, but replaces a revision that has a photo or the video of a
// diskWorkload by its nearest ancestor without one. Those files exceed every disk, so no fleet could converge on them.
func (f *fleet) pickImportableRevision(d *document, random *rand.Rand) *model.Revision {
	isWorkloadFile := func(attachment model.Attachment) bool {
		length := len(f.blobs.contents[attachment.SHA256])
		return length == photoBytes || length == videoBytes
	}
	revision := f.pickShownRevision(d, random)
	for f.configuration.HasSmallDisks && revision != nil && slices.ContainsFunc(revision.Attachments, isWorkloadFile) {
		revision = revision.Parent
	}
	return revision
}

// limitDisk returns the file system of a new process of r.
func (r *replica) limitDisk(fs vfs.FS) vfs.FS {
	if !r.fleet.configuration.HasSmallDisks {
		return fs
	}
	disk := disktest.NewFS(fs, serverDiskBytes)
	if previous := r.smallDisk.Load(); previous != nil {
		disk = previous.WithFiles(fs)
	} else if r.role == node.RoleTablet {
		disk = disktest.NewFS(fs, tabletDiskBytes)
	}
	r.smallDisk.Store(disk)
	return disk
}

// diskWorkload edits documents with attachments on one hub and one tablet.
type diskWorkload struct {
	*fleet
	hub, tablet *replica
	// The tablet subscribes to ownChannels, and not to foreignChannels. That is empty if it holds every channel.
	ownChannels, foreignChannels []string
	unusedPhotos                 [][32]byte
	random                       *rand.Rand
	hasTabletEdit                map[*document]bool
}

func (f *fleet) checkSmallDisks(random *rand.Rand) {
	w := &diskWorkload{fleet: f, hub: f.replicas[0], tablet: f.listReplicas(node.RoleTablet)[0], random: random, hasTabletEdit: map[*document]bool{}}
	w.unusedPhotos = f.blobs.addDistinctBlobs(photoBytes, random)
	video := generateBytes(random, videoBytes)
	f.blobs.contents[sha256.Sum256(video)] = video
	w.ownChannels = append(slices.Clone(w.tablet.link.Channels), allChannels[0])[:1]
	for _, channel := range allChannels {
		if subscription := w.tablet.link.Channels; subscription != nil && !slices.Contains(subscription, channel) {
			w.foreignChannels = []string{channel}
		}
	}
	steps := append(slices.Repeat([]func(){w.replaceAttachments}, churnRoundCount), w.fillTablet, func() { w.attachVideo(sha256.Sum256(video)) })
	f.waitUntilConverged()
	for _, step := range shuffle(random, steps) {
		step()
		w.checkDiskUse()
		for _, d := range f.documents {
			w.editDocument(w.hub, d, w.ownChannels, nil)
		}
		f.waitUntilConverged()
	}
	w.checkDiskUse()
}

func (w *diskWorkload) takePhoto() []model.Attachment {
	w.unusedPhotos = w.unusedPhotos[1:]
	return []model.Attachment{{Name: "photo0", SHA256: w.unusedPhotos[0]}}
}

// tryEdit deletes d if channels is nil.
func (w *diskWorkload) tryEdit(p *process, d *document, channels []string, attachments []model.Attachment) bool {
	edit := p.prepareEdit(d, w.random)
	if edit == nil || edit.parent == nil && channels == nil {
		return edit != nil
	}
	edit.content, edit.keepsAttachments = w.generateContent(w.random, channels, channels == nil), false
	edit.content.Attachments = attachments
	w.hasTabletEdit[d] = w.hasTabletEdit[d] || p.replica == w.tablet
	return p.sendWrites(edit)
}

func (w *diskWorkload) editDocument(r *replica, d *document, channels []string, attachments []model.Attachment) {
	r.runUntilSuccess("edit "+d.ID, func(p *process) bool {
		if p.node.CheckReady(databaseName) != nil {
			p.startManualSync() // Nothing else makes a manual tablet ready.
		}
		return w.tryEdit(p, d, channels, attachments)
	})
}

// waitUntil polls condition on r, and keeps manual links syncing.
func (w *diskWorkload) waitUntil(r *replica, operation string, condition func(*process) bool) {
	r.runUntilSuccess(operation, func(p *process) bool {
		for _, other := range w.listProcesses() {
			other.startManualSync()
		}
		time.Sleep(4 * time.Second)
		return condition(p)
	})
}

// replaceAttachments supersedes, deletes and reassigns attachments while nodes crash. The live ones
// always fit, so no write may fail.
func (w *diskWorkload) replaceAttachments() {
	for range churnEditCount {
		d, author, channels := w.documents[w.random.IntN(churnDocumentCount)], w.tablet, w.ownChannels
		if d.index%2 == 0 {
			author, channels = w.hub, pickOne(w.random, w.ownChannels, w.ownChannels, w.foreignChannels)
		}
		if channels == nil || generatePercent(w.random, 10) {
			w.editDocument(author, d, nil, nil)
		} else {
			w.editDocument(author, d, channels, w.takePhoto())
		}
		if p := pickOne(w.random, w.replicas...).getProcess(); p != nil && generatePercent(w.random, 10) {
			p.armCrash(pickOne(w.random, stopByKill, stopByPower), 1+w.random.IntN(30))
		} else if p != nil {
			p.startManualSync()
		}
		time.Sleep(generateDuration(w.random, time.Second))
	}
}

// fillTablet lets an offline tablet take photos until it refuses one, and another program take the
// rest. The tablet must upload them all, give them up when the hub says so, and accept photos again.
func (w *diskWorkload) fillTablet() {
	unblock := w.blockRoutes([]*replica{w.tablet}, w.replicas, false)
	uploads := &backlog{source: w.tablet, destination: w.hub, required: map[*document]model.Frontier{}}
	w.tablet.runUntilSuccess("fill the disk", func(p *process) bool {
		p.hasDiskFault.Store(true)
		for _, d := range w.documents {
			if !w.tryEdit(p, d, w.ownChannels, w.takePhoto()) {
				return true
			}
			uploads.small = append(uploads.small, d)
			uploads.requireShown(d)
		}
		p.reportFailure("stored %d photos of %d bytes on a disk of %d", len(w.documents), photoBytes, tabletDiskBytes)
		return true
	})
	disk, availableBytes := w.tablet.smallDisk.Load(), pickOne[int64](w.random, 0, 0, 1000, 400_000, 1<<20)
	w.logEvent(w.tablet.name, "has %d unsent photos; another program leaves %d bytes", len(uploads.small), availableBytes)
	w.tablet.isDiskFilled.Store(true)
	disk.Fill(availableBytes)
	if p := w.tablet.getProcess(); p != nil && generatePercent(w.random, 50) {
		p.stop(pickOne(w.random, stopCleanly, stopByKill, stopByPower), "on a full disk")
	}
	unblock()
	w.waitUntil(w.hub, "receive the photos of a full tablet", func(*process) bool { return len(uploads.listOutstanding(uploads.small)) == 0 })
	for _, d := range uploads.small {
		w.editDocument(w.hub, d, pickOne(w.random, w.foreignChannels, w.foreignChannels, w.ownChannels, nil), nil)
	}
	if w.mayRetainDocument(w.tablet, w.documents[0]) {
		// The tablet must keep the reassigned photos, as checkDrop verifies, until later revisions replace them.
		w.waitUntil(w.tablet, "read the retained documents", func(p *process) bool { p.readDocuments(nil); return true })
		for _, d := range uploads.small {
			w.editDocument(w.hub, d, w.ownChannels, nil)
		}
	}
	last, photo := w.documents[len(w.documents)-1], w.takePhoto()
	w.waitUntil(w.tablet, "regain space for a photo", func(p *process) bool { return w.tryEdit(p, last, w.ownChannels, photo) })
	w.waitUntilConverged()
	disk.Free()
	w.tablet.isDiskFilled.Store(false)
	w.countEvent("full tablet recovered")
}

// attachVideo requires that the tablet names an attachment that cannot fit, and receives later ones.
func (w *diskWorkload) attachVideo(sha [32]byte) {
	large, small := w.documents[0], w.documents[1]
	w.editDocument(w.hub, large, w.ownChannels, []model.Attachment{{Name: "video", SHA256: sha}})
	w.waitUntil(w.tablet, "name the attachment that does not fit", func(p *process) bool {
		status, err := p.node.SyncStatus(databaseName)
		return err == nil && !status.CaughtUp && slices.ContainsFunc(status.Deferred, func(entry replicate.Deferral) bool {
			return entry.ID == large.ID && strings.Contains(entry.Reason, fmt.Sprintf(`"video" of %d bytes`, videoBytes))
		})
	})
	downloads := &backlog{source: w.hub, destination: w.tablet, required: map[*document]model.Frontier{}}
	w.editDocument(w.hub, small, w.ownChannels, w.takePhoto())
	downloads.requireShown(small)
	w.waitUntil(w.tablet, "receive a photo after the video", func(*process) bool { return len(downloads.listOutstanding([]*document{small})) == 0 })
	w.editDocument(w.hub, large, w.ownChannels, nil)
}

// checkDiskUse requires that every node comes to use little more than its live attachments, and reports their size.
func (w *diskWorkload) checkDiskUse() {
	w.waitUntilConverged()
	for _, r := range w.replicas {
		w.waitUntil(r, "free the attachments that it no longer needs", func(p *process) bool {
			liveBytes := int64(0)
			for _, d := range w.documents {
				// A depot retains what it has forwarded to the only hub, as it does a hidden document.
				if records, _ := p.readPendingRecords(d); w.configuration.HubCount == 1 && len(records) > 0 {
					liveBytes += records[len(records)-1].ByteCount
				}
				if o := p.observeDocument(d); o != nil && o.leaves == nil && w.mayRetainDocument(r, d) {
					liveBytes += p.countRetainedBytes(d)
				} else if o != nil {
					for _, leaf := range o.leaves {
						liveBytes += int64(len(leaf.Attachments)) * photoBytes
					}
				}
			}
			usedBytes, blobBytes := disktest.MeasureBytes(p.disk.Memory(), dataDirectory), disktest.MeasureBytes(p.disk.Memory(), dataDirectory+"/blobs")
			reportedBytes := int64(p.node.Store().Statistics().AttachmentBytes)
			p.logEvent("uses %d bytes, %d for attachments; reports %d; %d are live", usedBytes, blobBytes, reportedBytes, liveBytes)
			// The ballast may have half the size of the attachments.
			maxContentBytes := liveBytes + maxUnusedBytes
			return blobBytes <= maxContentBytes+maxContentBytes/photoBytes*photoOverheadBytes && usedBytes <= blobBytes*3/2+maxEngineBytes &&
				usedBytes-p.measureLogBytes() <= liveBytes*3/2+maxOverheadBytes &&
				reportedBytes <= blobBytes && blobBytes-reportedBytes < photoBytes
		})
	}
}

func (p *process) measureLogBytes() (byteCount int64) {
	const directory = dataDirectory + "/documents/"
	names, _ := p.disk.Memory().List(directory) // An error only makes the bound stricter.
	for _, name := range names {
		if info, err := p.disk.Memory().Stat(directory + name); err == nil && strings.HasSuffix(name, ".log") {
			byteCount += info.Size()
		}
	}
	return byteCount
}

// mayRetainDocument reports whether d may await a backup: r may have uploaded it, and no two
// hubs confirm its removal. A depot cannot tell whether a tablet edited what it pushes.
func (w *diskWorkload) mayRetainDocument(r *replica, d *document) bool {
	return (w.hasTabletEdit[d] || r.role == node.RoleDepot) && w.configuration.HubCount == 1
}

// countRetainedBytes returns the size of the attachments of a hidden document.
func (p *process) countRetainedBytes(d *document) (byteCount int64) {
	if handle, err := p.getHandle(); err == nil {
		// A dropped document is not found, and counts as 0.
		_ = handle.WithHidden().View(d.ID, func(stored *store.Document) error {
			byteCount = int64(len(stored.State.CountBlobs())) * photoBytes
			return nil
		})
	}
	return byteCount
}
