package integrity

import (
	"bytes"
	"encoding/binary"
	"io"
	"slices"
)

// A manifestState is what Pebble would load from one copy of a manifest.
type manifestState struct {
	// content is the prefix of intact records.
	content                          []byte
	minLogNumber, lastSequenceNumber uint64
	// isDamaged is set if the file itself proves that what follows content is no torn write.
	isDamaged bool
}

// scan reads data, which is the file from offset on.
func (m *manifestState) scan(data []byte, offset int64) {
	scanner := recordScanner{format: manifestFormat}
	scanner.visit = func(record []byte, _ int64, isCorrected bool) bool {
		if len(scanner.defects) == 0 {
			m.applyEdit(record)
		} else {
			// Pebble syncs each record before it writes the next.
			m.isDamaged = m.isDamaged || !isCorrected || scanner.defects[0].isBitFlip
		}
		return true
	}
	_ = scanner.scan(bytes.NewReader(data), offset) // reading from memory cannot fail
	m.content = data[:scanner.getIntactLength()-offset]
}

// applyEdit reads the fields of a version edit that precede its tables. The tags are LevelDB's.
func (m *manifestState) applyEdit(record []byte) {
	const tagComparer, tagLogNumber, tagNextFileNumber, tagLastSequenceNumber = 1, 2, 3, 4
	for fields := bytes.NewReader(record); ; {
		tag, _ := binary.ReadUvarint(fields) // 0 at the end
		value, _ := binary.ReadUvarint(fields)
		switch tag {
		case tagComparer:
			_, _ = fields.Seek(int64(value), io.SeekCurrent) // the next read reports the end
		case tagLogNumber:
			m.minLogNumber = value
		case tagNextFileNumber:
		case tagLastSequenceNumber:
			m.lastSequenceNumber = value
		default:
			return
		}
	}
}

func (d Directory) readManifest(name string) (*manifestState, error) {
	data, err := d.ReadFile(name)
	m := new(manifestState)
	m.scan(data, 0)
	return m, err
}

// findManifestNumber returns 0 for a directory in which Pebble has not finished creating an instance.
func (i *Inspection) findManifestNumber() (uint64, error) {
	numbers := slices.Concat(manifestFiles.listNumbers(i.names), mirrorFiles.listNumbers(i.names))
	value, markerNames := i.readMarker(manifestMarker)
	if number, isMatch := manifestFiles.parseName(value); isMatch && slices.Contains(numbers, number) {
		return number, nil
	}
	if !i.directory.MustExist && len(markerNames) == 0 && !i.hasFiles(logFiles) && !i.hasFiles(tableFiles) && i.watermark.logs[0].number == 0 {
		return 0, nil
	}
	// A crash can leave a newer manifest that has no record yet.
	newest := max(i.watermark.manifests[0].number, 1)
	for _, number := range numbers {
		manifest, err := i.directory.readManifest(manifestFiles.formatName(number))
		if err != nil {
			return 0, err
		}
		if len(manifest.content) > 0 || manifest.isDamaged {
			newest = max(newest, number)
		}
	}
	return newest, nil
}

func (i *Inspection) inspectManifest() error {
	number, err := i.findManifestNumber()
	if number == 0 {
		return err
	}
	d := i.directory
	name, mirrorName := manifestFiles.formatName(number), mirrorFiles.formatName(number)
	manifest, err := d.readManifest(name)
	if err != nil {
		return err
	}
	mirror, err := d.readManifest(mirrorName)
	if err != nil {
		return err
	}
	mirroredLength := int(getLength(i.watermark.manifests[:], number))
	durableLength := max(mirroredLength, len(mirror.content), 1)
	restoreFile := func(name string) func() error {
		return func() error {
			if err := d.quarantineFile(name); err != nil {
				return err
			}
			return d.ReplaceFile(name, i.manifest.content)
		}
	}
	// Pebble keeps one obsolete manifest, which must not replace a missing one.
	value, _ := i.readMarker(manifestMarker)
	markedNumber, isMarked := manifestFiles.parseName(value)
	switch {
	case isMarked && markedNumber > number && number != i.watermark.manifests[0].number:
		i.addProblem(value, nil, "is missing")
		return nil
	// Nothing depends on a record until the mirror has it too.
	case len(manifest.content) >= durableLength && (!manifest.isDamaged || len(mirror.content) > 0 && !mirror.isDamaged):
		i.manifest = manifest
		if len(mirror.content) < mirroredLength || mirror.isDamaged {
			i.addProblem(mirrorName, restoreFile(mirrorName), "is missing or damaged from offset %d", len(mirror.content))
		}
	case len(mirror.content) >= durableLength && !mirror.isDamaged:
		i.manifest = mirror
		i.addProblem(name, restoreFile(name), "is missing or damaged from offset %d", len(manifest.content))
	default:
		i.addProblem(name, nil, "is missing or damaged from offset %d, and has no intact mirror", len(manifest.content))
		return nil
	}
	i.requireMarker(manifestMarker, name)
	return nil
}
