package store

import "github.com/portmere/coppice/internal/store/kv"

// detachedFileName marks a directory that Restore has created with Options.RestoresDetached.
const detachedFileName = "detached"

// IsDetached reports whether the directory is a copy for inspection, which must not take part in sync.
func (s *Store) IsDetached() bool { return s.isDetached }

func (s *Store) loadDetachment() error {
	_, err := s.options.FS.Stat(s.joinPath(detachedFileName))
	if s.isDetached = err == nil; isNotExist(err) {
		return nil
	}
	return kv.ClassifyError(err)
}

// storeDetachment precedes the rename that completes a restore. It also undoes the marker of an interrupted one.
func (s *Store) storeDetachment() error {
	if s.options.RestoresDetached {
		return s.getDataDirectory().ReplaceFile(detachedFileName, []byte("This directory was restored for inspection, and does not sync.\n"))
	}
	return s.options.FS.RemoveAll(s.joinPath(detachedFileName))
}
