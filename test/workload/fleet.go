package workload

import (
	"errors"
	"fmt"
	"math"
	"slices"
)

// Dimensions of the workload that do not scale with the fleet.
const (
	RevsLimit      = 100
	TabletsPerCrew = 10
	// MaximumHubCount bounds the documents that each crew reserves for interactive writes.
	MaximumHubCount = 4
	// PhotoCount photos of PhotoBytes each are taken by every tablet with Tablet.HasPhotos.
	PhotoCount = 10
	PhotoBytes = 3_000_000

	minimumMeanDocumentCount = 300
	maximumDocumentCount     = 1 << 19
	// maximumAgedDocumentDays keeps a crew of twice the mean size within its range of document indices.
	maximumAgedDocumentDays = 5_000_000
)

// Fleet holds the parameters from which everything else is derived.
type Fleet struct {
	Seed       uint64 `json:"seed"`
	HubCount   int    `json:"hubs"`
	DepotCount int    `json:"depots"`
	CrewCount  int    `json:"crews"`
	// HasGateways says that the HubCount servers are pairs of gateways, of which there may be any number.
	HasGateways bool `json:"gateways,omitzero"`
	// MeanDocumentCount is the mean size of a crew. Sizes range from a third of it to twice it.
	MeanDocumentCount int `json:"mean_documents"`
	// HasEqualCrews gives every crew the mean size.
	HasEqualCrews bool      `json:"equal_crews,omitzero"`
	BodySize      BodySize  `json:"body_size,omitzero"`
	Edits         EditStyle `json:"edits,omitzero"`
	// Corpus, if not nil, replaces the generated bodies and the server's edits. Crews have equal shares of it.
	Corpus Corpus `json:"-"`
	// AgeDays is for how long the fleet has collected writer ids, resolved conflicts and former documents.
	AgeDays int `json:"age_days,omitzero"`
	// LargeDocumentCount, if not zero, is the size of the last crew, whose tablets are all new.
	LargeDocumentCount int     `json:"large_documents,omitzero"`
	NewFraction        float64 `json:"new_fraction"`
	RoamingFraction    float64 `json:"roaming_fraction"`
	PhotoFraction      float64 `json:"photo_fraction,omitzero"`
	// BusyFraction of the tablets edit 500 documents offline, or as many as their crew has.
	BusyFraction float64 `json:"busy_fraction,omitzero"`
	// HasOversizedEdits adds to the server's edits of each crew a body of 7 MB, 2,000 branches of one
	// document and a photo, and to the offline edits of its first tablet another such body.
	HasOversizedEdits bool `json:"oversized_edits,omitzero"`
	// HasStaggeredCheckpoints makes the tablets of a crew go offline one after another during the server's edits.
	HasStaggeredCheckpoints bool `json:"staggered_checkpoints,omitzero"`
	// Unchanged removes every edit that would be made while the tablets are offline.
	Unchanged bool `json:"unchanged,omitzero"`
}

// Validate reports the first parameter that is out of range.
func (f Fleet) Validate() error {
	switch {
	case f.HubCount < 1 || f.HubCount > MaximumHubCount && !f.HasGateways:
		return fmt.Errorf("hub count is %d, expected 1 to %d", f.HubCount, MaximumHubCount)
	case f.CrewCount < 1:
		return fmt.Errorf("crew count is %d, expected at least 1 (%d tablets)", f.CrewCount, TabletsPerCrew)
	case f.DepotCount < 0 || f.DepotCount > f.CrewCount:
		return fmt.Errorf("depot count is %d, expected 0 to the crew count, %d", f.DepotCount, f.CrewCount)
	case f.MeanDocumentCount < minimumMeanDocumentCount || f.MeanDocumentCount > maximumDocumentCount/2:
		return fmt.Errorf("mean document count is %d, expected %d to %d", f.MeanDocumentCount, minimumMeanDocumentCount, maximumDocumentCount/2)
	case f.LargeDocumentCount != 0 && (f.LargeDocumentCount < minimumMeanDocumentCount || f.LargeDocumentCount > maximumDocumentCount):
		return fmt.Errorf("large document count is %d, expected 0, or %d to %d", f.LargeDocumentCount, minimumMeanDocumentCount, maximumDocumentCount)
	case !slices.Contains([]BodySize{"", SmallBodies, MediumBodies, LargeBodies}, f.BodySize):
		return fmt.Errorf("body size is %q, expected %s, %s or %s", f.BodySize, SmallBodies, MediumBodies, LargeBodies)
	case !slices.Contains([]EditStyle{"", MemberEdits, SingleMemberEdits, Rewrites}, f.Edits):
		return fmt.Errorf("edit style is %q, expected %s, %s or %s", f.Edits, MemberEdits, SingleMemberEdits, Rewrites)
	case f.AgeDays < 0 || f.AgeDays > 0 && (f.Edits == Rewrites || max(f.MeanDocumentCount, f.LargeDocumentCount)*f.AgeDays > maximumAgedDocumentDays):
		return fmt.Errorf("age is %d days, expected 0, or member edits and at most %d days times documents in a crew", f.AgeDays, maximumAgedDocumentDays)
	case f.HasStaggeredCheckpoints && f.HasOversizedEdits:
		return errors.New("staggered checkpoints cannot be combined with oversized edits")
	case f.Corpus != nil && (f.AgeDays > 0 || f.HasOversizedEdits || f.LargeDocumentCount > 0):
		return errors.New("a corpus cannot be aged, and has no oversized edits or large crew")
	case f.Corpus != nil && f.CountDocuments(0) < minimumMeanDocumentCount:
		return fmt.Errorf("the corpus has %d files, expected at least %d for each of %d crews", len(f.Corpus), minimumMeanDocumentCount, f.CrewCount)
	}
	return nil
}

// Tablet describes one tablet's part in the workload.
type Tablet struct {
	Index, Crew int
	// IsNew tablets are empty when they first connect, and have no offline edits.
	IsNew bool
	// IsRoaming tablets last synced with another server, and never with the one that they reconnect to.
	IsRoaming         bool
	HasPhotos, IsBusy bool
	// OfflinePeriod is the first period whose server edits the tablet misses, below Fleet.CountPeriods.
	OfflinePeriod int
	// Arrival is the reconnect time as a fraction of the storm's duration, uniform in [0, 1).
	Arrival float64
}

// GetTablet returns the tablet with the given index, below CrewCount*TabletsPerCrew.
func (f Fleet) GetTablet(index int) Tablet {
	random := newStream(f.Seed, streamTablet, uint64(index))
	tablet := Tablet{Index: index, Crew: index / TabletsPerCrew, Arrival: random.generateFloat()}
	tablet.OfflinePeriod = index % f.CountPeriods()
	quantile := f.computeQuantile(index, math.Phi)
	tablet.IsNew = quantile < f.NewFraction || f.IsLargeCrew(tablet.Crew)
	tablet.IsRoaming = !tablet.IsNew && 1-quantile <= f.RoamingFraction
	tablet.HasPhotos = !tablet.IsNew && !f.Unchanged && f.computeQuantile(index, math.Sqrt2) < f.PhotoFraction
	tablet.IsBusy = f.computeQuantile(index, math.E) < f.BusyFraction
	return tablet
}

// computeQuantile returns element index of a low-discrepancy sequence in [0, 1), so that even a
// small fleet has the configured proportions.
func (f Fleet) computeQuantile(index int, irrationalStep float64) float64 {
	random := newStream(f.Seed, streamCrew)
	// The conversion prevents a fused multiply-add, whose rounding differs between architectures.
	return math.Mod(random.generateFloat()+float64(float64(index)*irrationalStep), 1)
}

// ListCrews returns the indices of the crews for which isSelected is true, or of all if it is nil.
func (f Fleet) ListCrews(isSelected func(crew int) bool) (crews []int) {
	for crew := range f.CrewCount {
		if isSelected == nil || isSelected(crew) {
			crews = append(crews, crew)
		}
	}
	return crews
}

// IsLargeCrew reports whether the crew has LargeDocumentCount documents.
func (f Fleet) IsLargeCrew(crew int) bool { return f.LargeDocumentCount > 0 && crew == f.CrewCount-1 }

// CountDocuments returns the number of documents in the crew's channel before any edit.
func (f Fleet) CountDocuments(crew int) int {
	if f.IsLargeCrew(crew) {
		return f.LargeDocumentCount
	}
	if f.Corpus != nil {
		return min(f.MeanDocumentCount, len(f.Corpus)/f.CrewCount)
	}
	if f.HasEqualCrews {
		return f.MeanDocumentCount
	}
	quantile := f.computeQuantile(crew, math.Phi)
	return f.MeanDocumentCount/3 + int(float64(f.MeanDocumentCount*5/3)*quantile*math.Sqrt(quantile))
}

// GetDepot returns the index of the crew's depot. A fleet without depot servers still has depot channels.
func (f Fleet) GetDepot(crew int) int {
	if f.DepotCount == 0 {
		const crewsPerDepot = 13
		return crew / crewsPerDepot
	}
	return crew * f.DepotCount / f.CrewCount
}

// GetDepotHub returns the index of the hub of the depot's region.
func (f Fleet) GetDepotHub(depot int) int { return depot * f.HubCount / f.DepotCount }

// GetCrewHub returns the index of the hub of the crew's region.
func (f Fleet) GetCrewHub(crew int) int {
	if f.DepotCount < f.HubCount {
		return crew % f.HubCount
	}
	return f.GetDepotHub(f.GetDepot(crew))
}

// FormatCrewChannel returns the name of the crew's channel.
func FormatCrewChannel(crew int) string { return fmt.Sprintf("crew-%04d", crew) }

// FormatDepotChannel returns the name of the depot's channel.
func FormatDepotChannel(depot int) string { return fmt.Sprintf("depot-%03d", depot) }
