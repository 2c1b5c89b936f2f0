package auth

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/portmere/coppice/internal/auth/statement"
	"github.com/portmere/coppice/internal/store"
)

// ListDepotAdmissionRecords returns the signed statements by which a hub judges the token of a depot: the pins, the keys, and the
// credentials of depots. The keys make every token valid, so it adds all revocations, groups and memberships.
// hasDepot tells that a depot is not revoked.
func (a *Authenticator) ListDepotAdmissionRecords(ctx context.Context) (statements []statement.Statement, hasDepot bool, err error) {
	var ids []string
	if err := a.VisitAllHolders(ctx, "", func(holder Holder) {
		if holder.Role == RoleDepot {
			ids, hasDepot = append(ids, credentialPrefix+holder.Name), hasDepot || !holder.IsRevoked
		}
	}); err != nil {
		return nil, false, err
	}
	for _, keyID := range a.replica.listKeyIDs() {
		ids = append(ids, keyPrefix+keyID)
	}
	for _, key := range a.replica.groups.ListKeys() {
		if key.IsGroup {
			ids = append(ids, groupPrefix+key.Name)
		} else {
			ids = append(ids, memberPrefix+key.Name)
		}
	}
	a.replica.mutex.RLock()
	ids = slices.AppendSeq(ids, maps.Keys(a.replica.pins))
	for name := range a.replica.revocations {
		ids = append(ids, revocationPrefix+name)
	}
	for target := range a.replica.cutoffs {
		ids = append(ids, cutoffPrefix+target)
	}
	a.replica.mutex.RUnlock()
	slices.Sort(ids)
	for _, id := range slices.Compact(ids) {
		stored, err := readStatements(a.replica.handle.Load(), id)
		if err != nil {
			return nil, false, err
		}
		// The hub signs the records of release 0.4.0 soon after its start.
		statements = append(statements, slices.DeleteFunc(statement.SelectCurrent(stored.statements), isUnsigned)...)
	}
	return statements, hasDepot, nil
}

func isUnsigned(s statement.Statement) bool { return len(s.Signature) != ed25519.SignatureSize }

// StoreDepotAdmissionRecords adds the result of ListDepotAdmissionRecords to records, the database DatabaseName. A large write
// takes several transactions, so the keys follow all other records. An interrupted call leaves no token valid, and can be repeated.
func StoreDepotAdmissionRecords(records *store.Database, statements []statement.Statement) error {
	byRecordID := map[string][]statement.Statement{}
	for _, s := range statements {
		if isUnsigned(s) {
			return fmt.Errorf("record %.200q has no signature", s.RecordID)
		}
		byRecordID[s.RecordID] = append(byRecordID[s.RecordID], s)
	}
	handle := records.WithAccess(store.FullAccess)
	var others, keys recordBatch
	for _, id := range slices.Sorted(maps.Keys(byRecordID)) {
		stored, err := readStatements(handle, id)
		if err != nil {
			return err
		}
		batch := &others
		if strings.HasPrefix(id, keyPrefix) {
			batch = &keys
		}
		batch.addStatements(stored, slices.DeleteFunc(byRecordID[id], func(s statement.Statement) bool { return s.IsCoveredBy(stored.statements) })...)
	}
	for _, edits := range [][]store.Edit{others.edits, keys.edits} {
		results, err := handle.Write(edits)
		for _, result := range results {
			err = errors.Join(err, result.Err)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// MayHaveKey is false if records, the database DatabaseName, lists no key.
func MayHaveKey(records *store.Database) (hasKey bool) {
	err := listRecords(records.WithAccess(store.FullAccess), keyPrefix, func(string, keyRecord) { hasKey = true })
	return hasKey || err != nil
}
