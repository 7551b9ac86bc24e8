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
	notices, err := document.Parse(data, fleet, fleet.ValidateOnHost)
	if err != nil {
		return nil, err
	}
	fleet.Notices = notices
	return fleet, nil
}

// ValidateOnHost is Validate and CheckTimeZone for each depot.
func (f *Fleet) ValidateOnHost() error {
	var errs invalid.List
	errs.Add(f.Validate())
	for index := range f.Depots[:min(len(f.Depots), MaxDepotCount)] {
		errs.AddElement("depots", index, f.Depots[index].CheckTimeZone())
	}
	return errs.Err()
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
