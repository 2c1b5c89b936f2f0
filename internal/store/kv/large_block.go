package kv

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/portmere/coppice/internal/integrity"
)

// minVerifiedBlockBytes is above the size of an ordinary data block.
const minVerifiedBlockBytes = 64 << 10

// checkLargeBlock takes the result of a read of a table. Pebble searches a damaged block for a flipped bit, with
// 327,680 checksums of the whole block, while readers wait. An error from the read itself skips that search.
func checkLargeBlock(data []byte, offset int64) error {
	if len(data) < minVerifiedBlockBytes || integrity.IsIntactBlock(data) || !isCalledBy("/sstable/block.(*Reader).doRead") {
		return nil
	}
	return fmt.Errorf("%w: the block of %d bytes at offset %d fails its checksum", pebble.ErrCorruption, len(data), offset)
}
