package store

import (
	"bytes"
	"context"
	"crypto/md5"
	"crypto/sha256"
	"testing"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/test/require"
)

// The depot downloads the content itself, which proves nothing about the former reader.
func TestRelayedDownloadServesOnlyItsOwnDocument(t *testing.T) {
	depot, tablet := newFixture(t), newFixture(t)
	depot.put("moved", "1", "crew")
	depot.put("moved", "2", "other")
	content := []byte("a photo of the new crew")
	photo := revtree.Attachment{Name: "photo", ContentType: "text/plain", Length: int64(len(content)), SHA256: sha256.Sum256(content), MD5: md5.Sum(content)}
	depot.db.SetAttachmentSource(func(_ context.Context, handle *Handle, request AttachmentRequest) error {
		id, attachment := request.ID, request.Attachment
		upload, err := handle.ResumeDownload(id, attachment)
		require.NoError(t, err)
		_, err = upload.Write(content)
		require.NoError(t, err)
		release, err := upload.Commit()
		release()
		return err
	})
	former := depot.db.WithAccess(buildAccess("crew"))
	require.NoError(t, former.DownloadForClient(t.Context(), "moved", photo, ""))

	_, release, err := tablet.db.PutBlob(bytes.NewReader(content))
	require.NoError(t, err)
	defer release()
	tablet.apply(Edit{ID: "own", Body: []byte(`{"channels":["crew"]}`), Channels: []string{"crew"}, Attachments: []revtree.Attachment{photo}})
	result := mergeIncoming(t, former, Incoming{ID: "own", Transfer: readTransfer(t, tablet.Handle, TransferRequest{ID: "own"}, nil).Data}, false)
	requireEqual(t, "IsIncomplete", result.IsIncomplete, true)
}
