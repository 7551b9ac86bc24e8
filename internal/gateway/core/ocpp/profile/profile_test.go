package profile_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/profile"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

var anchor = time.Date(2030, time.March, 1, 12, 0, 0, 0, time.UTC)

func at(seconds int) time.Time {
	return anchor.Add(time.Duration(seconds) * time.Second)
}

func TestLimitsOfAProfileNeverRise(t *testing.T) {
	grant := &chargerpb.Grant{
		LimitAmps: 32, FallbackAmps: 6, ExpiresAt: at(30).UnixMicro(),
		Steps: []*chargerpb.Step{{Clock: at(10).UnixMicro(), MaxAmps: 16}, {Clock: at(20).UnixMicro(), MaxAmps: 20}, {Clock: at(40).UnixMicro()}},
		Ocpp:  &chargerpb.OcppGrant{Anchor: anchor.Unix(), Encoding: &chargerpb.OcppEncoding{MilliwattsPerAmp: 559_000, Divisor: 2}},
	}
	written := profile.Forms[0].NewProfile(grant)
	for seconds, expectedAmps := range map[int]int32{-121: 0, -120: 32, 9: 32, 10: 16, 29: 16, 30: 6, 40: 0} {
		require.Equal(t, expectedAmps, written.FindAmps(at(seconds)), seconds)
	}
	require.True(t, at(40).Equal(written.FindPauseStart()))
	require.Equal(t, codec.ChargingPeriod{StartSeconds: 130, Limit: 4472}, profile.Forms[0].ConvertGrant(codec.Version16, grant).Periods[1])
}

func TestPauseExplainsOnlyAnInstantWithinIt(t *testing.T) {
	var pauses profile.Pauses
	pauses.RecordProfile(at(10), at(0))
	pauses.RecordProfile(at(20), time.Time{})
	pauses.RecordProfile(at(40), at(0))
	for seconds, expected := range map[int]time.Time{7: {}, 8: at(10), 22: at(10), 23: {}, 39: at(40), 100: at(40)} {
		require.Equal(t, expected, pauses.FindStart(at(seconds), time.Time{}), seconds)
	}
	require.Zero(t, pauses.FindStart(at(39), at(40)), "a pause that was sent after the end is not its cause")
}
