//go:build !cgo || pebblegozstd

package kv

// hasFastZstd is false because Pebble then creates a decoder for each block. zstd would save a fifth of
// the disk, and cost a cold catch-up 4 ms. Either build reads both codecs. See journal/write-path.md.
const hasFastZstd = false
