package selector

import "slices"

// ListComparedPaths returns the fields that s tests. isExact tells that s gives the same result
// for two documents whose values in all of them have equal sort keys, which a pattern, for example, does not.
func (s *Selector) ListComparedPaths() (paths []Path, isExact bool) {
	for conditions := []condition{s.root}; len(conditions) > 0; conditions = conditions[1:] {
		switch c := conditions[0].(type) {
		case *listCondition:
			conditions = append(conditions, c.children...)
		case *fieldCondition:
			if _, isComparison := comparisons[c.operator]; !isComparison && !slices.Contains([]string{"$ne", "$in", "$nin", "$exists", "$type"}, c.operator) {
				return nil, false
			}
			paths = append(paths, c.path)
		default:
			return nil, false
		}
	}
	return paths, true
}
