package couchclient

import (
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/portmere/coppice/internal/blob"
	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/edit"
	"github.com/portmere/coppice/internal/remote"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
)

func (p *puller) storeRevisions(ctx context.Context, revisions []document.Parsed, result *pageResult) error {
	isForked := p.findForkedIDs(revisions)
	summarize := func(revision document.Parsed) leafSummary {
		return leafSummary{revision.ID, revision.Deleted, len(revision.Attachments) > 0 || isForked[revision.ID]}
	}
	return copyLiveLeavesFirst(revisions, summarize, false, result, func(batch []document.Parsed) error { return p.storeBatch(ctx, batch, isForked, result) })
}

// storeBatch writes the revisions without attachments in one batch, and then each of the others as soon as its attachments have arrived.
// The live leaves of a document in isForked are written one by one, in the order of the feed, which lists the winner first.
func (p *puller) storeBatch(ctx context.Context, revisions []document.Parsed, isForked map[string]bool, result *pageResult) error {
	var edits []store.Edit
	var sequences [][]*document.Parsed
	forkedLeaves := map[string][]*document.Parsed{}
	for index := range revisions {
		switch revision := &revisions[index]; {
		case isForked[revision.ID] && !revision.Deleted:
			forkedLeaves[revision.ID] = append(forkedLeaves[revision.ID], revision)
		case len(revision.Attachments) > 0:
			sequences = append(sequences, []*document.Parsed{revision})
		default:
			edits = append(edits, newEdit(revision))
		}
	}
	if err := p.writeEdits(edits, result); err != nil {
		return err
	}
	return runTransfers(ctx, p.transfers, slices.AppendSeq(sequences, maps.Values(forkedLeaves)), func(ctx context.Context, sequence []*document.Parsed) error {
		for _, revision := range sequence {
			if err := result.recordRefusal(revision.ID, revision.Path[0].String(), p.storeWithAttachments(ctx, revision, result)); err != nil {
				return err
			}
		}
		return nil
	})
}

func newEdit(revision *document.Parsed) store.Edit {
	replicated := edit.Convert(revision)
	replicated.Path = revision.Path
	return replicated
}

func (p *puller) writeEdits(edits []store.Edit, result *pageResult) error {
	if len(edits) == 0 {
		return nil
	}
	failureCounts := result.countFailures()
	for index := range edits {
		edits[index].IsDeletedAtSource = edits[index].Deleted && result.deletedIDs[edits[index].ID]
		if edits[index].IsDeletedAtSource {
			edits[index].ParentChannels = result.parentChannels[revisionReference{edits[index].ID, edits[index].Path[0].String()}]
		}
		if edits[index].Deleted && failureCounts[edits[index].ID] > 0 {
			edits[index].LastLeafError = errLiveLeafFailed
		}
	}
	outcomes, err := edit.Editor{Handle: p.local, Logger: p.logger}.Write(edits)
	if err != nil {
		return err
	}
	for index, outcome := range outcomes {
		if outcome.Err != nil {
			result.addFailure(edits[index].ID, edits[index].Path[0].String(), outcome.Err)
		} else {
			result.addWritten(1)
		}
	}
	return nil
}

func (p *puller) storeWithAttachments(ctx context.Context, revision *document.Parsed, result *pageResult) error {
	held := map[[16]byte][32]byte{}
	err := p.local.View(revision.ID, func(stored *store.Document) error {
		for _, leaf := range stored.State.Leaves() {
			for _, attachment := range leaf.Attachments {
				if !attachment.RequiresProof {
					held[attachment.MD5] = attachment.SHA256
				}
			}
		}
		return nil
	})
	if err != nil && !errors.Is(err, store.ErrNotFound) && !errors.Is(err, store.ErrCorruption) {
		return err
	}
	if err := p.checkAttachmentSpace(revision, held); err != nil {
		return refusalError{err}
	}
	replicated := newEdit(revision)
	for _, input := range revision.Attachments {
		info, release, found := p.pinHeldAttachment(held, &input)
		if !found {
			err := p.remote.retryTransfer(ctx, func() (err error) {
				info, release, err = p.downloadAttachment(ctx, revision, &input)
				return err
			})
			if err != nil {
				return err
			}
		}
		defer release()
		replicated.Attachments = append(replicated.Attachments, revtree.Attachment{
			Name: input.Name, ContentType: input.ContentType, RevisionPosition: input.RevisionPosition,
			Length: info.Length, SHA256: info.SHA256, MD5: info.MD5,
		})
	}
	slices.SortFunc(replicated.Attachments, func(a, b revtree.Attachment) int { return strings.Compare(a.Name, b.Name) })
	if replicated.HasFormerChannels, err = p.hasFormerChannels(ctx, revision); err != nil {
		return err
	}
	return p.writeEdits([]store.Edit{replicated}, result)
}

// getContentDigest returns the MD5 of the content of input, or zero if it is unknown. That of an encoded attachment covers other bytes.
func getContentDigest(input *document.AttachmentInput) [16]byte {
	if digest, isValid := document.ParseDigest(input.Digest); isValid && (input.Encoding == "" || input.Encoding == "identity") {
		return digest
	}
	return [16]byte{}
}

// pinHeldAttachment finds the content of input among the attachments of the local leaves.
func (p *puller) pinHeldAttachment(held map[[16]byte][32]byte, input *document.AttachmentInput) (info blob.Info, release func(), found bool) {
	digest := getContentDigest(input)
	sha, found := held[digest]
	if digest == [16]byte{} || !found {
		return info, nil, false
	}
	info, release, found = p.local.Database().Blobs().Pin(sha)
	info.MD5 = digest
	return info, release, found
}

func (p *puller) downloadAttachment(ctx context.Context, revision *document.Parsed, input *document.AttachmentInput) (blob.Info, func(), error) {
	specification := request{
		method: http.MethodGet, path: formatDocumentPath(revision.ID) + "/" + remote.EscapeSegment(input.Name),
		query:   url.Values{"rev": {revision.Path[0].String()}},
		headers: http.Header{"Accept": {"*/*"}, "Accept-Encoding": {"gzip"}},
	}
	response, err := p.remote.sendRequest(ctx, specification)
	if err != nil {
		return blob.Info{}, nil, err
	}
	defer response.Body.Close()

	// CouchDB stores text gzipped, and its digest then covers the compressed bytes.
	content, encodedHash := io.Reader(response.Body), md5.New()
	if response.Header.Get("Content-Encoding") == "gzip" {
		content = &gzipReader{source: io.TeeReader(content, encodedHash)}
	}
	info, release, err := p.local.Database().PutBlob(content)
	if errors.Is(err, blob.ErrTooLarge) || errors.Is(err, store.ErrDiskFull) {
		err = refusalError{err}
	}
	if err != nil {
		return info, nil, fmt.Errorf("download attachment %q of document %q: %w", input.Name, revision.ID, err)
	}
	if err := verifyAttachment(input, info, [16]byte(encodedHash.Sum(nil)), response.Header); err != nil {
		release()
		return info, nil, refusalError{err}
	}
	return info, release, nil
}

// verifyAttachment compares a download, whose encoded bytes have encodedMD5, with input.
func verifyAttachment(input *document.AttachmentInput, info blob.Info, encodedMD5 [16]byte, header http.Header) error {
	expected, hasDigest := document.ParseDigest(input.Digest)
	switch {
	case !hasDigest || expected == info.MD5 || expected == encodedMD5:
		return nil
	case getContentDigest(input) == expected:
		return fmt.Errorf("attachment %q has digest %s, expected %s", input.Name, document.AppendDigest(nil, info.MD5), input.Digest)
	// Behind a proxy that removes Accept-Encoding, the bytes that the digest covers do not arrive.
	case info.Length == input.Length:
		return nil
	// CouchDB does not know the decoded length of what a client has uploaded gzipped. Its ETag is the digest.
	case input.Length == input.EncodedLength && strings.Contains(header.Get("ETag"), strings.TrimPrefix(input.Digest, "md5-")):
		return nil
	}
	return fmt.Errorf("attachment %q has %d bytes after decoding, expected %d", input.Name, info.Length, input.Length)
}
