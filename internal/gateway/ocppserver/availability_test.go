package ocppserver

import (
	"net/http"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRetryAfterGrowsWithTheOutage(t *testing.T) {
	for outage, expectedRange := range map[time.Duration][2]int{0: {1, 2}, time.Hour: {5, 9}} {
		header := http.Header{}
		(&Server{startedAt: time.Now().Add(-outage)}).setRetryAfter(header)
		seconds, err := strconv.Atoi(header.Get("Retry-After"))
		require.NoError(t, err)
		require.GreaterOrEqual(t, seconds, expectedRange[0])
		require.LessOrEqual(t, seconds, expectedRange[1])
	}
}
