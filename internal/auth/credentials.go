package auth

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/portmere/coppice/internal/auth/groups"
	"github.com/portmere/coppice/internal/auth/statement"

	"github.com/golang-jwt/jwt/v5"

	"github.com/portmere/coppice/internal/store"
)

// MaxBatchSize is the number of credentials that one Issue call accepts.
const MaxBatchSize = 50_000

// Credential describes the holder of a token.
type Credential struct {
	Name   string `json:"name"`
	Role   Role   `json:"role,omitempty"` // the default is that of the name's previous credential, or else RoleTablet
	Grants Grants `json:"grants,omitempty"`
	// Groups add their grants and upstreams. If it is nil, a replacement keeps those of the name's previous credential.
	Groups []string `json:"groups,omitzero"`
	// Forwarders names the depots that may forward the holder's moves of documents that they do not hold.
	// If it is nil, a replacement keeps those of the name's previous credential.
	Forwarders []string `json:"forwarders,omitzero"`
}

// Validate checks the name, the role and the grants.
func (c Credential) Validate() error {
	if err := ValidateName(c.Name); err != nil {
		return err
	}
	if err := validateForwarders(c.Forwarders); err != nil {
		return err
	}
	switch c.Role {
	case RoleHub:
		if len(c.Grants)+len(c.Groups) > 0 {
			return errors.New("a hub has full access and takes no grants")
		}
	case RoleMetrics:
		if len(c.Grants)+len(c.Groups) > 0 {
			return errors.New("the role metrics takes no grants")
		}
	case "": // Issue validates again once it knows the role.
	case RoleDepot, RoleTablet:
		if len(c.Grants)+len(c.Groups) == 0 {
			return errors.New("a tablet or a depot needs at least one grant or group")
		}
	default:
		return fmt.Errorf("role %q is not tablet, depot, hub or metrics", c.Role)
	}
	return c.Grants.validateWithSize()
}

// IssueRequest asks for one token per credential.
type IssueRequest struct {
	Credentials []Credential
	Lifetime    time.Duration // the default is DefaultLifetime
	// Replace revokes every earlier token of a name. Without it, a name with a credential is refused.
	Replace bool
}

// IssuedCredential holds a token. No server stores it.
type IssuedCredential struct {
	Name      string    `json:"name"`
	Token     string    `json:"token"`
	ExpiresAt time.Time `json:"expires_at"`
}

// Issue signs and records the credentials, in order. If one is invalid, it issues none.
func (a *Authenticator) Issue(request IssueRequest) ([]IssuedCredential, error) {
	lifetime := cmp.Or(request.Lifetime, DefaultLifetime)
	if lifetime < time.Second || lifetime > MaxLifetime {
		return nil, fmt.Errorf("%w: lifetime %s is outside 1s to %d days", ErrInvalidRequest, lifetime, MaxLifetime/(24*time.Hour))
	}
	if count := len(request.Credentials); count == 0 || count > MaxBatchSize {
		return nil, fmt.Errorf("%w: %d credentials, expected 1 to %d", ErrInvalidRequest, count, MaxBatchSize)
	}
	unlock, err := a.beginManagement()
	if err != nil {
		return nil, err
	}
	defer unlock()
	if err := a.prepareSigningKeys(); err != nil {
		return nil, err
	}
	var batch recordBatch
	issued := make([]IssuedCredential, len(request.Credentials))
	names := make(map[string]bool, len(request.Credentials))
	for index, credential := range request.Credentials {
		previous, err := readEnrolment(a.replica.handle.Load(), credential.Name)
		if err != nil {
			return nil, err
		}
		credential.Role = cmp.Or(credential.Role, previous.credential.value.Role, RoleTablet)
		if credential.Groups == nil && previous.isActive() && credential.Role.takesGrants() {
			credential.Groups = a.replica.groups.GetMembership(previous.credential.value.getSubject(credential.Name)).Groups
		}
		if err := credential.Validate(); err != nil {
			return nil, fmt.Errorf("%w: credential %d: %w", ErrInvalidRequest, index+1, err)
		}
		if names[credential.Name] {
			return nil, fmt.Errorf("%w: name %q appears twice", ErrInvalidRequest, credential.Name)
		}
		names[credential.Name] = true
		enrolled, err := a.addEnrolment(&batch, previous, credential, request.Replace)
		if err != nil {
			return nil, err
		}
		if issued[index], err = a.signToken(enrolled, lifetime); err != nil {
			return nil, err
		}
	}
	if err := a.replica.commit(&batch); err != nil {
		return nil, err
	}
	a.options.Logger.Info("issued credentials", "count", len(issued), "first_name", issued[0].Name, "key", a.signingKeys[0].id)
	return issued, nil
}

// enrolment is the stored history of one name.
type enrolment struct {
	credential versioned[credentialRecord]
	revocation versioned[revocationRecord]
}

func readEnrolment(handle *store.Handle, name string) (enrolment, error) {
	credential, credentialErr := readRecord[credentialRecord](handle, credentialPrefix+name)
	revocation, revocationErr := readRecord[revocationRecord](handle, revocationPrefix+name)
	return enrolment{credential, revocation}, errors.Join(credentialErr, revocationErr)
}

func (e enrolment) isActive() bool {
	return e.credential.exists() && !e.revocation.value.covers(e.credential.value.EnrolledAt, e.credential.value.KnownRevocations)
}

// computeCutoff returns a time after every enrolment of the name that this hub knows of, even if the clocks of the hubs disagree.
func (e enrolment) computeCutoff() int64 {
	return max(time.Now().UnixMilli(), e.credential.value.EnrolledAt, e.revocation.value.EnrolledBefore) + 1
}

// addEnrolment records credential, and returns the claims of its tokens.
func (a *Authenticator) addEnrolment(batch *recordBatch, previous enrolment, credential Credential, replace bool) (claims, error) {
	if a.findAccount(credential.Name) != nil {
		return claims{}, fmt.Errorf("%w: %q is a user", ErrNameInUse, credential.Name)
	}
	if _, isGroup := a.replica.groups.GetGroup(credential.Name); isGroup && !previous.isActive() {
		return claims{}, fmt.Errorf("%w: %q is a group", ErrNameInUse, credential.Name)
	}
	membership, err := readRecord[groupRecord](a.replica.handle.Load(), memberPrefix+credential.Name)
	if err = cmp.Or(err, a.checkParents(credential.Groups, "")); err != nil {
		return claims{}, err
	}
	if credential.Forwarders == nil && previous.isActive() {
		credential.Forwarders = previous.credential.value.Forwarders
	}
	stored, revocation := previous.credential.value, previous.revocation.value
	enrolledAt, validSince := max(time.Now().UnixMilli(), revocation.EnrolledBefore, stored.EnrolledAt+1), max(1, revocation.EnrolledBefore)
	if replace {
		// A token is valid without its record, which a restore may have lost or another hub may hold.
		enrolledAt = previous.computeCutoff()
		addUpdate(batch, previous.revocation, revocationRecord{EnrolledBefore: enrolledAt, FinalRevocations: revocation.FinalRevocations})
	}
	enrolledAt = max(enrolledAt, membership.value.UpdatedAt+1)
	// The servers of a group learn from this record which further channels its member reads.
	if membership.exists() || len(credential.Groups) > 1 || len(credential.Groups) > 0 && (len(credential.Grants) > 0 || credential.Role == RoleDepot) {
		addUpdate(batch, membership, groupRecord{groups.Record{Definition: groups.Definition{Grants: credential.Grants, Groups: credential.Groups}, UpdatedAt: enrolledAt}})
	}
	var former []formerGrants
	if previous.isActive() {
		if !replace {
			return claims{}, fmt.Errorf("%w: %q already has a credential; replace or revoke it", ErrNameInUse, credential.Name)
		}
		stored.Grants, stored.FormerGrants = a.resolveCredential(credential.Name, stored).grants, append(a.listFormerGroupGrants(credential.Name, stored), stored.FormerGrants...)
		next := a.replica.groups.Resolve(groups.Subject{Definition: groups.Definition{Grants: credential.Grants, Groups: credential.Groups}})
		validSince, former = max(1, stored.ValidSince), stored.listReplacedGrants(next.Grants, enrolledAt)
	}
	knownRevocations := statement.Version{}.Join(revocation.FinalRevocations)
	addUpdate(batch, previous.credential, credentialRecord{
		Role: credential.Role, Grants: credential.Grants, Groups: credential.Groups, Forwarders: credential.Forwarders, EnrolledAt: enrolledAt,
		IssuerKeyID: a.signingKeys[0].id, FormerGrants: former, ValidSince: validSince, IsReplacement: replace,
		KnownRevocations: knownRevocations,
	})
	return claims{
		RegisteredClaims: jwt.RegisteredClaims{Subject: credential.Name},
		Role:             credential.Role, Grants: tokenGrants{listed: credential.Grants}, Groups: credential.Groups, EnrolledAt: enrolledAt, FormerGrants: former,
		KnownRevocations: knownRevocations,
	}, nil
}

// Revoke invalidates every token issued or renewed under name so far and ends
// its sessions. An unknown name is refused, as a likely typing mistake, unless
// force is set for a credential whose record has not reached this hub.
func (a *Authenticator) Revoke(name string, force bool) error {
	if err := validateRevokedName(name); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidRequest, err)
	}
	unlock, err := a.beginManagement()
	if err != nil {
		return err
	}
	defer unlock()
	previous, err := readEnrolment(a.replica.handle.Load(), name)
	if err != nil {
		return err
	}
	providerName, _, isProviderUser := strings.Cut(name, ":")
	if !previous.credential.exists() && !force && (!isProviderUser || a.replica.getProvider(providerName) == nil) {
		return fmt.Errorf("credential %q: %w; if another hub issued it recently, force the revocation", name, ErrNotFound)
	}
	cutoff := previous.computeCutoff()
	if isProviderUser {
		cutoff = max(cutoff, time.Now().Add(a.providerClocks.getLead(providerName)).UnixMilli())
	}
	var batch recordBatch
	addUpdate(&batch, previous.revocation, revocationRecord{
		EnrolledBefore: cutoff, IsFinal: true, FinalRevocations: previous.revocation.value.FinalRevocations.Advance(a.replica.getWriterID()),
	})
	// A revoked depot stays a member, because the servers of its groups hold the channels of its clients through it.
	if previous.credential.value.Role == RoleTablet {
		a.addMemberRemoval(&batch, name, cutoff)
	}
	if err := a.replica.commit(&batch); err != nil {
		return err
	}
	a.options.Logger.Info("revoked credential", "name", name)
	return nil
}

// addMemberRemoval ends what the servers of name's groups read for it. The record precedes cutoff, and so every later credential of the name.
func (a *Authenticator) addMemberRemoval(batch *recordBatch, name string, cutoff int64) {
	// An unreadable record must not prevent the revocation, and adds no channel.
	membership, _ := readRecord[groupRecord](a.replica.handle.Load(), memberPrefix+name)
	if removed := membership.value.Definition; membership.exists() && !removed.IsRemoved {
		removed.IsRemoved = true
		updatedAt := max(cutoff-1, membership.value.UpdatedAt)
		addUpdate(batch, membership, groupRecord{membership.value.Replace(removed, updatedAt, updatedAt-FormerGrantLifetime.Milliseconds())})
	}
}

// CredentialInfo describes the latest credential of a name.
type CredentialInfo struct {
	Credential
	EnrolledAt time.Time `json:"enrolled_at"`
	Revoked    bool      `json:"revoked"`
	// IsKeyRevoked tells, for the credential of the only hub, that the key of its unused token was revoked.
	IsKeyRevoked bool `json:"key_revoked,omitzero"`
}

// ListCredentials returns the credentials of all hubs, by name.
func (a *Authenticator) ListCredentials() ([]CredentialInfo, error) {
	if err := a.replica.refresh(); err != nil {
		return nil, err
	}
	credentials := []CredentialInfo{}
	err := listRecords(a.replica.handle.Load(), credentialPrefix, func(name string, stored credentialRecord) {
		membership := a.replica.groups.GetMembership(stored.getSubject(name))
		info := CredentialInfo{
			Credential: Credential{Name: name, Role: stored.Role, Grants: membership.Grants, Groups: membership.Groups, Forwarders: stored.Forwarders}, EnrolledAt: time.UnixMilli(stored.EnrolledAt).UTC(),
			Revoked: a.replica.isRevoked(name, stored.EnrolledAt, stored.KnownRevocations),
		}
		if name == a.options.NodeName && stored.Role == RoleHub && *a.ownToken.Load() == "" {
			key, _ := a.replica.getKey(stored.IssuerKeyID)
			info.IsKeyRevoked = key.Revoked
		}
		credentials = append(credentials, info)
	})
	return credentials, err
}

// readCredential returns the zero record if name has none that is intact.
func (a *Authenticator) readCredential(name string) (credentialRecord, error) {
	var stored versioned[credentialRecord]
	var err error
	if a.replica.source != nil && ValidateName(name) == nil {
		stored, err = readRecord[credentialRecord](a.replica.handle.Load(), credentialPrefix+name)
	}
	if errors.Is(err, store.ErrClosed) || errors.Is(err, store.ErrUnavailable) {
		return credentialRecord{}, err
	}
	return stored.value, nil
}
