package simdisk

import (
	"errors"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// CaptureAfterPowerLoss returns what a power loss would leave now: the synced data, and each unsynced block
// and directory entry with a probability of unsyncedPercent.
func (d *Disk) CaptureAfterPowerLoss(unsyncedPercent int) *vfs.MemFS {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: unsyncedPercent, RNG: d.random})
}

// CaptureAfterKill returns what kill -9 would leave now. Unsynced file contents stay readable and stay
// unsynced, so a later power loss can still discard them. Directory entries become durable.
func (d *Disk) CaptureAfterKill() (*vfs.MemFS, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	err := visitPaths(d.memory, "/", func(path string, file vfs.File, isDirectory bool) error {
		if isDirectory {
			return file.Sync()
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	image := d.memory.CrashClone(vfs.CrashCloneCfg{})
	return image, visitPaths(d.memory, "/", func(path string, source vfs.File, isDirectory bool) error {
		if isDirectory {
			return image.MkdirAll(path, 0o700)
		}
		destination, err := image.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		_, err = io.Copy(destination, source)
		return errors.Join(err, destination.Close())
	})
}

// visitPaths visits path and everything below it. It skips files that are removed meanwhile.
func visitPaths(memory *vfs.MemFS, path string, visit func(path string, file vfs.File, isDirectory bool) error) (err error) {
	file, err := memory.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	if err := visit(path, file, info.IsDir()); err != nil || !info.IsDir() {
		return err
	}
	names, err := memory.List(path)
	if err != nil {
		return err
	}
	for _, name := range names {
		if err := visitPaths(memory, memory.PathJoin(path, name), visit); err != nil {
			return err
		}
	}
	return nil
}
