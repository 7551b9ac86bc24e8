package fleet

import (
	"slices"
	"strings"

	"github.com/veltra-depots/ampgrant/internal/common/core/invalid"
	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// maxQuotedRewiredCount bounds the chargers of the confirmation that a refusal spells out.
const maxQuotedRewiredCount = 100

// ValidateRewiredIDs checks the form of a confirmation.
func ValidateRewiredIDs(ids []string) error {
	if len(ids) > topology.MaxWriteSize {
		return invalid.Errorf("confirm_rewired", "", "has %d ids; the limit is %d", len(ids), topology.MaxWriteSize)
	}
	for _, id := range ids {
		if err := topology.ValidateChargerID("confirm_rewired", id); err != nil {
			return err
		}
	}
	return nil
}

// CheckRewiring refuses a change unless confirmedIDs are the chargers that it rewires. A change
// without any difference passes, as the repetition of a confirmed one must.
func (p *TopologyPlan) CheckRewiring(confirmedIDs []string) *wire.Refusal {
	rewiredIDs := p.listRewiredChargers()
	problem := topology.DescribeUnconfirmedRewiring(rewiredIDs, confirmedIDs)
	if problem == "" || len(p.Edits) == 0 {
		return nil
	}
	advice := "if the wiring is as described, confirm with confirm_rewired=" + strings.Join(rewiredIDs[:min(len(rewiredIDs), maxQuotedRewiredCount)], ",")
	if len(rewiredIDs) == 0 {
		advice = "omit confirm_rewired"
	} else if len(rewiredIDs) > maxQuotedRewiredCount {
		advice = "if the wiring is as described, send all rewired_chargers of this response as confirm_rewired in the body of PATCH /v1/topology"
	}
	return &wire.Refusal{Code: wire.Refusal_CODE_CONFLICT, Field: "confirm_rewired", Message: problem + "; " + advice, RewiredChargerIds: rewiredIDs}
}

func (p *TopologyPlan) listRewiredChargers() []string {
	if !slices.ContainsFunc(p.Edits, p.changesConnections) {
		return nil
	}
	var before, after []topology.Depot
	for _, edit := range p.Edits {
		if edit.OldConfig != nil {
			before = append(before, edit.OldConfig.Decode())
		}
		if edit.NewConfig != nil {
			after = append(after, edit.NewConfig.Decode())
		}
	}
	return topology.ListRewiredChargers(before, after)
}

// changesConnections reports whether a charger of the old config gets another depot id, path of ids or phases.
func (p *TopologyPlan) changesConnections(edit *DepotEdit) bool {
	return len(edit.movedChargerIDs) > 0 || slices.ContainsFunc(edit.OldConfig.GetChargers(), func(charger *wire.Charger) bool {
		destination := p.FindDestination(edit, charger.Id)
		return destination != nil && (destination != edit || edit.NewChargers[charger.Id].PhaseMask != charger.PhaseMask)
	})
}
