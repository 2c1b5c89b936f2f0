package selector

import (
	"errors"
	"strconv"
	"strings"
	"testing"
)

var testDocuments = []string{
	`{"n":1,"s":"apple","list":[1,2,3],"o":{"x":1,"y":"a"}}`,
	`{"n":4.0,"s":"Banana","list":[],"o":{"x":2},"a.b":true}`,
	`{"n":7,"s":"cherry","list":[{"k":1},{"k":5}],"o":{}}`,
	`{"n":null,"o":5,"list":2}`,
	`{}`,
}

// The expected document indexes are the answers of CouchDB 3.3.1 to _changes?filter=_selector.
var matchCases = []struct{ selector, expected string }{
	{`{}`, "01234"},
	{`{"n":4}`, "1"},
	{`{"n":null}`, "3"},
	{`{"n":{"$ne":1}}`, "123"},
	{`{"n":{"$gt":1,"$lte":7}}`, "12"},
	{`{"n":{"$lt":2}}`, "03"},
	{`{"s":{"$gte":"b"}}`, "12"},
	{`{"s":{"$regex":"^[a-c]"}}`, "02"},
	{`{"o.x":1}`, "0"},
	{`{"o":{"x":1}}`, "0"},
	{`{"o":{}}`, "2"},
	{`{"a\\.b":true}`, "1"},
	{`{"list.1":2}`, "0"},
	{`{"o.x":{"$exists":false}}`, "24"},
	{`{"$not":{"s":{"$exists":true}}}`, "34"},
	{`{"$not":{"n":1}}`, "123"},
	{`{"$not":{"n":1,"s":"apple"}}`, "123"},
	{`{"n":{"$not":{"$type":"number"}}}`, "3"},
	{`{"$or":[{"n":1},{"s":"cherry"}]}`, "02"},
	{`{"$nor":[{"n":1},{"s":"cherry"}]}`, "1"},
	{`{"n":{"$or":[1,7]}}`, "02"},
	{`{"$and":[]}`, "01234"},
	{`{"$or":[]}`, "01234"},
	{`{"list":{"$in":[2,9]}}`, "03"},
	{`{"list":{"$nin":[2]}}`, "12"},
	{`{"list":{"$all":[3,1]}}`, "0"},
	{`{"list":{"$all":[[1,2,3]]}}`, "0"},
	{`{"list":{"$all":[]}}`, ""},
	{`{"list":{"$size":0}}`, "1"},
	{`{"list":{"$elemMatch":{"k":{"$gt":4}}}}`, "2"},
	{`{"list":{"$elemMatch":{"$eq":3}}}`, "0"},
	{`{"list":{"$elemMatch":{"$not":{"k":1}}}}`, "02"},
	{`{"list":{"$allMatch":{"$nor":[{"k":1}]}}}`, "0"},
	{`{"list":{"$allMatch":{"$lt":4}}}`, "0"},
	{`{"o":{"$keyMapMatch":{"$eq":"y"}}}`, "0"},
	{`{"n":{"$mod":[3,1]}}`, "02"},
}

func TestMatches(t *testing.T) {
	for _, testCase := range matchCases {
		compiled, err := Parse([]byte(testCase.selector))
		if err != nil {
			t.Errorf("Parse(%s) = %v, expected nil", testCase.selector, err)
			continue
		}
		actual := ""
		for index, document := range testDocuments {
			if compiled.Matches([]byte(document)) {
				actual += strconv.Itoa(index)
			}
		}
		if actual != testCase.expected {
			t.Errorf("%s matches documents %q, expected %q", testCase.selector, actual, testCase.expected)
		}
	}
}

func TestParseRejectsInvalidSelectors(t *testing.T) {
	for _, text := range []string{
		``, `[]`, `{"a":`, `{"$eq":1}`, `{"a":{"$foo":1}}`, `{"$and":{}}`, `{"$not":1}`, `{"a":{"$in":1}}`, `{"a..b":1}`,
		`{"a":{"$exists":1}}`, `{"a":{"$mod":[0,1]}}`, `{"a":{"$size":-1}}`, `{"a":{"$regex":"(?=a)"}}`, `{"a":{"$elemMatch":1}}`,
		strings.Repeat(`{"a":`, MaxDepth+1) + "1" + strings.Repeat("}", MaxDepth+1),
		`{"a":"` + strings.Repeat("x", MaxBytes) + `"}`,
	} {
		if _, err := Parse([]byte(text)); !errors.Is(err, ErrInvalid) {
			t.Errorf("Parse(%.60s) = %v, expected ErrInvalid", text, err)
		}
	}
}

// The expected values are the answers of CouchDB 3.3.1.
func TestIDsCompareBytewise(t *testing.T) {
	for text, expected := range map[string]bool{
		`{"_id":{"$lt":"a"}}`: true, `{"name":{"$lt":"a"}}`: false, `{"_id":{"$gt":{}}}`: true, `{"_id":{"$in":["B\u0000"]}}`: false,
	} {
		compiled, err := Parse([]byte(text))
		if err != nil || compiled.Matches([]byte(`{"_id":"B","name":"B"}`)) != expected {
			t.Errorf("%s: error %v, or Matches() is not %t", text, err, expected)
		}
	}
}

func TestEqualityOfNestedValues(t *testing.T) {
	const document = `{"parts":[{"_id":17}],"site":{"zone":4,"city":{"b":1,"a":2}},"title":"Pump \ud83d\udee0"}`
	for text, expected := range map[string]bool{
		`{"parts":{"$elemMatch":{"_id":17}}}`:              true,
		`{"parts":{"$elemMatch":{"_id":18}}}`:              false,
		`{"parts":{"$elemMatch":{"_id":null}}}`:            false,
		`{"parts":{"$elemMatch":{"_id":{"$gt":16}}}}`:      true,
		`{"site":{"$eq":{"city":{"a":2,"b":1},"zone":4}}}`: true,
		`{"site":{"$eq":{"city":{"a":1,"b":2},"zone":4}}}`: false,
		`{"title":{"$gte":"Pump ","$lt":"Pump \ufff0"}}`:   true,
		`{"title":{"$lt":"Pump a"}}`:                       true,
		`{"title":"Pump \ud83d\udee1"}`:                    false,
	} {
		compiled, err := Parse([]byte(text))
		if err != nil || compiled.Matches([]byte(document)) != expected {
			t.Errorf("%s: error %v, or Matches() is not %t", text, err, expected)
		}
	}
}

// The empty lists are those for which _find of CouchDB 3.3.1 returns no rows.
func TestIsEmptyList(t *testing.T) {
	for text, expected := range map[string]bool{`{"$or":[]}`: true, `{"a":{"$and":[]}}`: true, `{}`: false, `{"a":1,"$or":[]}`: false, `{"$or":[{"a":1}]}`: false} {
		compiled, err := Parse([]byte(text))
		if err != nil || compiled.IsEmptyList() != expected {
			t.Errorf("%s: error %v, or IsEmptyList() is not %t", text, err, expected)
		}
	}
}

func TestIntegersCompareExactly(t *testing.T) {
	const document = `{"n":9007199254740993,"negative":-100000000000000000000,"zero":-0}`
	for text, expected := range map[string]bool{
		`{"n":9007199254740992}`:                     false,
		`{"n":9007199254740993}`:                     true,
		`{"n":{"$gt":9007199254740992}}`:             true,
		`{"n":{"$in":[9007199254740992]}}`:           false,
		`{"negative":{"$lt":-99999999999999999999}}`: true,
		`{"zero":0}`:                    true,
		`{"negative":{"$mod":[-3,-1]}}`: true,
		`{"negative":{"$mod":[3,1]}}`:   false,
		`{"negative":{"$mod":[-9223372036854775808,-7766279631452241920]}}`: true,
	} {
		compiled, err := Parse([]byte(text))
		if err != nil {
			t.Fatal(err)
		}
		if actual := compiled.Matches([]byte(document)); actual != expected {
			t.Errorf("%s: Matches() = %t, expected %t", text, actual, expected)
		}
	}
}
