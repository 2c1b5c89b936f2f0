package auth

import "testing"

func TestConcurrentPoliciesKeepTheLongerHistoryAndMergeOnlyIfTheyAgree(t *testing.T) {
	const merging, rule = `{"history_days":7,"auto_merge":true,"rules":[]}`, `"rules":[{"path":"/a","merge":"atomic"}]}`
	for _, test := range []struct{ first, second, expected string }{
		{merging, `{"history_days":9,"auto_merge":true}`, `{"history_days":9,"auto_merge":true,"rules":[]}`},
		{merging, `{}`, `{"history_days":7,"auto_merge":false,"rules":[]}`},
		{`{"history_days":7,"auto_merge":true,` + rule, merging, `{"history_days":7,"auto_merge":false,` + rule},
	} {
		if actual := (policyRecord{test.first}).mergeConflict(policyRecord{test.second}).Policy; actual != test.expected {
			t.Errorf("the merge of %s and %s = %s, expected %s", test.first, test.second, actual, test.expected)
		}
	}
}
