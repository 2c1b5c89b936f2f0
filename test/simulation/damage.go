package simulation

import (
	"errors"
	"fmt"
	"math/rand/v2"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/internal/integrity"
	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/simulation/simdisk"
)

var (
	allFileFaults = []simdisk.FileFault{simdisk.FlipBit, simdisk.OverwriteSector, simdisk.TruncateFile, simdisk.RemoveFile}
	// redundantFilePatterns match the files that the store can recreate from others.
	redundantFilePatterns = []string{"/MANIFEST-", "/MANIFEST-", "/MIRROR-", "/OPTIONS-", "/marker.manifest", "/marker.format", integrity.WatermarkName, "/catalog", "/codebooks/", "/LOCK", "/ballast"}
)

func generateStopKind(random *rand.Rand) stopKind {
	return pickOne(random, stopCleanly, stopByKill, stopByPower)
}

func (p *process) damageFile(image *vfs.MemFS, random *rand.Rand, pattern string, fault simdisk.FileFault) {
	description, err := simdisk.DamageRandomFile(image, random, pattern, fault)
	if err != nil {
		p.fleet.reportFailure(p.name, "simulator error: DamageRandomFile: %v", err)
	} else if description != "" {
		p.logEvent("damage %s", description)
		p.fleet.countEvent("damaged file")
	}
}

// damageCorrectably restarts the node with damage that it must repair by itself. It excuses no loss and no error.
func (p *process) damageCorrectably(random *rand.Rand) {
	kind, pattern, fault := generateStopKind(random), pickOne(random, redundantFilePatterns...), pickOne(random, allFileFaults...)
	// After a power loss, a few bits near sector boundaries in the last commit are indistinguishable from a torn write.
	if kind != stopByPower && generatePercent(random, 50) {
		pattern, fault = ".log", simdisk.FlipBit
	}
	p.stopThen(kind, "correctable damage", func() {
		p.hasCorrectableDamage.Store(true)
		p.damageFile(p.getImage(), random, pattern, fault)
	})
}

func (r *replica) getImage() (image *vfs.MemFS) {
	r.fleet.withLock(func() { image = r.image })
	return image
}

// damageDisk damages the log, a table or an attachment of one node of a converged fleet, which has unsent edits.
// The node may fail reads, but must report each loss, keep and upload all else, and repair itself from its servers.
func (f *fleet) damageDisk(random *rand.Rand) {
	p := pickOne(random, f.replicas...).getProcess()
	hasServer := false
	f.withLock(func() { hasServer = len(p.link.Upstreams)+len(p.link.Peers) > 0 })
	if !hasServer || f.configuration.HasRestrictedAccess {
		return
	}
	if generatePercent(random, 60) {
		p.compactDatabase(random) // moves the log into tables
	}
	kind, fault := generateStopKind(random), pickOne(random, allFileFaults...)
	patterns := pickOne(random, []string{".log"}, []string{".log"}, []string{".sst"}, []string{".sst"}, []string{"/MANIFEST-", "/MIRROR-"})
	if f.configuration.HasAttachments && generatePercent(random, 30) {
		patterns = []string{"/blobs/"} // An unsent edit that has lost its attachment could never converge.
	} else {
		p.node.SetOnline(false)
		for range random.IntN(4) {
			p.editDocument(random)
		}
	}
	p.stopThen(kind, "damage", func() {
		image := p.getImage()
		before := p.repairCopy(image, random)
		for _, pattern := range patterns {
			p.damageFile(image, random, pattern, fault)
		}
		p.isDamaged.Store(true)
		p.checkSalvage(before, p.repairCopy(image, random))
	})
}

// checkSalvage releases the disk from keeping the documents that it has lost, and from those only.
func (p *process) checkSalvage(before, after repairOutcome) {
	f, shown := p.fleet, p.getShown()
	for _, d := range f.documents {
		if after.digests[d] == before.digests[d] {
			continue
		}
		shown[d.index] = nil
		f.countEvent("document lost to damage")
		f.withLock(func() { d.IsSalvagedOnServer = d.IsSalvagedOnServer || p.role != node.RoleTablet })
		if !after.hasProblems || !after.mayHaveLostData || !after.mayBeDamaged[d] {
			f.reportFailure(p.name, "%s: silent loss: check found a problem: %v, alarm: %v, MayBeDamaged: %v", d.ID, after.hasProblems, after.mayHaveLostData, after.mayBeDamaged[d])
		}
	}
	f.withLock(func() { p.replaceHistory(shown) })
}

// A repairOutcome is what store.Check and store.Repair make of a disk.
type repairOutcome struct {
	hasProblems, mayHaveLostData bool
	digests                      map[*document]revtree.Digest
	mayBeDamaged                 map[*document]bool
}

func (p *process) repairCopy(image *vfs.MemFS, random *rand.Rand) repairOutcome {
	outcome := repairOutcome{digests: map[*document]revtree.Digest{}, mayBeDamaged: map[*document]bool{}}
	options := p.buildStoreOptions(image.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: random}), random)
	options.Profile = store.ProfileTablet
	if err := outcome.fill(options, p.fleet.documents); err != nil {
		p.fleet.reportFailure(p.name, "unexpected error: repair of a copy of the disk: %v", err)
	}
	return outcome
}

func (o *repairOutcome) fill(options store.Options, documents []*document) (err error) {
	report, checkError := store.Check(options)
	damage, repairError := store.Repair(options)
	if err := errors.Join(checkError, repairError); err != nil {
		return err
	}
	o.hasProblems, o.mayHaveLostData = len(report.Problems) > 0, damage != nil && damage.MayHaveLostData
	s, err := store.Open(options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.Close()) }()
	database, err := s.Database(databaseName)
	if err != nil {
		return err
	}
	for _, d := range documents {
		state, _, _, err := readStoredState(database.WithAccess(store.FullAccess), d.ID)
		if err != nil {
			return fmt.Errorf("read %s: %w", d.ID, err)
		}
		o.digests[d], o.mayBeDamaged[d] = state.digest, database.MayBeDamaged(d.ID) && state.sequence <= database.RecoverySequence()
	}
	return nil
}
