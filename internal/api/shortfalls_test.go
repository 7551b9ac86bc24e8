package api

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/veltra-depots/ampgrant/internal/common/core/caphistory"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

func TestNightSaysThatItsRecordIsTruncated(t *testing.T) {
	for chargerCount, expected := range map[int]bool{999: false, 1100: true} {
		list := &wire.ShortfallList{}
		for index := range chargerCount {
			list.Chargers = append(list.Chargers, &wire.Shortfall{ChargerId: strconv.Itoa(index), PausedSeconds: 2})
		}
		depot := &wire.DepotShortfalls{Nights: []*wire.NightTotals{{Date: "2027-01-07", Shortfalls: caphistory.EncodeShortfalls(list)}}}
		night, _ := findNight(depot, "2027-01-07", time.Now())
		assert.Equal(t, expected, night.IsTruncated, chargerCount)
	}
}

func TestDefaultNightIsTheLatestThatHasBegun(t *testing.T) {
	for localTime, expected := range map[string]string{
		"2027-01-07T17:59:59+01:00": "2027-01-06", "2027-01-07T21:00:00+01:00": "2027-01-07",
		"2027-01-08T02:00:00+01:00": "2027-01-07", "2027-01-08T12:00:00+01:00": "2027-01-07",
	} {
		now, err := time.Parse(time.RFC3339, localTime)
		assert.NoError(t, err)
		night, _ := findNight(&wire.DepotShortfalls{TimeZone: "Europe/Berlin"}, "", now)
		assert.Equal(t, expected, night.Night, localTime)
	}
}
