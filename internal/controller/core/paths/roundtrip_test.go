package paths_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/controller/core/paths"
)

func TestRoundTripGrowsWhileAPingIsUnanswered(t *testing.T) {
	var timer paths.RoundTripTimer
	require.Zero(t, timer.HandlePing(1, 0))
	require.Zero(t, timer.HandlePing(2, 40*time.Millisecond))
	timer.HandleEcho(1, 70*time.Millisecond)
	require.Equal(t, 70*time.Millisecond, timer.HandlePing(3, 80*time.Millisecond))
	timer.HandleEcho(2, 110*time.Millisecond)
	require.Equal(t, 70*time.Millisecond, timer.HandlePing(4, 120*time.Millisecond))
	require.Equal(t, 120*time.Millisecond, timer.HandlePing(5, 200*time.Millisecond))
	timer.HandleEcho(5, 210*time.Millisecond)
	require.Equal(t, 130*time.Millisecond, timer.HandlePing(6, 240*time.Millisecond))
}
