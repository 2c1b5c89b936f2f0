package auth

import (
	"context"
	"fmt"
	"net/http"
	"slices"

	"github.com/go-json-experiment/json"
)

const (
	// WithdrawalsPath is the endpoint at which a depot returns the withdrawals that a hub lacks.
	WithdrawalsPath = "/_withdrawals"
	// maxPageWithdrawals keeps a request near 12 KB, so that a short connection makes progress.
	maxPageWithdrawals = 64
)

// WithdrawalDigest is the response to GET WithdrawalsPath.
type WithdrawalDigest struct {
	Digest []byte `json:"digest"`
}

// WithdrawalPage is the body of POST WithdrawalsPath.
type WithdrawalPage struct {
	Withdrawals []Withdrawal `json:"withdrawals"`
	IsLast      bool         `json:"last"`
}

// GetWithdrawalDigest summarizes the withdrawals that this node holds.
func (a *Authenticator) GetWithdrawalDigest() (WithdrawalDigest, error) {
	err := a.replica.refresh()
	return WithdrawalDigest{a.replica.withdrawals.getDigest()}, err
}

// AcceptWithdrawals durably applies those of page that a hub has signed, and logs the others.
func (a *Authenticator) AcceptWithdrawals(sender *Principal, page WithdrawalPage) error {
	if count := len(page.Withdrawals); count > maxPageWithdrawals {
		return fmt.Errorf("%w: %d withdrawals, expected at most %d", ErrInvalidRequest, count, maxPageWithdrawals)
	}
	unlock, err := a.beginManagement()
	if err != nil {
		return err
	}
	defer unlock()
	var accepted []Withdrawal
	for _, withdrawal := range page.Withdrawals {
		id := withdrawal.RecordID
		if withdrawal.Before <= a.replica.withdrawals.getCutoff(id) || slices.ContainsFunc(accepted, func(w Withdrawal) bool { return w.RecordID == id }) {
			continue
		}
		if err := a.verifyWithdrawal(withdrawal); err != nil {
			a.options.Logger.Error("a depot holds a revocation that this hub cannot verify; repeat it if it is genuine",
				"depot", sender.Name, "record", fmt.Sprintf("%.200s", id), "error", err)
			continue
		}
		a.options.Logger.Warn("a depot returned a revocation that this hub lacked", "depot", sender.Name, "record", id)
		accepted = append(accepted, withdrawal)
	}
	if err := a.restoreWithdrawals(accepted); err != nil {
		return err
	}
	if page.IsLast {
		a.reportedDepots.Store(sender.Name, true)
	}
	return nil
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

// ReturnWithdrawals sends the hub at serverURL the withdrawals that it may lack. header holds the
// credential, unless serverURL does.
func (a *Authenticator) ReturnWithdrawals(ctx context.Context, client *http.Client, serverURL string, header http.Header) error {
	var hub WithdrawalDigest
	if err := callServer(ctx, client, http.MethodGet, serverURL, WithdrawalsPath, header, nil, &hub); err != nil {
		return err
	}
	if err := a.replica.refresh(); err != nil {
		return err
	}
	for remaining := a.replica.withdrawals.listDifferent(hub.Digest); ; {
		count := min(len(remaining), maxPageWithdrawals)
		body, err := json.Marshal(WithdrawalPage{Withdrawals: remaining[:count], IsLast: count == len(remaining)})
		if err == nil {
			err = callServer(ctx, client, http.MethodPost, serverURL, WithdrawalsPath, header, body, &struct{}{})
		}
		if remaining = remaining[count:]; err != nil || len(remaining) == 0 {
			return err
		}
	}
}
