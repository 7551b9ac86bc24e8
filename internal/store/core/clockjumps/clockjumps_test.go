package clockjumps

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLogSumsTheForwardJumpsOfTheLastMinute(t *testing.T) {
	var log Log
	for _, sample := range []struct{ now, clockError, expectedSum time.Duration }{
		{0, 0, 0},
		{time.Second, time.Millisecond, 0},
		{2 * time.Second, 0, 0},
		{time.Hour, 10 * time.Second, 10 * time.Second},
		{time.Hour + time.Second, -time.Minute, 10 * time.Second},
		{time.Hour + 30*time.Second, 0, 70 * time.Second},
		{time.Hour + 61*time.Second, 0, time.Minute},
		{2 * time.Hour, 0, 0},
	} {
		unixMicros := time.Date(2027, time.January, 8, 12, 0, 0, 0, time.UTC).Add(sample.now + sample.clockError).UnixMicro()
		require.Equal(t, sample.expectedSum, log.RecordSample(sample.now, unixMicros), "now %v", sample.now)
	}
}
