package ledger

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/storeclock"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

func newTestLedger() *Ledger {
	return New(layout.New(&wire.Depot{
		Circuits: []*wire.Circuit{{Id: "main", RatingAmps: 100}},
		Chargers: []*wire.Charger{{Id: "a", Circuit: "main", PhaseMask: 0b101}},
	}, nil), storeclock.New(nil), nil, nil)
}

func drawAmps(t *rapid.T, maxAmps unit.Amps, label string) unit.Amps {
	return unit.Amps(rapid.Int32Range(0, int32(maxAmps)).Draw(t, label))
}

// The model keeps every grant, where the ledger drops the covered ones.
func TestExposureIsTheHighestLimitThatMayBeInForce(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		subject := newTestLedger()
		var grants []Reservation
		var acknowledged unit.Sequence
		var confirmedAt, lastExpiry unit.Instant
		t.Repeat(map[string]func(*rapid.T){
			"reserve": func(t *rapid.T) {
				lastExpiry = max(lastExpiry, confirmedAt+1) + unit.Instant(rapid.IntRange(0, 3).Draw(t, "extension"))
				grant := Reservation{Sequence: unit.Sequence(len(grants) + 1), Profile: Profile{LimitAmps: drawAmps(t, 9, "limit"), HeldUntil: lastExpiry}}
				grant.FallbackAmps = drawAmps(t, grant.LimitAmps, "fallback")
				grants = append(grants, grant)
				subject.Reserve(confirmedAt, 0, grant, 0)
			},
			"acknowledge": func(t *rapid.T) {
				acknowledged = unit.Sequence(rapid.Uint64Range(uint64(acknowledged), uint64(len(grants))).Draw(t, "sequence"))
				subject.Supersede(confirmedAt, 0, acknowledged)
			},
			"report": func(t *rapid.T) {
				limitAmps := drawAmps(t, 9, "limit")
				if acknowledged > 0 {
					subject.RecordLimit(confirmedAt, 0, acknowledged, limitAmps)
					if grant := &grants[acknowledged-1]; limitAmps <= grant.FallbackAmps {
						grant.LimitAmps = grant.FallbackAmps
					}
				}
			},
			"expire": func(t *rapid.T) {
				confirmedAt += unit.Instant(rapid.IntRange(0, 3).Draw(t, "elapsed"))
				subject.clock.HandleConfirmation(confirmedAt, confirmedAt, &wire.ClockReading{UnixMicros: 1})
				subject.Advance(confirmedAt)
			},
			"": func(t *rapid.T) {
				var expected unit.Amps
				for _, grant := range grants[max(acknowledged, 1)-1:] {
					if expected = max(expected, grant.FallbackAmps); grant.HeldUntil > confirmedAt {
						expected = max(expected, grant.LimitAmps)
					}
				}
				require.Equal(t, expected, subject.GetAccount(0).GetExposure())
				require.Equal(t, layout.Counters{expected, 0, expected}, layout.Counters{subject.GetReserved(0), subject.GetReserved(1), subject.GetReserved(2)})
			},
		})
	})
}

func TestUnacknowledgedResendsDoNotAccumulate(t *testing.T) {
	subject := newTestLedger()
	for sequence := range unit.Sequence(1000) {
		subject.Reserve(0, 0, Reservation{Sequence: sequence + 1, Profile: Profile{LimitAmps: unit.Amps(10 + sequence%3), HeldUntil: unit.Instant(time.Minute)}}, 0)
	}
	require.LessOrEqual(t, len(subject.accounts[0].entries), 3)
}

func TestSettlingEndsBeforeAStartOnlyByALaterConfirmation(t *testing.T) {
	start, acknowledgedAt := Breakpoint{Nominal: unit.StoreTime(0).Add(12 * time.Second)}, unit.Instant(time.Second)
	for stall, expectedAmps := range map[time.Duration]unit.Amps{0: 0, 5 * time.Second: 16} {
		subject := New(layout.New(&wire.Depot{
			Circuits: []*wire.Circuit{{Id: "main", RatingAmps: 100}},
			Chargers: []*wire.Charger{{Id: "a", Circuit: "main", PhaseMask: 1, SettleSeconds: 10}},
		}, nil), storeclock.New(nil), nil, nil)
		subject.clock.HandleConfirmation(0, 0, nil)
		subject.Reserve(0, 0, Reservation{Sequence: 1, Profile: Profile{LimitAmps: 16, HeldUntil: unit.Instant(time.Minute)}}, 0)
		subject.Reserve(0, 0, Reservation{Sequence: 2}, 0)
		subject.Supersede(acknowledgedAt, 0, 2)
		require.EqualValues(t, 16, subject.GetAccount(0).GetExposureAt(start))

		confirmedAt := acknowledgedAt.Add(time.Second)
		subject.clock.HandleConfirmation(confirmedAt, confirmedAt, &wire.ClockReading{UnixMicros: (2*time.Second + stall).Microseconds()})
		require.Equal(t, expectedAmps, subject.GetAccount(0).GetExposureAt(start), "after a stall of %v", stall)
	}
}

// A successor has counted a stored ceiling of 32 A until the charger reported 6 A. The ceiling stays until the next write.
func TestPeakOfAStoredCeilingConfirmsNoExcessAfterTheReadings(t *testing.T) {
	subject, ceiling := newTestLedger(), NewConstantProfile(32)
	subject.SetCeiling(0, 0, ceiling, true)
	subject.Reserve(0, 0, Reservation{Profile: ceiling, IsStoredCeiling: true}, 0)
	subject.RaiseBounds(0, unit.Unlimited)
	subject.Replace(1, 0, Reservation{Profile: NewConstantProfile(6)}, 0, 0)
	excess := subject.ComputeExcess(Constraint{From: ReadingsEnd, Amps: 4, PeakSince: new(unit.Instant(0))})
	require.Equal(t, Excess{Amps: 28, ChargerAmps: 28, ConfirmedAmps: 2}, excess)
}
