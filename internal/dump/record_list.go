package dump

import (
	"github.com/go-json-experiment/json/jsontext"
)

// unwrapFirstObject is unwrapObject for the first value of the input. If that is also the last one, and has a list
// of objects but no member of a document, it is more likely the export of an unknown tool than one document.
func (r *reader) unwrapFirstObject(o object) error {
	o.members = decodeMembers(o.value)
	if count, _ := o.members.countPresent("_id id channels"); count == 0 && r.findFormat(o.members) == nil && hasObjectList(o.value, maxWrapperDepth) {
		err := r.refuseRecordList(&o)
		o.value = o.value.Clone() // PeekKind invalidates it.
		if r.decoder.PeekKind() == 0 {
			return err
		}
	}
	return r.unwrapObject(o)
}

// hasObjectList reports whether value is an array of objects, or has one within maxDepth levels of members.
func hasObjectList(value jsontext.Value, maxDepth int) bool {
	if value.Kind() == '[' {
		return append(decodeArray(value), nil)[0].Kind() == '{'
	}
	for _, member := range decodeMembers(value) {
		if maxDepth > 0 && hasObjectList(member, maxDepth-1) {
			return true
		}
	}
	return false
}

func (r *reader) refuseRecordList(o *object) error {
	return o.newError("the object with the members %.300q is no known export format; import its list of records as an array or, "+
		"if it is a document, give it an _id", o.members.formatNames())
}
