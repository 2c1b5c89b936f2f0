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
	// The errors of output are sticky, and Flush returns them.
	output := bufio.NewWriterSize(w, 64<<10)
	separator := `{"new_edits":false,"docs":[`
	for _, leaf := range d.State.Leaves() {
		_, _ = output.WriteString(separator + "\n")
		if err := d.exportLeaf(output, leaf, isStub); err != nil {
			return 0, fmt.Errorf("export revision %s: %w", leaf.ID, err)
		}
		separator = ","
	}
	fmt.Fprintf(output, "\n],\"digest\":%q}\n", FormatDigest(d.State.Digest()))
	return d.State.Digest(), output.Flush()
}

// OpenRetainedAttachment opens the content of a stub of ExportLeaves. It returns ErrNotFound unless h has full access and the blob is retained for id.
func (h *Handle) OpenRetainedAttachment(id string, sha [32]byte) (*blob.Reader, error) {
	if !h.access.IsFull() {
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
	// A refused document's version vector and register must not reach a server.
	var routing *revtree.Routing
	ancestryLeaf := leaf
	if leaf.ID == d.State.Winner().ID {
		ancestryLeaf = d.State.Leaves()[d.State.LeafCount()-1] // A wide document has an ancestry only for its last leaf.
	}
	ancestry, err := d.ExportAncestry(ancestryLeaf)
	if err != nil {
		return err
	}
	if ancestry != nil && len(ancestry.Fingerprints) > 0 {
		routing = revtree.NewFingerprintRouting(*ancestry)
	}
	rest := document.AppendJSON(nil, d.ID, leaf, document.RenderOptions{
		Path:            d.BuildPath(leaf.ID),
		Routing:         routing,
		IdentifiesStubs: true,
		IncludeData:     func(attachment revtree.Attachment) bool { return !isStub[attachment.SHA256] },
		AppendData: func(rendered []byte, attachment revtree.Attachment) []byte {
			if _, writeError := output.Write(rendered); err == nil {
				err = cmp.Or(writeError, d.exportAttachment(output, &attachment))
			}
			return rendered[:0]
		},
	})
	if err == nil {
		_, err = output.Write(rest)
	}
	return err
}

func (d *Document) exportAttachment(output io.Writer, attachment *revtree.Attachment) error {
	content, err := d.database.blobs.Open(attachment.SHA256)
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
