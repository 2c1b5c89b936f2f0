package integrity

import (
	"bytes"
	"errors"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// A keyRange includes both of its ends. A nil end is unbounded.
type keyRange struct{ first, last []byte }

// A liveTable is a table that the manifest lists or, without a manifest, any table.
type liveTable struct {
	number             uint64
	bounds             keyRange
	lastSequenceNumber pebble.SeqNum
	// dataBlocks lists those that are intact after Correct.
	dataBlocks []block.Handle
	deletions  []rangeDeletion
	lostRanges []keyRange
}

// InspectTables verifies every block of every table, and changes nothing.
func (i *Inspection) InspectTables(checkCancelled func() error) (err error) {
	if i.tables, err = i.listTables(); err != nil {
		return err
	}
	for index := range i.tables {
		if err := errors.Join(checkCancelled(), i.inspectTable(&i.tables[index])); err != nil {
			return err
		}
	}
	return nil
}

// listTables has Pebble load the manifest alone, in memory.
func (i *Inspection) listTables() (tables []liveTable, err error) {
	if i.manifest == nil {
		for _, number := range tableFiles.listNumbers(i.names) {
			tables = append(tables, liveTable{number: number})
		}
		return tables, nil
	}
	memory, options, name := Directory{FS: vfs.NewMem()}, i.directory.Options.Clone(), manifestFiles.formatName(1)
	if err := errors.Join(
		memory.ReplaceFile(name, i.manifest.content),
		memory.createMarker(manifestMarker, name),
		memory.createMarker(formatMarker, options.FormatMajorVersion.String()),
	); err != nil {
		return nil, err
	}
	options.FS, options.ReadOnly, options.DisableConsistencyCheck = memory.FS, true, true
	db, err := pebble.Open(memory.Path, options)
	if err != nil {
		return nil, err
	}
	// DB.SSTables fails if a table is missing.
	for _, level := range db.DebugCurrentVersion().Levels {
		for table := range level.All() {
			tables = append(tables, liveTable{
				number: uint64(table.TableBacking.DiskFileNum), bounds: keyRange{table.Smallest().UserKey, table.Largest().UserKey},
				lastSequenceNumber: table.LargestSeqNum,
			})
		}
	}
	return tables, db.Close()
}

func (i *Inspection) inspectTable(table *liveTable) error {
	name := tableFiles.formatName(table.number)
	file, err := i.directory.openTable(table.number)
	if errors.Is(err, fs.ErrNotExist) {
		table.lostRanges = []keyRange{table.bounds}
		i.addProblem(name, nil, "is missing")
		return nil
	} else if err != nil {
		return err
	}
	layout, deletions, err := file.readMetadata()
	table.deletions = deletions
	if err != nil || !file.hasIntactAuxiliaryBlocks(layout) {
		i.addProblem(name, nil, "is truncated, or has a damaged footer, index or filter")
	}
	var handles []block.Handle
	isComplete := true
	if layout == nil {
		handles, isComplete = file.findDataBlocks()
	} else {
		for _, handle := range layout.Data {
			handles = append(handles, handle.Handle)
		}
	}
	i.inspectDataBlocks(table, file, handles, isComplete)
	return errors.Join(file.readError, file.Close())
}

func (t *tableFile) hasIntactAuxiliaryBlocks(layout *sstable.Layout) bool {
	handles := append(slices.Clone(layout.ValueBlock), layout.ValueIndex)
	for _, filter := range layout.Filter {
		handles = append(handles, filter.Handle)
	}
	return !slices.ContainsFunc(handles, func(handle block.Handle) bool { return handle.Length > 0 && !isIntactBlock(t.readBlock(handle)) })
}

// inspectDataBlocks bounds each run of lost blocks by the keys of its intact neighbours.
func (i *Inspection) inspectDataBlocks(table *liveTable, file *tableFile, handles []block.Handle, isComplete bool) {
	var previous []byte
	addLostRange := func(next []byte) {
		lost := table.bounds
		if entries, _ := i.directory.decodeDataBlock(previous); len(entries) > 0 {
			lost.first = entries[len(entries)-1].key.UserKey
		}
		if entries, _ := i.directory.decodeDataBlock(next); len(entries) > 0 {
			lost.last = entries[0].key.UserKey
		}
		table.lostRanges = append(table.lostRanges, lost)
	}
	isInGap := false
	for _, handle := range handles {
		data := file.readBlock(handle)
		if !isIntactBlock(data) && !i.inspectDamagedBlock(table.number, handle, data) {
			isInGap = true
			continue
		}
		if isInGap {
			addLostRange(data)
		}
		table.dataBlocks, previous, isInGap = append(table.dataBlocks, handle), data, false
	}
	if isInGap || !isComplete {
		addLostRange(nil)
	}
}

func (i *Inspection) inspectDamagedBlock(number uint64, handle block.Handle, data []byte) (isCorrected bool) {
	d, name := i.directory, tableFiles.formatName(number)
	flip, isCorrected := d.correctDataBlock(data)
	if !isCorrected {
		i.addProblem(name, nil, "has a damaged block of %d bytes at offset %d", handle.Length, handle.Offset)
		return false
	}
	offset, patch := int64(handle.Offset)+int64(flip.offset), []byte{data[flip.offset]}
	i.addProblem(name, func() error { return d.patchFile(name, offset, patch) }, "has a flipped bit at offset %d", offset)
	return true
}

// MayHaveLost reports whether Salvage may miss a write to a key in [lower, upper). It requires InspectTables.
func (i *Inspection) MayHaveLost(lower, upper []byte) bool {
	if slices.ContainsFunc(i.Problems, func(p Problem) bool { return !p.isInTable() && !p.IsCorrectable() }) {
		return true
	}
	return slices.ContainsFunc(i.tables, func(table liveTable) bool {
		return slices.ContainsFunc(table.lostRanges, func(lost keyRange) bool {
			return bytes.Compare(lost.first, upper) < 0 && (lost.last == nil || bytes.Compare(lost.last, lower) >= 0)
		})
	})
}
