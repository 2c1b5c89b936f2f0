package queries

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/portmere/coppice/internal/index"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
)

// A Checker verifies the complete indexes in a snapshot.
type Checker struct {
	reader         Reader
	indexes        []storedIndex
	expectedCounts []int
	hasObsolete    bool
}

// NewChecker returns a usable Checker also with an error.
func NewChecker(r Reader) (*Checker, error) {
	stored, hasObsolete, err := readStoredIndexes(r)
	stored = slices.DeleteFunc(stored, func(s storedIndex) bool { return !s.isComplete() })
	return &Checker{r, stored, make([]int, len(stored)), hasObsolete}, err
}

// CheckEntries verifies the entries of one document.
func (c *Checker) CheckEntries(id string, h *layout.Header, state *revtree.State) error {
	if len(c.indexes) == 0 {
		return nil
	}
	text, err := appendWinnerJSON(c.reader, nil, id, h, state.Winner())
	for number, stored := range c.indexes {
		values := stored.FindValues(text)
		if values == nil {
			continue
		}
		c.expectedCounts[number]++
		if value, readError := c.reader.ReadValue(appendIndexKey(nil, c.reader.GetKeyspace(), stored.Definition, values, id)); !bytes.Equal(value, appendIndexValue(nil, id, h)) {
			err = errors.Join(err, fmt.Errorf("entry of document %q in index %016x is missing or differs", id, stored.ID), readError)
		}
	}
	return err
}

// CheckCounts follows CheckEntries for every document, and proves that there are no other entries.
func (c *Checker) CheckCounts() (err error) {
	for number, stored := range c.indexes {
		count := 0
		err = errors.Join(err, c.reader.Scan(getIndexBounds(c.reader.GetKeyspace(), stored.Definition), func(_, _ []byte) error {
			count++
			return nil
		}))
		if count != c.expectedCounts[number] && !c.hasObsolete {
			err = errors.Join(err, fmt.Errorf("query index %016x has %d entries, expected %d", stored.ID, count, c.expectedCounts[number]))
		}
	}
	return err
}

func getIndexBounds(space layout.Keyspace, definition *index.Definition) kv.Range {
	return kv.NewPrefixRange(space.AppendIndexPrefix(nil, layout.KindIndexEntry, uint64(definition.ID)))
}
