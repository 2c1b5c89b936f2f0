package auth

import (
	"bytes"
	"fmt"

	"github.com/portmere/coppice/internal/fieldmerge"
	"github.com/portmere/coppice/internal/store"
)

// policyPrefix is followed by the logical name of a database.
const policyPrefix = "policy:"

// policyRecord holds a fieldmerge.Policy as a string, because the canonical form of a statement would rewrite its numbers.
type policyRecord struct {
	Policy string `json:"policy"`
}

// mergeConflict keeps the longer history. Concurrent policies merge automatically only if both would, by the same rules.
func (r policyRecord) mergeConflict(other policyRecord) policyRecord {
	first, firstError := fieldmerge.ParsePolicy([]byte(r.Policy))
	second, secondError := fieldmerge.ParsePolicy([]byte(other.Policy))
	if firstError != nil || secondError != nil {
		return policyRecord{}
	}
	merged := fieldmerge.Policy{HistoryDays: max(first.HistoryDays, second.HistoryDays), AutoMerge: first.AutoMerge, Rules: first.Rules}
	compared := fieldmerge.Policy{HistoryDays: merged.HistoryDays, AutoMerge: second.AutoMerge, Rules: second.Rules}
	merged.AutoMerge = merged.AutoMerge && bytes.Equal(merged.Encode(), compared.Encode())
	return policyRecord{string(merged.Encode())}
}

// PutPolicy publishes the policy of the database logicalName, which need not exist, to every hub and depot.
func (a *Authenticator) PutPolicy(logicalName string, policy *fieldmerge.Policy) error {
	if err := store.ValidateUserDatabaseName(logicalName); err != nil {
		return err
	}
	unlock, err := a.beginManagement()
	if err != nil {
		return err
	}
	defer unlock()
	previous, err := readRecord[policyRecord](a.replica.handle.Load(), policyPrefix+logicalName)
	if err != nil {
		return err
	}
	var batch recordBatch
	addUpdate(&batch, previous, policyRecord{string(policy.Encode())})
	return a.replica.commit(&batch)
}

// applyPolicy leaves the former policy in force if the record is missing or unreadable.
func (r *replica) applyPolicy(handle *store.Handle, logicalName string) error {
	stored, err := loadRecord[policyRecord](r, handle, policyPrefix+logicalName)
	if err != nil || !stored.exists() {
		return err
	}
	policy, err := fieldmerge.ParsePolicy([]byte(stored.value.Policy))
	if err != nil {
		return fmt.Errorf("read %s/%s: %w", DatabaseName, stored.id, err)
	}
	if err := r.source.SetPolicy(logicalName, policy); err != nil {
		r.logger.Warn("cannot store a copy of the policy", "database", logicalName, "error", err)
	}
	return nil
}
