package delivery

import (
	"slices"

	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// capabilities has what a charger is known to follow. The zero value assumes the worst.
type capabilities struct {
	followsRequiresIdle, followsForbidsIncrease, reportsStops bool
}

// DeclareCapabilities replaces the capabilities of a native charger with those of its latest Hello.
func (p *Progress) DeclareCapabilities(declared []chargerpb.Capability) {
	p.capabilities = capabilities{
		followsRequiresIdle:    slices.Contains(declared, chargerpb.Capability_CAPABILITY_REQUIRES_IDLE),
		followsForbidsIncrease: slices.Contains(declared, chargerpb.Capability_CAPABILITY_FORBIDS_INCREASE),
		reportsStops:           slices.Contains(declared, chargerpb.Capability_CAPABILITY_STOPPED_AT),
	}
}
