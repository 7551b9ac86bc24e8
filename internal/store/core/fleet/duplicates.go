package fleet

// Each depot to which a draining charger may be wired counts it on all phases, also within its budget. The charger
// is at one site only, so one of these foreign slots is enough for a total. The fallbacks of the others are added to
// the total's limits. That holds S16 because a budget falls in the same update in which such a fallback does.

// ForeignSlot is for the totals, which decode no layout.
type ForeignSlot struct {
	ID    string
	Index int
}

// GetPinnedAmps returns what the owner of a foreign slot counts until the store changes its record.
func (r *Record) GetPinnedAmps() int32 {
	amps := r.FallbackCeilingAmps
	for _, step := range r.steps.encode() {
		amps = min(amps, step.Amps)
	}
	return amps
}
