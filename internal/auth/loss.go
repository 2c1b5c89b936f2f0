package auth

import (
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
)

// maxClockSkew bounds how far the clock of a restored hub is behind the one that dated a revocation.
const maxClockSkew = time.Hour

// updateLossTime loads a.lossTime. If DatabaseName is being recovered, it first stores the current time,
// once in the life of the process. It requires writeMutex.
func (a *Authenticator) updateLossTime() error {
	database := a.replica.handle.Load().Database()
	if !a.hasRecordedLoss && database.NeedsRecovery() {
		if err := database.PutMetadata(store.EncodeMetadata(lossTimeKey, time.Now().UnixMilli())); err != nil {
			return err
		}
		a.hasRecordedLoss = true
	}
	var lossTime int64
	isFound, err := database.DecodeMetadata(lossTimeKey, &lossTime)
	if isFound && err == nil {
		a.lossTime.Store(lossTime)
	}
	return err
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
	return a.findUnreportedLoss(depotName)
}

// findUnreportedLoss requires writeMutex.
func (a *Authenticator) findUnreportedLoss(depotName string) (lossTime int64, err error) {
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
	if _, err := database.DecodeMetadata(reportedLossPrefix+depotName, &reportedTime); err != nil || reportedTime == lossTime {
		return 0, err
	}
	return lossTime, nil
}

// acceptLossReport applies the parts of page that answer lossTime. It requires writeMutex.
func (a *Authenticator) acceptLossReport(depotName string, page SignedRevocationPage, lossTime int64) error {
	var entries []store.MetadataEntry
	if len(page.Grants) > 0 {
		entries = append(entries, store.EncodeMetadata(returnedGrantsPrefix+page.Grants.computeDigest(), page.Grants))
	}
	if page.IsLast {
		entries = append(entries, store.EncodeMetadata(reportedLossPrefix+depotName, lossTime))
	}
	if err := a.supersedeLostUsers(page.Users, lossTime); err != nil || len(entries) == 0 {
		return err
	}
	return a.replica.handle.Load().Database().PutMetadata(entries...)
}
