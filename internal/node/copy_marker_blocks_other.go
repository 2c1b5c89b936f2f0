//go:build !linux

package node

import "io/fs"

// reserveBlocks does nothing, so only its time identifies the marker.
func reserveBlocks(string) {}

func hasReservedBlocks(fs.FileInfo) bool { return false }
