package version

import (
	"runtime/debug"
	"strings"
	"testing"
)

func TestFormatVersion(t *testing.T) {
	commit := debug.BuildSetting{Key: "vcs.revision", Value: "1a2b3c4d5e6f"}
	for expected, settings := range map[string][]debug.BuildSetting{
		number:                    {{Key: "vcs.modified", Value: "true"}},
		number + "+1a2b3c4":       {commit, {Key: "vcs.modified", Value: "false"}},
		number + "+1a2b3c4.dirty": {{Key: "vcs.modified", Value: "true"}, commit},
	} {
		if actual := formatVersion(settings); actual != expected {
			t.Errorf("formatVersion(%v) = %q, expected %q", settings, actual, expected)
		}
	}
}

func TestParseProduct(t *testing.T) {
	for header, expected := range map[string]string{
		FormatProduct():                      Get(),
		"coppice/v1.0.0-rc.1 proxy/2":        "v1.0.0-rc.1",
		"Go-http-client/1.1":                 First,
		"curl/8.0":                           "",
		"coppice/<b>":                        "",
		"coppice/" + strings.Repeat("1", 65): "",
	} {
		if actual := ParseProduct(header); actual != expected {
			t.Errorf("ParseProduct(%q) = %q, expected %q", header, actual, expected)
		}
	}
}
