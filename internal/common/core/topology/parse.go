package topology

import (
	"time"
	_ "time/tzdata" // Time zones work on a host without a time zone database.

	"github.com/veltra-depots/ampgrant/internal/common/core/document"
	"github.com/veltra-depots/ampgrant/internal/common/core/invalid"
)

// Parse reads a YAML or JSON topology file and checks it with Validate and
// CheckTimeZone. The error is an *invalid.Error with the line.
func Parse(data []byte) (*Fleet, error) {
	fleet := new(Fleet)
	err := document.Parse(data, fleet, func() error {
		if err := fleet.Validate(); err != nil {
			return err
		}
		for index := range fleet.Depots {
			if err := fleet.Depots[index].CheckTimeZone(); err != nil {
				return invalid.PrefixElement("depots", index, err)
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return fleet, nil
}

// CheckTimeZone checks that the time zone of a valid depot exists. The answer
// depends on the host, so a replicated state machine must not call it.
func (d *Depot) CheckTimeZone() error {
	if _, err := time.LoadLocation(d.TimeZone); err != nil {
		return newTimeZoneError(d.TimeZone)
	}
	return nil
}
