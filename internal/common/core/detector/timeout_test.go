package detector

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestTimeoutFollowsLatenessButNotOutages(t *testing.T) {
	const base = 250 * time.Millisecond
	for silence, expected := range map[time.Duration]time.Duration{
		50 * time.Millisecond:  base,
		200 * time.Millisecond: 400 * time.Millisecond,
		900 * time.Millisecond: time.Second,
		3 * time.Second:        base,
	} {
		var timeout AdaptiveTimeout
		timeout.ObserveSilence(silence, base, time.Hour)
		timeout.ObserveSilence(time.Millisecond, base, time.Hour)
		assert.Equal(t, expected, timeout.GetTimeout(base, time.Hour), silence)
		assert.Equal(t, base, timeout.GetTimeout(base, time.Hour+3*silenceHalfLife), silence)
	}
}
