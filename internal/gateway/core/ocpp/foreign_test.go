package ocpp_test

import (
	"strings"
	"testing"
	"time"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp"
	"github.com/veltra-depots/ampgrant/internal/testbed/ocppcharger"
)

// setConnectorDefault installs a foreign default profile of 32 A for connector 1.
func (h *harness) setConnectorDefault(stackLevel string) {
	replacer := strings.NewReplacer(`Id":0`, `Id":1`, `"stackLevel":2`, `"stackLevel":`+stackLevel)
	h.executeAtCharger("SetChargingProfile", replacer.Replace(formatProfile(h.config.Version, 3, "TxDefaultProfile", 32)))
}

func TestSetupClearsTheLevelOfTheLeaseAgainAfterAnEditOfLimitMode(t *testing.T) {
	forEachVersion(t, func(t *testing.T, version ocpp.Version) {
		for _, reconnects := range []bool{false, true} {
			h := newHarness(t, version)
			h.repeatsSetup = true
			h.sendGrant(20, 6)
			h.setConnectorDefault("1")
			if reconnects {
				h.config.History = h.session.GetDeviceHistory(h.now)
				h.connect()
			}
			h.encoding = h.encoding.CloneVT()
			h.encoding.UsesTransactionDefault = true
			h.sendGrant(20, 6)
			h.plug()
			h.requireDraw(20)
		}
	})
}

func TestForeignDefaultThatEqualsTheFirstGrantIsCleared(t *testing.T) {
	forEachVersion(t, func(t *testing.T, version ocpp.Version) {
		for _, becomesVacant := range []bool{false, true} {
			h := newHarness(t, version, withQuirks(ocppcharger.LacksMaximumProfile))
			h.repeatsSetup = true
			h.setConnectorDefault("0")
			h.plug()
			h.sendGrant(32, 6)
			if becomesVacant {
				h.charger.SetVehicle(0, ocppcharger.Vehicle{})
				h.advance(30 * time.Second)
				h.requireLimit(6)
			} else {
				h.sendGrant(20, 6)
				h.requireDraw(20)
			}
		}
	})
}
