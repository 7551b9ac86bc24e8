package topology

import (
	"sync"
	"time"
	_ "time/tzdata" // Time zones work on a host without a time zone database.
)

// locations maps the names of existing time zones to their *time.Location.
var locations sync.Map

// LoadLocation is time.LoadLocation, which reads a file on every call, with a cache.
func LoadLocation(name string) (*time.Location, error) {
	if location, exists := locations.Load(name); exists {
		return location.(*time.Location), nil
	}
	location, err := time.LoadLocation(name)
	if err == nil {
		locations.Store(name, location)
	}
	return location, err
}

// CheckTimeZone checks that the depot's time zone exists, unless Validate refuses
// its form. The answer depends on the host, so a replicated state machine must not call it.
func (d *Depot) CheckTimeZone() error {
	if !isTimeZoneName(d.TimeZone) {
		return nil
	}
	if _, err := LoadLocation(d.TimeZone); err != nil {
		return newTimeZoneError(d.TimeZone)
	}
	return nil
}
