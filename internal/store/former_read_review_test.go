package store

import (
	"testing"

	"github.com/portmere/coppice/internal/revtree"
)

func TestFormerGrantGivesNoContentOfAnotherDocument(t *testing.T) {
	hub, tablet := openFixture(t, Options{Directory: t.TempDir(), Profile: ProfileServer}), newFixture(t)
	photo := hub.putAttachments("foreign", "old", "photo")[0]
	tablet.putAttachments("source", "new", "photo")
	edit := newEdit("own", revtree.RevisionID{}, "body", "old", "new")
	edit.Attachments = []revtree.Attachment{photo}
	tablet.apply(edit)

	current := hub.db.WithAccess(buildAccess("new")).WithFormerAccess(func() ([]Access, error) {
		return []Access{{Read: []string{"old", "new"}, Write: []string{"old", "new"}}}, nil
	})
	result := copyDocument(t, tablet.Handle, current, "own", false)
	if content, err := current.OpenAttachment("own", photo.SHA256); err == nil {
		_ = content.Close()
		t.Errorf("a credential without channel \"old\" reads its content, which it never sent; merge result %+v", result)
	}
}
