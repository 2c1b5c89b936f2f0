package auth

import (
	"errors"
	"slices"
	"time"

	"github.com/portmere/coppice/internal/store"
)

// A restored hub has lost the keys that were published after its backup, so it cannot verify what they signed.
// It therefore believes the first report of each depot after a loss, for revocations that precede the loss.

// Keys of the metadata of DatabaseName, whose values are the time of a loss in Unix milliseconds.
const (
	lossTimeKey = "auth/loss-time"
	// upgradeTimeKey stands in for it once a hub has found the users of an earlier version, which recorded no loss.
	upgradeTimeKey = "auth/upgrade-time"
	// reportedLossPrefix is followed by the name of a depot that has completed a report since that loss.
	reportedLossPrefix = "auth/reported-loss/"
	// reportedUsersPrefix is the same for a report with users and grants, which a depot of version 0.3.0 omits.
	reportedUsersPrefix = "auth/reported-users/"
)

// isFirstCatchUpKey holds true if every recovery so far was a first catch-up, which is a loss only if a disk was replaced.
const isFirstCatchUpKey = "auth/is-first-catch-up"

// maxClockSkew bounds how far the clock of a restored hub is behind the one that dated a revocation.
const maxClockSkew = time.Hour

// updateLossTime loads a.lossTime and a.isFirstCatchUp. If DatabaseName is being recovered, it first stores the current time,
// once in the life of the process, and again if a first catch-up turns out to be a loss. It requires writeMutex.
func (a *Authenticator) updateLossTime() error {
	database := a.replica.handle.Load().Database()
	lossTime := a.lossTime.Load()
	_, timeError := database.DecodeMetadata(lossTimeKey, &lossTime)
	_, flagError := database.DecodeMetadata(isFirstCatchUpKey, &a.isFirstCatchUp)
	if err := errors.Join(timeError, flagError); err != nil {
		return err
	}
	a.lossTime.Store(lossTime)
	if !database.NeedsRecovery() || a.hasRecordedLoss && (!a.isFirstCatchUp || !database.HasLostData()) {
		return nil
	}
	now, isFirstCatchUp := time.Now().UnixMilli(), !database.HasLostData() && (lossTime == 0 || a.isFirstCatchUp)
	if err := database.PutMetadata(store.EncodeMetadata(lossTimeKey, now), store.EncodeMetadata(isFirstCatchUpKey, isFirstCatchUp)); err != nil {
		return err
	}
	a.lossTime.Store(now)
	a.hasRecordedLoss, a.isFirstCatchUp = true, isFirstCatchUp
	return nil
}

// mayHaveLostKeys holds after a loss. A first catch-up is one only if it brought a key that this hub used with an
// earlier disk. It requires writeMutex.
func (a *Authenticator) mayHaveLostKeys() bool {
	if !a.isFirstCatchUp {
		return a.lossTime.Load() > 0
	}
	a.replica.mutex.RLock()
	defer a.replica.mutex.RUnlock()
	for id, key := range a.replica.keys {
		if key.Issuer == a.options.NodeName && key.RetiredAt.IsZero() && !key.Revoked &&
			!slices.ContainsFunc(a.signingKeys, func(own signingKey) bool { return own.id == id }) {
			return true
		}
	}
	return false
}

// recordUpgrade stores upgradeTimeKey, unless it is stored or no user needs it.
func (a *Authenticator) recordUpgrade() error {
	handle, hasOlderUser := a.replica.handle.Load(), false
	if stored, err := handle.Database().GetMetadata(upgradeTimeKey); err != nil || stored != nil {
		return err
	}
	if err := listRecords(handle, userPrefix, func(_ string, user userRecord) { hasOlderUser = hasOlderUser || user.isFromOlderHub() }); err != nil || !hasOlderUser {
		return err
	}
	return handle.Database().PutMetadata(store.EncodeMetadata(upgradeTimeKey, time.Now().UnixMilli()))
}

// FindUnreportedLoss returns the time of this hub's last loss of records, or else of its upgrade, or 0 if depotName has reported since.
func (a *Authenticator) FindUnreportedLoss(depotName string) (lossTime int64, err error) {
	if a.options.Role != RoleHub {
		return 0, nil
	}
	a.writeMutex <- struct{}{}
	defer a.unlockWrites()
	return a.findUnreportedLoss(reportedUsersPrefix + depotName)
}

// findUnreportedLoss compares the loss with the metadata at reportKey. It requires writeMutex.
func (a *Authenticator) findUnreportedLoss(reportKey string) (lossTime int64, err error) {
	if err := a.updateLossTime(); err != nil {
		return 0, err
	}
	database, lossTime := a.replica.handle.Load().Database(), a.lossTime.Load()
	if lossTime == 0 {
		if _, err := database.DecodeMetadata(upgradeTimeKey, &lossTime); err != nil {
			return 0, err
		}
	}
	var reportedTime int64
	if _, err := database.DecodeMetadata(reportKey, &reportedTime); err != nil || reportedTime == lossTime {
		return 0, err
	}
	return lossTime, nil
}

// acceptLossReport applies the parts of page that answer FindUnreportedLoss. It requires writeMutex.
func (a *Authenticator) acceptLossReport(depotName string, page SignedRevocationPage) error {
	lossTime, err := a.findUnreportedLoss(reportedUsersPrefix + depotName)
	if err != nil || lossTime == 0 {
		return err
	}
	var entries []store.MetadataEntry
	if len(page.Grants) > 0 {
		entries = append(entries, store.EncodeMetadata(returnedGrantsPrefix+page.Grants.computeDigest(), page.Grants))
	}
	if page.IsLast || page.AreUsersFinal {
		entries = append(entries, store.EncodeMetadata(reportedLossPrefix+depotName, lossTime))
	}
	if page.AreUsersFinal {
		entries = append(entries, store.EncodeMetadata(reportedUsersPrefix+depotName, lossTime))
	}
	if err := a.storeUnknownUsers(page.Users, lossTime); err != nil {
		return err
	}
	if err := a.supersedeLostUsers(); err != nil || len(entries) == 0 {
		return err
	}
	return a.replica.handle.Load().Database().PutMetadata(entries...)
}
