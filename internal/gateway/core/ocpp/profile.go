package ocpp

import (
	"fmt"
	"strings"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// The two profiles that a charger holds. The guard is 0 A for ever, and applies
// whenever the lease is missing or has not begun.
const (
	GuardProfileID = 2_000_000_000
	LeaseProfileID = 2_000_000_001
	// singleProfileID is for a charger that refuses those two. With one of their ids, a failed write could delete that one.
	singleProfileID = 2_000_000_002

	guardLevel = 0
	leaseLevel = 1
)

const (
	// leaseBackdating keeps the guard from interrupting a vehicle when the clock is set back a little.
	leaseBackdating = 120 * time.Second
	// zoneBackdating covers a clock in the wrong time zone. Until a profile has begun, a
	// charger with a guard stays at 0 A, and one without has no limit.
	zoneBackdating = 15 * time.Hour
)

var guardStart = time.Date(2020, time.January, 1, 0, 0, 0, 0, time.UTC)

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

// newGuardProfile has two periods, so that a model that stores only one fails its setup.
// It would otherwise be trusted, and reject every lease.
func newGuardProfile() Profile {
	return Profile{ID: GuardProfileID, Level: guardLevel, Start: guardStart, Periods: []Period{{0, 0}, {1, 0}}}
}

// profileForm is a way to write a grant.
type profileForm struct {
	// isSingle puts the profile at the guard's level.
	isSingle bool
	// usesTransactionDefault overrides the purpose of the grant's encoding.
	usesTransactionDefault bool
	// isConstant leaves out all periods but the first.
	isConstant bool
	// lacksClock is set if the anchor may be ahead of the charger's clock. The end of such a lease frees nothing (O10).
	lacksClock  bool
	description string
}

// profileForms lists the forms in the order in which a setup tries them (O11). Only the first earns trust.
var profileForms = []profileForm{
	{},
	{isSingle: true, description: "a single profile at stack level 0"},
	{isSingle: true, usesTransactionDefault: true, description: "a TxDefaultProfile (see ocpp.limit_mode)"},
	{isSingle: true, isConstant: true, description: "a profile of one period"},
	{isSingle: true, usesTransactionDefault: true, isConstant: true, description: "a TxDefaultProfile of one period"},
}

// newProfile returns the profile of a grant. Its limits never rise, so a clock
// that steps forward only lowers them.
func (f profileForm) newProfile(grant *chargerpb.Grant) Profile {
	anchor := time.Unix(grant.Ocpp.Anchor, 0)
	profile := Profile{ID: LeaseProfileID, Level: leaseLevel, Start: anchor.Add(-leaseBackdating), Periods: []Period{{0, grant.LimitAmps}}}
	if f.isSingle {
		profile.ID = singleProfileID
		profile.Level = guardLevel
	}
	// A clock that is behind would take a step late, so with a scheduled cap it is left at the guard's 0 A.
	if f.isSingle || f.lacksClock && len(grant.Steps) == 0 {
		profile.Start = anchor.Add(-zoneBackdating)
	}
	if f.isConstant {
		return profile
	}
	profile.lowerFrom(grant.ExpiresAt, grant.FallbackAmps)
	for _, step := range grant.Steps {
		profile.lowerFrom(step.Clock, step.MaxAmps)
	}
	return profile
}

func (f profileForm) encodeGrant(version Version, grant *chargerpb.Grant) jsontext.Value {
	encoding := grant.Ocpp.Encoding
	if f.usesTransactionDefault {
		encoding = encoding.CloneVT()
		encoding.UsesTransactionDefault = true
	}
	return f.newProfile(grant).Encode(version, encoding)
}

// findAmps returns the limit at instant, or the guard's before the profile has begun.
func (p Profile) findAmps(instant time.Time) (amps int32) {
	for _, period := range p.Periods {
		if p.Start.Unix()+period.StartSeconds <= instant.Unix() {
			amps = period.Amps
		}
	}
	return amps
}

// findPauseStart returns when the limit becomes 0 A, or the zero time if it never does.
func (p Profile) findPauseStart() time.Time {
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

// Encode returns the payload of SetChargingProfile. It has no duration, validFrom or
// validTo, because a profile that has ended limits nothing.
func (p Profile) Encode(version Version, encoding *chargerpb.OcppEncoding) jsontext.Value {
	return p.encodeFor(version, encoding, profileTarget{purpose: getPurpose(version, encoding.UsesTransactionDefault)})
}

// profileTarget is what a profile limits. transactionID is JSON, or empty.
type profileTarget struct {
	purpose       string
	outletID      int
	transactionID string
}

func (p Profile) encodeFor(version Version, encoding *chargerpb.OcppEncoding, target profileTarget) jsontext.Value {
	periods := make([]string, len(p.Periods))
	for index, period := range p.Periods {
		periods[index] = fmt.Sprintf(`{"startPeriod":%d,"limit":%d}`, period.StartSeconds, convertLimit(period.Amps, encoding))
	}
	schedule := fmt.Sprintf(`"startSchedule":%q,"chargingRateUnit":%q,"chargingSchedulePeriod":[%s]`,
		p.Start.UTC().Format(time.RFC3339), getRateUnit(encoding), strings.Join(periods, ","))
	settings := fmt.Sprintf(`"stackLevel":%d,"chargingProfilePurpose":%q,"chargingProfileKind":"Absolute"`, p.Level, target.purpose)
	if target.transactionID != "" {
		settings += `,"transactionId":` + target.transactionID
	}
	if version == Version16 {
		return formatPayload(`{"connectorId":%d,"csChargingProfiles":{"chargingProfileId":%d,%s,"chargingSchedule":{%s}}}`, target.outletID, p.ID, settings, schedule)
	}
	return formatPayload(`{"evseId":%d,"chargingProfile":{"id":%d,%s,"chargingSchedule":[{"id":%[2]d,%[4]s}]}}`, target.outletID, p.ID, settings, schedule)
}

func getRateUnit(encoding *chargerpb.OcppEncoding) string {
	if encoding.MilliwattsPerAmp != 0 {
		return "W"
	}
	return "A"
}

// convertLimit rounds down to whole amperes or watts.
func convertLimit(amps int32, encoding *chargerpb.OcppEncoding) int64 {
	limit := int64(amps)
	if encoding.MilliwattsPerAmp != 0 {
		limit = limit * encoding.MilliwattsPerAmp / 1000
	}
	return limit / int64(max(encoding.Divisor, 1))
}

const (
	purposeTransaction        = "TxProfile"
	purposeTransactionDefault = "TxDefaultProfile"
)

func getPurpose(version Version, usesTransactionDefault bool) string {
	if usesTransactionDefault {
		return purposeTransactionDefault
	}
	return version.choose("ChargePointMaxProfile", "ChargingStationMaxProfile")
}

// clearCriteria selects profiles by purpose and by each further field that is set. In OCPP 2.0.1 an id excludes
// the other fields. In 1.6 it needs them, because some firmware clears all that they match if the id is unknown.
type clearCriteria struct {
	id        int32
	purpose   string
	level     *int32
	connector *int32
}

func (c clearCriteria) encode(version Version) jsontext.Value {
	if c.id != 0 && version == Version201 {
		return formatPayload(`{"chargingProfileId":%d}`, c.id)
	}
	fields := fmt.Sprintf(`"chargingProfilePurpose":%q`, c.purpose)
	if c.id != 0 {
		fields += fmt.Sprintf(`,"id":%d`, c.id)
	}
	if c.level != nil {
		fields += fmt.Sprintf(`,"stackLevel":%d`, *c.level)
	}
	if c.connector != nil {
		fields += fmt.Sprintf(`,%q:%d`, version.choose("connectorId", "evseId"), *c.connector)
	}
	return formatPayload(version.choose(`{%s}`, `{"chargingProfileCriteria":{%s}}`), fields)
}
