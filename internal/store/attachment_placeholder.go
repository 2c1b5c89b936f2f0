package store

import (
	"crypto/md5"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"mime"
	"slices"
	"strconv"
	"strings"

	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/revtree"
)

// A server stores no leaf without its attachments. If no connected node has one, it merges the leaf and in the same
// commit extends it with a child that has a placeholder instead: an empty attachment whose name and content type
// describe the missing one. A node that still has the content extends that child again, with the attachment.
// Both children depend only on their parent, so all nodes write the same revision.

const (
	placeholderSuffix    = ".missing"
	placeholderMediaType = "application/vnd.coppice.missing-attachment"
)

// BuildPlaceholder returns the attachment that stands for missing.
func BuildPlaceholder(missing revtree.Attachment) revtree.Attachment {
	parameters := map[string]string{
		"sha256": hex.EncodeToString(missing.SHA256[:]), "md5": hex.EncodeToString(missing.MD5[:]),
		"length": strconv.FormatInt(missing.Length, 10), "type": missing.ContentType,
	}
	if len(mime.FormatMediaType(placeholderMediaType, parameters)) > document.MaxContentTypeBytes {
		parameters["type"] = "application/octet-stream"
	}
	return revtree.Attachment{
		Name: missing.Name + placeholderSuffix, ContentType: mime.FormatMediaType(placeholderMediaType, parameters),
		SHA256: sha256.Sum256(nil), MD5: md5.Sum(nil),
	}
}

// parsePlaceholder is the inverse of BuildPlaceholder.
func parsePlaceholder(placeholder revtree.Attachment) (missing revtree.Attachment, isPlaceholder bool) {
	name, hasSuffix := strings.CutSuffix(placeholder.Name, placeholderSuffix)
	if !hasSuffix || placeholder.Length != 0 {
		return missing, false
	}
	mediaType, parameters, err := mime.ParseMediaType(placeholder.ContentType)
	sha, shaError := hex.DecodeString(parameters["sha256"])
	digest, digestError := hex.DecodeString(parameters["md5"])
	length, lengthError := strconv.ParseInt(parameters["length"], 10, 64)
	if errors.Join(err, shaError, digestError, lengthError, document.ValidateAttachment(name, parameters["type"], length)) != nil ||
		mediaType != placeholderMediaType || len(sha) != sha256.Size || len(digest) != md5.Size {
		return missing, false
	}
	return revtree.Attachment{Name: name, ContentType: parameters["type"], Length: length, SHA256: [32]byte(sha), MD5: [16]byte(digest)}, true
}

func hasPlaceholder(leaf *revtree.Leaf) bool {
	return slices.ContainsFunc(leaf.Attachments, func(a revtree.Attachment) bool {
		_, isPlaceholder := parsePlaceholder(a)
		return isPlaceholder
	})
}

func hasAttachmentNamed(attachments []revtree.Attachment, name string) bool {
	return slices.ContainsFunc(attachments, func(a revtree.Attachment) bool { return a.Name == name })
}

func (a *leafAdmitter) isUnobtainable(attachment revtree.Attachment) bool {
	return slices.Contains(a.unobtainable, SoughtAttachment{a.change.id, attachment.SHA256, attachment.Length})
}

// admitPlaceholders takes the unobtainable content off a.missingBlobs, and notes which of added revisePlaceholders must extend.
func (a *leafAdmitter) admitPlaceholders(added []*revtree.Leaf) error {
	for _, leaf := range added {
		needsPlaceholder := slices.ContainsFunc(leaf.Attachments, a.isUnobtainable)
		if needsPlaceholder && leaf.ID.Generation() >= revtree.MaxGeneration-1 {
			return fmt.Errorf("%w: revision %s lacks content and can have no child", ErrMissingAttachment, leaf.ID)
		}
		if needsPlaceholder || hasPlaceholder(leaf) {
			a.revisedLeaves = append(a.revisedLeaves, leaf.ID)
		}
	}
	a.missingBlobs = slices.DeleteFunc(a.missingBlobs, a.isUnobtainable)
	return nil
}

// revisePlaceholders follows a merge. It writes the placeholders that the new leaves need, and replaces those whose content is here.
func (a *leafAdmitter) revisePlaceholders(isFromUpstream bool) {
	c := a.change
	if len(a.revisedLeaves) == 0 {
		return
	}
	isReader, _ := a.handle.hasBeenReadable(&c.previous) // After a failure, the placeholder stays.
	for _, leaf := range slices.Clone(c.state.Leaves()) {
		// A leaf whose id another content has taken is stored under a new one.
		hasNewReference := slices.ContainsFunc(leaf.Attachments, func(attachment revtree.Attachment) bool {
			return a.isUnobtainable(attachment) && c.blobs.previous[attachment.SHA256] == 0
		})
		if !hasNewReference && !slices.Contains(a.revisedLeaves, leaf.ID) {
			continue
		}
		attachments := slices.Clone(leaf.Attachments)
		if isReader || isFromUpstream {
			a.transaction.restoreAttachments(c, attachments)
		}
		a.reportReceivedPlaceholders(attachments)
		a.transaction.replaceAttachments(c, *leaf, a.insertPlaceholders(leaf, attachments))
	}
}

// reportReceivedPlaceholders reports those that replace an attachment of this node's previous state.
func (a *leafAdmitter) reportReceivedPlaceholders(attachments []revtree.Attachment) {
	for _, attachment := range attachments {
		if missing, isPlaceholder := parsePlaceholder(attachment); isPlaceholder && a.change.blobs.previous[missing.SHA256] > 0 {
			d := a.transaction.database
			d.engine.store.options.Logger.Warn("an attachment is missing on every connected node", "database", d.name, "document", a.change.id, "attachment", missing.Name)
			d.onDemand.lastMissing.Store(new(fmt.Sprintf("attachment %q of document %q is missing on every connected node; the edit is stored without it", missing.Name, a.change.id)))
		}
	}
}

// DescribeLastMissingAttachment returns "" unless a placeholder has replaced an attachment since the database was opened.
func (d *Database) DescribeLastMissingAttachment() string {
	if description := d.onDemand.lastMissing.Load(); description != nil {
		return *description
	}
	return ""
}

func (a *leafAdmitter) insertPlaceholders(leaf *revtree.Leaf, attachments []revtree.Attachment) []revtree.Attachment {
	d := a.transaction.database
	for index, attachment := range attachments {
		if !a.isUnobtainable(attachment) {
			continue
		}
		placeholder := BuildPlaceholder(attachment)
		for number := 1; len(placeholder.Name) > document.MaxAttachmentNameBytes || hasAttachmentNamed(attachments, placeholder.Name); number++ {
			placeholder.Name = fmt.Sprintf("attachment-%d%s", number, placeholderSuffix)
		}
		attachments[index] = placeholder
		d.engine.store.RecordDamage(DamageEvent{Problem: fmt.Sprintf(
			"database %q: document %q: attachment %.200q of revision %s is missing on every connected node; the edit is stored with the placeholder %.200q",
			d.name, a.change.id, attachment.Name, leaf.ID, placeholder.Name)})
	}
	return attachments
}

// restoreAttachments replaces each placeholder whose content is here and is known to belong to c.
func (t *transaction) restoreAttachments(c *change, attachments []revtree.Attachment) {
	for index := range attachments {
		missing, isPlaceholder := parsePlaceholder(attachments[index])
		if !isPlaceholder || hasAttachmentNamed(attachments, missing.Name) {
			continue
		}
		// After a failed read, the placeholder stays.
		if isOwn, _ := t.isOwnBlob(c, missing.SHA256); isOwn {
			if absent, err := t.pinBlobs([]revtree.Attachment{missing}); err == nil && len(absent) == 0 {
				attachments[index] = missing
			}
		}
	}
}

// replaceAttachments extends leaf with a copy that has attachments, unless they are its own.
func (t *transaction) replaceAttachments(c *change, leaf revtree.Leaf, attachments []revtree.Attachment) {
	if slices.Equal(attachments, leaf.Attachments) {
		return
	}
	var err error
	if leaf.Body == nil {
		_, err = t.loadHeldContent(c, &leaf)
	}
	for index := range attachments {
		if attachments[index] != leaf.Attachments[index] {
			attachments[index].RevisionPosition = leaf.ID.Generation() + 1
		}
	}
	slices.SortFunc(attachments, func(a, b revtree.Attachment) int { return strings.Compare(a.Name, b.Name) })
	child := revtree.Leaf{Deleted: leaf.Deleted, Body: leaf.Body, Channels: leaf.Channels, Attachments: attachments}
	child.ID = document.ComputeRevisionID(leaf.ID, child.Deleted, child.Body, attachments)
	if err == nil {
		_, err = c.state.AddPath(child, []revtree.RevisionID{child.ID, leaf.ID}, t.buildOptions(c, nil))
	}
	if err != nil {
		t.database.raiseAlarm("replacing a missing attachment or its placeholder failed: "+err.Error(), c.id)
		return
	}
	c.isModified, c.hasOwnEdit, c.origin = true, true, 0
}

// restoreFoundAttachments follows the success of a search.
func (d *Database) restoreFoundAttachments(id string) error {
	return d.update([]string{id}, new(durabilityPoint), func(t *transaction) error {
		c := t.byID[id]
		if err := t.load(c); err != nil {
			return err
		}
		for _, leaf := range slices.Clone(c.state.Leaves()) {
			attachments := slices.Clone(leaf.Attachments)
			t.restoreAttachments(c, attachments)
			t.replaceAttachments(c, *leaf, attachments)
		}
		return nil
	})
}

// pinPlaceholderContent stores the empty content of placeholders if batch needs any.
func (d *Database) pinPlaceholderContent(batch *MergeBatch) (release func(), err error) {
	if len(batch.Unobtainable) == 0 {
		return func() {}, nil
	}
	_, release, err = d.PutBlob(strings.NewReader(""))
	return release, err
}
