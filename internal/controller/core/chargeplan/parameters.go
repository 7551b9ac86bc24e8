package chargeplan

// Parameters has the planner's constants and variants while they are being tuned.
type Parameters struct {
	UnusedMilliamps, UnusedDivisor                                        int64
	Deviation, HighDeviations, MinHighDeviations, PriorCount              int64
	Consistent, ObservedDeviation, MinMeanRatio, InfersTaper, TailPercent int64
	DurationPercent, HysteresisMinutes, HysteresisPercent                 int64
	Sheds, ShedTrigger, ShedMargin, ShedMinutes, ShedBonus, ShedBatch     int64
	TriggerMinutes, ShedHopeless, ShedMin, BaseLoadPercent, ShedKeep      int64
	Repair, RepairTiers, RepairMinutes, RepairSupply, RepairScale         int64
	RepairThreshold, RepairMinTier                                        int64
	DeferMinutes, DeferSupply, DeferScale, PriceBand, UrgentMinutes       int64
	DeferSlot, DeferHysteresis, PeakSupply, PeakMinutes, PeakScale        int64
	AlertPermille, FullRateBudget, SinglePhaseMinutes, DeferReserve, X, Y int64
}

// P is in use.
var P = Parameters{
	UnusedMilliamps: 1100, UnusedDivisor: 1000, InfersTaper: 1, Consistent: 4, ObservedDeviation: 15, Deviation: 80, HighDeviations: 250, MinHighDeviations: 50, PriorCount: 10, MinMeanRatio: 900, TailPercent: 100,
	DurationPercent: 70, HysteresisMinutes: 60, HysteresisPercent: 25,
	Sheds: 3, ShedTrigger: 30, ShedMargin: 30, ShedMinutes: 20, TriggerMinutes: 20, ShedBonus: 15, ShedBatch: 50, ShedHopeless: 100, ShedMin: 10, BaseLoadPercent: 100,
	RepairTiers: 3, RepairMinutes: 45, RepairScale: 100, RepairSupply: 30,
	DeferMinutes: 45, DeferSupply: 50, DeferScale: 100, PriceBand: 25, UrgentMinutes: 45, PeakSupply: 50, PeakMinutes: 45, PeakScale: 100,
	AlertPermille: 100,
}
