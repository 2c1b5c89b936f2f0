package integrity

import (
	"hash/crc32"
	"math/bits"
)

const (
	checksumLength = 4
	// checksumMask is added to the rotated CRC-32C, as in LevelDB.
	checksumMask = 0xa282ead8
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

func maskChecksum(crc uint32) uint32 { return bits.RotateLeft32(crc, -15) + checksumMask }

func computeChecksum(data []byte) uint32 { return maskChecksum(crc32.Checksum(data, castagnoliTable)) }

// A bitFlip is one inverted bit.
type bitFlip struct {
	offset int
	mask   byte
}

// toggle applies or undoes f.
func (f bitFlip) toggle(data []byte) { data[f.offset] ^= f.mask }

// findBitFlip returns the one bit that explains why data[start:end] differs from its checksum at
// checksumOffset. The bit may be in the checksum.
func findBitFlip(data []byte, start, end, checksumOffset int) (flip bitFlip, found bool) {
	stored, crc := byteOrder.Uint32(data[checksumOffset:]), crc32.Checksum(data[start:end], castagnoliTable)
	if difference := stored ^ maskChecksum(crc); bits.OnesCount32(difference) == 1 {
		index := bits.TrailingZeros32(difference)
		return bitFlip{checksumOffset + index/8, 1 << (index % 8)}, true
	}
	offset, mask := LocateBitFlip(bits.RotateLeft32(stored-checksumMask, 15)^crc, end-start)
	return bitFlip{start + offset, mask}, mask != 0
}

// LocateBitFlip returns the bit of length bytes whose inversion changes their CRC-32C by the XOR
// syndrome, or a zero mask. A CRC is linear, so that depends only on the bit's distance from the end.
// Other damage matches one of n bits with a probability of n/2^32, so the caller must validate the
// corrected content.
func LocateBitFlip(syndrome uint32, length int) (offset int, mask byte) {
	candidate := uint32(1)
	for offset := length - 1; offset >= 0; offset-- {
		for mask := byte(0x80); mask != 0; mask >>= 1 {
			if candidate = candidate>>1 ^ (candidate&1)*crc32.Castagnoli; candidate == syndrome {
				return offset, mask
			}
		}
	}
	return 0, 0
}
