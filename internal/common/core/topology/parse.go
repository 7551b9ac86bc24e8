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
	notices, err := document.Parse(data, fleet, func() error {
		var errs invalid.List
		errs.Add(fleet.Validate())
		for index := range fleet.Depots[:min(len(fleet.Depots), MaxDepotCount)] {
			errs.AddElement("depots", index, fleet.Depots[index].CheckTimeZone())
		}
		return errs.Err()
	})
	if err != nil {
		return nil, err
	}
	fleet.Notices = notices
	return fleet, nil
}

// CheckTimeZone checks that the depot's time zone exists, unless Validate refuses
// its form. The answer depends on the host, so a replicated state machine must not call it.
func (d *Depot) CheckTimeZone() error {
	if !isTimeZoneName(d.TimeZone) {
		return nil
	}
	if _, err := time.LoadLocation(d.TimeZone); err != nil {
		return newTimeZoneError(d.TimeZone)
	}
	return nil
}
