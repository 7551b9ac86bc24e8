package topology

import (
	"fmt"
	"slices"
	"strings"
)

// maxNamedDepotCount bounds the depots that one warning names.
const maxNamedDepotCount = 10

// ListWarnings describes what is valid in the fleet, but probably not intended.
func (f *Fleet) ListWarnings() []string {
	var ids []string
	for _, depot := range f.Depots {
		chargesWithoutLease := func(charger Charger) bool { return charger.getUnleasedAmps() > 0 }
		if len(depot.Chargers) > 0 && !slices.ContainsFunc(depot.Chargers, chargesWithoutLease) {
			ids = append(ids, depot.ID)
		}
	}
	if len(ids) == 0 {
		return nil
	}
	subject := "depot " + ids[0]
	if len(ids) > 1 {
		subject = "depots " + strings.Join(ids[:min(len(ids), maxNamedDepotCount)], ", ")
	}
	if len(ids) > maxNamedDepotCount {
		subject += fmt.Sprintf(" and %d more", len(ids)-maxNamedDepotCount)
	}
	return []string{"every charger of " + subject + " has a fallback_amps of 0, so no vehicle there charges during an uplink outage"}
}
