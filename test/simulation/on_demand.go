package simulation

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"time"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/simulation/model"
)

const (
	evictionWatchDuration = 5 * time.Second
	evictionPollInterval  = 100 * time.Millisecond
)

func (c *configuration) makeLinksOnDemand() {
	c.HubCount = max(c.HubCount, c.DepotCount+1) // Most fleets need a second hub, or nothing is evicted.
	c.HasOnDemandLinks, c.HasAttachments = true, true
	c.Network.WindowBytes, c.Tuning.FrameBytes = max(c.Network.WindowBytes, 64<<10), 0
	for name, weight := range map[string]int{"open attachments": 8, "watch evictions": 12, "pin attachments": 2, "pause attachments": 1, "change attachment mode": 1} {
		c.ActionWeights[name] = weight
	}
}

func (r *replica) generateAttachmentMode(random *rand.Rand) {
	if !r.fleet.configuration.HasOnDemandLinks {
		return
	}
	r.link.AttachmentBudgetBytes = pickOne[int64](random, 0, 1, 1, 10_000, 300_000)
	r.link.OnDemand = r.link.AttachmentBudgetBytes > 0
	if r.link.OnDemand {
		r.wasOnDemand.Store(true)
	}
}

func (p *process) changeAttachmentMode(random *rand.Rand) {
	p.updateLink(func() { p.generateAttachmentMode(random) })
}

func (p *process) pauseAttachments(random *rand.Rand) {
	p.logEvent("pause attachments")
	p.node.SetAttachmentsPaused(true)
	p.sleep(generateDuration(random, p.fleet.configuration.MeanFaultDuration))
	p.node.SetAttachmentsPaused(false)
}

func (p *process) pinAttachments(random *rand.Rand) {
	pin, isPinned := store.Pin{ID: p.fleet.pickDocument(random).ID, Name: pickOne(random, "", "photo0")}, generatePercent(random, 70)
	if err := p.node.SetPin(databaseName, pin, isPinned); !errors.Is(err, store.ErrNotFound) && p.checkError("SetPin", err) {
		p.logEvent("%+v is pinned: %v", pin, isPinned)
	}
}

// dialAttachmentServer is the node's HTTP transport.
func (p *process) dialAttachmentServer(ctx context.Context, _, address string) (net.Conn, error) {
	name, _, _ := net.SplitHostPort(address)
	return p.dialService(ctx, name, databaseName, (*process).serveAttachmentRequest)
}

func (p *process) serveAttachmentRequest(conn net.Conn, _ string, access store.Access, _ []store.Access) {
	defer conn.Close()
	request, err := http.ReadRequest(bufio.NewReader(conn))
	if err != nil {
		return
	}
	recorder := httptest.NewRecorder()
	if strings.HasSuffix(request.URL.Path, "/_rollback_report") {
		err = p.acceptRollbackReport(access, request.URL.Query())
	} else if handle := p.getReadyHandle(); handle == nil {
		err = node.ErrNotReady
	} else {
		err = p.node.ServeAttachment(p.lifetime, recorder, request.URL.Query(), handle.Database().WithAccess(access))
	}
	if err != nil {
		p.logEvent("request for an attachment of %s: %v", request.URL.Query().Get("id"), err)
		recorder.WriteHeader(http.StatusServiceUnavailable)
	}
	_ = recorder.Result().Write(conn) // The client sees the failure.
}

// openAttachments may fail under any fault, but never returns wrong content.
func (p *process) openAttachments(random *rand.Rand) {
	d := p.fleet.pickDocument(random)
	if err := p.fetchAttachments(d); err != nil {
		p.logEvent("%s: open attachments: %v", d.ID, err)
	}
}

func (p *process) fetchAttachments(d *document) error {
	handle, o := p.getReadyHandle(), p.observeDocument(d)
	if handle == nil || o == nil {
		return node.ErrNotReady
	}
	for _, leaf := range o.leaves {
		for _, attachment := range leaf.Attachments {
			if handle.Database().Blobs().IsAbsent(attachment.SHA256) {
				p.fleet.countEvent("download on demand")
			}
			reader, err := handle.FetchAttachment(p.lifetime, d.ID, attachment.SHA256)
			if errors.Is(err, store.ErrContentMissing) && !p.mayLackReadAccess(err) && !p.fleet.mayHaveLostContent() {
				p.reportFailure("%s: attachment %s of leaf %v is missing, although no fault has destroyed content", d.ID, attachment.Name, leaf)
			}
			if errors.Is(err, store.ErrContentMissing) && slices.Contains(p.fleet.listMissingOnHub(d.ID), attachment.SHA256) {
				continue // checkMissingContent judges the hub.
			} else if err != nil {
				return err
			}
			content, err := io.ReadAll(reader)
			if err := errors.Join(err, reader.Close()); err != nil {
				return err
			}
			if !bytes.Equal(content, p.fleet.blobs.contents[attachment.SHA256]) {
				p.reportFailure("%s: wrong content of attachment %s of leaf %v", d.ID, attachment.Name, leaf)
			}
		}
	}
	return nil
}

func (p *process) attachPhoto(d *document, random *rand.Rand) {
	if w := p.prepareEdit(d, random); w != nil && p.fleet.configuration.HasAttachments {
		w.keepsAttachments, w.content.Attachments = false, []model.Attachment{{Name: "photo0", SHA256: pickOne(random, p.fleet.blobs.digests...)}}
		p.sendWrites(w)
	}
}

// watchEvictions requires two hubs to hold each leaf whose content disappears.
func (p *process) watchEvictions(random *rand.Rand) {
	type reference struct {
		leaf *model.Revision
		sha  [32]byte
	}
	f, wasPresent := p.fleet, map[reference]bool{}
	d := f.pickDocument(random)
	if generatePercent(random, 60) {
		p.attachPhoto(d, random)
	} else {
		_ = p.fetchAttachments(d) // There is then less to watch.
	}
	for end := time.Now().Add(evictionWatchDuration); p.role != node.RoleHub && time.Now().Before(end); {
		handle, before := p.getReadyHandle(), p.observeDocument(d)
		if handle == nil || before == nil {
			return
		}
		isPresent := map[reference]bool{}
		var evicted []reference
		for _, leaf := range before.leaves {
			for _, attachment := range leaf.Attachments {
				key := reference{leaf, attachment.SHA256}
				_, err := readAttachment(handle, d.ID, key.sha)
				if isPresent[key] = err == nil; wasPresent[key] && errors.Is(err, store.ErrNotDownloaded) {
					evicted = append(evicted, key)
				}
			}
		}
		mayHaveReturned := false
		f.withLock(func() { mayHaveReturned = p.mayHaveDropped(d) && f.configuration.HubCount == 1 })
		for _, key := range evicted {
			f.countEvent("checked eviction")
			holders := slices.DeleteFunc(p.listFullReplicas(d, model.Frontier{key.leaf}), func(name string) bool { return f.findReplica(name).role != node.RoleHub })
			if len(holders) < 2 && !mayHaveReturned {
				p.reportFailure("%s: premature eviction: an attachment of %v is gone, and only the hubs %v hold that leaf", d.ID, key.leaf, holders)
			}
		}
		if wasPresent = isPresent; !p.sleep(evictionPollInterval) {
			return
		}
	}
}

// checkOnDemandProgress fails until a tablet has met its budget, and the node can open every attachment.
func (p *process) checkOnDemandProgress() error {
	f := p.fleet
	handle := p.getReadyHandle()
	if !f.configuration.HasOnDemandLinks || handle == nil {
		return nil
	} else if err := p.checkMissingContent(handle); err != nil || p.role == node.RoleHub {
		return err
	}
	status, err := p.node.SyncStatus(databaseName)
	pins, pinError := handle.Database().ListPins()
	if err := errors.Join(err, pinError); err != nil {
		return err
	}
	// A node keeps a document whose edits are refused, but gets no content once it may not read it.
	readable, a := p.listReadableDocuments(), status.Attachments
	missing, err := handle.Database().ListMissingAttachments(a != nil && !a.OnDemand)
	if err != nil {
		return err
	}
	for _, attachment := range missing {
		if slices.ContainsFunc(readable, func(d *document) bool { return d.ID == attachment.ID }) {
			return fmt.Errorf("an attachment of %s is pending: %+v", attachment.ID, a)
		}
	}
	if a != nil && a.OnDemand && p.role == node.RoleTablet && f.configuration.HubCount > 1 && len(pins) == 0 && status.CaughtUp {
		var storedBytes int64
		isExempt := map[[32]byte]bool{}
		for _, d := range f.documents {
			if o := p.observeDocument(d); o != nil {
				isIncomplete := len(f.listMissingOnHub(d.ID)) > 0 || f.isQuarantined(d) // A report excludes the whole document from evictions.
				leaves := o.leaves
				if isIncomplete {
					leaves = o.listStoredLeaves() // It also delays the drop of a hidden document, whose files others may share.
				}
				for _, leaf := range leaves {
					for _, attachment := range leaf.Attachments {
						isExempt[attachment.SHA256] = isExempt[attachment.SHA256] || isIncomplete
					}
				}
			}
		}
		for sha := range isExempt {
			if !isExempt[sha] && !handle.Database().Blobs().IsAbsent(sha) {
				storedBytes += int64(len(f.blobs.contents[sha]))
			}
		}
		if storedBytes > a.BudgetBytes {
			return fmt.Errorf("attachments of %d bytes exceed the budget: %+v", storedBytes, a)
		}
	}
	for _, d := range readable {
		// A hub reports no missing content of a quarantined state.
		if err := p.fetchAttachments(d); err != nil && (!f.mayHaveLostContent() || !f.isQuarantined(d)) {
			return fmt.Errorf("%s: %w", d.ID, err)
		}
	}
	return nil
}

// listReadableDocuments omits each held document that the first hub has outside the process's read grants.
func (p *process) listReadableDocuments() (readable []*document) {
	f, hub := p.fleet, p.fleet.replicas[0].getProcess()
	var access store.Access
	f.withLock(func() { access = p.getAccess() })
	if access.ReadAll || hub == nil || !hub.beginTask() {
		return f.documents
	}
	defer hub.tasks.Done()
	for _, d := range f.documents {
		if o := hub.observeDocument(d); o == nil || o.leaves == nil || model.Intersects(o.currentChannels, access.Read) {
			readable = append(readable, d)
		}
	}
	return readable
}
