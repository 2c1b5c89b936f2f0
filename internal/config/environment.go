package config

import (
	"slices"
	"strings"
)

const variablePrefix = "COPPICE_"

// formatVariable returns the environment variable of a key.
func formatVariable(key string) string {
	return variablePrefix + strings.ToUpper(strings.NewReplacer(".", "_", "-", "_").Replace(key))
}

// CheckEnvironment returns the COPPICE_* names in environment, a list of NAME=value pairs, that are no
// setting, and an *Error if one of them resembles a setting. The others may belong to another program:
// Kubernetes defines COPPICE_PORT and more for a service named coppice.
func CheckEnvironment(environment []string) (unknownNames []string, err error) {
	settings := slices.Concat(new(Config).listSettings(), new(Link).listSettings(),
		[]setting{{key: "config"}, {key: "url"}, {key: "token", flag: "token-file"}})
	for _, pair := range environment {
		name, value, _ := strings.Cut(pair, "=")
		if !strings.HasPrefix(name, variablePrefix) || value == "" ||
			slices.ContainsFunc(settings, func(s setting) bool { return name == formatVariable(s.key) }) {
			continue
		}
		var similarNames []string
		for _, s := range settings {
			if s.resemblesVariable(name) {
				similarNames = append(similarNames, formatVariable(s.key))
			}
		}
		if err == nil && similarNames != nil && !isServiceVariable(name, environment) {
			err = newError(name, "unknown environment variable; expected %s", strings.Join(similarNames, " or "))
		}
		unknownNames = append(unknownNames, name)
	}
	return unknownNames, err
}

// isServiceVariable reports whether Kubernetes has defined name for a service, such as coppice-http.
func isServiceVariable(name string, environment []string) bool {
	return slices.ContainsFunc(environment, func(pair string) bool {
		service, _, isService := strings.Cut(pair, "_SERVICE_HOST=")
		return isService && (strings.HasPrefix(name, service+"_SERVICE_") || strings.HasPrefix(name, service+"_PORT"))
	})
}

// resemblesVariable reports whether name is in the section of s, extends its variable, or is its
// variable or its flag with at most one typing error.
func (s setting) resemblesVariable(name string) bool {
	section, _, _ := strings.Cut(s.key, ".")
	return strings.HasPrefix(name, formatVariable(section)+"_") || isWithinOneEdit(name, formatVariable(s.key)) ||
		s.flag != "" && isWithinOneEdit(name, formatVariable(s.flag))
}

// isWithinOneEdit reports whether a and b differ by at most one insertion, substitution or transposition.
func isWithinOneEdit(a, b string) bool {
	for a != "" && b != "" && a[0] == b[0] {
		a, b = a[1:], b[1:]
	}
	for a != "" && b != "" && a[len(a)-1] == b[len(b)-1] {
		a, b = a[:len(a)-1], b[:len(b)-1]
	}
	return len(a) <= 1 && len(b) <= 1 || len(a) == 2 && b == a[1:]+a[:1]
}
