package binread

import (
	"encoding/binary"
	"reflect"
	"testing"
)

func readFields(d *Decoder) []any {
	return []any{d.ReadUvarint(), d.ReadCount(7), string(d.ReadField()), string(d.ReadTerminated()), d.ReadFixed(3), d.ReadUint8(), d.ReadUint32(), d.ReadUint64()}
}

func TestEveryTruncationFails(t *testing.T) {
	data := append(binary.AppendUvarint(nil, 300), "\x07\x02abcd\x00\x01\x02\x03\x04"...)
	data = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint32(data, 5), 1<<63)
	expected := []any{uint64(300), 7, "ab", "cd", uint64(0x030201), uint8(4), uint32(5), uint64(1 << 63)}
	d := Decoder{Data: data}
	if actual := readFields(&d); !reflect.DeepEqual(actual, expected) || !d.IsConsumed() {
		t.Fatalf("fields = %v with %+v, expected %v", actual, d, expected)
	}
	for length := range data {
		d := Decoder{Data: data[:length]}
		if fields := readFields(&d); !d.HasFailed || d.IsConsumed() || fields[len(fields)-1] != uint64(0) {
			t.Errorf("%d of %d bytes gave %v with %+v, expected a failure", length, len(data), fields, d)
		}
	}
}

func TestCountAboveItsLimitFails(t *testing.T) {
	d := Decoder{Data: []byte{8, 1}}
	if count := d.ReadCount(7); count != 0 || !d.HasFailed || len(d.Data) > 0 {
		t.Errorf("count = %d with %+v, expected a failure", count, d)
	}
}
