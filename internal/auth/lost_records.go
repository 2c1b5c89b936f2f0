package auth

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
)

// A hub that has lost records cannot take them from a depot, which could forge them. It rebuilds a
// credential's record from the signed token, and makes depots give up the versions of users that it lacks.

const (
	// returnedGrantsPrefix, in the metadata of DatabaseName, is followed by the digest of the Grants that are its value.
	returnedGrantsPrefix = "auth/grants/"
	// unknownUserPrefix is followed by the name and revision of the UserVersion that is its value.
	unknownUserPrefix = "auth/unknown-user/"
	// minDigestGrantBytes is below the size of any grants that a token replaces with their digest.
	minDigestGrantBytes = MaxTokenBytes / 2
)

// RestoreCredential writes the record of the principal's token if a loss has taken it, and revokes its predecessors.
// The hub must have received the records of its peers.
func (a *Authenticator) RestoreCredential(principal *Principal) {
	lossTime := a.lossTime.Load()
	if lossTime == 0 || principal.isRecordChecked == nil || principal.HasSession() || principal.isRecordChecked.Load() {
		return
	}
	var err error
	if principal.claims.EnrolledAt <= lossTime+maxClockSkew.Milliseconds() {
		err = a.writeMissingCredential(principal)
	}
	if err != nil {
		a.options.Logger.Debug("cannot restore the record of a credential; its next request tries again", "name", principal.Name, "error", err)
	}
	principal.isRecordChecked.Store(err == nil)
}

func (a *Authenticator) writeMissingCredential(principal *Principal) error {
	token := principal.claims
	if stored, err := a.readCredential(token.Subject); err != nil || stored.EnrolledAt >= token.EnrolledAt {
		return err
	}
	unlock, err := a.beginManagement()
	if err != nil {
		return err
	}
	defer unlock()
	previous, err := readEnrolment(a.replica.handle.Load(), token.Subject)
	if err != nil || previous.credential.value.EnrolledAt >= token.EnrolledAt {
		return err
	}
	former, err := a.resolveFormerGrants(token.Subject, token.FormerGrants)
	if err != nil {
		return err
	}
	var batch recordBatch
	addUpdate(&batch, previous.credential, credentialRecord{
		Role: token.Role, Grants: principal.grants, EnrolledAt: token.EnrolledAt, IssuerKeyID: token.keyID,
		FormerGrants: former,
	})
	if previous.credential.exists() && previous.revocation.value.EnrolledBefore < token.EnrolledAt {
		addUpdate(&batch, previous.revocation, revocationRecord{EnrolledBefore: token.EnrolledAt})
		a.addSignedRevocation(&batch, previous.revocation.id, token.EnrolledAt)
	}
	return a.replica.commit(&batch)
}

// findGrants returns the grants with digest from the record of the credential name, or from those that depots have returned.
func (a *Authenticator) findGrants(name, digest string) (grants Grants, isFound bool, err error) {
	stored, err := a.readCredential(name)
	if grants, isFound = stored.findByDigest(digest); err == nil && !isFound && a.lossTime.Load() > 0 {
		_, err = a.replica.handle.Load().Database().DecodeMetadata(returnedGrantsPrefix+digest, &grants)
	}
	return grants, err == nil && grants.computeDigest() == digest, err
}

// ListMissingGrants returns the names of page.GrantDigests whose grants this hub lacks.
func (a *Authenticator) ListMissingGrants(page SignedRevocationPage) (names []string, err error) {
	for _, name := range slices.Sorted(maps.Keys(page.GrantDigests)) {
		credentialName, _, _ := strings.Cut(name, " ")
		if _, isFound, err := a.findGrants(credentialName, page.GrantDigests[name]); err != nil {
			return nil, err
		} else if !isFound {
			names = append(names, name)
		}
	}
	return names, nil
}

// A grantlessDepotError is errGrantsUnknown for the otherwise valid token of a depot.
type grantlessDepotError struct{ principal *Principal }

func (grantlessDepotError) Error() string { return errGrantsUnknown.Error() }
func (grantlessDepotError) Unwrap() error { return errGrantsUnknown }

// FindGrantlessDepot returns a principal without grants if err refuses a depot only because its grants are
// unknown, or else nil. That depot may still exchange DatabaseName, and so return them.
func FindGrantlessDepot(err error) *Principal {
	refusal, _ := errors.AsType[grantlessDepotError](err)
	return refusal.principal
}

// A UserVersion is a live leaf of a user's record.
type UserVersion struct {
	Name      string             `json:"name"`
	Revision  revtree.RevisionID `json:"rev"`
	UpdatedAt int64              `json:"updated_at_ms"`
	IsRemoval bool               `json:"removed,omitzero"`
}

// userLeaves collects the leaves of a userRecord, winner first.
type userLeaves struct {
	UpdatedAt int64  `json:"updated_at_ms"`
	Removed   bool   `json:"removed"`
	Writer    string `json:"writer"`
	losers    []userLeaves
}

func (v userLeaves) mergeConflict(loser userLeaves) userLeaves {
	v.losers = append(v.losers, loser)
	return v
}

// listUserVersions returns the versions for which isIncluded holds, by name.
func (a *Authenticator) listUserVersions(isIncluded func(leaf userLeaves) bool) (versions []UserVersion, err error) {
	handle := a.replica.handle.Load()
	var readErrors []error
	err = listRecords(handle, userPrefix, func(name string, _ userLeaves) {
		stored, err := readRecord[userLeaves](handle, userPrefix+name)
		readErrors = append(readErrors, err)
		leaves := append([]userLeaves{stored.value}, stored.value.losers...)
		for index, revision := range stored.leaves {
			if leaf := leaves[index]; isIncluded(leaf) {
				versions = append(versions, UserVersion{name, revision, leaf.UpdatedAt, leaf.Removed})
			}
		}
	})
	return versions, errors.Join(append(readErrors, err)...)
}

// listLongGrants returns, by the name of their credential, the grants that a token may have as a digest.
// The key of former grants adds a space and their digest.
func (a *Authenticator) listLongGrants() (map[string]Grants, error) {
	byName := map[string]Grants{}
	return byName, listRecords(a.replica.handle.Load(), credentialPrefix, func(name string, stored credentialRecord) {
		if len(stored.Grants.encode()) >= minDigestGrantBytes {
			byName[name] = stored.Grants
		}
		for _, former := range limitFormerGrants(stored.FormerGrants) {
			if grants, isFound := stored.findByDigest(former.Digest); isFound {
				byName[name+" "+former.Digest] = grants
			}
		}
	})
}

// hasOtherIssuer tells whether a hub other than nodeName has published a key.
func (r *replica) hasOtherIssuer(nodeName string) bool {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	for _, key := range r.keys {
		if key.Issuer != nodeName {
			return true
		}
	}
	return false
}

// A PeerCheck returns a time before which every change of this hub's peers has arrived, or the zero time. hasPeers is false
// if none is configured.
type PeerCheck func() (deliveredUntil time.Time, hasPeers bool)

// SetPeerCheck replaces the default, which states that there are no peers.
func (a *Authenticator) SetPeerCheck(check PeerCheck) { a.peerCheck.Store(&check) }

// findPeerCutoff returns the UpdatedAt up to which a version that this hub lacks is on no peer either.
func (a *Authenticator) findPeerCutoff() int64 {
	if check := a.peerCheck.Load(); check != nil {
		if deliveredUntil, hasPeers := (*check)(); hasPeers {
			return deliveredUntil.UnixMilli()
		}
	}
	if a.lossTime.Load() == 0 && a.replica.hasOtherIssuer(a.options.NodeName) {
		return math.MinInt64 // That hub may connect to this one.
	}
	return math.MaxInt64
}

func (a *Authenticator) isUserVersionKnown(version UserVersion) (isKnown bool, err error) {
	err = a.replica.handle.Load().View(userPrefix+version.Name, func(d *store.Document) error {
		isKnown = d.State.Contains(version.Revision)
		return nil
	})
	if errors.Is(err, store.ErrNotFound) {
		return false, nil
	}
	return isKnown, err
}

// storeUnknownUsers keeps the versions that precede lossTime and that this hub lacks, for supersedeLostUsers.
func (a *Authenticator) storeUnknownUsers(versions []UserVersion, lossTime int64) error {
	var entries []store.MetadataEntry
	for _, version := range versions {
		if err := ValidateName(version.Name); err != nil {
			return fmt.Errorf("%w: users: %w", ErrInvalidRequest, err)
		}
		if isKnown, err := a.isUserVersionKnown(version); err != nil {
			return err
		} else if !isKnown && version.UpdatedAt <= lossTime {
			entries = append(entries, store.EncodeMetadata(fmt.Sprint(unknownUserPrefix, version.Name, "/", version.Revision), version))
		}
	}
	if len(entries) == 0 {
		return nil
	}
	return a.replica.handle.Load().Database().PutMetadata(entries...)
}

// FindUnreportedWriter returns this hub's name, or "" if sender has reported to this process the versions of users that
// the hub wrote. A hub that lacks one has lost it, as on a volume snapshot, of which it has no other sign.
// A sender with a password is not asked: it also reaches an empty hub that has not yet heard of its peer.
func (a *Authenticator) FindUnreportedWriter(sender *Principal) string {
	if _, hasReported := a.ownUserReporters.Load(sender.Name); hasReported || a.options.Role != RoleHub || sender.claims == nil {
		return ""
	}
	return a.options.NodeName
}

// acceptOwnUsers applies the parts of page that answer FindUnreportedWriter. It requires writeMutex.
func (a *Authenticator) acceptOwnUsers(sender *Principal, page SignedRevocationPage) error {
	if a.FindUnreportedWriter(sender) == "" {
		return nil
	}
	if err := a.storeUnknownUsers(page.OwnUsers, a.startTime.UnixMilli()); err != nil || !page.AreOwnUsersFinal {
		return err
	}
	if err := a.supersedeLostUsers(); err != nil {
		return err
	}
	a.ownUserReporters.Store(sender.Name, true)
	return nil
}

// SupersedeLostUsers must follow each change of the result of the PeerCheck. It does nothing on a depot.
func (a *Authenticator) SupersedeLostUsers() error {
	if a.options.Role != RoleHub {
		return nil
	}
	unlock, err := a.beginManagement()
	if err != nil {
		return err
	}
	defer unlock()
	return a.supersedeLostUsers()
}

// supersedeLostUsers decides each stored version that no peer can still deliver. It must follow the
// signed revocations of the depot that reported the version, and requires writeMutex.
func (a *Authenticator) supersedeLostUsers() error {
	database, peerCutoff, lostTimes := a.replica.handle.Load().Database(), a.findPeerCutoff(), map[string]int64{}
	var deletions []store.MetadataEntry
	err := database.ScanMetadata(unknownUserPrefix, func(key string, value []byte) error {
		var version UserVersion
		if err := json.Unmarshal(value, &version); err != nil || version.UpdatedAt > peerCutoff {
			return err
		}
		deletions = append(deletions, store.MetadataEntry{Key: key})
		isKnown, err := a.isUserVersionKnown(version)
		// If both deny the user, a new removal would only prevail over a peer's later version.
		if !isKnown && (!version.IsRemoval || a.replica.getAccount(version.Name) != nil) {
			lostTimes[version.Name] = max(lostTimes[version.Name], version.UpdatedAt)
		}
		return err
	})
	if err != nil || len(deletions) == 0 {
		return err
	}
	if err := a.rewriteUsers(lostTimes); err != nil {
		return err
	}
	return database.PutMetadata(deletions...)
}

// rewriteUsers writes this hub's state of each user such that it prevails over the versions up to its time
// in lostTimes, but not over a later change. It requires writeMutex.
func (a *Authenticator) rewriteUsers(lostTimes map[string]int64) error {
	handle := a.replica.handle.Load()
	var batch recordBatch
	for _, name := range slices.Sorted(maps.Keys(lostTimes)) {
		previous, err := readRecord[userRecord](handle, userPrefix+name)
		if err != nil {
			return err
		}
		stored, updated := previous.value, userRecord{Removed: true, SupersededUntil: lostTimes[name]}
		switch {
		case lostTimes[name] <= stored.SupersededUntil, stored.Removed && lostTimes[name] <= stored.UpdatedAt:
			continue
		case a.replica.isUserActive(name, stored):
			updated.Removed, updated.Salt, updated.PasswordHash, updated.Admin, updated.Grants = false, stored.Salt, stored.PasswordHash, stored.Admin, stored.Grants
		}
		a.addUserUpdate(&batch, name, previous, updated)
		a.options.Logger.Warn("a depot holds a change of a user that this hub has lost; set the user again", "name", name, "removed", updated.Removed)
	}
	return a.replica.commit(&batch)
}
