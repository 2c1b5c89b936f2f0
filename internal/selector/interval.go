package selector

import (
	"cmp"
	"slices"
)

// AfterEveryKey is above every sort key and every document id.
const AfterEveryKey = "\xff"

// An Interval holds the keys from Lower up to, and excluding, Upper.
type Interval struct {
	Lower, Upper string
	// IsPoint is set if all keys in the interval belong to one value.
	IsPoint bool
}

// EveryKey is the interval without bounds.
var EveryKey = Interval{Upper: AfterEveryKey}

// Contains reports whether key is in i.
func (i Interval) Contains(key []byte) bool { return i.Lower <= string(key) && string(key) < i.Upper }

// A BoundsEncoder returns the keys of one value, and the keys that are neither certainly below nor certainly above it.
type BoundsEncoder func(value []byte) (equal, unordered Interval)

// Constrain returns disjoint, ascending intervals that hold the key of the field at path in every document that
// matches s. The result is nil if such a document may lack the field, and empty if there is no such document.
func (s *Selector) Constrain(path Path, encode BoundsEncoder) []Interval {
	return s.root.constrain(path, encode)
}

func (c *fieldCondition) constrain(path Path, encode BoundsEncoder) []Interval {
	switch {
	case c.matchesMissing || !slices.Equal(c.path, path):
		return nil
	case c.isNegated:
		return []Interval{EveryKey}
	case c.operator == "$in":
		// An array matches through any of its elements.
		firstArray, _ := encode(value("[]"))
		firstObject, _ := encode(value("{}"))
		intervals := []Interval{{Lower: firstArray.Lower, Upper: firstObject.Lower}}
		for _, element := range listElements(c.argument) {
			equal, _ := encode(element)
			intervals = append(intervals, equal)
		}
		return mergeIntervals(intervals, 1)
	}
	accepted, isComparison := comparisons[c.operator]
	if !isComparison {
		return []Interval{EveryKey}
	}
	equal, result := encode(c.argument)
	switch {
	case !accepted.less && !accepted.greater:
		result = equal
	case !accepted.equal && result.IsPoint:
		result.Lower, result.Upper = result.Upper, result.Lower
	}
	if accepted.less {
		result.Lower, result.IsPoint = EveryKey.Lower, false
	}
	if accepted.greater {
		result.Upper, result.IsPoint = EveryKey.Upper, false
	}
	return mergeIntervals([]Interval{result}, 1)
}

func (c *listCondition) constrain(path Path, encode BoundsEncoder) []Interval {
	var intervals []Interval
	constrainedCount := 0
	for _, child := range c.children {
		if childIntervals := child.constrain(path, encode); childIntervals != nil {
			intervals = append(intervals, childIntervals...)
			constrainedCount++
		}
	}
	switch {
	case constrainedCount == 0 || !c.requiresAll && constrainedCount < len(c.children):
		return nil
	case c.requiresAll:
		return mergeIntervals(intervals, constrainedCount)
	}
	return mergeIntervals(intervals, 1)
}

// mergeIntervals returns the keys that are in at least minCount of intervals. The result is not nil.
func mergeIntervals(intervals []Interval, minCount int) []Interval {
	type boundary struct {
		key  string
		step int
	}
	boundaries, points := make([]boundary, 0, 2*len(intervals)), make(map[Interval]bool)
	for _, interval := range intervals {
		if interval.Lower < interval.Upper {
			boundaries = append(boundaries, boundary{interval.Lower, 1}, boundary{interval.Upper, -1})
			points[interval] = true
		}
	}
	// An end precedes a start at the same key, so that adjacent points stay points.
	slices.SortFunc(boundaries, func(a, b boundary) int { return cmp.Or(cmp.Compare(a.key, b.key), a.step-b.step) })
	merged, count, lower := []Interval{}, 0, ""
	for _, b := range boundaries {
		if count += b.step; b.step > 0 && count == minCount {
			lower = b.key
		} else if b.step < 0 && count == minCount-1 {
			merged = append(merged, Interval{lower, b.key, points[Interval{lower, b.key, true}]})
		}
	}
	return merged
}
