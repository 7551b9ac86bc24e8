package state_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/idempotency"
)

func newReadingWrite(callUnixMicros int64, amps ...int32) *wire.Write {
	reading := &wire.Reading{DepotId: "north", CircuitId: "root", Amps: amps}
	return &wire.Write{TokenId: "meter", CallUnixMicros: callUnixMicros, Change: &wire.Write_Reading{Reading: reading}}
}

func (h *harness) getStoredAmps() []int32 {
	return decodeSnapshot(h.t, h.state.TakeSnapshot()).Depots[0].Readings[0].Amps
}

func TestKeyOfAReadingSurvivesASnapshotAndDisplacesNoOtherKey(t *testing.T) {
	h := newFleetHarness(t)
	first := newReadingWrite(0, 2, 2, 2)
	first.TokenId, first.IdempotencyKey = "safety", "key"
	version := h.requireSaved(first)
	h.requireSaved(newReadingWrite(0, 30, 30, 30))
	h.state = restoreCopy(t, h.state.TakeSnapshot())

	assert.Equal(t, version, h.requireSaved(first))
	assert.Equal(t, []int32{30, 30, 30}, h.getStoredAmps())
	snapshot := decodeSnapshot(t, h.state.TakeSnapshot())
	for tier, table := range snapshot.KeyTables {
		assert.Equal(t, idempotency.Tier(tier) == idempotency.TierReading, len(table.Records) > 0, tier)
	}
}

func TestOvertakenReadingOnlyRaisesTheBaseLoad(t *testing.T) {
	h := newFleetHarness(t)
	h.requireSaved(newReadingWrite(300, 30, 30, 5))
	h.requireRefused(newReadingWrite(100, 2, 2, 2), wire.Refusal_CODE_CONFLICT, "Ampgrant-Call-Time")

	h.requireSaved(newReadingWrite(100, 2, 2, 9))
	assert.Equal(t, []int32{30, 30, 9}, h.getStoredAmps())
	h.requireRefused(newReadingWrite(200, 2, 2, 2), wire.Refusal_CODE_CONFLICT, "Ampgrant-Call-Time")

	h.now = h.now.Add(wire.ReadingDuration)
	h.requireSaved(newReadingWrite(200, 2, 2, 2))
	assert.Equal(t, []int32{2, 2, 2}, h.getStoredAmps(), "a sender whose clock was set back")
}

func TestSequenceOrdersReadingsForAMinute(t *testing.T) {
	h := newFleetHarness(t)
	newSequencedWrite := func(callUnixMicros int64, sequence uint64, amps int32) *wire.Write {
		write := newReadingWrite(callUnixMicros, amps, amps, amps)
		write.GetReading().Sequence = &sequence
		return write
	}
	h.requireSaved(newSequencedWrite(200, 7, 30))
	h.requireSaved(newSequencedWrite(100, 8, 20))
	assert.Equal(t, []int32{20, 20, 20}, h.getStoredAmps())

	h.now = h.now.Add(time.Minute)
	h.requireRefused(newSequencedWrite(300, 1, 2), wire.Refusal_CODE_CONFLICT, "sequence")
	h.now = h.now.Add(time.Second)
	h.requireSaved(newSequencedWrite(300, 1, 2))
}

func TestReadingAfterItsDeadlineIsRefused(t *testing.T) {
	h := newFleetHarness(t)
	newDatedWrite := func(remaining time.Duration, key string) *wire.Write {
		write := newReadingWrite(0, 2, 2, 2)
		write.IdempotencyKey, write.GetReading().DeadlineMicros = key, h.now.Add(remaining).UnixMicro()
		return write
	}
	version := h.requireSaved(newDatedWrite(time.Second, "key"))
	assert.Equal(t, version, h.requireSaved(newDatedWrite(2*time.Second, "key")), "each api node sets its own deadline")
	h.requireRefused(newDatedWrite(-time.Second, ""), wire.Refusal_CODE_CONFLICT, "Ampgrant-Deadline")

	h.downgradeToVersion5()
	h.requireSaved(newDatedWrite(-time.Second, ""))
}

func TestSlowMetersReadingIsNotOvertakenWhileItIsValid(t *testing.T) {
	for field, usesSequence := range map[string]bool{"sequence": true, "Ampgrant-Call-Time": false} {
		h := newMeteredHarness(t)
		h.editMeter("meter_period_seconds", func(circuit *wire.Circuit) { circuit.MeterPeriodSeconds = 60 })
		newOrderedWrite := func(order int64, amps int32) *wire.Write {
			write := newBaseLoadReading(amps, amps, amps)
			if write.CallUnixMicros = order; usesSequence {
				write.GetReading().Sequence = new(uint64(order))
			}
			return write
		}
		h.requireSaved(newOrderedWrite(2, 30))
		for range 69 {
			h.advanceTime(time.Second)
			h.requireRefused(newOrderedWrite(1, 2), wire.Refusal_CODE_CONFLICT, field)
		}
		h.advanceTime(2 * time.Second)
		h.requireSaved(newOrderedWrite(1, 2))
	}
}

func TestLastRepetitionIsNearTheEndOfThePeriod(t *testing.T) {
	const period, tickInterval = 3 * time.Second, 50 * time.Millisecond
	for offset := time.Duration(0); offset < time.Second; offset += 70 * time.Millisecond {
		h := newMeteredHarness(t)
		h.editMeter("meter_period_seconds", func(circuit *wire.Circuit) { circuit.MeterPeriodSeconds = int32(period.Seconds()) })
		h.advanceTime(offset)
		h.requireSaved(newBaseLoadReading(9, 0, 0))
		for range 2 * period / tickInterval {
			h.advanceTime(tickInterval)
		}
		repeated := time.Duration(h.getLatestReading().RepeatedMicros) * time.Microsecond
		assert.LessOrEqual(t, repeated, period)
		assert.GreaterOrEqual(t, repeated, period-400*time.Millisecond, offset)
	}
}

func TestOnlyAWrongStartOfTheClockEndsAllReadings(t *testing.T) {
	start := &wire.ClockUpdate{StartedOrigin: 1}
	for name, test := range map[string]struct {
		updates  []*wire.ClockUpdate
		expected bool
	}{
		"step back":    {[]*wire.ClockUpdate{{StepMicros: -1_000_000}}, false},
		"agreed start": {[]*wire.ClockUpdate{start, {}}, false},
		"start ahead":  {[]*wire.ClockUpdate{start, {StepMicros: -1_000_000}}, true},
		"start behind": {[]*wire.ClockUpdate{start, {LeadMicros: 1_000_000}}, true},
	} {
		h := newFleetHarness(t)
		savedRevision := h.requireSaved(newLeftReading("north", 5, 5, 5))
		for _, update := range test.updates {
			h.applyEntry(&wire.Entry{ClockUpdate: update})
		}
		stored := decodeSnapshot(t, h.state.TakeSnapshot()).Depots[0].Readings[0]
		assert.Equal(t, test.expected, stored.IsStale && stored.Revision > savedRevision, name)
		assert.Equal(t, []int32{5, 5, 5}, stored.Amps)
	}
}
