package integrity

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A Recorder is the file system of a Pebble instance. Before an fsync of a log or a manifest
// returns, it has updated the watermark and the manifest's mirror. That of a log also makes the watermark durable,
// so that a power loss cannot hide damage to an acknowledged commit.
type Recorder struct {
	vfs.FS
	directory Directory

	// semaphore guards the fields below. It is a channel because it is held during I/O.
	semaphore chan struct{}
	file      vfs.File
	watermark watermark
	buffer    []byte
	hasLog    bool
}

// NewRecorder returns a Recorder for the instance at path. It writes nothing until Pebble does.
func NewRecorder(fs vfs.FS, path string) *Recorder {
	return &Recorder{FS: fs, directory: Directory{FS: fs, Path: path}, semaphore: make(chan struct{}, 1)}
}

func (r *Recorder) lock()   { r.semaphore <- struct{}{} }
func (r *Recorder) unlock() { <-r.semaphore }

func (r *Recorder) openWatermark() error {
	stored, isValid, err := r.directory.readWatermark()
	if err == nil && !isValid {
		err = r.directory.patchFile(WatermarkName, 0, stored.encode(nil))
	}
	if err != nil {
		return err
	}
	file, err := r.OpenReadWrite(r.directory.joinPath(WatermarkName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	// The process that created the file may have ended before its fsync, and a mirror implies a durable watermark.
	if isValid && stored == (watermark{}) {
		if err := errors.Join(file.Sync(), r.directory.sync()); err != nil {
			return errors.Join(err, file.Close())
		}
	}
	r.file, r.watermark = file, stored
	return nil
}

func (r *Recorder) updateWatermark(update func(*watermark)) error {
	r.lock()
	defer r.unlock()
	if r.file == nil {
		if err := r.openWatermark(); err != nil {
			return err
		}
	}
	update(&r.watermark)
	r.buffer = r.watermark.encode(r.buffer)
	_, err := r.file.WriteAt(r.buffer, 0)
	return err
}

// Close makes the watermark durable. Pebble must have stopped writing.
func (r *Recorder) Close() error {
	r.lock()
	defer r.unlock()
	if r.file == nil {
		return nil
	}
	return errors.Join(r.file.SyncData(), r.file.Close())
}

// Create implements vfs.FS.
func (r *Recorder) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := r.FS.Create(path, category)
	if err != nil {
		return nil, err
	}
	return r.wrapFile(path, file)
}

// ReuseForWrite implements vfs.FS.
func (r *Recorder) ReuseForWrite(oldPath, path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := r.FS.ReuseForWrite(oldPath, path, category)
	if err != nil {
		return nil, err
	}
	return r.wrapFile(path, file)
}

func (r *Recorder) wrapFile(path string, file vfs.File) (vfs.File, error) {
	if number, isLog := logFiles.parseName(r.PathBase(path)); isLog {
		return &recordedLog{File: file, recorder: r, number: number}, nil
	}
	number, isManifest := manifestFiles.parseName(r.PathBase(path))
	if !isManifest {
		return file, nil
	}
	var mirror vfs.File
	err := r.updateWatermark(func(*watermark) {})
	if err == nil {
		mirror, err = r.FS.Create(r.directory.joinPath(mirrorFiles.formatName(number)), vfs.WriteCategoryUnspecified)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &mirroredManifest{File: file, recorder: r, number: number, mirror: mirror}, nil
}

// Rename implements vfs.FS. It records the checksum of a new OPTIONS file.
func (r *Recorder) Rename(oldPath, path string) error {
	number, isOptions := optionsFiles.parseName(r.PathBase(path))
	if err := r.FS.Rename(oldPath, path); err != nil || !isOptions {
		return err
	}
	content, err := r.directory.ReadFile(r.PathBase(path))
	if err := errors.Join(err, r.directory.sync()); err != nil {
		return err
	}
	return r.updateWatermark(func(w *watermark) { w.options = fileLength{number, uint64(computeChecksum(content))} })
}

// Remove implements vfs.FS. With a manifest it removes its mirror, and those that a crash left behind.
func (r *Recorder) Remove(path string) error {
	if removed, isManifest := manifestFiles.parseName(r.PathBase(path)); isManifest {
		names, err := r.List(r.directory.Path)
		for _, number := range mirrorFiles.listNumbers(names) {
			if number <= removed {
				err = errors.Join(err, r.FS.Remove(r.directory.joinPath(mirrorFiles.formatName(number))))
			}
		}
		if err != nil {
			return err
		}
	}
	return r.FS.Remove(path)
}

// Unwrap implements vfs.FS.
func (r *Recorder) Unwrap() vfs.FS { return r.FS }

type recordedLog struct {
	vfs.File
	recorder *Recorder
	number   uint64
	length   int64
}

func (f *recordedLog) Write(data []byte) (int, error) {
	count, err := f.File.Write(data)
	f.length += int64(count)
	return count, err
}

func (f *recordedLog) Sync() error     { return f.recordSync(f.File.Sync()) }
func (f *recordedLog) SyncData() error { return f.recordSync(f.File.SyncData()) }

func (f *recordedLog) recordSync(err error) error {
	if err != nil {
		return err
	}
	r := f.recorder
	if err := r.updateWatermark(func(w *watermark) {
		// Pebble flushes all earlier logs before it creates the first one of an instance.
		if !r.hasLog {
			r.hasLog, w.minLogNumber, w.bootID = true, max(w.minLogNumber, f.number), r.directory.readBootID()
		}
		setLength(w.logs[:], f.number, f.length)
	}); err != nil {
		return err
	}
	return r.file.SyncData()
}

type mirroredManifest struct {
	vfs.File
	recorder *Recorder
	number   uint64
	mirror   vfs.File
	// unsynced follows the first syncedLength bytes.
	unsynced     []byte
	syncedLength int64
}

func (f *mirroredManifest) Write(data []byte) (int, error) {
	f.unsynced = append(f.unsynced, data...)
	return f.File.Write(data)
}

func (f *mirroredManifest) Sync() error {
	if err := f.File.Sync(); err != nil {
		return err
	}
	var edits manifestState
	// The first edits take effect only once the marker names this manifest.
	if f.syncedLength > 0 {
		edits.scan(f.unsynced, f.syncedLength)
	}
	_, err := f.mirror.Write(f.unsynced)
	if err := errors.Join(err, f.mirror.SyncData()); err != nil {
		return err
	}
	f.syncedLength, f.unsynced = f.syncedLength+int64(len(f.unsynced)), nil
	return f.recorder.updateWatermark(func(w *watermark) {
		setLength(w.manifests[:], f.number, f.syncedLength)
		w.minLogNumber = max(w.minLogNumber, edits.minLogNumber)
	})
}

func (f *mirroredManifest) Close() error { return errors.Join(f.File.Close(), f.mirror.Close()) }
