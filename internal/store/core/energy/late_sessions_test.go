package energy

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/test/knownbug"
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

func TestFirstSessionOfAConnectorOutlastsItsMove(t *testing.T) {
	f := newFixture(t)
	report := f.buildReport(70, newSessionReading(1, false))
	report.Connectors, report.MovedConnectors = nil, report.Connectors
	f.applyReport(report)

	var failure error
	if len(f.listSessions()) == 0 {
		failure = errors.New("the session is missing")
	}
	knownbug.ExpectFailure(t, "first-session-of-a-moved-charger", "session is missing", failure)
}
