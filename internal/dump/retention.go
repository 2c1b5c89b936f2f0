package dump

import "github.com/go-json-experiment/json"

// RetentionMember is the only member of a line that holds a Retention. No database accepts it in a document.
const RetentionMember = "_retained"

// A Retention is a store.Retention with its content.
type Retention struct {
	Key     []byte `json:"key"`
	Seconds int64  `json:"time"`
	Data    []byte `json:"data,omitempty"`
}

func (r *reader) unwrapRetention(o *object) error {
	var retention Retention
	if json.Unmarshal(o.members[RetentionMember], &retention) != nil || len(retention.Key) == 0 {
		return o.newError("%s is malformed; it must be as it was exported", RetentionMember)
	}
	return r.visit(Record{Line: o.line, Retention: &retention})
}
