package accounting

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

func TestStatusIsDatedByTheChargersClock(t *testing.T) {
	start := unit.Instant(0).Add(time.Hour)
	first := statusTime{}.advance(start, &chargerpb.Status{BootId: 1, Clock: time.Minute.Microseconds()})
	assert.Equal(t, start, first.sentAt)

	for name, test := range map[string]struct {
		bootID                    uint64
		clock, received, expected time.Duration
	}{
		"it has waited for a paused owner":  {1, 10 * time.Second, 40 * time.Second, 10200 * time.Millisecond},
		"it was faster than the first":      {1, 10 * time.Second, 9 * time.Second, 9 * time.Second},
		"the charger's clock is 1% slow":    {1, 99 * time.Second, 100 * time.Second, 100 * time.Second},
		"the charger has rebooted":          {2, 10 * time.Second, 40 * time.Second, 40 * time.Second},
		"the charger's clock has gone back": {1, -10 * time.Second, 40 * time.Second, 40 * time.Second},
	} {
		status := &chargerpb.Status{BootId: test.bootID, Clock: (time.Minute + test.clock).Microseconds()}
		assert.Equal(t, start.Add(test.expected), first.advance(start.Add(test.received), status).sentAt, name)
	}
}
