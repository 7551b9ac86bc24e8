package state_test

import (
	"testing"

	"github.com/veltra-depots/ampgrant/internal/common/core/planning"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

func TestNewVehicleNeedsItsOwnKey(t *testing.T) {
	h := newFleetHarness(t)
	h.requireSaved(newPlanningWrite(newVehicle("van-1", "north"), newVehicle("0A1B2C3D4E5F", "north")))
	h.state = restoreCopy(t, h.state.TakeSnapshot())
	h.requireRefused(newPlanningWrite(newVehicle("VAN-1", "south")), wire.Refusal_CODE_CONFLICT, "id")
	h.requireRefused(newPlanningWrite(newVehicle("0a:1b:2c:3d:4e:5f", "north")), wire.Refusal_CODE_CONFLICT, "id")
	h.requireRefused(newPlanningWrite(newVehicle("van-2", "north"), newVehicle("Van-2", "north")), wire.Refusal_CODE_CONFLICT, "id")

	rename := newPlanningWrite(newVehicle("VAN-1", "north"))
	rename.GetPlanning().Operations = append(rename.GetPlanning().Operations, &wire.PlanningOperation{Kind: planning.KindVehicle, Id: "van-1"})
	h.requireSaved(rename)
	h.requireSaved(newPlanningWrite(newVehicle("VAN-1", "south"), newVehicle("van-10", "north")))

	h.downgradeToVersion5()
	h.requireSaved(newPlanningWrite(newVehicle("van-1", "north")))
}
