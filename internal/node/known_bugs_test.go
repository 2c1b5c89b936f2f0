package node_test

import (
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/node/adhoc"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/require"
)

// meteredFS measures the use of the files whose names end in suffix.
type meteredFS struct {
	vfs.FS
	suffix string

	mutex                                 sync.Mutex
	openCount, maxOpenCount, writtenBytes int
}

type meteredFile struct {
	vfs.File
	disk *meteredFS
}

func (d *meteredFS) addUsage(openCount, writtenBytes int) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.openCount, d.writtenBytes = d.openCount+openCount, d.writtenBytes+writtenBytes
	d.maxOpenCount = max(d.maxOpenCount, d.openCount)
}

// takeUsage returns the usage since the previous call.
func (d *meteredFS) takeUsage() (maxOpenCount, writtenBytes int) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	maxOpenCount, writtenBytes = d.maxOpenCount, d.writtenBytes
	d.maxOpenCount, d.writtenBytes = d.openCount, 0
	return maxOpenCount, writtenBytes
}

func (d *meteredFS) wrapFile(name string, file vfs.File, err error) (vfs.File, error) {
	if err != nil || !strings.HasSuffix(name, d.suffix) {
		return file, err
	}
	d.addUsage(1, 0)
	return meteredFile{file, d}, nil
}

func (d *meteredFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := d.FS.Create(name, category)
	return d.wrapFile(name, file, err)
}

func (d *meteredFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.OpenReadWrite(name, category, options...)
	return d.wrapFile(name, file, err)
}

func (d *meteredFS) ReuseForWrite(oldName, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := d.FS.ReuseForWrite(oldName, name, category)
	return d.wrapFile(name, file, err)
}

func (f meteredFile) Write(data []byte) (int, error) {
	f.disk.addUsage(0, len(data))
	return f.File.Write(data)
}

func (f meteredFile) Close() error {
	f.disk.addUsage(-1, 0)
	return f.File.Close()
}

func TestContinuousReplicationResumesAfterItsLocalDatabaseIsRecreated(t *testing.T) {
	runFleetTest(t, func(t *testing.T, f *fleet) {
		hub := f.add("hub", node.RoleHub, node.Link{})
		source, err := hub.Store().CreateDatabase("source")
		require.NoError(t, err)
		_, err = hub.Replications().Run(t.Context(), adhoc.Request{Source: adhoc.Endpoint{URL: "source"}, Target: adhoc.Endpoint{URL: databaseName}, Continuous: true})
		require.NoError(t, err)
		_, err = source.WithAccess(store.FullAccess).Write([]store.Edit{{ID: "order", Body: []byte("{}")}})
		require.NoError(t, err)
		waitUntilQuiescent()
		hub.requireDocumentCount(1)

		require.NoError(t, hub.Store().DeleteDatabase(databaseName))
		waitUntilQuiescent()
		_, err = hub.Store().CreateDatabase(databaseName)
		require.NoError(t, err)
		waitUntilQuiescent()
		hub.requireGenerations("order", 1)
	})
}

func TestPausedTabletDownloadsEachWaitingDocumentOnce(t *testing.T) {
	const documentCount, bodyBytes = 8, 4000
	runResumeTest(t, func(f *resumeFixture) {
		f.tablet.SetAttachmentsPaused(true)
		f.writeDocuments(f.hub, documentCount, bodyBytes, 50_000)
		f.connectTablet()
		waitUntilQuiescent()
		f.tablet.requireDocumentCount(1)
		firstBytes := f.tablet.getStatus().Progress.BytesReceived
		time.Sleep(5 * time.Minute)
		if laterBytes := f.tablet.getStatus().Progress.BytesReceived - firstBytes; laterBytes >= documentCount*bodyBytes {
			f.t.Errorf("the tablet received %d bytes for unchanged documents, expected less than their size of %d", laterBytes, documentCount*bodyBytes)
		}
	})
}

func TestUploadOfManyAttachmentsKeepsFewFilesOpen(t *testing.T) {
	const documentCount, maxExpectedCount = 40, 1
	runResumeTest(t, func(f *resumeFixture) {
		disk := &meteredFS{FS: f.hub.disk, suffix: ".partial"}
		f.hub.reopen(disk, "")
		f.writeDocuments(f.tablet, documentCount, 10, 4000)
		f.link.Store(&unreliableLink{bytesPerSecond: 1 << 20, roundTrip: 100 * time.Millisecond})
		f.tablet.sync()
		f.hub.requireDocumentCount(documentCount + 1)
		if openCount, _ := disk.takeUsage(); openCount > maxExpectedCount {
			f.t.Errorf("the hub had %d partial files open for one tablet, expected at most %d", openCount, maxExpectedCount)
		}
	})
}

func TestRefusalsAddNoWritesToALaterEdit(t *testing.T) {
	const refusalCount, maxExpectedBytes = 60, 4000
	runResumeTest(t, func(f *resumeFixture) {
		disk := &meteredFS{FS: f.hub.disk, suffix: ".log"}
		f.hub.reopen(disk, "")
		f.connectTablet()
		measureEdit := func(id string) int {
			time.Sleep(20 * time.Second)
			disk.takeUsage()
			f.tablet.edit(id, "crew")
			time.Sleep(5 * time.Second)
			f.hub.requireGenerations(id, 1)
			_, writtenBytes := disk.takeUsage()
			return writtenBytes
		}
		if writtenBytes := measureEdit("before"); writtenBytes == 0 || writtenBytes > maxExpectedBytes {
			f.t.Fatalf("the hub wrote %d bytes without refusals, expected 1 to %d", writtenBytes, maxExpectedBytes)
		}
		f.tablet.writeMany(f.generateIDs(refusalCount, 0), "other")
		if writtenBytes := measureEdit("after"); writtenBytes > maxExpectedBytes {
			f.t.Errorf("the hub wrote %d bytes for one edit after %d refusals, expected at most %d", writtenBytes, refusalCount, maxExpectedBytes)
		}
	})
}

func TestTabletWithAllGrantsUploadsAnEditAfterALostMove(t *testing.T) {
	runFleetTest(t, func(t *testing.T, f *fleet) {
		f.grants["token"] = store.Access{Name: "tablet", Tier: store.TierDevice, ReadAll: true, WriteAll: true}
		hub := f.add("hub", node.RoleHub, node.Link{})
		tablet := f.add("tablet", node.RoleTablet, node.Link{Upstreams: buildURLs("hub"), Token: "token", Manual: true})
		hub.edit("order", "crew-1")
		backup := hub.copyDisk()
		hub.edit("order", "crew-2")
		tablet.sync()
		tablet.edit("order", "crew-2")

		hub.restartFrom(backup)
		if _, err := tablet.Sync(t.Context(), databaseName, nil); err != nil {
			t.Fatalf("Sync() = %v with the refusals %+v, expected no error", err, tablet.getStatus().Refused)
		}
		hub.requireGenerations("order", 3)
	})
}
