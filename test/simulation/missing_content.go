package simulation

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/store"
)

// mayHaveLostContent reports whether a server has lost data or ended a retention. Nothing else explains missing content.
func (f *fleet) mayHaveLostContent() (mayHaveLost bool) {
	f.withLock(func() {
		mayHaveLost = time.Since(f.startTime) >= store.AttachmentRetention ||
			slices.ContainsFunc(f.replicas, func(r *replica) bool { return r.role != node.RoleTablet && (r.hasLostDisk || r.isDamaged.Load()) })
	})
	return mayHaveLost && f.configuration.HasOnDemandLinks
}

// mayLackReadAccess reports whether err is an absence that an upstream may have refused to confirm, which needs a restricted credential.
func (p *process) mayLackReadAccess(err error) bool {
	isRestricted := func(r *replica) bool { return r.isRestricted }
	return errors.Is(err, store.ErrAbsenceUnconfirmed) && p.role != node.RoleHub && slices.ContainsFunc(p.fleet.replicas, isRestricted)
}

// checkMissingContent fails while the process reports content as missing, unless mayHaveLostContent and no node has it for the document.
func (p *process) checkMissingContent(handle *store.Handle) error {
	f := p.fleet
	listContent := handle.Database().ListMissingContent
	if p.mayLackReadAccess(store.ErrAbsenceUnconfirmed) {
		listContent = handle.Database().ListLostContent
	}
	missing, err := listContent()
	for _, request := range missing {
		f.countEvent("missing content")
		if !f.mayHaveLostContent() {
			return fmt.Errorf("%s, although no fault has destroyed content", store.DescribeMissingContent(request))
		} else if holders := f.listContentHolders(request.ID, request.Attachment.SHA256); len(holders) > 0 {
			return fmt.Errorf("%s, although %v have it", store.DescribeMissingContent(request), holders)
		}
	}
	return err
}

// listContentHolders returns the running nodes that can read the content as an attachment of id, which may be hidden, or that retain it for id.
func (f *fleet) listContentHolders(id string, sha [32]byte) (names []string) {
	for _, p := range f.listProcesses() {
		if !p.beginTask() {
			continue
		}
		if handle := p.getReadyHandle(); handle != nil {
			if _, err := readAttachment(handle.WithHidden(), id, sha); err == nil || isRetained(handle, id, sha) {
				names = append(names, p.name)
			}
		}
		p.tasks.Done()
	}
	return names
}

// isRetained reports whether the database of handle retains an intact file for id.
func isRetained(handle *store.Handle, id string, sha [32]byte) bool {
	database, keySuffix := handle.Database(), append(sha[:], id...)
	for afterKey := []byte(nil); ; {
		page, _ := database.WithAccess(store.FullAccess).ListRetentions(afterKey) // A store that has failed holds nothing.
		if len(page) == 0 {
			return false
		} else if slices.ContainsFunc(page, func(retention store.Retention) bool { return bytes.HasSuffix(retention.Key, keySuffix) }) {
			_, err := database.Blobs().Verify(sha)
			return err == nil
		}
		afterKey = page[len(page)-1].Key
	}
}

// listMissingOnHub returns the content of id that the first hub reports as missing.
func (f *fleet) listMissingOnHub(id string) (digests [][32]byte) {
	hub := f.replicas[0].getProcess()
	if hub == nil || !hub.beginTask() {
		return nil
	}
	defer hub.tasks.Done()
	handle := hub.getReadyHandle()
	if handle == nil {
		return nil
	}
	missing, _ := handle.Database().ListMissingContent() // A failure exempts nothing.
	for _, request := range missing {
		if request.ID == id {
			digests = append(digests, request.Attachment.SHA256)
		}
	}
	return digests
}

// omitMissingContentEvents returns damage without the reports of missing content, which checkMissingContent judges.
func omitMissingContentEvents(damage *store.Damage) *store.Damage {
	return omitDamageEvents(damage, "is missing on every connected node")
}

// omitDamageEvents returns damage without the events whose Problem contains text.
func omitDamageEvents(damage *store.Damage, text string) *store.Damage {
	if damage == nil {
		return nil
	}
	remaining := *damage
	remaining.Events = slices.DeleteFunc(slices.Clone(damage.Events), func(event store.DamageEvent) bool {
		return strings.Contains(event.Problem, text)
	})
	if len(remaining.Events) == 0 {
		return nil
	} else if len(remaining.Events) < len(damage.Events) {
		remaining.MayHaveLostData = slices.ContainsFunc(remaining.Events, func(event store.DamageEvent) bool { return !event.IsLossless })
	}
	return &remaining
}
