// Package version identifies the running build, to operators and to other nodes.
package version

import (
	"regexp"
	"runtime/debug"
	"strings"
	"sync"
)

const (
	// number is the semantic version of this source tree.
	number = "0.6.0"
	// First is the only version that does not identify itself to other nodes.
	First = "0.1.0"

	productPrefix = "coppice/"
	// firstUserAgent is net/http's default, which First sends.
	firstUserAgent = "Go-http-client/1.1"
)

// override is set by the linker; see packaging/release.
var override string

var validVersion = regexp.MustCompile(`^[0-9A-Za-z.+_~-]{1,64}$`)

// Get returns the version, with the commit if the go command has recorded it: 0.3.0+1a2b3c4.
var Get = sync.OnceValue(func() string {
	if override != "" {
		return override
	}
	// In an application that embeds Coppice, the recorded commit is the application's.
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Path == "github.com/portmere/coppice" {
		return formatVersion(info.Settings)
	}
	return number
})

func formatVersion(settings []debug.BuildSetting) string {
	var commit, suffix string
	for _, setting := range settings {
		switch {
		case setting.Key == "vcs.revision":
			commit = "+" + setting.Value[:min(len(setting.Value), 7)]
		case setting.Key == "vcs.modified" && setting.Value == "true":
			suffix = ".dirty"
		}
	}
	if commit == "" {
		return number
	}
	return number + commit + suffix
}

// FormatProduct returns the HTTP product token of this build.
func FormatProduct() string { return productPrefix + Get() }

// ParseProduct returns the version in another node's User-Agent, or "" if it names none.
func ParseProduct(header string) string {
	if header == firstUserAgent {
		return First
	}
	product, _, _ := strings.Cut(header, " ")
	if version, found := strings.CutPrefix(product, productPrefix); found && validVersion.MatchString(version) {
		return strings.Clone(version)
	}
	return ""
}
