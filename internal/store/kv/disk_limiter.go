package kv

// MaxDiskOperations exceeds the queue depth of a disk.
const MaxDiskOperations = 256

// A DiskLimiter admits MaxDiskOperations concurrent file operations. Each blocks a thread for as long as
// the disk stalls, and Go's runtime ends a process that has 10,000 threads. A waiting goroutine takes none.
type DiskLimiter chan struct{}

// NewDiskLimiter returns a DiskLimiter without operations.
func NewDiskLimiter() DiskLimiter { return make(DiskLimiter, MaxDiskOperations) }

// Acquire precedes one operation, which must not start another.
func (l DiskLimiter) Acquire() { l <- struct{}{} }

// Release follows that operation.
func (l DiskLimiter) Release() { <-l }
