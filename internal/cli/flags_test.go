package cli

import (
	"strings"
	"testing"
)

func TestFlagsWithoutAnEffectAreRefused(t *testing.T) {
	t.Chdir(t.TempDir())
	for arguments, expected := range map[string]string{
		"serve --role none --database a --database b": `"--database" flag: the flag takes one value`,
		"conflicts orders --channel a --channel b":    `"--channel" flag: the flag takes one value`,
		"delete orders a --rev 1-a --rev 1-b":         `"--rev" flag: the flag takes one value`,
		"serve --role none --json":                    "--log-format json",
		"serve --role hub --role none":                `role: "none"`,
		"conflicts orders --channel a --channel a":    "no node is running",
	} {
		root := newRootCommand(&globalOptions{})
		root.SetArgs(strings.Fields(arguments))
		if err := root.Execute(); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: error = %v, expected %q", arguments, err, expected)
		}
	}
}
