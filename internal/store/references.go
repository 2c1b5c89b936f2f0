package store

import (
	"cmp"
	"slices"

	"github.com/portmere/coppice/internal/delta"
	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
)

// MaxReferencedDocuments is the size of the largest database that resolves a delta.Reference, for which it keeps its ids in memory.
const MaxReferencedDocuments = 1 << 16

// A referenceIndex lists the ids of the held documents by ascending hash. It is immutable, and lacks those added later.
type referenceIndex []hashedID

type hashedID struct {
	hash uint32
	id   string
}

// A referenceResolver serves one block, and rebuilds the index of the database at most once.
type referenceResolver struct {
	handle    *Handle
	reader    *reader
	isCurrent bool
}

// visitMatches passes the ids that match reference to visit, until it accepts one. A peer without
// full access has no matches, because it must not cause the scan of all ids.
func (x *referenceResolver) visitMatches(reference delta.Reference, visit func(id string) (isAccepted bool, err error)) error {
	const maxMatchCount = 8
	d := x.handle.database
	for x.handle.isTrusted() {
		if index := d.references.Load(); index != nil {
			minHash, maxHash := reference.GetHashRange()
			start, _ := slices.BinarySearchFunc(*index, minHash, func(entry hashedID, hash uint32) int { return cmp.Compare(entry.hash, hash) })
			for _, entry := range (*index)[start:min(start+maxMatchCount, len(*index))] {
				if entry.hash > maxHash {
					break
				}
				if isAccepted, err := visit(entry.id); isAccepted || err != nil {
					return err
				}
			}
		}
		if info := d.Info(); x.isCurrent || info.DocumentCount+info.DeletedCount > MaxReferencedDocuments {
			break
		}
		if err := x.rebuildIndex(); err != nil {
			return err
		}
	}
	return nil
}

func (x *referenceResolver) rebuildIndex() error {
	d := x.handle.database
	ids, err := x.reader.listHeldIDs(func(string) bool { return true })
	if err != nil {
		return err
	}
	index := make(referenceIndex, len(ids))
	for position, id := range ids {
		index[position] = hashedID{delta.HashID(id), id}
	}
	slices.SortFunc(index, func(a, b hashedID) int { return cmp.Compare(a.hash, b.hash) })
	d.references.Store(&index)
	x.isCurrent = true
	return nil
}

// ListHeldIDs scans all ids, and returns those with a state, hidden or not, for which isSelected holds.
func (d *Database) ListHeldIDs(isSelected func(id string) bool) (ids []string, err error) {
	err = d.read(func(r *reader) (err error) {
		ids, err = r.listHeldIDs(isSelected)
		return err
	})
	return ids, err
}

// listHeldIDs counts a damaged pointer as held.
func (r *reader) listHeldIDs(isSelected func(id string) bool) (ids []string, err error) {
	err = r.scan(kv.NewPrefixRange(r.database.space.AppendPrefix(nil, layout.KindPointer)), func(key, value []byte) error {
		if id := string(key[layout.KeyPrefixLength:]); isSelected(id) {
			if pointer, err := layout.DecodePointer(value); err != nil || pointer.IsHeld() {
				ids = append(ids, id)
			}
		}
		return nil
	})
	return ids, err
}
