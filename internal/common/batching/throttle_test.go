package batching

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestThrottledWriterPausesOnlyWhileTheCPUIsScarce(t *testing.T) {
	for scarcity, expected := range map[float64]time.Duration{0: 0, 1: 2 * time.Duration(Safety)} {
		synctest.Test(t, func(t *testing.T) {
			var output strings.Builder
			writer, startTime := NewPolicy(scarcity).ThrottleWriter(&output, 4), time.Now()
			for range 5 {
				_, err := writer.Write([]byte("ab"))
				require.NoError(t, err)
			}
			assert.Equal(t, "ababababab", output.String())
			assert.Equal(t, expected, time.Since(startTime))
		})
	}
}
