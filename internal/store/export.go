package store

import (
	"bufio"
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io"

	"github.com/portmere/coppice/internal/blob"
	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/revtree"
)

// ExportLeaves writes one state of id as the body of a _bulk_docs request: every leaf, with its
// path and the content of its attachments. The last member is the state's digest, as FormatDigest
// returns it, and is written only if everything before it was. Content that is left upstream and
// cannot be downloaded is written as a stub.
func (h *Handle) ExportLeaves(id string, w io.Writer) (revtree.Digest, error) {
	var d *Document
	release := func() {}
	defer func() { release() }()
	if err := h.View(id, func(current *Document) error {
		retained, releaseRetained, err := current.Retain()
		if err == nil {
			d, release = retained, releaseRetained
		}
		return err
	}); err != nil {
		return 0, err
	}
	isStub := map[[32]byte]bool{}
	for _, leaf := range d.State.Leaves() {
		for _, attachment := range leaf.Attachments {
			if _, isFetched := isStub[attachment.SHA256]; isFetched {
				continue
			}
			defer h.database.blobs.Protect(attachment.SHA256)()
			content, err := h.FetchViewedAttachment(context.Background(), id, attachment)
			if isStub[attachment.SHA256] = errors.Is(err, ErrNotDownloaded); err == nil {
				_ = content.Close() // exportAttachment reports any other error.
			}
		}
	}
	leaves := d.State.Leaves()
	return d.State.Digest(), writeExport(w, len(leaves), d.State.Digest(), func(output io.Writer, index int) error {
		return d.exportLeaf(output, leaves[index], isStub)
	})
}

// writeExport calls writeLeaf for each index below leafCount.
func writeExport(w io.Writer, leafCount int, digest revtree.Digest, writeLeaf func(output io.Writer, index int) error) error {
	// The errors of output are sticky, and Flush returns them.
	output := bufio.NewWriterSize(w, 64<<10)
	separator := `{"new_edits":false,"docs":[`
	for index := range leafCount {
		_, _ = output.WriteString(separator + "\n")
		if err := writeLeaf(output, index); err != nil {
			return fmt.Errorf("export leaf %d of %d: %w", index+1, leafCount, err)
		}
		separator = ","
	}
	fmt.Fprintf(output, "\n],\"digest\":%q}\n", FormatDigest(digest))
	return output.Flush()
}

// ExportPendingRecord is ExportLeaves for the push of the record id. Its digest is PendingRecord.ComputeDigest.
func (d *Database) ExportPendingRecord(id string, w io.Writer) (revtree.Digest, error) {
	content, err := d.ReadPendingContent(id)
	if err != nil {
		return 0, err
	}
	isStub := map[[32]byte]bool{}
	for _, leaf := range content.Leaves {
		for _, attachment := range leaf.Attachments {
			defer d.blobs.Protect(attachment.SHA256)()
			isStub[attachment.SHA256] = !containsBlob(content.blobs, attachment.SHA256)
		}
	}
	return content.ComputeDigest(), writeExport(w, len(content.Leaves), content.ComputeDigest(), func(output io.Writer, index int) error {
		return d.renderLeaf(output, content.DocumentID, &content.Leaves[index], document.RenderOptions{Path: content.paths[index]}, isStub)
	})
}

// OpenRetainedAttachment opens the content of a stub of ExportLeaves, which the document id may have under any name.
// With full access, it also opens a removed attachment that is retained for id.
func (h *Handle) OpenRetainedAttachment(id string, sha [32]byte) (*blob.Reader, error) {
	if content, err := h.OpenAttachment(id, sha); err == nil {
		return content, nil
	} else if !h.access.IsFull() {
		return nil, ErrNotFound
	}
	return h.database.openRetainedBlob(id, sha)
}

// FormatDigest returns digest in hexadecimal.
func FormatDigest(digest revtree.Digest) string { return fmt.Sprintf("%016x", uint64(digest)) }

func (d *Document) exportLeaf(output io.Writer, leaf *revtree.Leaf, isStub map[[32]byte]bool) error {
	leaf, err := d.LoadLeaf(leaf)
	if err != nil {
		return err
	}
	ancestryLeaf := leaf
	if leaf.ID == d.State.Winner().ID {
		ancestryLeaf = d.State.Leaves()[d.State.LeafCount()-1] // A wide document has an ancestry only for its last leaf.
	}
	ancestry, err := d.ExportAncestry(ancestryLeaf)
	if err != nil {
		return err
	}
	options := document.RenderOptions{Path: d.BuildPath(leaf.ID), Routing: d.State.ExportRequests(leaf, ancestry)}
	return d.database.renderLeaf(output, d.ID, leaf, options, isStub)
}

// renderLeaf writes leaf with options, and with the content of each attachment that is no stub.
func (d *Database) renderLeaf(output io.Writer, id string, leaf *revtree.Leaf, options document.RenderOptions, isStub map[[32]byte]bool) (err error) {
	options.IdentifiesStubs = true
	options.IncludeData = func(attachment revtree.Attachment) bool { return !isStub[attachment.SHA256] }
	options.AppendData = func(rendered []byte, attachment revtree.Attachment) []byte {
		if _, writeError := output.Write(rendered); err == nil {
			err = cmp.Or(writeError, d.exportAttachment(output, &attachment))
		}
		return rendered[:0]
	}
	rest := document.AppendJSON(nil, id, leaf, options)
	if err == nil {
		_, err = output.Write(rest)
	}
	return err
}

func (d *Database) exportAttachment(output io.Writer, attachment *revtree.Attachment) error {
	content, err := d.blobs.Open(attachment.SHA256)
	if err == nil {
		encoder := base64.NewEncoder(base64.StdEncoding, output)
		_, err = io.Copy(encoder, content)
		err = cmp.Or(err, encoder.Close(), content.Close())
	}
	if err != nil {
		return fmt.Errorf("attachment %q: %w", attachment.Name, err)
	}
	return nil
}
