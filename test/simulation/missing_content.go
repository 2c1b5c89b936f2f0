package simulation

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/store"
)

// checkMissingContent fails while the process reports content as missing, unless a server has lost
// data or ended a retention, and no node has that content for the document.
func (p *process) checkMissingContent(handle *store.Handle) error {
	f, mayHaveLostContent := p.fleet, false
	f.withLock(func() {
		mayHaveLostContent = time.Since(f.startTime) >= store.AttachmentRetention ||
			slices.ContainsFunc(f.replicas, func(r *replica) bool { return r.role != node.RoleTablet && (r.hasLostDisk || r.isDamaged.Load()) })
	})
	missing, err := handle.Database().ListMissingContent()
	for _, request := range missing {
		f.countEvent("missing content")
		if !mayHaveLostContent {
			return fmt.Errorf("%s, although no fault has destroyed content", store.DescribeMissingContent(request))
		} else if holders := f.listContentHolders(request.ID, request.Attachment.SHA256); len(holders) > 0 {
			return fmt.Errorf("%s, although %v have it", store.DescribeMissingContent(request), holders)
		}
	}
	return err
}

// listContentHolders returns the running nodes that can read the content as an attachment of id, which may be hidden.
func (f *fleet) listContentHolders(id string, sha [32]byte) (names []string) {
	for _, p := range f.listProcesses() {
		if !p.beginTask() {
			continue
		}
		if handle := p.getReadyHandle(); handle != nil {
			if _, err := readAttachment(handle.WithHidden(), id, sha); err == nil {
				names = append(names, p.name)
			}
		}
		p.tasks.Done()
	}
	return names
}

// isIncompleteOnHub reports whether the first hub lacks content of id, which exempts it from drops and evictions.
func (f *fleet) isIncompleteOnHub(id string) bool {
	hub := f.replicas[0].getProcess()
	if hub == nil || !hub.beginTask() {
		return false
	}
	defer hub.tasks.Done()
	handle := hub.getReadyHandle()
	if handle == nil {
		return false
	}
	missing, _ := handle.Database().ListMissingContent() // A failure exempts nothing.
	return slices.ContainsFunc(missing, func(request store.AttachmentRequest) bool { return request.ID == id })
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
