package address

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/portmere/coppice/test/require"
)

// A directory in the way of URLFileName stands in for a full disk.
func TestPublishingNeedsNoNewFile(t *testing.T) {
	directory := t.TempDir()
	earlier := &Publisher{Directory: directory, URL: "http://localhost:10000"}
	require.NoError(t, earlier.Publish())
	earlier.Close()
	_, err := Find(directory)
	require.ErrorIs(t, err, ErrNotRunning)

	urlPath := filepath.Join(directory, URLFileName)
	require.NoError(t, os.MkdirAll(filepath.Join(urlPath, "entry"), 0o700))
	publisher := &Publisher{Directory: directory, URL: "http://localhost:1"}
	defer publisher.Close()
	if publisher.Publish() == nil {
		t.Fatal("Publish() = nil, expected the error of the file for scripts")
	}
	if actual, err := Find(directory); err != nil || actual != publisher.URL {
		t.Errorf("Find() = %q, %v, expected %q", actual, err, publisher.URL)
	}
	require.NoError(t, os.RemoveAll(urlPath))
	require.NoError(t, publisher.Publish())
}

func TestFirstPublicationNeedsNoDataBlock(t *testing.T) {
	directory, original := t.TempDir(), writeContent
	t.Cleanup(func() { writeContent = original })
	failWrite := func(*os.File, []byte) (int, error) { return 0, syscall.ENOSPC }
	for index, write := range []func(*os.File, []byte) (int, error){failWrite, failWrite, original, failWrite} {
		writeContent = write
		publisher := &Publisher{Directory: directory, URL: fmt.Sprint("https://[::1]:", 1000+index)}
		require.NoError(t, publisher.Publish())
		if actual, err := Find(directory); err != nil || actual != publisher.URL {
			t.Errorf("Find() = %q, %v, expected %q", actual, err, publisher.URL)
		}
		publisher.Close()
		_, err := Find(directory)
		require.ErrorIs(t, err, ErrNotRunning)
	}
}
