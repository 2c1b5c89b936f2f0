package store

import (
	"testing"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/test/require"
)

func TestEditMayRenameAnAttachmentWhoseContentIsLost(t *testing.T) {
	f := newFixture(t)
	attachment := f.putAttachments("a", "a", "content")[0]
	_, err := f.db.blobs.Remove(attachment.SHA256, func() (bool, error) { return true, nil })
	require.NoError(t, err)
	leaves := f.getLeaves("a")
	edit := newEdit("a", leaves[0], "resolved", "a")
	attachment.Name, attachment.RevisionPosition = "renamed", 0
	edit.Attachments = []revtree.Attachment{attachment}
	_, err = f.Resolve("a", leaves, edit)
	require.NoError(t, err)

	other := newEdit("b", revtree.RevisionID{}, "copy", "a")
	other.Attachments = edit.Attachments
	results, err := f.Write([]Edit{other})
	require.NoError(t, err)
	require.ErrorIs(t, results[0].Err, ErrMissingAttachment)
	f.putAttachments("b", "a", "content") // The fixture's final check needs the file.
}
