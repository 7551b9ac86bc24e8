// Package profile turns a grant into an OCPP charging profile, and says which limit that has at a time.
package profile

import (
	"time"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// The two profiles that a charger holds. The guard is 0 A for ever, and applies
// whenever the lease is missing or has not begun.
const (
	GuardID = 2_000_000_000
	LeaseID = 2_000_000_001
	// SingleID is for a charger that refuses those two. With one of their ids, a failed write could delete that one.
	SingleID = 2_000_000_002
	// TemporaryGuardID is the highest of the gateway's ids.
	TemporaryGuardID = 2_000_000_003

	GuardLevel          = 0
	LeaseLevel          = 1
	TemporaryGuardLevel = 2
)

// A lease begins this long before its anchor.
const (
	// LeaseBackdating keeps the guard from interrupting a vehicle when the clock is set back a little.
	LeaseBackdating = 120 * time.Second
	// ZoneBackdating covers a clock in the wrong time zone. Until a profile has begun, a
	// charger with a guard stays at 0 A, and one without has no limit.
	ZoneBackdating = 15 * time.Hour
)

// GuardStart precedes every time of a clock that is set.
var GuardStart = time.Date(2020, time.January, 1, 0, 0, 0, 0, time.UTC)

// Profile is an Absolute charging profile for a whole station, without an end.
type Profile struct {
	ID      int
	Level   int
	Start   time.Time
	Periods []Period
}

// Period is a limit from some seconds after the start of its profile.
type Period struct {
	StartSeconds int64
	Amps         int32
}

// NewGuard has two periods, so that a model that stores only one fails its setup.
// It would otherwise be trusted, and reject every lease.
func NewGuard() Profile {
	return Profile{ID: GuardID, Level: GuardLevel, Start: GuardStart, Periods: []Period{{0, 0}, {1, 0}}}
}

// NewTemporaryGuard replaces neither the guard nor the lease, so a failed write of it deletes nothing.
func NewTemporaryGuard() Profile {
	return Profile{ID: TemporaryGuardID, Level: TemporaryGuardLevel, Start: GuardStart, Periods: []Period{{0, 0}}}
}

// Form is a way to write a grant.
type Form struct {
	// IsSingle puts the profile at the guard's level.
	IsSingle bool
	// UsesTransactionDefault overrides the purpose of the grant's encoding.
	UsesTransactionDefault bool
	// IsConstant leaves out all periods but the first.
	IsConstant bool
	// HasTwoPeriods takes a step above the fallback at once, and any lower one with the fallback.
	HasTwoPeriods bool
	// LacksClock is set if the anchor may be ahead of the charger's clock. The end of such a lease frees nothing (O10).
	LacksClock  bool
	Description string
}

// Forms lists the forms in the order in which a setup tries them (O11). Only the first earns trust.
var Forms = []Form{
	{},
	{IsSingle: true, Description: "a single profile at stack level 0"},
	{IsSingle: true, UsesTransactionDefault: true, Description: "a TxDefaultProfile (see ocpp.limit_mode)"},
	{IsSingle: true, IsConstant: true, Description: "a profile of one period"},
	{IsSingle: true, UsesTransactionDefault: true, IsConstant: true, Description: "a TxDefaultProfile of one period"},
}

// NewProfile returns the profile of a grant. Its limits never rise, so a clock
// that steps forward only lowers them.
func (f Form) NewProfile(grant *chargerpb.Grant) Profile {
	anchor := time.Unix(grant.Ocpp.Anchor, 0)
	profile := Profile{ID: LeaseID, Level: LeaseLevel, Start: anchor.Add(-LeaseBackdating), Periods: []Period{{0, grant.LimitAmps}}}
	if f.IsSingle {
		profile.ID = SingleID
		profile.Level = GuardLevel
	}
	// A clock that is behind would take a step late, so with a scheduled cap it is left at the guard's 0 A.
	if f.IsSingle || f.LacksClock && len(grant.Steps) == 0 {
		profile.Start = anchor.Add(-ZoneBackdating)
	}
	if f.IsConstant {
		return profile
	}
	profile.lowerFrom(grant.ExpiresAt, grant.FallbackAmps)
	for _, step := range grant.Steps {
		profile.lowerFrom(step.Clock, step.MaxAmps)
	}
	// A step is above the fallback only from about 30 s before it is due. Until then it may be 0 A, and must not come early.
	for f.HasTwoPeriods && len(profile.Periods) > 2 {
		if second := profile.Periods[1]; second.Amps > grant.FallbackAmps {
			profile.lowerFrom(0, second.Amps)
		} else {
			profile.Periods = []Period{profile.Periods[0], {second.StartSeconds, profile.Periods[len(profile.Periods)-1].Amps}}
		}
	}
	return profile
}

// FindAmps returns the limit at instant, or the guard's before the profile has begun.
func (p Profile) FindAmps(instant time.Time) (amps int32) {
	for _, period := range p.Periods {
		if p.Start.Unix()+period.StartSeconds <= instant.Unix() {
			amps = period.Amps
		}
	}
	return amps
}

// FindPauseStart returns when the limit becomes 0 A, or the zero time if it never does.
func (p Profile) FindPauseStart() time.Time {
	if last := p.Periods[len(p.Periods)-1]; last.Amps == 0 {
		return p.Start.Add(time.Duration(last.StartSeconds) * time.Second)
	}
	return time.Time{}
}

// lowerFrom limits the profile to amps from unixMicros on, rounded down to a second.
func (p *Profile) lowerFrom(unixMicros int64, amps int32) {
	startSeconds := max(time.UnixMicro(unixMicros).Unix()-p.Start.Unix(), 0)
	var periods []Period
	for _, period := range p.Periods {
		if period.StartSeconds < startSeconds {
			periods = append(periods, period)
		} else if period.Amps < amps && period.StartSeconds == startSeconds {
			amps = period.Amps
		}
	}
	periods = appendLower(periods, Period{startSeconds, amps})
	for _, period := range p.Periods {
		if period.StartSeconds > startSeconds {
			periods = appendLower(periods, period)
		}
	}
	p.Periods = periods
}

func appendLower(periods []Period, period Period) []Period {
	if len(periods) > 0 && periods[len(periods)-1].Amps <= period.Amps {
		return periods
	}
	return append(periods, period)
}

// GetRateUnit returns the chargingRateUnit of encoding.
func GetRateUnit(encoding *chargerpb.OcppEncoding) string {
	if encoding.MilliwattsPerAmp != 0 {
		return "W"
	}
	return "A"
}

// ConvertLimit rounds down to whole amperes or watts.
func ConvertLimit(amps int32, encoding *chargerpb.OcppEncoding) int64 {
	limit := int64(amps)
	if encoding.MilliwattsPerAmp != 0 {
		limit = limit * encoding.MilliwattsPerAmp / 1000
	}
	return limit / int64(max(encoding.Divisor, 1))
}

// Convert returns p in the unit and under the purpose of encoding, for the whole station.
func (p Profile) Convert(version codec.Version, encoding *chargerpb.OcppEncoding) codec.ChargingProfile {
	converted := codec.ChargingProfile{
		ID: p.ID, Level: p.Level, Purpose: GetPurpose(version, encoding.UsesTransactionDefault), Start: p.Start, RateUnit: GetRateUnit(encoding),
	}
	for _, period := range p.Periods {
		converted.Periods = append(converted.Periods, codec.ChargingPeriod{StartSeconds: period.StartSeconds, Limit: ConvertLimit(period.Amps, encoding)})
	}
	return converted
}

// ConvertGrant returns the profile of grant as it is written.
func (f Form) ConvertGrant(version codec.Version, grant *chargerpb.Grant) codec.ChargingProfile {
	converted := f.NewProfile(grant).Convert(version, grant.Ocpp.Encoding)
	if f.UsesTransactionDefault {
		converted.Purpose = codec.PurposeTransactionDefault
	}
	return converted
}

// GetPurpose returns that of the gateway's profiles.
func GetPurpose(version codec.Version, usesTransactionDefault bool) string {
	if usesTransactionDefault {
		return codec.PurposeTransactionDefault
	}
	return version.Choose("ChargePointMaxProfile", "ChargingStationMaxProfile")
}
