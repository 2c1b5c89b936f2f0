package store

import "io"

// lockDirectory opens a file without sharing, which excludes this process too.
func (fs privateFS) lockDirectory(path string) (io.Closer, error) {
	return fs.Lock(fs.PathJoin(path, lockFileName))
}
