package energy

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// newSessionReading returns the end of a connector's session number. Each lasts 30 minutes, and has 100 Wh more than the one before.
func newSessionReading(number int, hasRegister bool) *wire.SessionReading {
	reading := markEnded(newReading(uint64(number), 40*number, 40*number+30, int64(100*number)))
	if hasRegister {
		addRegister(reading, int64(50*number*(number-1)))
	}
	return reading
}

// The site has reported the start of session 1, and has spooled up to session 4. The charger repeats that one to the next owner.
func TestSpoolCountsEachSessionOnceAfterAnyNumberOfLaterOnes(t *testing.T) {
	for _, isMoved := range []bool{false, true} {
		for _, hasRegister := range []bool{false, true} {
			for _, lastNumber := range []int{3, 4, 6, 20} {
				f := newFixture(t)
				running := newSessionReading(1, hasRegister)
				running.HasEnded, running.EnergyWh, running.UnixMicros = false, 30, getMicros(50)
				f.sendReadings(50, running)
				var spool []*wire.EnergyReport
				for number := 1; number <= 4; number++ {
					partial := newSessionReading(number, hasRegister)
					partial.HasEnded, partial.EnergyWh = false, 60
					spool = append(spool, f.buildReport(40*number+30, partial), f.buildReport(40*number+30, newSessionReading(number, hasRegister)))
				}
				if f.template.Epoch++; isMoved {
					f.template.DepotId = "south"
				}
				sendLaterSessions := func(from, to int) {
					for number := from; number <= to; number++ {
						reading := newSessionReading(number, hasRegister)
						reading.Start += 1234 // Another owner has another clock.
						f.sendReadings(40*number+30, reading)
					}
				}
				sendLaterSessions(4, lastNumber)

				for _, report := range spool {
					if isMoved {
						report.Connectors, report.MovedConnectors = nil, report.Connectors
					}
					f.applyReport(report)
				}
				sendLaterSessions(max(lastNumber, 4), lastNumber+2)

				var expected []int64
				var expectedWh int64
				for number := range int64(lastNumber + 2) {
					expected, expectedWh = append(expected, 100*(number+1)), expectedWh+100*(number+1)
				}
				_, northWh := f.readIntervalWh("north")
				_, southWh := f.readIntervalWh("south")
				assert.ElementsMatch(t, expected, f.listSessionWh(), "isMoved %t, hasRegister %t, lastNumber %d", isMoved, hasRegister, lastNumber)
				assert.Equal(t, expectedWh, northWh+southWh, "isMoved %t, hasRegister %t, lastNumber %d", isMoved, hasRegister, lastNumber)
			}
		}
	}
}

func TestSiteChangesNoSessionOfAnotherDepot(t *testing.T) {
	for _, hasHadCharger := range []bool{false, true} {
		f := newFixture(t)
		readings := []*wire.SessionReading{markEnded(newReading(2, 40, 70, 9000)), newReading(3, 80, 90, 700), newUnidentifiedReading(90, 800)}
		if hasHadCharger {
			f.sendReadings(30, markEnded(newReading(1, 0, 30, 100)))
		} else {
			readings = append(readings, markEnded(newReading(1, 0, 30, 100)))
		}
		f.template.DepotId = "south"
		f.sendReadings(60, newReading(2, 40, 60, 500))
		expected := f.listSessions()

		f.template.DepotId = "north"
		report := f.buildReport(90, readings...)
		report.Connectors, report.MovedConnectors = nil, report.Connectors
		f.applyReport(report)

		assert.Equal(t, expected, f.listSessions(), "hasHadCharger %t", hasHadCharger)
	}
}

// listCharger sends the report by which the site of the depot "north" lists its charger.
func (f *fixture) listCharger() {
	report := f.buildReport(0)
	report.Connectors, report.ChargerIds = nil, []string{"c1"}
	f.applyReport(report)
}

func (f *fixture) buildMovedReport(minute int, readings ...*wire.SessionReading) *wire.EnergyReport {
	report := f.buildReport(minute, readings...)
	report.Connectors, report.MovedConnectors = nil, report.Connectors
	return report
}

func TestFirstSessionOfAConnectorOutlastsItsMove(t *testing.T) {
	f := newFixture(t)
	f.listCharger()
	f.applyReport(f.buildMovedReport(70, newSessionReading(1, false)))
	assert.Equal(t, []int64{100}, f.listSessionWh())
}

func TestSessionsWithoutAnIDOutlastTheirMove(t *testing.T) {
	for _, isSpoolFirst := range []bool{false, true} {
		f := newFixture(t)
		f.listCharger()
		f.sendReadings(10, newUnidentifiedReading(10, 300))
		spool := []*wire.EnergyReport{
			f.buildMovedReport(40, markEnded(newUnidentifiedReading(30, 2500)), newUnidentifiedReading(40, 0)),
			f.buildMovedReport(70, markEnded(newUnidentifiedReading(60, 4000)), markEnded(newUnidentifiedReading(70, 0))),
		}
		f.template.DepotId, f.template.Epoch = "south", 11
		south := []*wire.EnergyReport{f.buildReport(100, markEnded(newUnidentifiedReading(90, 0)), newUnidentifiedReading(100, 700))}
		if !isSpoolFirst {
			spool, south = south, spool
		}
		for _, report := range slices.Concat(spool, south, spool) {
			f.applyReport(report)
		}
		_, southWh := f.readIntervalWh("south")
		assert.Equal(t, []int64{2500, 4000, 700}, f.listSessionWh(), "isSpoolFirst %t", isSpoolFirst)
		assert.Equal(t, []int64{6500, 700}, []int64{f.sumIntervalWh(), southWh}, "isSpoolFirst %t", isSpoolFirst)
	}
}

func TestSiteChangesNoSessionWithoutAnIDOfAnotherDepot(t *testing.T) {
	for _, forgedEpoch := range []uint64{10, 11, 12, 13} {
		f := newFixture(t)
		f.listCharger()
		f.template.DepotId = "south"
		for f.template.Epoch = 11; f.template.Epoch <= 12; f.template.Epoch++ {
			f.sendReadings(int(10*f.template.Epoch), newUnidentifiedReading(int(10*f.template.Epoch), int64(100*f.template.Epoch)))
		}
		f.template.DepotId, f.template.Epoch = "north", forgedEpoch
		f.applyReport(f.buildMovedReport(125, markEnded(newUnidentifiedReading(115, 9000)), newUnidentifiedReading(116, 0)))
		f.template.DepotId, f.template.Epoch = "south", 12
		f.sendReadings(130, newUnidentifiedReading(130, 1300))
		assert.Equal(t, []int64{1300}, f.listSessionWh(), "epoch %d", forgedEpoch)
	}
}
