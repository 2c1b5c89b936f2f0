//go:build cgo && !pebblegozstd

package kv

// hasFastZstd tells that Pebble uses the C library, which decodes a block about as fast as MinLZ does.
const hasFastZstd = true
