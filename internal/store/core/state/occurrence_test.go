package state_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/rules"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/state"
)

// newCapWrite puts the utility rule "cap", of which fields has the rest in YAML.
func newCapWrite(t *testing.T, fields string) *wire.Write {
	file, err := rules.Parse([]byte("rules: [{id: cap, tier: utility, " + fields + "}]"))
	require.NoError(t, err)
	return newRuleWrite("utility", "cap", wire.EncodeRule("cap", &file.Rules[0].Rule))
}

// checkOccurrence returns the field for which the leader would refuse write, or "".
func (h *harness) checkOccurrence(write *wire.Write) (field string) {
	prepared, refusal := state.PrepareWrite(write.CloneVT())
	require.Nil(h.t, refusal)
	return state.CheckRulesOnLeader(prepared.Write, h.now, func(check state.OperationCheck) *wire.Refusal { return check(h.state) }).GetField()
}

func TestScheduleMustOccurInADepotOfItsScope(t *testing.T) {
	h := newFleetHarness(t)
	berlin := newDepot("north", "n1", "n2")
	berlin.TimeZone = "Europe/Berlin"
	h.putDepots(berlin)
	// The harness starts on Thursday, 2027-01-07 at 12:00 UTC.
	const tenInBerlin = "daily: {start: 22:00, end: 23:00}, end_time: 2027-01-07T21:30:00Z"
	const skippedHour = "daily: {start: 02:10, end: 02:50, weekdays: [sun]}, start_time: 2027-03-22T00:00:00Z, end_time: 2027-04-03T00:00:00Z"
	for fields, expectedField := range map[string]string{
		"scope: {fleet: true}, end_time: 2027-01-07T12:00:00Z":                                                     "end_time",
		"scope: {fleet: true}, end_time: 2027-01-07T12:00:01Z":                                                     "",
		"scope: {fleet: true}, start_time: 2026-01-01T00:00:00Z":                                                   "",
		"scope: {fleet: true}, daily: {start: 06:00, end: 22:00, weekdays: [sat]}, end_time: 2027-01-09T00:00:00Z": "daily",
		"scope: {fleet: true}, daily: {start: 06:00, end: 07:00}, end_time: 2027-01-07T23:00:00Z":                  "daily",
		"scope: {fleet: true}, daily: {start: 20:00, end: 14:00, weekdays: [wed]}, end_time: 2027-01-08T00:00:00Z": "",
		"scope: {fleet: true}, " + tenInBerlin:                                                                     "",
		"scope: {depot: north}, " + tenInBerlin:                                                                    "",
		"scope: {charger: n1}, " + tenInBerlin:                                                                     "",
		"scope: {charger: s1}, " + tenInBerlin:                                                                     "daily",
		"scope: {labels: {site: south}}, " + tenInBerlin:                                                           "daily",
		"scope: {depot: unknown}, " + tenInBerlin:                                                                  "",
		"scope: {depot: north}, " + skippedHour:                                                                    "daily",
		"scope: {depot: south}, " + skippedHour:                                                                    "",
	} {
		assert.Equal(t, expectedField, h.checkOccurrence(newCapWrite(t, "max_amps: 10, "+fields)), fields)
	}
}

func TestPastEndTimeMayOnlyEndARuleOrKeepAnEndedOne(t *testing.T) {
	h := newFleetHarness(t)
	const cap10, cap8 = "scope: {depot: north}, max_amps: 10, ", "scope: {depot: north}, max_amps: 8, "
	h.requireSaved(newCapWrite(t, cap10+"end_time: 2027-01-07T13:00:00Z"))
	assert.Empty(t, h.checkOccurrence(newCapWrite(t, cap10+"end_time: 2027-01-07T11:59:59Z, reason: over")))
	assert.Equal(t, "end_time", h.checkOccurrence(newCapWrite(t, cap8+"end_time: 2027-01-07T11:59:59Z")))

	h.now = h.now.Add(2 * time.Hour)
	assert.Empty(t, h.checkOccurrence(newCapWrite(t, cap10+"end_time: 2027-01-07T13:00:00Z")))
	assert.Equal(t, "end_time", h.checkOccurrence(newCapWrite(t, cap8+"end_time: 2027-01-07T13:00:00Z")))
	assert.Equal(t, "end_time", h.checkOccurrence(newCapWrite(t, cap10+"end_time: 2027-01-07T13:30:00Z")))
}
