package auth

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"
)

const (
	// SignedRevocationsPath is the endpoint at which a depot returns the signed revocations that a hub lacks.
	SignedRevocationsPath = "/_withdrawals"
	// maxPageSignedRevocations keeps a request near 12 KB, so that a short connection makes progress.
	maxPageSignedRevocations = 64
	// MaxSignedRevocationPageBytes fits a page with the longest names, or with the longest grants.
	MaxSignedRevocationPageBytes = maxGrantBytes + 64<<10
)

// SignedRevocationDigest is the response to GET SignedRevocationsPath.
type SignedRevocationDigest struct {
	Digest []byte `json:"digest"`
	// LossTime is the result of FindUnreportedLoss.
	LossTime int64 `json:"loss_ms,omitzero"`
	// Writer is the result of FindUnreportedWriter.
	Writer string `json:"writer,omitzero"`
	// KeyIDs lists the newest keys. A hub that omits it accepts no SignedRevocationPage.Keys.
	KeyIDs []string `json:"key_ids,omitempty"`
}

// SignedRevocationPage is the body of POST SignedRevocationsPath.
type SignedRevocationPage struct {
	SignedRevocations []SignedRevocation `json:"withdrawals"`
	IsLast            bool               `json:"last"`
	// Keys verifies the signed revocations of this page. AreKeysFinal tells that no more of those follow, so Keys can be published.
	Keys         []EndorsedKey `json:"keys,omitempty"`
	AreKeysFinal bool          `json:"keys_final,omitzero"`

	// OwnUsers has the versions that SignedRevocationDigest.Writer wrote, and follows the last page of the other fields.
	OwnUsers         []UserVersion `json:"own_users,omitempty"`
	AreOwnUsersFinal bool          `json:"own_users_final,omitzero"`

	// The remaining fields answer a LossTime. Users follows all signed revocations, and AreUsersFinal accompanies IsLast.
	Users         []UserVersion `json:"users,omitempty"`
	AreUsersFinal bool          `json:"users_final,omitzero"`
	// GrantDigests describes long grants by the keys of listLongGrants, and Grants is one that the hub lacks.
	GrantDigests map[string]string `json:"grant_digests,omitempty"`
	Grants       Grants            `json:"grants,omitempty"`
}

// SignedRevocationReply is the response to a SignedRevocationPage.
type SignedRevocationReply struct {
	OK bool `json:"ok"`
	// MissingGrants is the result of ListMissingGrants.
	MissingGrants []string `json:"missing_grants,omitempty"`
}

// GetSignedRevocationDigest summarizes the signed revocations that this node holds.
func (a *Authenticator) GetSignedRevocationDigest() (SignedRevocationDigest, error) {
	err := a.replica.refresh()
	keyIDs := a.replica.listKeyIDs()
	return SignedRevocationDigest{Digest: a.replica.signedRevocations.getDigest(), KeyIDs: keyIDs[max(0, len(keyIDs)-maxListedKeyIDs):]}, err
}

// AcceptSignedRevocations durably applies those of page that a hub has signed or that precede a loss of keys, and logs the others.
func (a *Authenticator) AcceptSignedRevocations(sender *Principal, page SignedRevocationPage) error {
	if count := max(len(page.SignedRevocations), len(page.Users), len(page.OwnUsers), len(page.GrantDigests)); count > maxPageSignedRevocations {
		return fmt.Errorf("%w: a list of the page has %d elements, expected at most %d", ErrInvalidRequest, count, maxPageSignedRevocations)
	}
	if len(page.Keys) > maxListedKeyIDs {
		return fmt.Errorf("%w: the page has %d keys, expected at most %d", ErrInvalidRequest, len(page.Keys), maxListedKeyIDs)
	}
	unlock, err := a.beginManagement()
	if err != nil {
		return err
	}
	defer unlock()
	lossTime, err := a.findUnreportedLoss(reportedLossPrefix + sender.Name)
	if err != nil {
		return err
	}
	chain := a.replica.verifyKeyChain(page.Keys)
	var accepted, unverified []SignedRevocation
	for _, signedRevocation := range page.SignedRevocations {
		id := signedRevocation.RecordID
		if signedRevocation.Before <= a.replica.signedRevocations.getCutoff(id) || slices.ContainsFunc(accepted, func(w SignedRevocation) bool { return w.RecordID == id }) {
			continue
		}
		err := a.verifySignedRevocation(signedRevocation, chain)
		if errors.Is(err, errSignerUnknown) && lossTime > 0 && a.mayHaveLostKeys() && signedRevocation.Before <= lossTime+maxClockSkew.Milliseconds() && isRevocableRecord(id) {
			if err = a.prepareSigningKeys(); err != nil {
				return err
			}
			signedRevocation = a.signingKeys[0].signRevocation(id, signedRevocation.Before)
		} else if err != nil {
			a.options.Logger.Error("a depot holds a revocation that this hub cannot verify; repeat it if it is genuine",
				"depot", sender.Name, "record", fmt.Sprintf("%.200s", id), "error", err)
			if errors.Is(err, errSignerUnknown) && isRevocableRecord(id) {
				unverified = append(unverified, signedRevocation)
			}
			continue
		}
		a.options.Logger.Warn("a depot returned a revocation that this hub lacked", "depot", sender.Name, "record", id)
		accepted = append(accepted, signedRevocation)
	}
	if err := a.restoreSignedRevocations(accepted); err != nil {
		return err
	}
	if unverifiedCount, err := a.updateUnverifiedCutoffs(unverified); err != nil {
		return err
	} else if page.AreKeysFinal && unverifiedCount == 0 {
		if err := a.publishKeyChain(sender.Name, chain); err != nil {
			return err
		}
	} else if page.AreKeysFinal && len(chain) > 0 {
		a.options.Logger.Error("the signing keys that a depot returned stay unused until the revocations that this hub cannot verify are repeated",
			"depot", sender.Name, "revocations", unverifiedCount)
	}
	if err := errors.Join(a.reconcileKeyCopy(), a.acceptLossReport(sender.Name, page), a.acceptOwnUsers(sender, page)); err != nil {
		return err
	}
	if page.IsLast {
		a.reportedDepots.Store(sender.Name, true)
	}
	return nil
}

func isRevocableRecord(id string) bool {
	kind, name, _ := strings.Cut(id, ":")
	return slices.Contains([]string{keyPrefix, revocationPrefix, reissuePrefix, finalRevocationPrefix, userPrefix, passwordPrefix}, kind+":") && ValidateName(name) == nil
}

// HasUnreportedDepot tells whether a depot with a valid credential has sent no last page to this process.
func (a *Authenticator) HasUnreportedDepot() (bool, error) {
	// A listing reads every credential, so it is repeated only once the depot that it found has reported.
	hasReported := func(name string) bool {
		_, found := a.reportedDepots.Load(name)
		return found
	}
	if name := a.unreportedDepot.Load(); name != nil && !hasReported(*name) {
		return true, nil
	}
	credentials, err := a.ListCredentials()
	for _, credential := range credentials {
		if credential.Role == RoleDepot && !credential.Revoked && !hasReported(credential.Name) {
			a.unreportedDepot.Store(&credential.Name)
			return true, err
		}
	}
	return false, err
}

// ReturnSignedRevocations sends the hub at serverURL the keys and signed revocations that it may lack. header holds the
// credential, unless serverURL does.
func (a *Authenticator) ReturnSignedRevocations(ctx context.Context, client *http.Client, serverURL string, header http.Header) error {
	var hub SignedRevocationDigest
	if err := callServer(ctx, client, http.MethodGet, serverURL, SignedRevocationsPath, header, nil, &hub); err != nil {
		return err
	}
	if err := a.replica.refresh(); err != nil {
		return err
	}
	sendPage := func(page SignedRevocationPage) (reply SignedRevocationReply, err error) {
		body, err := json.Marshal(page)
		if err == nil {
			err = callServer(ctx, client, http.MethodPost, serverURL, SignedRevocationsPath, header, body, &reply)
		}
		return reply, err
	}
	var keys []EndorsedKey
	if len(hub.KeyIDs) > 0 {
		keys = a.replica.listEndorsedKeys(hub.KeyIDs)
	}
	remaining := a.replica.signedRevocations.listDifferent(hub.Digest)
	if token, isToken := parseUnverified(strings.TrimPrefix(header.Get("Authorization"), "Bearer ")); isToken {
		moveBeforeKeys(remaining, revocationPrefix+token.Subject) // The hub may refuse any page that follows it.
	}
	for {
		// The first page is the short one, so that the revocations of keys, which end the chain, share the last.
		count := (len(remaining)-1)%maxPageSignedRevocations + 1
		isFinal := count == len(remaining)
		_, err := sendPage(SignedRevocationPage{
			SignedRevocations: remaining[:count], IsLast: isFinal && hub.LossTime == 0, Keys: keys, AreKeysFinal: isFinal && len(keys) > 0,
		})
		if remaining = remaining[count:]; err != nil {
			return err
		} else if isFinal {
			break
		}
	}
	if hub.LossTime != 0 {
		if err := a.sendLossReport(hub.LossTime, sendPage); err != nil {
			return err
		}
	}
	return a.sendOwnUsers(hub.Writer, sendPage)
}

// moveBeforeKeys moves the revocation of recordID behind all others of a listDifferent except those of keys.
func moveBeforeKeys(signedRevocations []SignedRevocation, recordID string) {
	for index := 1; index < len(signedRevocations) && !strings.HasPrefix(signedRevocations[index].RecordID, keyPrefix); index++ {
		if signedRevocations[index-1].RecordID == recordID {
			signedRevocations[index-1], signedRevocations[index] = signedRevocations[index], signedRevocations[index-1]
		}
	}
}

// sendOwnUsers sends the versions of users that the hub named writer wrote, unless writer is empty.
func (a *Authenticator) sendOwnUsers(writer string, sendPage func(SignedRevocationPage) (SignedRevocationReply, error)) error {
	if writer == "" {
		return nil
	}
	remaining, err := a.listUserVersions(func(leaf userLeaves) bool { return leaf.Writer == writer })
	for isFinal := false; err == nil && !isFinal; {
		count := min(len(remaining), maxPageSignedRevocations)
		isFinal = count == len(remaining)
		_, err = sendPage(SignedRevocationPage{OwnUsers: remaining[:count], AreOwnUsersFinal: isFinal})
		remaining = remaining[count:]
	}
	return err
}

// sendLossReport sends the versions of users, the long grants that the hub lacks, and the last page.
func (a *Authenticator) sendLossReport(lossTime int64, sendPage func(SignedRevocationPage) (SignedRevocationReply, error)) error {
	versions, usersError := a.listUserVersions(func(leaf userLeaves) bool { return leaf.UpdatedAt <= lossTime })
	longGrants, grantsError := a.listLongGrants()
	if err := errors.Join(usersError, grantsError); err != nil {
		return err
	}
	for users := range slices.Chunk(versions, maxPageSignedRevocations) {
		if _, err := sendPage(SignedRevocationPage{Users: users}); err != nil {
			return err
		}
	}
	for names := range slices.Chunk(slices.Sorted(maps.Keys(longGrants)), maxPageSignedRevocations) {
		page := SignedRevocationPage{GrantDigests: map[string]string{}}
		for _, name := range names {
			page.GrantDigests[name] = longGrants[name].computeDigest()
		}
		reply, err := sendPage(page)
		for index := 0; index < len(reply.MissingGrants) && err == nil; index++ {
			_, err = sendPage(SignedRevocationPage{Grants: longGrants[reply.MissingGrants[index]]})
		}
		if err != nil {
			return err
		}
	}
	_, err := sendPage(SignedRevocationPage{IsLast: true, AreUsersFinal: true})
	return err
}
