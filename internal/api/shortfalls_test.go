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
