package planningcsv

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestPricesThatMayBeListedByTheirEndsAreRefused(t *testing.T) {
	now := time.Date(2027, 3, 1, 0, 0, 0, 0, time.UTC)
	buildSheet := func(rowFormat string, firstHour, lastHour int) []byte {
		data := []byte("date,time,price_per_kwh\n")
		for hour := firstHour; hour <= lastHour; hour++ {
			data = fmt.Appendf(data, rowFormat+",0.2\n", hour)
		}
		return data
	}
	for _, rowFormat := range []string{"2027-03-02,%02d:00", "2027-03-02,%d:00:00", ",2027-03-02 %02d:00", "2027-03-02,%d"} {
		_, err := ParsePrices(buildSheet(rowFormat, 1, 24), now, time.UTC)
		assert.ErrorContains(t, err, "may be the ends", rowFormat)

		for _, hours := range [][2]int{{0, 23}, {1, 23}, {0, 24}, {20, 24}} {
			sheet, err := ParsePrices(buildSheet(rowFormat, hours[0], hours[1]), now, time.UTC)
			require.NoError(t, err, rowFormat)
			assert.Equal(t, now.Add(time.Duration(24+hours[0])*time.Hour), sheet.Prices[0].StartTime)
		}
	}
}
