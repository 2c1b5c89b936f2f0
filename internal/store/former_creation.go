package store

import (
	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/layout"
)

// ConvertToBranch makes edit, which creates a document, a replicated edit that starts a branch, if the document
// has left the channels that h reads. Such a writer can read no parent, so a conflict would never end.
func (h *Handle) ConvertToBranch(edit *Edit) (isConverted bool, err error) {
	if !edit.Parent.IsZero() || edit.Path != nil || len(edit.AttachmentStubs) > 0 {
		return false, nil
	}
	if err := h.database.readLocked(edit.ID, func(_ *reader, header *layout.Header) error {
		isConverted = header.IsHeld() && !h.read.MeetsCurrentChannels(header.Channels) && h.read.MeetsHistory(header.Channels)
		return nil
	}); err != nil || !isConverted {
		return false, err
	}
	attachments, err := buildAttachments(edit, 1, nil, nil)
	edit.Path = []revtree.RevisionID{document.ComputeRevisionID(revtree.RevisionID{}, edit.Deleted, edit.Body, attachments)}
	return err == nil, err
}
