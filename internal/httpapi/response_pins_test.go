package httpapi

import (
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/require"
)

// An observedWriter calls onWrite before it takes each part of a response.
type observedWriter struct {
	*httptest.ResponseRecorder
	onWrite func(content string)
}

func (w observedWriter) Write(content []byte) (int, error) {
	w.onWrite(string(content))
	return w.ResponseRecorder.Write(content)
}

func TestResponseUnpinsEachAttachmentOnceItIsWritten(t *testing.T) {
	s, err := store.Open(store.Options{Directory: "data", FS: vfs.NewMem(), Profile: store.ProfileTablet})
	require.NoError(t, err)
	defer s.Close()
	database, err := s.CreateDatabase("orders")
	require.NoError(t, err)
	var r response
	var attachments []revtree.Attachment
	isFirstRemoved := false
	r.initialize(observedWriter{httptest.NewRecorder(), func(content string) {
		if content == "second" {
			// The removal fails while the blob is pinned.
			_, err := database.Blobs().Remove(attachments[0].SHA256, func() (bool, error) { return true, nil })
			isFirstRemoved = err == nil
		}
	}}, time.Minute)
	defer r.releaseBuffer()
	for _, content := range []string{"first", "second"} {
		info, release, err := database.PutBlob(strings.NewReader(content))
		require.NoError(t, err)
		attachments = append(attachments, revtree.Attachment{SHA256: info.SHA256, Length: info.Length})
		r.insertBlob(0, database.WithAccess(store.FullAccess), "order", attachments[len(attachments)-1], false)
		release()
	}
	require.NoError(t, r.flush())
	if !isFirstRemoved {
		t.Error("the first attachment is still pinned while the second is written")
	}
}
