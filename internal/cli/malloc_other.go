//go:build !cgo || !linux

package cli

// fixMmapThreshold has nothing to do: Pebble does not allocate with glibc.
func fixMmapThreshold() {}
