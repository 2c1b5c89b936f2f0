package integrity

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/test/require"
)

const testLogNumber = 7

// writeLog returns records as Pebble writes them, and their format as detectLogFormat finds it.
func writeLog(t *testing.T, hasSyncedLengths bool, records [][]byte) ([]byte, recordFormat) {
	t.Helper()
	var content bytes.Buffer
	writer := record.NewLogWriter(&content, testLogNumber, record.LogWriterConfig{WriteWALSyncOffsets: func() bool { return hasSyncedLengths }})
	for _, data := range records {
		_, err := writer.WriteRecord(data)
		require.NoError(t, err)
	}
	require.NoError(t, writer.Close())
	d := Directory{FS: vfs.NewMem()}
	require.NoError(t, d.ReplaceFile(logFiles.formatName(testLogNumber), content.Bytes()))
	format, err := d.detectLogFormat(testLogNumber)
	require.NoError(t, err)
	return content.Bytes(), format
}

func generateRecords(lengths ...int) (records [][]byte) {
	random := rand.NewChaCha8([32]byte{})
	for _, length := range lengths {
		data := make([]byte, length)
		_, _ = random.Read(data) // never fails
		records = append(records, data)
	}
	return records
}

func scanRecords(t *testing.T, format recordFormat, content []byte) (scanner *recordScanner, records [][]byte) {
	t.Helper()
	scanner = &recordScanner{format: format, visit: func(record []byte, _ int64, _ bool) bool {
		records = append(records, bytes.Clone(record))
		return true
	}}
	require.NoError(t, scanner.scan(bytes.NewReader(content), 0))
	return scanner, records
}

func TestEveryFlippedBitOfALogIsCorrected(t *testing.T) {
	for _, hasSyncedLengths := range []bool{false, true} {
		expected := generateRecords(40, 0, 300)
		content, format := writeLog(t, hasSyncedLengths, expected)
		for index := range 8 * (len(content) - logTrailerLength) {
			damaged := bytes.Clone(content)
			bitFlip{index / 8, 1 << (index % 8)}.toggle(damaged)
			scanner, records := scanRecords(t, format, damaged)
			if len(scanner.defects) != 1 || !scanner.defects[0].isBitFlip || !slices.EqualFunc(records, expected, bytes.Equal) {
				t.Fatalf("bit %d: %d records and defects %+v, expected all records and one bit flip", index, len(records), scanner.defects)
			}
			copy(damaged[scanner.defects[0].patchOffset:], scanner.defects[0].patch)
			if !bytes.Equal(damaged, content) {
				t.Fatalf("bit %d: the patch does not restore the log", index)
			}
		}
	}
}

func TestFormatIsDetectedDespiteAFlippedBitInTheOnlyChunk(t *testing.T) {
	for _, hasSyncedLengths := range []bool{false, true} {
		content, expected := writeLog(t, hasSyncedLengths, generateRecords(syncRecordLength))
		for index := range 8 * (len(content) - logTrailerLength) {
			d, damaged := Directory{FS: vfs.NewMem()}, bytes.Clone(content)
			bitFlip{index / 8, 1 << (index % 8)}.toggle(damaged)
			require.NoError(t, d.ReplaceFile(logFiles.formatName(testLogNumber), damaged))
			if actual, err := d.detectLogFormat(testLogNumber); err != nil || actual != expected {
				t.Fatalf("bit %d: format = %+v, %v, expected %+v", index, actual, err, expected)
			}
		}
	}
}

func TestScannerFollowsPebbleAcrossBlockBoundaries(t *testing.T) {
	for _, hasSyncedLengths := range []bool{false, true} {
		for length := recordBlockLength - 45; length <= recordBlockLength; length++ {
			for _, expected := range [][][]byte{generateRecords(length), generateRecords(length, 2*recordBlockLength, 1)} {
				content, format := writeLog(t, hasSyncedLengths, expected)
				scanner, records := scanRecords(t, format, content)
				if len(scanner.defects) > 0 || !scanner.hasTrailer || scanner.end != int64(len(content)) || !slices.EqualFunc(records, expected, bytes.Equal) {
					t.Fatalf("length %d: %d records to offset %d with defects %+v, expected the whole log", length, len(records), scanner.end, scanner.defects)
				}
			}
		}
	}
}

func TestLostSectorCostsOnlyTheRecordsInIt(t *testing.T) {
	expected := generateRecords(slices.Repeat([]int{1000}, 70)...)
	content, format := writeLog(t, true, expected)
	for offset := 0; offset < len(content)-sectorLength; offset += sectorLength {
		t.Run(fmt.Sprint(offset), func(t *testing.T) {
			damaged := bytes.Clone(content)
			clear(damaged[offset : offset+sectorLength])
			scanner, records := scanRecords(t, format, damaged)
			if len(scanner.defects) != 1 || len(records) < len(expected)-2 {
				t.Errorf("%d of %d records with defects %+v, expected to lose at most 2 to one defect", len(records), len(expected), scanner.defects)
			}
			for _, actual := range records {
				if !slices.ContainsFunc(expected, func(data []byte) bool { return bytes.Equal(data, actual) }) {
					t.Error("the scanner returned a record that was never written")
				}
			}
		})
	}
}
