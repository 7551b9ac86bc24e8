package night

import (
	"fmt"
	"slices"
	"time"
)

// FallbackWrites describes how often the chargers wrote a new fallback to flash.
type FallbackWrites struct {
	Mean float64 `json:"mean"`
	Max  int     `json:"max"`
	// MaxRaiseCount is the highest number of one charger's writes that raised its fallback.
	MaxRaiseCount int `json:"max_raise_count"`
}

// SetOfflinePercent gives the night's depot an offline limit.
func (n *Night) SetOfflinePercent(percent int32) error {
	n.getDepot().OfflinePercent = &percent
	return n.getDepot().Validate()
}

// PrepareOutage returns the first minute after the night's start with timeOfDay, such as "21:00". It
// removes the curtailments that are announced from then on, because they cannot reach the depot.
func (n *Night) PrepareOutage(timeOfDay string) (outageMinute int, err error) {
	for minute := 1; minute < n.DurationMinutes; minute++ {
		if n.StartTime.Add(time.Duration(minute)*time.Minute).Format("15:04") == timeOfDay {
			n.Curtailments = slices.DeleteFunc(n.Curtailments, func(c Curtailment) bool { return c.AnnounceMinute >= minute })
			return minute, nil
		}
	}
	return 0, fmt.Errorf("the time is %q, expected HH:MM within the night", timeOfDay)
}

// AddSiteNode requires an offline limit on the root circuit.
func (n *Night) AddSiteNode() error {
	n.getDepot().HasSite = true
	return n.getDepot().Validate()
}

func (c *cluster) reachesChargers() bool {
	return !c.isCutOff || c.hasSite
}

// cutUplink ends all communication with the depot for the rest of the night.
func (c *cluster) cutUplink() {
	if c.isCutOff = true; c.hasSite {
		return
	}
	for _, d := range c.devices {
		c.performActions(d, d.HandleDisconnect(c.readChargerClock()))
	}
}

func (d *device) recordFallback(amps int32) {
	if amps > d.fallbackAmps {
		d.raiseCount++
	}
	if amps != d.fallbackAmps {
		d.fallbackAmps, d.writeCount = amps, d.writeCount+1
	}
}

// CountFallbackWrites covers the night so far.
func (c *ReconcilerController) CountFallbackWrites() *FallbackWrites {
	writes := &FallbackWrites{}
	for _, d := range c.cluster.devices {
		writes.Mean += float64(d.writeCount) / float64(len(c.cluster.devices))
		writes.Max, writes.MaxRaiseCount = max(writes.Max, d.writeCount), max(writes.MaxRaiseCount, d.raiseCount)
	}
	return writes
}
