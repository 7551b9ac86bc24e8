package unit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestIntervalToADistantStartKeepsItsSign(t *testing.T) {
	const century = 100 * 365 * 24 * time.Hour
	now := StoreTime(time.Date(2027, 1, 7, 0, 0, 0, 0, time.UTC).UnixMicro())
	for _, year := range []int{2400, 9999} {
		start := StoreTime(time.Date(year, 1, 1, 0, 0, 0, 0, time.UTC).UnixMicro())
		assert.Greater(t, start.Sub(now), century, year)
		assert.Less(t, now.Sub(start), -century, year)
	}
}
