package document

import "github.com/go-json-experiment/json/jsontext"

// SplitMembers returns the members of a validated value, or nil if it is not an object. The values alias it.
func SplitMembers(value jsontext.Value) map[string]jsontext.Value {
	if value.Kind() != '{' {
		return nil
	}
	const typicalMemberCount = 24
	members := make(map[string]jsontext.Value, typicalMemberCount)
	_ = visitMembers(value, "", func(quotedName, value []byte, _ bool) error { // cannot fail for an object
		members[string(unquoteString(quotedName))] = value
		return nil
	})
	return members
}
