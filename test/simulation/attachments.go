package simulation

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"

	"github.com/portmere/coppice/internal/blob"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/simulation/model"
)

const attachmentContentType = "image/jpeg"

// blobPool is the content that edits attach. It is small, so that documents share blobs and a blob is
// attached again while compaction frees it.
type blobPool struct {
	digests  [][32]byte
	contents map[[32]byte][]byte
}

func newBlobPool(random *rand.Rand) blobPool {
	pool := blobPool{contents: map[[32]byte][]byte{}}
	source := newLockedReader(random)
	for range pickOne(random, 2, 6) {
		content := make([]byte, random.IntN(pickOne(random, 2, 100, 100, 5000, 5000, 100_000, 400_000)))
		_, _ = source.Read(content) // ChaCha8.Read never fails.
		digest := sha256.Sum256(content)
		pool.digests, pool.contents[digest] = append(pool.digests, digest), content
	}
	return pool
}

func (pool *blobPool) generateAttachments(random *rand.Rand) []model.Attachment {
	var attachments []model.Attachment
	for index := range random.IntN(3) {
		attachments = append(attachments, model.Attachment{Name: fmt.Sprintf("photo%d", index), SHA256: pickOne(random, pool.digests...)})
	}
	return attachments
}

// putAttachments stores the blobs of attachments and adds them to edit. They stay pinned until release.
func (p *process) putAttachments(handle *store.Handle, edit *store.Edit, attachments []model.Attachment) (release func(), err error) {
	var releases []func()
	release = func() {
		for _, releaseBlob := range releases {
			releaseBlob()
		}
	}
	for _, attachment := range attachments {
		info, releaseBlob, err := handle.Database().Blobs().Put(bytes.NewReader(p.fleet.blobs.contents[attachment.SHA256]))
		if err != nil {
			return release, err
		}
		releases = append(releases, releaseBlob)
		edit.Attachments = append(edit.Attachments, revtree.Attachment{
			Name: attachment.Name, ContentType: attachmentContentType, Length: info.Length, SHA256: info.SHA256, MD5: info.MD5,
		})
	}
	return release, nil
}

// checkAttachments reads every attachment of leaves. One may be missing only if the document has changed
// since o or the disk is damaged. It reports whether all were readable.
func (p *process) checkAttachments(handle *store.Handle, d *document, o *observation, leaves model.Frontier) bool {
	isChecked := map[[32]byte]bool{}
	for _, leaf := range leaves {
		for _, attachment := range leaf.Attachments {
			if isChecked[attachment.SHA256] {
				continue
			}
			isChecked[attachment.SHA256] = true
			content, readErr := readAttachment(handle, d.ID, attachment.SHA256)
			// checkMissingContent judges ErrContentMissing once every holder is connected.
			isMissing := errors.Is(readErr, store.ErrContentMissing)
			if isMissing && !p.mayLackReadAccess(readErr) && !p.fleet.mayHaveLostContent() {
				p.reportFailure("%s: attachment %s of leaf %v is missing, although no fault has destroyed content", d.ID, attachment.Name, leaf)
			}
			if isMissing || errors.Is(readErr, store.ErrNotDownloaded) && p.wasOnDemand.Load() {
				continue
			}
			if readErr == nil {
				if !bytes.Equal(content, p.fleet.blobs.contents[attachment.SHA256]) {
					p.reportFailure("%s: wrong content of attachment %s of leaf %v", d.ID, attachment.Name, leaf)
				}
				continue
			}
			if errors.Is(readErr, blob.ErrUnavailable) && p.fleet.objectFaultCount.Load() > 0 {
				return false
			}
			current, _, err := readState(handle, d.ID)
			if p.checkError("read "+d.ID, err) && current.sequence == o.sequence && !isClosed(p.stopping) && !p.isDamaged.Load() && !errors.Is(readErr, store.ErrUnavailable) {
				p.reportFailure("%s: leaf %v is visible without attachment %s: %v", d.ID, leaf, attachment.Name, readErr)
			}
			return false
		}
	}
	return true
}

func readAttachment(handle *store.Handle, id string, digest [32]byte) ([]byte, error) {
	reader, err := handle.OpenAttachment(id, digest)
	if err != nil {
		return nil, err
	}
	content, err := io.ReadAll(reader)
	return content, errors.Join(err, reader.Close())
}
