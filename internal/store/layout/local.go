package layout

import (
	"github.com/portmere/coppice/internal/binread"
)

// LocalWriteCountKey is the metadata key that counts the changes of local documents. A salvage orders tables by it.
const LocalWriteCountKey = "local-write-count"

// LocalCountMarker precedes the write count in the value of a local document. Disk formats 1 to 3 have
// none there, and no body starts with it.
const LocalCountMarker = 0

// DecodeLocalValue returns the writeCount 0 for a value that has none.
func DecodeLocalValue(value []byte) (body []byte, version, writeCount uint64, err error) {
	d := binread.Decoder{Data: value}
	if version = d.ReadUvarint(); len(d.Data) > 0 && d.Data[0] == LocalCountMarker {
		d.Data = d.Data[1:]
		writeCount = d.ReadUvarint()
	}
	return d.Data, version, writeCount, CheckDecoded(&d, "local document")
}
