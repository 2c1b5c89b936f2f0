package query

import (
	"cmp"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/portmere/coppice/internal/index"
	"github.com/portmere/coppice/internal/selector"
	"github.com/portmere/coppice/internal/store"
)

// emptyBookmark is CouchDB's bookmark before the first row.
const emptyBookmark = "nil"

// A Plan is the order in which a request reads documents.
type Plan struct {
	// Index has no Definition for the order of ids, and no Name for a sort without an index.
	Index index.Named
	// Warning tells why the request does not use the preferred index, or any.
	Warning string
	after   []byte
}

// NewPlan selects an index. Unless the request names a partial one, the choice changes only the order of unsorted results.
func NewPlan(handle *store.Handle, request *Request) (*Plan, error) {
	if request.Indexes != nil {
		return SelectPlan(request.Indexes, request)
	}
	defined, err := handle.Database().ListIndexes()
	if err != nil {
		return nil, err
	}
	return SelectPlan(defined, request)
}

// SelectPlan is NewPlan for a database with the indexes in defined.
func SelectPlan(defined []index.Named, request *Request) (*Plan, error) {
	usable := listUsableIndexes(defined, request)
	plan := new(Plan)
	if request.DesignID != "" || request.IndexName != "" {
		// A name that an app has defined never selects a replicated index, whose filter may differ.
		if slices.ContainsFunc(defined, func(n index.Named) bool { return n.DesignID == "" && request.prefers(n) }) {
			usable = slices.DeleteFunc(usable, func(n index.Named) bool { return n.DesignID != "" && request.prefers(n) })
		}
		if err := request.checkPreferredIndex(defined); err != nil {
			return nil, err
		}
		if preferred := slices.DeleteFunc(slices.Clone(usable), func(n index.Named) bool { return !request.prefers(n) }); len(preferred) > 0 {
			usable = preferred
		} else {
			plan.Warning = fmt.Sprintf("%s was not used because it does not contain a valid index for this query.", request.describePreferredIndex())
		}
	}
	if len(usable) == 0 {
		return nil, newError("no_usable_index", "No index exists for this sort, try indexing by the sort fields.")
	}
	plan.Index = usable[0]
	if request.Bookmark != "" && request.Bookmark != emptyBookmark {
		if err := plan.resume(request.Bookmark, usable); err != nil {
			return nil, err
		}
	}
	if plan.Warning == "" && plan.Index.Name == "" && !selectsIDs(request.Selector) {
		plan.Warning = "No matching index found, create an index to optimize query time."
	}
	if plan.Warning != "" && request.RequiresIndex {
		return nil, newError("invalid_index", "%s", plan.Warning)
	}
	return plan, nil
}

// resume keeps the order of the bookmark, although a better index may have been created since.
func (p *Plan) resume(bookmark string, usable []index.Named) error {
	if decoded, err := base64.RawURLEncoding.DecodeString(bookmark); err == nil && len(decoded) > 8 {
		for _, named := range usable {
			if getOrderID(named) == index.ID(binary.BigEndian.Uint64(decoded)) {
				p.Index, p.after = named, decoded[8:]
				return nil
			}
		}
	}
	return newError("invalid_bookmark", "Invalid bookmark value: %.200q is not from this query, or its index was deleted.", bookmark)
}

// FormatBookmark returns the Request.Bookmark that continues after the row at position, or at the start of p if that is nil.
func (p *Plan) FormatBookmark(position []byte) string {
	if position == nil {
		position = p.after
	}
	return p.encodeBookmark(position)
}

func (p *Plan) encodeBookmark(position []byte) string {
	if position == nil {
		return emptyBookmark
	}
	return base64.RawURLEncoding.EncodeToString(append(binary.BigEndian.AppendUint64(nil, uint64(getOrderID(p.Index))), position...))
}

func getOrderID(named index.Named) index.ID {
	if named.Definition == nil {
		return 0
	}
	return named.ID
}

func selectsIDs(s *selector.Selector) bool {
	return !slices.Equal(index.ComputeIDIntervals(s), []selector.Interval{selector.EveryKey})
}

func (r *Request) prefers(named index.Named) bool {
	return named.Name != "" && (r.DesignID != "" || r.IndexName != "") &&
		(r.DesignID == "" || r.DesignID == named.DesignID) && (r.IndexName == "" || r.IndexName == named.Name)
}

// checkPreferredIndex refuses a request that names a partial index whose filter cannot be evaluated, unless a local index has that name.
func (r *Request) checkPreferredIndex(defined []index.Named) error {
	if slices.ContainsFunc(defined, func(n index.Named) bool { return r.prefers(n) && n.ParseError != nil }) &&
		!slices.ContainsFunc(defined, func(n index.Named) bool { return r.prefers(n) && n.DesignID == "" }) {
		return newError("invalid_index", "The partial index %s has a definition that Coppice cannot evaluate. The database's warnings have the cause.", r.describePreferredIndex())
	}
	return nil
}

func (r *Request) describePreferredIndex() string {
	if r.DesignID != "" && r.IndexName != "" {
		return r.DesignID + ", " + r.IndexName
	}
	return r.DesignID + r.IndexName
}

// listUsableIndexes returns the orders that hold every result of request in its sort order, best first.
func listUsableIndexes(defined []index.Named, request *Request) []index.Named {
	type ranked struct {
		index.Named
		narrowingCount int
	}
	var candidates []ranked
	for _, named := range defined {
		if (named.Filter == nil || request.prefers(named)) && request.canUse(named.Definition) {
			_, narrowingCount := named.ComputeIntervals(request.Selector)
			candidates = append(candidates, ranked{named, narrowingCount})
		}
	}
	slices.SortStableFunc(candidates, func(a, b ranked) int {
		return cmp.Or(b.narrowingCount-a.narrowingCount, len(a.Fields)-len(b.Fields))
	})
	var usable []index.Named
	for _, candidate := range candidates {
		usable = append(usable, candidate.Named)
	}
	isSortedByID := len(request.Sort) == 1 && slices.Equal(request.Sort[0].Path, selector.IDPath)
	switch {
	case len(request.Sort) > 0 && !isSortedByID && request.AllowsSortWithoutIndex:
		return append(usable, index.Named{Definition: index.New(request.Sort, nil)})
	case len(request.Sort) > 0 && !isSortedByID:
		return usable
	case !slices.ContainsFunc(index.ComputeIDIntervals(request.Selector), func(i selector.Interval) bool { return !i.IsPoint }),
		len(candidates) > 0 && candidates[0].narrowingCount == 0 && selectsIDs(request.Selector):
		return slices.Insert(usable, 0, index.Named{})
	}
	return append(usable, index.Named{})
}

// canUse requires each field of definition to be sorted or to exist in every match. The sort must be a
// run of its fields, before which every field has one value.
func (r *Request) canUse(definition *index.Definition) bool {
	sorted, isConstant := r.Sort, true
	for _, field := range definition.Fields {
		constraint := index.Constrain(r.Selector, field.Path)
		switch {
		case r.IncludesConflicts && field.Path[0] == "_conflicts": // stored entries lack that member
			return false
		case len(sorted) > 0 && isConstant && slices.Equal(sorted[0].Path, field.Path):
			sorted = sorted[1:]
		case constraint == nil && field.Name != "_id" && field.Name != "_rev":
			return false
		default:
			isConstant = isConstant && constraint != nil && (len(constraint) == 0 || len(constraint) == 1 && constraint[0].IsPoint)
		}
	}
	return len(sorted) == 0 && len(definition.Fields) > 0
}
