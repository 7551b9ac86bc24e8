package state

import "github.com/veltra-depots/ampgrant/internal/store/core/migrate"

// keepBillingCopies returns what an entry of version 4 leaves of a device that is retired or removed, or nil.
func (s *State) keepBillingCopies(deviceState []byte) []byte {
	if !s.IsVersionAtLeast(Version4) {
		return nil
	}
	return extractBillingCopies(deviceState)
}

func extractBillingCopies(deviceState []byte) []byte {
	return migrate.ExtractBillingCopies(deviceState)
}
