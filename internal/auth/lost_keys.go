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
	// reportedLossPrefix is followed by the name of a depot that has completed a report since that loss.
	reportedLossPrefix = "auth/reported-loss/"
)

// maxClockSkew bounds how far the clock of a restored hub is behind the one that dated a revocation.
const maxClockSkew = time.Hour

// recordLoss stores the time once in the life of the process, if DatabaseName is being recovered. It requires writeMutex.
func (a *Authenticator) recordLoss() error {
	database := a.replica.handle.Load().Database()
	if a.hasRecordedLoss || !database.NeedsRecovery() {
		return nil
	}
	err := database.PutMetadata(store.EncodeMetadata(lossTimeKey, time.Now().UnixMilli()))
	a.hasRecordedLoss = err == nil
	return err
}

// findUnreportedLoss returns the time of the last loss, or 0 if depotName has reported since. It requires writeMutex.
func (a *Authenticator) findUnreportedLoss(depotName string) (lossTime int64, err error) {
	if err := a.recordLoss(); err != nil {
		return 0, err
	}
	database := a.replica.handle.Load().Database()
	if _, err := database.DecodeMetadata(lossTimeKey, &lossTime); err != nil {
		return 0, err
	}
	var reportedTime int64
	if _, err := database.DecodeMetadata(reportedLossPrefix+depotName, &reportedTime); err != nil || reportedTime == lossTime {
		return 0, err
	}
	return lossTime, nil
}

func (a *Authenticator) recordReport(depotName string, lossTime int64) error {
	return a.replica.handle.Load().Database().PutMetadata(store.EncodeMetadata(reportedLossPrefix+depotName, lossTime))
}
