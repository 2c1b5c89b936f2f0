package kv

import "io"

// lockDirectory opens a file without sharing, which excludes this process too.
func (fs PrivateFS) lockDirectory(path string) (io.Closer, error) {
	return fs.Lock(fs.PathJoin(path, LockFileName))
}
