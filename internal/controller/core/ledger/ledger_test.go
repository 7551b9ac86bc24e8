package ledger

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
)

func newTestLedger() *Ledger {
	return New(layout.New(&wire.Depot{
		Circuits: []*wire.Circuit{{Id: "main", RatingAmps: 100}},
		Chargers: []*wire.Charger{{Id: "a", Circuit: "main", PhaseMask: 0b101}},
	}, nil))
}

// The model keeps every grant, where the ledger drops the covered ones.
func TestExposureIsTheHighestLimitThatMayBeInForce(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		subject := newTestLedger()
		var grants []Reservation
		var acknowledged uint64
		var confirmedAt, lastExpiry time.Duration
		t.Repeat(map[string]func(*rapid.T){
			"reserve": func(t *rapid.T) {
				lastExpiry = max(lastExpiry, confirmedAt+1) + time.Duration(rapid.IntRange(0, 3).Draw(t, "extension"))
				grant := Reservation{Sequence: uint64(len(grants) + 1), LimitAmps: rapid.Int32Range(0, 9).Draw(t, "limit"), ExpiresAt: lastExpiry}
				grant.FallbackAmps = rapid.Int32Range(0, grant.LimitAmps).Draw(t, "fallback")
				grants = append(grants, grant)
				subject.Reserve(0, grant)
			},
			"acknowledge": func(t *rapid.T) {
				acknowledged = rapid.Uint64Range(acknowledged, uint64(len(grants))).Draw(t, "sequence")
				subject.Acknowledge(0, acknowledged)
			},
			"report": func(t *rapid.T) {
				limitAmps := rapid.Int32Range(0, 9).Draw(t, "limit")
				if acknowledged > 0 {
					subject.RecordLimit(0, acknowledged, limitAmps)
					if grant := &grants[acknowledged-1]; limitAmps <= grant.FallbackAmps {
						grant.LimitAmps = grant.FallbackAmps
					}
				}
			},
			"expire": func(t *rapid.T) {
				confirmedAt += time.Duration(rapid.IntRange(0, 3).Draw(t, "elapsed"))
				subject.Expire(confirmedAt)
			},
			"": func(t *rapid.T) {
				var expected int32
				for _, grant := range grants[max(acknowledged, 1)-1:] {
					if expected = max(expected, grant.FallbackAmps); grant.ExpiresAt > confirmedAt {
						expected = max(expected, grant.LimitAmps)
					}
				}
				require.Equal(t, expected, subject.GetExposure(0))
				require.Equal(t, layout.Counters{expected, 0, expected}, subject.Sums)
			},
		})
	})
}

func TestUnacknowledgedResendsDoNotAccumulate(t *testing.T) {
	subject := newTestLedger()
	for sequence := range uint64(1000) {
		subject.Reserve(0, Reservation{Sequence: sequence + 1, LimitAmps: int32(10 + sequence%3), ExpiresAt: time.Minute})
	}
	require.LessOrEqual(t, len(subject.accounts[0].reservations), 3)
}
