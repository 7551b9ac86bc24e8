package planning

import (
	"crypto/hmac"
	"crypto/sha256"
)

// The sizes of the cluster's key, and of a result of HashTag.
const (
	TagKeyBytes  = 32
	TagHashBytes = 16
)

// HashTag returns the stored form of vehicleKey, which is a result of charger.HashVehicleID. Id tags have
// as few as 32 bits, so only a hash with a secret tagKey hides them. journal/departures.md has the alternatives.
func HashTag(tagKey, vehicleKey []byte) []byte {
	mac := hmac.New(sha256.New, tagKey)
	mac.Write(vehicleKey)
	return mac.Sum(nil)[:TagHashBytes]
}
