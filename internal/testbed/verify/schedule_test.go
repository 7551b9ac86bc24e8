package verify

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestScheduleFollowsWeekdaysWithinARange(t *testing.T) {
	for fields, expected := range map[string][]string{
		`"daily": {"start": "22:00", "end": "06:00", "weekdays": ["fri", "sun"]}, "end_time": "2027-01-11T01:00:00Z"`: {
			"Fri 22:00", "Sat 06:00", "Sun 22:00", "Mon 01:00",
		},
		`"daily": {"start": "00:00", "end": "24:00", "weekdays": ["sat", "sun"]}`: {"Sat 00:00", "Mon 00:00"},
	} {
		var source ruleJSON
		require.NoError(t, json.Unmarshal([]byte("{"+fields+"}"), &source))
		thursday := time.Date(2027, 1, 7, 0, 0, 0, 0, time.UTC)
		within := interval{thursday.UnixNano(), thursday.AddDate(0, 0, 7).UnixNano()}
		var actual []string
		for {
			if within.start = newSchedule(&source).findTransition(&depot{location: time.UTC}, within); within.start == never {
				break
			}
			actual = append(actual, time.Unix(0, within.start).UTC().Format("Mon 15:04"))
		}
		assert.Equal(t, expected, actual)
	}
}
