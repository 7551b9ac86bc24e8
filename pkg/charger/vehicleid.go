package charger

import (
	"crypto/sha256"
	"regexp"
	"strings"
)

// VehicleKeyBytes is the length of a result of HashVehicleID.
const VehicleKeyBytes = 16

// macAddressPattern matches an uppercase EVCC id. Chargers with Autocharge differ in its prefix and separators.
var macAddressPattern = regexp.MustCompile(`^(?:VID:)?((?:[0-9A-F]{2}[:-]?){5}[0-9A-F]{2})$`)

var macSeparatorRemover = strings.NewReplacer(":", "", "-", "")

// HashVehicleID returns the vehicle_key of a session for an id tag or a vehicle's id, or nil for an empty id.
// It ignores case, as OCPP does for id tags, and the spelling of a MAC address.
//
// A short id can be found from its key by trial, so a key must not be logged or shown.
func HashVehicleID(id string) []byte {
	id = strings.ToUpper(strings.TrimSpace(id))
	if id == "" {
		return nil
	}
	if groups := macAddressPattern.FindStringSubmatch(id); groups != nil {
		id = macSeparatorRemover.Replace(groups[1])
	}
	hash := sha256.Sum256([]byte(id))
	return hash[:VehicleKeyBytes]
}
