package auth

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/portmere/coppice/internal/auth/groups"
	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/store"
)

// Role is the kind of node that holds a credential or runs an Authenticator.
type Role string

const (
	// RoleHub has full access to every database, including DatabaseName.
	RoleHub Role = "hub"
	// RoleDepot has its grants and read access to DatabaseName.
	RoleDepot Role = "depot"
	// RoleTablet has its grants only.
	RoleTablet Role = "tablet"
	// RoleMetrics is for a monitoring system, which may only read the metrics of hubs and depots.
	RoleMetrics Role = "metrics"
)

func (r Role) takesGrants() bool { return r == RoleTablet || r == RoleDepot }

// AllChannels in a Grant matches every document, including those without channels.
const AllChannels = "*"

// MaxNameBytes is the length limit of a credential's or a user's name.
const MaxNameBytes = 128

// Grant lists the channels of one database that a principal may read and write.
type Grant = groups.Grant

// Grants maps database names to grants.
type Grants map[string]Grant

// Principal is an authenticated caller. It is immutable.
type Principal struct {
	Name  string
	Admin bool
	Role  Role // empty for a user
	// IsReadOnly marks a hub that may have been revoked.
	IsReadOnly bool

	grants  Grants
	claims  *claims        // set for a token
	account *account       // set for a user
	login   *providerLogin // set for a provider's user
	// subject is the credential as it was issued, and resolution what it had at groupRevision. A user with a password has neither.
	subject       groups.Subject
	resolution    *groups.Resolution
	groupRevision uint64
	// isRecordChecked is set for a token whose grants are known; see RestoreCredential.
	isRecordChecked *atomic.Bool
	// sessionID and sessionExpiry describe the cookie that authenticated the request, if any.
	sessionID     sessionID
	sessionExpiry time.Time
}

// WithoutWrites returns a copy of a hub's principal with IsReadOnly set.
func (p *Principal) WithoutWrites() *Principal {
	reader := *p
	reader.IsReadOnly = true
	return &reader
}

// Access returns the principal's rights in database; ok is false if it has none.
func (p *Principal) Access(database string) (access store.Access, ok bool) {
	switch {
	case p.Admin || p.Role == RoleHub:
		return store.Access{Name: p.Name, ReadAll: true, WriteAll: !p.IsReadOnly, Tier: store.TierHub}, true
	case store.IsSystemDatabase(database):
		ok = p.Role == RoleDepot && database == DatabaseName
		return store.Access{Name: p.Name, ReadAll: ok}, ok
	}
	grant, ok := p.grants[database]
	access = store.Access{
		Name:     p.Name,
		ReadAll:  slices.Contains(grant.Read, AllChannels),
		WriteAll: slices.Contains(grant.Write, AllChannels),
	}
	if p.claims != nil {
		access.KeyID = p.claims.keyID
	}
	if p.Role == RoleDepot {
		access.Tier = store.TierDepot
	}
	if !access.ReadAll {
		access.Read = slices.Clone(grant.Read)
	}
	if !access.WriteAll {
		access.Write = slices.Clone(grant.Write)
	}
	return access, ok
}

func (g Grants) validateWithSize() error {
	if size := len(g.encode()); size > maxGrantBytes {
		return fmt.Errorf("the grants have %d bytes as JSON, above the limit of %d", size, maxGrantBytes)
	}
	return g.validate()
}

// validate rejects grants that could never match, which are input mistakes.
func (g Grants) validate() error {
	for database, grant := range g {
		if store.ValidateUserDatabaseName(database) != nil {
			return fmt.Errorf("%q is not the name of a user database", database)
		}
		if len(grant.Read)+len(grant.Write) == 0 {
			return fmt.Errorf("the grant for database %q has no read or write channel", database)
		}
		if err := protocol.CheckChannelCount(grant.Read); err != nil && !slices.Contains(grant.Read, AllChannels) {
			return fmt.Errorf("the read grant for database %q: %w", database, err)
		}
		for _, channel := range slices.Concat(grant.Read, grant.Write) {
			if err := document.ValidateChannel(channel); err != nil {
				return fmt.Errorf("the grant for database %q: %w", database, err)
			}
		}
	}
	return nil
}

// ValidateName checks the name of a credential or a user.
func ValidateName(name string) error {
	if name == "" || len(name) > MaxNameBytes {
		return fmt.Errorf("name has %d bytes, expected 1 to %d", len(name), MaxNameBytes)
	}
	isIllegal := func(r rune) bool { return !unicode.IsPrint(r) || strings.ContainsRune(` :/\`, r) }
	first, _ := utf8.DecodeRuneInString(name)
	if !unicode.IsLetter(first) && !unicode.IsDigit(first) || !utf8.ValidString(name) || strings.ContainsFunc(name, isIllegal) {
		return fmt.Errorf("name %q must start with a letter or a digit and be printable UTF-8 without a space, a colon or a slash", name)
	}
	return nil
}
