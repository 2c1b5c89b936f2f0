package integrity

import (
	"errors"
	"io"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"
)

const (
	// syncRecordLength is the size of the empty batch with which the store requests an fsync.
	syncRecordLength = batchrepr.HeaderLen + 2
	// firstSequenceNumber is the first that Pebble assigns.
	firstSequenceNumber = 10
)

// A liveLog is a log that may hold commits that are in no table.
type liveLog struct {
	number uint64
	// length excludes a torn tail.
	length int64
	// lossEnd is 0 if no commit is lost. Otherwise every record that ends after it follows the last lost one.
	lossEnd int64
}

func (l liveLog) hasLoss() bool { return l.lossEnd > 0 }

// A logScan is the result of reading one log.
type logScan struct {
	recordScanner
	// syncRecordEnds holds the offsets after the last two sync records. The store writes one only
	// when the fsync of the previous one has returned, so the first offset was durable.
	syncRecordEnds      [2]int64
	firstSequenceNumber uint64
}

// visitBatch calls visit for each operation of a log record, and reports whether all could be decoded.
func visitBatch(record []byte, visit func(kind pebble.InternalKeyKind, key, value []byte)) bool {
	if len(record) < batchrepr.HeaderLen {
		return false
	}
	for operations := batchrepr.Read(record); ; {
		kind, key, value, isPresent, err := operations.Next()
		if !isPresent {
			return err == nil
		}
		visit(kind, key, value)
	}
}

func isSet(kind pebble.InternalKeyKind) bool {
	return kind == pebble.InternalKeyKindSet || kind == pebble.InternalKeyKindSetWithDelete
}

func (d Directory) isValidBatch(record []byte) bool {
	isValid := true
	return visitBatch(record, func(kind pebble.InternalKeyKind, key, value []byte) {
		isValid = isValid && (!isSet(kind) || d.IsValid(key, value))
	}) && isValid
}

// scanLog calls visit for each batch that is intact or could be corrected.
func (d Directory) scanLog(number uint64, visit func(batch []byte, end int64)) (*logScan, error) {
	format, err := d.detectLogFormat(number)
	if err != nil {
		return nil, err
	}
	s := &logScan{recordScanner: recordScanner{format: format}}
	s.visit = func(record []byte, end int64, isCorrected bool) bool {
		header, hasHeader := batchrepr.ReadHeader(record)
		if !hasHeader || isCorrected && !d.isValidBatch(record) {
			return false
		}
		if s.firstSequenceNumber == 0 {
			s.firstSequenceNumber = uint64(header.SeqNum)
		}
		if header.Count == 0 {
			s.syncRecordEnds = [2]int64{s.syncRecordEnds[1], end}
		}
		visit(record, end)
		return true
	}
	return s, d.readStream(logFiles.formatName(number), func(source io.Reader) error { return s.scan(source, 0) })
}

// listLiveLogNumbers omits the flushed logs that Pebble keeps for reuse. Replaying one would revive old values.
func (i *Inspection) listLiveLogNumbers() []uint64 {
	numbers := logFiles.listNumbers(i.names)
	minNumber := i.watermark.minLogNumber
	if i.manifest != nil {
		minNumber = i.manifest.minLogNumber
	} else if minNumber == 0 && len(numbers) > 0 {
		// A flush writes a table with a higher number than its log.
		minNumber = min(numbers[len(numbers)-1], slices.Max(append(tableFiles.listNumbers(i.names), 0)))
	}
	for _, log := range i.watermark.logs {
		numbers = append(numbers, log.number)
	}
	slices.Sort(numbers)
	return slices.DeleteFunc(slices.Compact(numbers), func(number uint64) bool { return number < max(minNumber, 1) })
}

// ListFlushedLogs returns the names of the logs that Pebble no longer needs, or none if the directory has a problem.
func (i *Inspection) ListFlushedLogs() (names []string) {
	for _, number := range logFiles.listNumbers(i.names) {
		if len(i.Problems) == 0 && i.manifest != nil && number < i.manifest.minLogNumber {
			names = append(names, logFiles.formatName(number))
		}
	}
	return names
}

// findFormat1OptionsNumber returns 0 unless the directory has a manifest but no watermark. Each open of Pebble durably
// creates a log and then an OPTIONS file, and the store commits to that log at once.
func (i *Inspection) findFormat1OptionsNumber() uint64 {
	if i.manifest == nil || slices.Contains(i.names, WatermarkName) {
		return 0
	}
	return slices.Max(append(optionsFiles.listNumbers(i.names), 0))
}

func (i *Inspection) inspectLogs() error {
	numbers := i.listLiveLogNumbers()
	if optionsNumber := i.findFormat1OptionsNumber(); len(numbers) == 0 && optionsNumber > 0 {
		number := max(i.manifest.minLogNumber, optionsNumber-1)
		i.addProblem(logFiles.formatName(number), nil, "is missing")
		i.logs = append(i.logs, liveLog{number: number, lossEnd: math.MaxInt64})
	}
	for index, number := range numbers {
		scan, err := i.directory.scanLog(number, func([]byte, int64) {})
		if err != nil {
			return err
		}
		// Without a watermark, this is the only sign of a truncated manifest or a missing older log.
		if m := i.manifest; index == 0 && m != nil && len(scan.defects) == 0 && scan.firstSequenceNumber > max(m.lastSequenceNumber+1, firstSequenceNumber) {
			i.addProblem(logFiles.formatName(number), nil, "starts at sequence number %d, but the manifest ends at %d", scan.firstSequenceNumber, m.lastSequenceNumber)
			i.manifest = nil
			return i.inspectLogs()
		}
		i.inspectLog(number, scan, index == len(numbers)-1)
	}
	return nil
}

func (i *Inspection) inspectLog(number uint64, scan *logScan, isNewest bool) {
	d, name := i.directory, logFiles.formatName(number)
	durableLength := max(getLength(i.watermark.logs[:], number), scan.syncedLength, scan.syncRecordEnds[0])
	// Pebble syncs a log's trailer before it creates the next log. In disk format 1 a trailer is the only sign of a clean shutdown.
	if !isNewest && !scan.hasTrailer {
		durableLength = max(durableLength, scan.end+logTrailerLength)
	} else if scan.hasTrailer && (!isNewest || i.watermark == watermark{}) {
		durableLength = max(durableLength, scan.end)
	}
	log, readableLength := liveLog{number: number, length: math.MaxInt64}, scan.end
	for _, defect := range scan.defects {
		if defect.offset >= durableLength && (!defect.isBitFlip || defect.patch == nil) {
			log.length, readableLength, i.HasTornTail = defect.offset, defect.recordOffset, defect.hasRemains && i.mayHaveRebooted()
			break
		}
		if defect.patch != nil {
			i.addProblem(name, func() error { return d.patchFile(name, defect.patchOffset, defect.patch) }, "has a flipped bit at offset %d", defect.patchOffset)
		} else if defect.offset < scan.end {
			log.lossEnd = defect.offset + 1
			i.addProblem(name, nil, "has a damaged record at offset %d", defect.recordOffset)
		}
	}
	if end := scan.format.skipPadding(readableLength); end < durableLength {
		correct := i.findTrailerCorrection(number, scan.format, readableLength, isNewest)
		if correct == nil {
			log.lossEnd = math.MaxInt64
		}
		i.addProblem(name, correct, "is missing or unreadable from offset %d, but %d bytes were durable", end, durableLength)
	} else if scan.end == 0 && !scan.hasTrailer && number < i.findFormat1OptionsNumber() {
		log.lossEnd = math.MaxInt64
		i.addProblem(name, nil, "has no record, although each start commits one")
	}
	i.logs = append(i.logs, log)
}

// mayHaveRebooted is false if the page cache has kept the latest watermark, which then covers every acknowledged commit.
func (i *Inspection) mayHaveRebooted() bool {
	return i.watermark.bootID == 0 || i.watermark.bootID != i.directory.readBootID()
}

// findTrailerCorrection returns nil unless the unreadable end of a log is too short to have held a commit.
func (i *Inspection) findTrailerCorrection(number uint64, format recordFormat, readableLength int64, isNewest bool) func() error {
	end, recordedLength := format.skipPadding(readableLength), getLength(i.watermark.logs[:], number)
	isLengthFinal := isNewest || i.watermark.logs[0].number > number
	if !isLengthFinal || recordedLength <= end || recordedLength > end+int64(format.headerLength)+syncRecordLength+logTrailerLength {
		return nil
	}
	return func() error {
		setLength(i.watermark.logs[:], number, end+logTrailerLength)
		trailer := append(make([]byte, end-readableLength), format.buildTrailer()...)
		return errors.Join(i.directory.patchFile(logFiles.formatName(number), readableLength, trailer), i.saveWatermark())
	}
}
