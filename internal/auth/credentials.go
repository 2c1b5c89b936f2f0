package auth

import (
	"cmp"
	"errors"
	"fmt"
	"time"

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
	// Forwarders names the depots that may forward the holder's moves of documents that they do not hold.
	Forwarders []string `json:"forwarders,omitempty"`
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
		if len(c.Grants) > 0 {
			return errors.New("a hub has full access and takes no grants")
		}
	case "": // Issue validates again once it knows the role.
	case RoleDepot, RoleTablet:
		if len(c.Grants) == 0 {
			return errors.New("a tablet or a depot needs at least one grant")
		}
	default:
		return fmt.Errorf("role %q is not tablet, depot or hub", c.Role)
	}
	if size := len(c.Grants.encode()); size > maxGrantBytes {
		return fmt.Errorf("the grants have %d bytes as JSON, above the limit of %d", size, maxGrantBytes)
	}
	return c.Grants.validate()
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
		if credential.Role == "" {
			previous, err := readRecord[credentialRecord](a.replica.handle.Load(), credentialPrefix+credential.Name)
			if err != nil {
				return nil, err
			}
			credential.Role = cmp.Or(previous.value.Role, RoleTablet)
		}
		if err := credential.Validate(); err != nil {
			return nil, fmt.Errorf("%w: credential %d: %w", ErrInvalidRequest, index+1, err)
		}
		if names[credential.Name] {
			return nil, fmt.Errorf("%w: name %q appears twice", ErrInvalidRequest, credential.Name)
		}
		names[credential.Name] = true
		enrolled, err := a.addEnrolment(&batch, credential, request.Replace)
		if err != nil {
			return nil, err
		}
		if issued[index], err = signToken(a.signingKeys[0], enrolled, lifetime); err != nil {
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
	// enrolledAt is that of the latest credential, or 0. It exceeds that of the record if a restore lost the latest one.
	enrolledAt int64
}

func readEnrolment(handle *store.Handle, name string) (enrolment, error) {
	credential, credentialErr := readRecord[credentialRecord](handle, credentialPrefix+name)
	revocation, revocationErr := readRecord[revocationRecord](handle, revocationPrefix+name)
	reissue, reissueErr := readRecord[SignedRevocation](handle, signedRevocationPrefix+reissuePrefix+name)
	return enrolment{credential, revocation, max(credential.value.EnrolledAt, reissue.value.Before)}, errors.Join(credentialErr, revocationErr, reissueErr)
}

func (e enrolment) isActive() bool {
	return e.enrolledAt > 0 && e.enrolledAt >= e.revocation.value.EnrolledBefore
}

// addRevocation revokes everything enrolled so far and returns the cut-off time.
// The recorded times take precedence over the clock, so a revocation covers every
// credential that this hub knows of even if the clocks of the hubs disagree.
func (a *Authenticator) addRevocation(batch *recordBatch, e enrolment, isFinal bool) int64 {
	cutoff := max(time.Now().UnixMilli()+1, e.enrolledAt+1, e.revocation.value.EnrolledBefore)
	addUpdate(batch, e.revocation, revocationRecord{cutoff, isFinal})
	a.addSignedRevocation(batch, e.revocation.id, cutoff)
	return cutoff
}

// addEnrolment records credential, and returns the claims of its tokens.
func (a *Authenticator) addEnrolment(batch *recordBatch, credential Credential, replace bool) (claims, error) {
	if a.findAccount(credential.Name) != nil {
		return claims{}, fmt.Errorf("%w: %q is a user", ErrNameInUse, credential.Name)
	}
	previous, err := readEnrolment(a.replica.handle.Load(), credential.Name)
	if err != nil {
		return claims{}, err
	}
	enrolledAt := max(time.Now().UnixMilli(), previous.revocation.value.EnrolledBefore)
	if credential.Forwarders == nil && previous.isActive() {
		credential.Forwarders = previous.credential.value.Forwarders
	}
	var former []formerGrants
	validSince := max(1, previous.revocation.value.EnrolledBefore)
	if previous.isActive() {
		if !replace {
			return claims{}, fmt.Errorf("%w: %q already has a credential; replace or revoke it", ErrNameInUse, credential.Name)
		}
		stored, finalCutoff := previous.credential.value, a.replica.signedRevocations.getCutoff(finalRevocationPrefix+credential.Name)
		enrolledAt, validSince = a.addRevocation(batch, previous, false), max(1, stored.ValidSince, finalCutoff)
		// A replacement that a restore has lost was enrolled at the cut-off time of its revocation.
		wasOnlyReplaced := previous.enrolledAt == previous.revocation.value.EnrolledBefore && finalCutoff <= stored.EnrolledAt
		if previous.enrolledAt == stored.EnrolledAt || wasOnlyReplaced && time.Since(time.UnixMilli(previous.enrolledAt)) < FormerGrantLifetime {
			former = previous.credential.value.listReplacedGrants(credential.Grants, enrolledAt)
		}
	} else if replace {
		// A token is valid without its record, which a restore may have lost or another hub may hold.
		addUpdate(batch, previous.revocation, revocationRecord{EnrolledBefore: enrolledAt})
		a.addSignedRevocation(batch, previous.revocation.id, enrolledAt)
	}
	if previous.enrolledAt > 0 && !previous.isActive() {
		a.addSignedRevocation(batch, finalRevocationPrefix+credential.Name, validSince)
	}
	if previous.enrolledAt > 0 {
		a.addSignedRevocation(batch, reissuePrefix+credential.Name, enrolledAt)
	}
	addUpdate(batch, previous.credential, credentialRecord{
		Role: credential.Role, Grants: credential.Grants, Forwarders: credential.Forwarders, EnrolledAt: enrolledAt,
		IssuerKeyID: a.signingKeys[0].id, FormerGrants: former, ValidSince: validSince, IsReplacement: replace,
	})
	return claims{
		RegisteredClaims: jwt.RegisteredClaims{Subject: credential.Name},
		Role:             credential.Role, Grants: tokenGrants{listed: credential.Grants}, EnrolledAt: enrolledAt, FormerGrants: former,
	}, nil
}

// Revoke invalidates every token issued or renewed under name so far and ends
// its sessions. An unknown name is refused, as a likely typing mistake, unless
// force is set for a credential whose record has not reached this hub.
func (a *Authenticator) Revoke(name string, force bool) error {
	if err := ValidateName(name); err != nil {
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
	if previous.enrolledAt == 0 && !force {
		return fmt.Errorf("credential %q: %w; if another hub issued it recently, force the revocation", name, ErrNotFound)
	}
	var batch recordBatch
	a.addRevocation(&batch, previous, true)
	if err := a.replica.commit(&batch); err != nil {
		return err
	}
	a.options.Logger.Info("revoked credential", "name", name)
	return nil
}

// CredentialInfo describes the latest credential of a name.
type CredentialInfo struct {
	Credential
	EnrolledAt time.Time `json:"enrolled_at"`
	Revoked    bool      `json:"revoked"`
	// IsRecordLost tells that a restore lost the grants. The token holds them, and stays valid.
	IsRecordLost bool `json:"record_lost,omitzero"`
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
		enrolledAt := max(stored.EnrolledAt, a.replica.signedRevocations.getCutoff(reissuePrefix+name))
		info := CredentialInfo{
			Credential: Credential{Name: name, Role: stored.Role}, EnrolledAt: time.UnixMilli(enrolledAt).UTC(),
			Revoked: a.replica.isRevoked(name, enrolledAt), IsRecordLost: enrolledAt > stored.EnrolledAt,
		}
		if name == a.options.NodeName && stored.Role == RoleHub && !a.replica.hasOtherIssuer(name) {
			key, _ := a.replica.getKey(stored.IssuerKeyID)
			info.IsKeyRevoked = key.Revoked
		}
		if !info.IsRecordLost {
			info.Grants, info.Forwarders = stored.Grants, stored.Forwarders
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
