package integrity

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
)

// A Problem is damage to one file.
type Problem struct {
	File, Description string
	// correct repairs the file without any loss. It is nil if that is impossible.
	correct func() error
}

// IsCorrectable reports whether Inspection.Correct repairs p, which loses nothing.
func (p Problem) IsCorrectable() bool { return p.correct != nil }

func (p Problem) isInTable() bool {
	_, isTable := tableFiles.parseName(p.File)
	return isTable
}

// An Inspection is the state of a Directory that no Pebble instance has open.
type Inspection struct {
	Problems []Problem
	// HasTornTail is set if the newest log ends in a partial write that is not known to have been durable.
	// A power loss causes that, but so would damage to the commits just before one.
	HasTornTail bool

	directory Directory
	names     []string
	watermark watermark
	// manifest is nil if no copy of it is complete.
	manifest *manifestState
	logs     []liveLog
	tables   []liveTable
}

// Inspect verifies every file except the tables, and changes nothing.
func (d Directory) Inspect() (*Inspection, error) {
	names, err := d.FS.List(d.Path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	slices.Sort(names)
	i := &Inspection{directory: d, names: names}
	for _, inspect := range []func() error{i.inspectWatermark, i.inspectManifest, i.inspectOptions, i.inspectLogs} {
		if err := inspect(); err != nil {
			return nil, err
		}
	}
	return i, nil
}

func (i *Inspection) addProblem(file string, correct func() error, format string, arguments ...any) {
	i.Problems = append(i.Problems, Problem{file, fmt.Sprintf(format, arguments...), correct})
}

// NeedsSalvage reports whether a problem remains after Correct.
func (i *Inspection) NeedsSalvage() bool {
	return slices.ContainsFunc(i.Problems, func(p Problem) bool { return p.correct == nil })
}

// HasProblemsOutsideTables reports whether Pebble could misread the directory without noticing.
func (i *Inspection) HasProblemsOutsideTables() bool {
	return slices.ContainsFunc(i.Problems, func(p Problem) bool { return !p.isInTable() })
}

// Correct repairs in place each problem that loses nothing. After a crash, the next Inspect finds the rest.
func (i *Inspection) Correct() error {
	for _, problem := range i.Problems {
		if problem.correct == nil {
			continue
		}
		if err := problem.correct(); err != nil {
			return fmt.Errorf("correct %s: %w", problem.File, err)
		}
	}
	return nil
}

func (i *Inspection) hasFiles(kind fileKind) bool { return len(kind.listNumbers(i.names)) > 0 }

func (i *Inspection) inspectWatermark() (err error) {
	var isValid bool
	// A directory without a mirror is new, or has disk format 1.
	if i.watermark, isValid, err = i.directory.readWatermark(); !isValid && i.hasFiles(mirrorFiles) {
		i.addProblem(WatermarkName, i.saveWatermark, "is missing or fails its checksum")
	}
	return err
}

func (i *Inspection) saveWatermark() error {
	return i.directory.ReplaceFile(WatermarkName, i.watermark.encode(nil))
}

// inspectOptions verifies the files that only repeat Directory.Options.
func (i *Inspection) inspectOptions() error {
	d, recorded := i.directory, i.watermark.options
	number := slices.Max(append(optionsFiles.listNumbers(i.names), recorded.number))
	if number == 0 {
		return nil
	}
	name := optionsFiles.formatName(number)
	content, err := d.ReadFile(name)
	if err != nil {
		return err
	}
	hasVersion := func(version string) bool {
		return strings.Contains(string(content), "format_major_version="+strings.TrimLeft(version, "0")+"\n")
	}
	// Another version is damage, unless both files state it.
	expectedVersion := d.Options.FormatMajorVersion.String()
	if version, _ := i.readMarker(formatMarker); version != expectedVersion && hasVersion(version) {
		return fmt.Errorf("%w: %s has Pebble's format version %s, expected %s", ErrUnknownFormat, d.Path, version, expectedVersion)
	}
	if number == recorded.number && uint64(computeChecksum(content)) != recorded.length ||
		!hasVersion(expectedVersion) || d.Options.CheckCompatibility(d.Path, string(content)) != nil {
		i.addProblem(name, func() error {
			i.watermark.options = fileLength{}
			return errors.Join(d.quarantineFile(name), i.saveWatermark())
		}, "is missing or fails its checksum")
	}
	// Pebble writes the marker before its first OPTIONS file.
	i.requireMarker(formatMarker, expectedVersion)
	return nil
}

// ErrUnknownFormat reports a directory that another version of Pebble's format wrote.
var ErrUnknownFormat = errors.New("unknown file format")

// Names of Pebble's markers.
const (
	manifestMarker = "manifest"
	formatMarker   = "format-version"
)

// readMarker returns the value of a marker, which is an empty file named marker.NAME.ITERATION.VALUE,
// and the names of its files. The highest iteration counts.
func (i *Inspection) readMarker(markerName string) (value string, names []string) {
	highestIteration, isMalformed := uint64(0), false
	for _, name := range i.names {
		if suffix, isMatch := strings.CutPrefix(name, "marker."+markerName+"."); isMatch {
			digits, text, _ := strings.Cut(suffix, ".")
			iteration, isNumber := fileKind{}.parseName(digits)
			names, isMalformed = append(names, name), isMalformed || !isNumber
			if iteration >= highestIteration {
				highestIteration, value = iteration, text
			}
		}
	}
	if isMalformed {
		return "", names
	}
	return value, names
}

func (i *Inspection) requireMarker(markerName, expected string) {
	value, names := i.readMarker(markerName)
	if value == expected {
		return
	}
	i.addProblem("marker."+markerName, func() (err error) {
		for _, name := range names {
			err = errors.Join(err, i.directory.quarantineFile(name))
		}
		return errors.Join(err, i.directory.createMarker(markerName, expected))
	}, "is missing or does not name %s", expected)
}

func (d Directory) createMarker(markerName, value string) error {
	return d.ReplaceFile("marker."+markerName+".000001."+value, nil)
}
