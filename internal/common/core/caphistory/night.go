package caphistory

import (
	"cmp"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

const (
	// NightStartHour is the local hour at which a night begins on its date.
	NightStartHour = 18
	// NightEndHour is on the next day, after the last vehicles have left.
	NightEndHour = 8
	// MaxShortfallCount bounds the chargers of one depot and night.
	MaxShortfallCount = 1000
)

// FindNight returns the date of the latest night that has begun at a local time, and whether that night still lasts.
func FindNight(local time.Time) (date string, isOngoing bool) {
	if local.Hour() >= NightStartHour {
		return local.Format(time.DateOnly), true
	}
	return time.Date(local.Year(), local.Month(), local.Day()-1, 0, 0, 0, 0, time.UTC).Format(time.DateOnly), local.Hour() < NightEndHour
}

// CompareShortfalls puts the longest time below demand first, paused or not.
func CompareShortfalls(a, b *wire.Shortfall) int {
	return cmp.Or(
		cmp.Compare(b.PausedSeconds+b.LimitedSeconds, a.PausedSeconds+a.LimitedSeconds),
		cmp.Compare(b.PausedSeconds, a.PausedSeconds), cmp.Compare(a.ChargerId, b.ChargerId))
}

// EncodeShortfalls keeps the MaxShortfallCount longest, and may reorder list.
func EncodeShortfalls(list *wire.ShortfallList) []byte {
	if len(list.Chargers) > MaxShortfallCount {
		slices.SortFunc(list.Chargers, CompareShortfalls)
		list.Chargers = list.Chargers[:MaxShortfallCount]
	}
	data, _ := list.MarshalVT() // It fails only for required fields.
	return data
}

// SumShortfalls adds up the epochs of nights. It skips a list that does not decode.
func SumShortfalls(nights ...*wire.NightTotals) *wire.ShortfallList {
	var lists [][]byte
	for _, night := range nights {
		lists = append(lists, night.EarlierShortfalls, night.Shortfalls)
	}
	sum, byID := &wire.ShortfallList{}, map[string]*wire.Shortfall{}
	for _, data := range lists {
		var list wire.ShortfallList
		if list.UnmarshalVT(data) != nil {
			continue
		}
		sum.ObservedSeconds += list.ObservedSeconds
		for _, added := range list.Chargers {
			if total := byID[added.ChargerId]; total != nil {
				total.PausedSeconds += added.PausedSeconds
				total.LimitedSeconds += added.LimitedSeconds
			} else {
				byID[added.ChargerId], sum.Chargers = added, append(sum.Chargers, added)
			}
		}
	}
	return sum
}
