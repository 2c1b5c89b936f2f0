package simulation

import (
	"crypto/md5"
	"encoding/hex"
	"fmt"
	"mime"
	"slices"
	"strings"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/simulation/model"
)

// maxUnobservedRevisions bounds the chain of revisions that nodes write by themselves between two observations.
const maxUnobservedRevisions = 4

// findCounterpart returns the placeholder of an attachment, or the attachment of a placeholder.
func (pool *blobPool) findCounterpart(attachment model.Attachment) model.Attachment {
	if _, parameters, err := mime.ParseMediaType(attachment.PlaceholderType); err == nil {
		original := model.Attachment{Name: strings.TrimSuffix(attachment.Name, ".missing")}
		_, _ = hex.Decode(original.SHA256[:], []byte(parameters["sha256"])) // This function has encoded it.
		return original
	}
	content := pool.contents[attachment.SHA256]
	placeholder := store.BuildPlaceholder(revtree.Attachment{
		Name: attachment.Name, ContentType: attachmentContentType, Length: int64(len(content)), SHA256: attachment.SHA256, MD5: md5.Sum(content),
	})
	return model.Attachment{Name: placeholder.Name, SHA256: placeholder.SHA256, PlaceholderType: placeholder.ContentType}
}

// identifyPlaceholderRevision returns the revision revisionID if it differs from its parent only in
// placeholders, which any number of nodes of an on-demand fleet may write or replace.
func (d *document) identifyPlaceholderRevision(revisionID string) *model.Revision {
	if d.onDemandBlobs == nil {
		return nil
	}
	for _, ancestor := range d.Revisions {
		if chain := d.findPlaceholderChain(ancestor, revisionID, maxUnobservedRevisions); chain != nil && ancestor.AttemptCount > 0 {
			for _, link := range chain {
				revision := d.AddAttempt(link.ID, ancestor, link.Content)
				revision.AttemptCount, d.authors[revision], ancestor = 2, slices.Clone(d.authors[ancestor]), revision
			}
			return ancestor
		}
	}
	return nil
}

// findPlaceholderChain returns up to limit descendants of parent that end with revisionID, or nil.
func (d *document) findPlaceholderChain(parent *model.Revision, revisionID string, limit int) []*model.Revision {
	for changedMask := 1; changedMask < 1<<len(parent.Attachments) && limit > 0; changedMask++ {
		child := &model.Revision{Content: parent.Content}
		child.Attachments = slices.Clone(parent.Attachments)
		for index, attachment := range child.Attachments {
			if changedMask&(1<<index) != 0 {
				child.Attachments[index] = d.onDemandBlobs.findCounterpart(attachment)
			}
		}
		if child.ID = computeRevisionID(parent, child.Content); child.ID == revisionID {
			return []*model.Revision{child}
		}
		if chain := d.findPlaceholderChain(child, revisionID, limit-1); chain != nil {
			return append([]*model.Revision{child}, chain...)
		}
	}
	return nil
}

// checkPlaceholders fails while a leaf has a placeholder, unless a fault may have destroyed the only copy of some content.
func (p *process) checkPlaceholders() error {
	f, mayHaveLostContent := p.fleet, false
	f.withLock(func() {
		mayHaveLostContent = slices.ContainsFunc(f.replicas, func(r *replica) bool { return r.hasLostDisk || r.isDamaged.Load() }) ||
			f.counters["jump clock"]+f.counters["set wall clock"]+f.counters["fill disk"] > 0
	})
	for _, d := range f.documents {
		o := p.observeDocument(d)
		if o == nil {
			continue
		}
		for _, leaf := range o.leaves {
			if !slices.ContainsFunc(leaf.Attachments, func(a model.Attachment) bool { return a.PlaceholderType != "" }) {
				continue
			}
			f.countEvent("placeholder")
			if !mayHaveLostContent {
				return fmt.Errorf("%s: leaf %v has a placeholder, although no fault has destroyed content", d.ID, leaf)
			}
		}
	}
	return nil
}

// omitPlaceholderEvents returns damage without the reports of placeholders, which checkPlaceholders judges.
func omitPlaceholderEvents(damage *store.Damage) *store.Damage {
	if damage == nil {
		return nil
	}
	remaining := *damage
	remaining.Events = slices.DeleteFunc(slices.Clone(damage.Events), func(event store.DamageEvent) bool {
		return strings.Contains(event.Problem, "stored with the placeholder")
	})
	if len(remaining.Events) == 0 {
		return nil
	} else if len(remaining.Events) < len(damage.Events) {
		remaining.MayHaveLostData = slices.ContainsFunc(remaining.Events, func(event store.DamageEvent) bool { return !event.IsLossless })
	}
	return &remaining
}
