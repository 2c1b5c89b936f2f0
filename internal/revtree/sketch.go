package revtree

import "encoding/binary"

const (
	// Two keys that share their cell in every table cannot be listed: one pair in 2^24.
	sketchTableCount = 6
	sketchTableBits  = 4
	sketchTableCells = 1 << sketchTableBits
	sketchCellCount  = sketchTableCount * sketchTableCells
	sketchCellBytes  = 12
)

// sketch is an invertible Bloom lookup table over element keys. Subtracting two
// sketches cancels the shared keys, whatever their number, and up to about 50
// remaining keys can then be listed.
type sketch [sketchCellCount]sketchCell

type sketchCell struct {
	keys   uint64 // XOR of the keys in the cell
	checks uint32 // XOR of their check values
}

// mixKey is the SplitMix64 finalizer. Its low bits select cells, and its high half is the check value.
func mixKey(key uint64) uint64 {
	key += 0x9e3779b97f4a7c15
	key = (key ^ key>>30) * 0xbf58476d1ce4e5b9
	key = (key ^ key>>27) * 0x94d049bb133111eb
	return key ^ key>>31
}

// toggleKey inserts an absent key or deletes a present one.
func (s *sketch) toggleKey(key uint64) {
	mixed := mixKey(key)
	for table := range sketchTableCount {
		cell := &s[table*sketchTableCells+int(mixed>>(table*sketchTableBits)%sketchTableCells)]
		cell.keys ^= key
		cell.checks ^= uint32(mixed >> 32)
	}
}

func (s *sketch) appendEncoding(dst []byte) []byte {
	for _, cell := range s {
		dst = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(dst, cell.keys), cell.checks)
	}
	return dst
}

// listDifference returns the keys that are in exactly one of s and the encoded
// sketch. ok is false if there are too many to list.
func (s *sketch) listDifference(encoded []byte) (keys []uint64, ok bool) {
	difference := *s
	for index := range difference {
		cell := encoded[index*sketchCellBytes:]
		difference[index].keys ^= binary.LittleEndian.Uint64(cell)
		difference[index].checks ^= binary.LittleEndian.Uint32(cell[8:])
	}
	// The length bound ends the loop on a forged sketch whose keys cycle.
	for previousCount := -1; previousCount < len(keys) && len(keys) <= sketchCellCount; {
		previousCount = len(keys)
		for index := range difference {
			if cell := difference[index]; cell != (sketchCell{}) && cell.checks == uint32(mixKey(cell.keys)>>32) {
				keys = append(keys, cell.keys)
				difference.toggleKey(cell.keys)
			}
		}
	}
	return keys, difference == sketch{}
}
