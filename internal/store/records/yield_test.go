package records

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestEntriesAreReadSlowlyOnlyWhileTheControlLogLags(t *testing.T) {
	for name, test := range map[string]struct {
		sizeBytes                 int
		lagDuration, expectedWait time.Duration
	}{
		"no lag":          {8 * yieldingBytesPerSecond, 0, 0},
		"a lag that ends": {8 * yieldingBytesPerSecond, time.Second, time.Second},
		"an endless lag":  {8 * yieldingBytesPerSecond, time.Hour, 8 * time.Second},
		"a heartbeat":     {100, time.Hour, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			start := time.Now()
			waitWhileLagging(t.Context(), test.sizeBytes, func() time.Duration {
				if time.Since(start) < test.lagDuration {
					return 2 * minYieldLag
				}
				return 0
			})
			assert.Equal(t, test.expectedWait, time.Since(start), name)
		})
	}
}
