package energy

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/kv"
)

var evening = time.Date(2027, time.January, 7, 21, 0, 0, 0, time.UTC)

func getMicros(minute int) int64 {
	return evening.Add(time.Duration(minute) * time.Minute).UnixMicro()
}

// fixture is a store and the owner of the depot "north".
type fixture struct {
	*testing.T
	store     kv.Memory
	retention Retention
	template  *wire.EnergyReport
}

func newFixture(t *testing.T) *fixture {
	return &fixture{T: t, retention: DefaultRetention, template: &wire.EnergyReport{DepotId: "north", Epoch: 10, Context: &wire.DepotContext{TimeZone: "Europe/Berlin"}}}
}

func newReading(sessionID uint64, startMinute, minute int, energyWh int64) *wire.SessionReading {
	return &wire.SessionReading{SessionId: sessionID, Start: getMicros(startMinute), UnixMicros: getMicros(minute), EnergyWh: energyWh}
}

func newUnidentifiedReading(minute int, energyWh int64) *wire.SessionReading {
	return &wire.SessionReading{UnixMicros: getMicros(minute), EnergyWh: energyWh}
}

func markEnded(reading *wire.SessionReading) *wire.SessionReading {
	reading.HasEnded = true
	return reading
}

func addRegister(reading *wire.SessionReading, startRegisterWh int64) *wire.SessionReading {
	reading.StartRegisterWh = &startRegisterWh
	return reading
}

// sendIdleReading sends the register after lastSession, with that session's reading.
func (f *fixture) sendIdleReading(minute int, lastSession *wire.SessionReading, registerWh int64) {
	report := f.buildReport(minute, markEnded(lastSession))
	report.Connectors[0].IdleReadings = []*wire.IdleReading{{LastSessionId: lastSession.SessionId, UnixMicros: getMicros(minute), RegisterWh: registerWh}}
	f.applyReport(report)
}

func (f *fixture) buildReport(minute int, readings ...*wire.SessionReading) *wire.EnergyReport {
	f.template.Number++
	report := f.template.CloneVT()
	report.UnixMicros, report.Connectors = getMicros(minute), []*wire.ConnectorReadings{{ChargerId: "c1", ConnectorId: 1, MaxWatts: 22_000, Readings: readings}}
	return report
}

func (f *fixture) applyReport(report *wire.EnergyReport) {
	f.Helper()
	require.NoError(f, Validate(report))
	require.NoError(f, Apply(&f.store, wire.Version, f.retention, report))
}

func (f *fixture) sendReadings(minute int, readings ...*wire.SessionReading) {
	f.Helper()
	f.applyReport(f.buildReport(minute, readings...))
}

func (f *fixture) readPage(query *wire.EnergyQuery) *wire.EnergyPage {
	f.Helper()
	if query.Until == 0 {
		query.Until = maxUnixMicros
	}
	require.NoError(f, ValidateQuery(query))
	page, err := ReadPage(&f.store, query)
	require.NoError(f, err)
	return page
}

func (f *fixture) listSessions() []*wire.ChargingSession {
	return f.readPage(&wire.EnergyQuery{Kind: wire.EnergyQuery_KIND_SESSIONS, Limit: MaxPageCount}).Sessions
}

func (f *fixture) listSessionWh() (energies []int64) {
	for _, session := range f.listSessions() {
		energies = append(energies, session.Amount.GetEnergyWh())
	}
	return energies
}

// readIntervalWh returns the intervals that have energy, by their minute, and their sum.
func (f *fixture) readIntervalWh(depotID string) (byMinute map[int]int64, sumWh int64) {
	byMinute = map[int]int64{}
	for _, interval := range f.readPage(&wire.EnergyQuery{Kind: wire.EnergyQuery_KIND_INTERVALS, DepotId: depotID}).Intervals {
		if energyWh := interval.Amount.GetEnergyWh(); energyWh > 0 {
			byMinute[int(time.UnixMicro(interval.Start).Sub(evening).Minutes())] = energyWh
			sumWh += energyWh
		}
	}
	return byMinute, sumWh
}

func (f *fixture) sumIntervalWh() int64 {
	_, sumWh := f.readIntervalWh("north")
	return sumWh
}

func TestRiseIsDividedOverIntervalsAndPrices(t *testing.T) {
	f := newFixture(t)
	f.template.Currency = "EUR"
	f.template.Prices = []*wire.EnergyPrice{{Start: getMicros(10), End: getMicros(18), PricePerKwh: 0.3}, {Start: getMicros(18), End: getMicros(60), PricePerKwh: -0.1}}
	f.sendReadings(20, markEnded(newReading(7, 5, 20, 1500)))

	byMinute, _ := f.readIntervalWh("north")
	assert.Equal(t, map[int]int64{0: 1000, 15: 500}, byMinute)
	session := f.listSessions()[0]
	assert.InDelta(t, 0.8*0.3-0.2*0.1, session.Amount.Cost, 1e-9)
	assert.Equal(t, []int64{1500, 1000, 0}, []int64{session.Amount.EnergyWh, session.Amount.PricedWh, session.Amount.EstimatedWh})
	assert.Equal(t, []any{"north", "c1", "Europe/Berlin", getMicros(5), getMicros(20), true},
		[]any{session.DepotId, session.ChargerId, session.TimeZone, session.Start, session.LastUnixMicros, session.HasEnded})
}

func TestLaterTariffChangesNoCost(t *testing.T) {
	f := newFixture(t)
	f.template.Currency, f.template.Prices = "EUR", []*wire.EnergyPrice{{Start: getMicros(0), End: getMicros(60), PricePerKwh: 0.3}}
	f.sendReadings(5, newReading(7, 0, 5, 1000))
	f.template.Prices[0].PricePerKwh = 0.5
	f.sendReadings(10, newReading(7, 0, 10, 2000))
	f.template.Currency = "CHF"
	f.sendReadings(14, newReading(7, 0, 14, 2500))

	amount := f.listSessions()[0].Amount
	assert.InDelta(t, 0.8, amount.Cost, 1e-9)
	assert.Equal(t, []any{"EUR", int64(2000), int64(2500)}, []any{amount.Currency, amount.PricedWh, amount.EnergyWh})
}

func TestDistantReadingsAreMarkedAsEstimated(t *testing.T) {
	f := newFixture(t)
	f.sendReadings(45, newReading(7, 0, 15, 100), newReading(7, 0, 45, 1101))
	byMinute, _ := f.readIntervalWh("north")
	assert.Equal(t, map[int]int64{0: 100, 15: 500, 30: 501}, byMinute)
	assert.EqualValues(t, 1001, f.listSessions()[0].Amount.EstimatedWh)
}

func TestRepeatedAndOvertakenReportsCountOnce(t *testing.T) {
	f := newFixture(t)
	first := f.buildReport(5, newReading(1, 0, 5, 1000))
	f.applyReport(first)
	f.applyReport(first)
	delayed := f.buildReport(9, markEnded(newReading(1, 0, 6, 1200)), markEnded(newReading(2, 7, 8, 300)))
	f.template.Epoch++
	f.sendReadings(12, newReading(3, 10, 12, 50))
	assert.True(t, f.listSessions()[0].LacksFinalReading)

	for range 2 {
		f.applyReport(delayed)
		f.applyReport(first)
	}
	assert.Equal(t, []int64{1200, 300, 50}, f.listSessionWh())
	assert.EqualValues(t, 1550, f.sumIntervalWh())
	for index, session := range f.listSessions() {
		assert.Equal(t, []bool{index < 2, false}, []bool{session.HasEnded, session.LacksFinalReading}, index)
	}
}

func TestForgottenSessionIsNotCountedAgain(t *testing.T) {
	f := newFixture(t)
	first := f.buildReport(1, markEnded(newReading(1, 0, 1, 100)))
	f.applyReport(first)
	f.template.Epoch++
	for index := 1; index <= wire.MaxRepeatedSessionCount; index++ {
		f.sendReadings(2*index+1, markEnded(newReading(uint64(index+1), 2*index, 2*index+1, 100)))
	}
	f.applyReport(first)
	assert.EqualValues(t, 100*(wire.MaxRepeatedSessionCount+1), f.sumIntervalWh())
}

func TestMovedChargerAddsOnlyItsRiseToTheNewDepot(t *testing.T) {
	f := newFixture(t)
	f.sendReadings(5, newReading(1, 0, 5, 1000))
	f.template.DepotId, f.template.Epoch = "south", 11
	f.sendReadings(6, newReading(1, 0, 6, 1100))
	_, southWh := f.readIntervalWh("south")
	assert.Equal(t, []int64{1000, 100}, []int64{f.sumIntervalWh(), southWh})
	assert.Equal(t, []int64{1100}, f.listSessionWh())
}

func TestRegisterAccountsForUnreportedSessions(t *testing.T) {
	for name, c := range map[string]struct{ startRegisterWh, expectedWh int64 }{
		"same meter": {54_000, 4100}, "lower meter": {200, 1100}, "higher meter": {900_000, 1100},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.sendReadings(5, addRegister(newReading(1, 0, 5, 1000), 50_000))
			delayed := f.buildReport(40, markEnded(newReading(1, 0, 10, 2000)), markEnded(newReading(2, 20, 30, 2000)))
			f.template.Epoch++
			f.sendReadings(61, addRegister(newReading(3, 60, 61, 100), c.startRegisterWh))
			assert.Equal(t, c.expectedWh, f.sumIntervalWh())

			f.applyReport(delayed)
			assert.EqualValues(t, 4100, f.sumIntervalWh())
			assert.Equal(t, []int64{2000, 2000, 100}, f.listSessionWh())
		})
	}
}

func TestIdleRegisterCountsEachLaterSessionOnce(t *testing.T) {
	// A session of 700 Wh precedes the register. Each later one has 1,000 Wh, and the first of them is not reported in time.
	for _, laterCount := range []int{1, 3, 2 * wire.MaxRepeatedSessionCount} {
		f := newFixture(t)
		f.sendIdleReading(20, newReading(100, 10, 20, 700), 50_000)
		newLaterReading := func(number int) *wire.SessionReading {
			return markEnded(newReading(uint64(number), 30*number, 30*number+20, 1000))
		}
		for number := 2; number <= laterCount; number++ {
			f.sendReadings(1000, newLaterReading(number))
		}
		f.sendReadings(1000, addRegister(newReading(200, 1000, 1000, 0), int64(50_000+1000*laterCount)))
		expectedWh := 700 + 1000*laterCount
		if laterCount > wire.MaxRepeatedSessionCount {
			expectedWh -= 1000 // The register would count the forgotten sessions again.
		}
		assert.EqualValues(t, expectedWh, f.sumIntervalWh(), laterCount)
		f.sendReadings(1000, newLaterReading(1))
		assert.EqualValues(t, expectedWh, f.sumIntervalWh(), laterCount)
	}
}

func TestIdleRegisterAccountsForTheEndOfAnEarlierSession(t *testing.T) {
	f := newFixture(t)
	f.sendReadings(10, addRegister(newReading(1, 0, 10, 260), 50_000))
	f.sendIdleReading(60, newReading(2, 30, 40, 1000), 51_800)
	assert.EqualValues(t, 1800, f.sumIntervalWh())

	// A former owner reports that end, and the next one gets an outdated Status.
	f.sendIdleReading(70, newReading(1, 0, 20, 800), 50_800)
	f.sendReadings(90, addRegister(newReading(3, 80, 90, 500), 51_800))
	assert.EqualValues(t, 2300, f.sumIntervalWh())
}

func TestReadingThatIsDatedAfterTheNextStartHidesNoEnergy(t *testing.T) {
	f := newFixture(t)
	f.sendReadings(11, addRegister(newReading(1, 0, 11, 360), 50_000))
	f.sendReadings(12, addRegister(newReading(2, 10, 12, 0), 50_800))
	assert.EqualValues(t, 800, f.sumIntervalWh())
}

func TestFallOfEnergySeparatesUnidentifiedSessions(t *testing.T) {
	f := newFixture(t)
	f.sendReadings(9, markEnded(newUnidentifiedReading(0, 0)), newUnidentifiedReading(1, 0), newUnidentifiedReading(8, 900))
	delayed := f.buildReport(9, newUnidentifiedReading(9, 950))
	f.template.Epoch++
	// The first vehicle is full, takes more, and leaves. The firmware resets the energy of the second as it leaves.
	f.sendReadings(14, markEnded(newUnidentifiedReading(10, 1000)), newUnidentifiedReading(11, 1050), markEnded(newUnidentifiedReading(12, 1100)))
	f.applyReport(delayed)
	f.sendReadings(30, newUnidentifiedReading(20, 0), newUnidentifiedReading(25, 400), markEnded(newUnidentifiedReading(26, 0)), newUnidentifiedReading(30, 500))

	assert.Equal(t, []int64{1100, 400, 500}, f.listSessionWh())
	assert.EqualValues(t, 2000, f.sumIntervalWh())
	sessions := f.listSessions()
	assert.Equal(t, []int64{getMicros(1), getMicros(12), getMicros(20)}, []int64{sessions[0].Start, sessions[0].LastUnixMicros, sessions[1].Start})
	assert.Equal(t, []bool{false, true, false}, []bool{sessions[0].LacksFinalReading, sessions[1].LacksFinalReading, sessions[2].HasEnded})
}

func TestLargeRiseAfterAnEndIsAnotherUnidentifiedSession(t *testing.T) {
	f := newFixture(t)
	f.sendReadings(10, markEnded(newUnidentifiedReading(10, 2500)))
	f.sendReadings(60, newUnidentifiedReading(60, 4000))
	assert.Equal(t, []int64{2500, 4000}, f.listSessionWh())
}

func TestSessionWithoutStartMakesNoFalsePeak(t *testing.T) {
	f := newFixture(t)
	f.sendReadings(120, newUnidentifiedReading(120, 44_000))
	assert.EqualValues(t, 44_000, f.sumIntervalWh())
	assert.EqualValues(t, 22_000, f.readPage(&wire.EnergyQuery{Kind: wire.EnergyQuery_KIND_PEAK, DepotId: "north"}).PeakWatts)
}

func TestPeakIncludesTheMeanBaseLoad(t *testing.T) {
	f := newFixture(t)
	f.template.BaseLoads = []*wire.BaseLoadSum{{IntervalStart: getMicros(0), WattSeconds: 60 * 1000, DurationSeconds: 60}}
	f.sendReadings(5, newReading(1, 0, 5, 1000))
	f.template.BaseLoads[0] = &wire.BaseLoadSum{IntervalStart: getMicros(0), WattSeconds: 120 * 4000, DurationSeconds: 120}
	f.sendReadings(10)
	assert.EqualValues(t, 4000+3000, f.readPage(&wire.EnergyQuery{Kind: wire.EnergyQuery_KIND_PEAK, DepotId: "north"}).PeakWatts)
}

func TestRecordsKeepTheLabelsOfTheirTime(t *testing.T) {
	f := newFixture(t)
	f.template.Context.Labels = map[string]string{"region": "east"}
	f.sendReadings(5, markEnded(newReading(1, 0, 5, 100)))
	f.template.Context.Labels = map[string]string{"region": "west"}
	f.sendReadings(10)
	f.sendReadings(25, markEnded(newReading(2, 20, 25, 200)))

	for region, expected := range map[string][]int64{"east": {100}, "west": {200}, "south": nil} {
		var sessionWh, intervalWh []int64
		labels := map[string]string{"region": region}
		for _, session := range f.readPage(&wire.EnergyQuery{Kind: wire.EnergyQuery_KIND_SESSIONS, Limit: 10, TokenLabels: labels}).Sessions {
			sessionWh = append(sessionWh, session.Amount.EnergyWh)
		}
		page := f.readPage(&wire.EnergyQuery{Kind: wire.EnergyQuery_KIND_INTERVALS, DepotId: "north", TokenLabels: labels})
		for _, interval := range page.Intervals {
			intervalWh = append(intervalWh, interval.Amount.EnergyWh)
		}
		assert.Equal(t, []any{expected, expected, expected != nil}, []any{sessionWh, intervalWh, page.TimeZone != ""}, region)
	}
}

// addDailySessions adds a session of 100 Wh times its number on each day. The last is still running.
func (f *fixture) addDailySessions(dayCount int) {
	for day := range dayCount {
		reading := newReading(uint64(day+1), day*1440, day*1440+5, int64(100*(day+1)))
		reading.HasEnded, reading.VehicleId = day < dayCount-1, []string{"van-1", "van-2"}[day%2]
		f.sendReadings(day*1440+5, reading)
	}
}

func TestSessionsAreFilteredAndPaged(t *testing.T) {
	f := newFixture(t)
	f.addDailySessions(6)
	for _, c := range []struct {
		query    *wire.EnergyQuery
		expected []uint64
	}{
		{&wire.EnergyQuery{}, []uint64{1, 2, 3, 4, 5, 6}},
		{&wire.EnergyQuery{VehicleId: "van-2", RequiresEnd: true}, []uint64{2, 4}},
		{&wire.EnergyQuery{From: getMicros(1), Until: getMicros(3 * 1440)}, []uint64{2, 3}},
		{&wire.EnergyQuery{DepotId: "north", ChargerId: "c1", From: getMicros(1440), Until: getMicros(3*1440 + 1)}, []uint64{2, 3, 4}},
		{&wire.EnergyQuery{DepotId: "nort"}, nil},
		{&wire.EnergyQuery{ChargerId: "c2"}, nil},
	} {
		var numbers []uint64
		c.query.Kind, c.query.Limit = wire.EnergyQuery_KIND_SESSIONS, 2
		for isFirst := true; isFirst || c.query.After != nil; isFirst = false {
			page := f.readPage(c.query)
			assert.LessOrEqual(t, len(page.Sessions), 2)
			for _, session := range page.Sessions {
				numbers = append(numbers, session.Number)
			}
			c.query.After = page.NextAfter
		}
		assert.Equal(t, c.expected, numbers, c.query)
	}
}

func TestRetentionDeletesTheOldestDays(t *testing.T) {
	f := newFixture(t)
	f.retention = Retention{DayCount: 4, SessionBytes: 1, IntervalBytes: 1 << 20}
	f.addDailySessions(6)
	assert.Equal(t, []int64{500, 600}, f.listSessionWh())
	assert.EqualValues(t, 300+400+500+600, f.sumIntervalWh())
	page := f.readPage(&wire.EnergyQuery{Kind: wire.EnergyQuery_KIND_INTERVALS, DepotId: "north"})
	assert.Equal(t, time.Date(2027, time.January, 9, 0, 0, 0, 0, time.UTC).UnixMicro(), page.RetainedFrom)

	// A repeated end revives nothing, and a clock that is years ahead costs one day.
	f.sendReadings(1000*1440, markEnded(newReading(1, 0, 5, 100)))
	assert.Equal(t, []int64{500, 600}, f.listSessionWh())
	assert.EqualValues(t, 400+500+600, f.sumIntervalWh())
}

func TestInvalidReportsAreRefused(t *testing.T) {
	for expected, modify := range map[string]func(*wire.EnergyReport){
		"depot_id":      func(r *wire.EnergyReport) { r.DepotId = "a\x00b" },
		"time zone":     func(r *wire.EnergyReport) { r.Context = nil },
		"unix_micros":   func(r *wire.EnergyReport) { r.UnixMicros = math.MaxInt64 },
		"prices[0]":     func(r *wire.EnergyReport) { r.Prices = []*wire.EnergyPrice{{End: 1, PricePerKwh: math.NaN()}} },
		"base_loads[0]": func(r *wire.EnergyReport) { r.BaseLoads = []*wire.BaseLoadSum{{IntervalStart: 1}} },
		"max_watts":     func(r *wire.EnergyReport) { r.Connectors[0].MaxWatts = 0 },
		"readings[0]":   func(r *wire.EnergyReport) { r.Connectors[0].Readings[0].EnergyWh = -1 },
	} {
		report := newFixture(t).buildReport(5, newReading(1, 0, 5, 100))
		modify(report)
		assert.ErrorContains(t, Validate(report), expected)
	}
}
