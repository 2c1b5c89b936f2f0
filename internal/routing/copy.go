package routing

// MayPrecedeCopy reports whether an administrator has copied the document from a stock peer at generation or a later one.
// The channels of such a revision are unknown, so any crew may have held it.
func (s State) MayPrecedeCopy(generation uint64) bool {
	return s.IsAssigned() && s.Assignments[0].isUnrestricted() && generation <= s.Assignments[0].Revision.Generation
}
