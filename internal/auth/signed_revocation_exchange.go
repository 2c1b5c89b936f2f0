package auth

import (
	"context"
	"errors"
	"fmt"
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
)

// SignedRevocationDigest is the response to GET SignedRevocationsPath.
type SignedRevocationDigest struct {
	Digest []byte `json:"digest"`
}

// SignedRevocationPage is the body of POST SignedRevocationsPath.
type SignedRevocationPage struct {
	SignedRevocations []SignedRevocation `json:"withdrawals"`
	IsLast            bool               `json:"last"`
}

// GetSignedRevocationDigest summarizes the signed revocations that this node holds.
func (a *Authenticator) GetSignedRevocationDigest() (SignedRevocationDigest, error) {
	err := a.replica.refresh()
	return SignedRevocationDigest{a.replica.signedRevocations.getDigest()}, err
}

// AcceptSignedRevocations durably applies those of page that a hub has signed or that precede a loss of keys, and logs the others.
func (a *Authenticator) AcceptSignedRevocations(sender *Principal, page SignedRevocationPage) error {
	if count := len(page.SignedRevocations); count > maxPageSignedRevocations {
		return fmt.Errorf("%w: %d signed revocations, expected at most %d", ErrInvalidRequest, count, maxPageSignedRevocations)
	}
	unlock, err := a.beginManagement()
	if err != nil {
		return err
	}
	defer unlock()
	lossTime, err := a.findUnreportedLoss(sender.Name)
	if err != nil {
		return err
	}
	var accepted []SignedRevocation
	for _, signedRevocation := range page.SignedRevocations {
		id := signedRevocation.RecordID
		if signedRevocation.Before <= a.replica.signedRevocations.getCutoff(id) || slices.ContainsFunc(accepted, func(w SignedRevocation) bool { return w.RecordID == id }) {
			continue
		}
		err := a.verifySignedRevocation(signedRevocation)
		if errors.Is(err, errSignerUnknown) && lossTime > 0 && signedRevocation.Before <= lossTime+maxClockSkew.Milliseconds() && isRevocableRecord(id) {
			if err = a.prepareSigningKeys(); err != nil {
				return err
			}
			signedRevocation = a.signingKeys[0].signRevocation(id, signedRevocation.Before)
		} else if err != nil {
			a.options.Logger.Error("a depot holds a revocation that this hub cannot verify; repeat it if it is genuine",
				"depot", sender.Name, "record", fmt.Sprintf("%.200s", id), "error", err)
			continue
		}
		a.options.Logger.Warn("a depot returned a revocation that this hub lacked", "depot", sender.Name, "record", id)
		accepted = append(accepted, signedRevocation)
	}
	if err := a.restoreSignedRevocations(accepted); err != nil {
		return err
	}
	if page.IsLast && lossTime > 0 {
		if err := a.recordReport(sender.Name, lossTime); err != nil {
			return err
		}
	}
	if page.IsLast {
		a.reportedDepots.Store(sender.Name, true)
	}
	return nil
}

func isRevocableRecord(id string) bool {
	kind, name, _ := strings.Cut(id, ":")
	return slices.Contains([]string{keyPrefix, revocationPrefix, reissuePrefix, userPrefix, passwordPrefix}, kind+":") && ValidateName(name) == nil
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

// ReturnSignedRevocations sends the hub at serverURL the signed revocations that it may lack. header holds the
// credential, unless serverURL does.
func (a *Authenticator) ReturnSignedRevocations(ctx context.Context, client *http.Client, serverURL string, header http.Header) error {
	var hub SignedRevocationDigest
	if err := callServer(ctx, client, http.MethodGet, serverURL, SignedRevocationsPath, header, nil, &hub); err != nil {
		return err
	}
	if err := a.replica.refresh(); err != nil {
		return err
	}
	for remaining := a.replica.signedRevocations.listDifferent(hub.Digest); ; {
		count := min(len(remaining), maxPageSignedRevocations)
		body, err := json.Marshal(SignedRevocationPage{SignedRevocations: remaining[:count], IsLast: count == len(remaining)})
		if err == nil {
			err = callServer(ctx, client, http.MethodPost, serverURL, SignedRevocationsPath, header, body, &struct{}{})
		}
		if remaining = remaining[count:]; err != nil || len(remaining) == 0 {
			return err
		}
	}
}
