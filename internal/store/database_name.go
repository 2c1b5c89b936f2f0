package store

import (
	"errors"
	"fmt"
	"regexp"
	"strings"
)

const maxDatabaseNameLength = 238

// databaseNamePattern is CouchDB's rule, with an optional underscore for system databases.
var databaseNamePattern = regexp.MustCompile(`^_?[a-z][a-z0-9_$()+/-]*$`)

// ValidateDatabaseName returns ErrIllegalDatabaseName unless CreateDatabase accepts name.
func ValidateDatabaseName(name string) error {
	if name == "metrics" {
		return fmt.Errorf("%w %q: it is the path of the HTTP metrics endpoint", ErrIllegalDatabaseName, name)
	}
	if len(name) > maxDatabaseNameLength || !databaseNamePattern.MatchString(name) {
		return fmt.Errorf("%w %.250q: expected a lowercase letter, then at most %d of a-z, 0-9 and _$()+-/",
			ErrIllegalDatabaseName, name, maxDatabaseNameLength-1)
	}
	return nil
}

// IsSystemDatabase reports whether name belongs to a database that the node manages itself.
func IsSystemDatabase(name string) bool { return strings.HasPrefix(name, "_") }

// ValidateUserDatabaseName is ValidateDatabaseName, but also refuses system databases.
func ValidateUserDatabaseName(name string) error {
	if IsSystemDatabase(name) {
		return fmt.Errorf("%w %.250q: names that start with an underscore are reserved", ErrIllegalDatabaseName, name)
	}
	return ValidateDatabaseName(name)
}

// OpenOrCreateDatabase returns the database called name, which it creates if it is absent.
func (s *Store) OpenOrCreateDatabase(name string) (*Database, error) {
	d, err := s.CreateDatabase(name)
	if errors.Is(err, ErrDatabaseExists) {
		return s.Database(name)
	}
	return d, err
}
