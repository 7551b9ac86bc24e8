package state_test

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// parseDepot reads "ID PATH:CHARGER,CHARGER PATH:", where a path is "root/panel/circuit".
func parseDepot(text string) *wire.Depot {
	fields := strings.Fields(text)
	depot := &wire.Depot{Id: fields[0], Labels: map[string]string{"site": fields[0]}}
	for _, field := range fields[1:] {
		path, chargerIDs, _ := strings.Cut(field, ":")
		parent := ""
		for id := range strings.SplitSeq(path, "/") {
			if !slices.ContainsFunc(depot.Circuits, func(circuit *wire.Circuit) bool { return circuit.Id == id }) {
				depot.Circuits = append(depot.Circuits, &wire.Circuit{Id: id, Parent: parent, RatingAmps: 200})
			}
			parent = id
		}
		for _, id := range strings.FieldsFunc(chargerIDs, func(r rune) bool { return r == ',' }) {
			depot.Chargers = append(depot.Chargers, &wire.Charger{Id: id, Circuit: parent, MaxAmps: 32, MinAmps: 6, PhaseMask: 7})
		}
	}
	return depot
}

// parseChange reads depots that ";" separates. "-ID" removes a depot.
func parseChange(text string) *wire.Write {
	write := newTopologyWrite(nil)
	change := write.GetTopology()
	for part := range strings.SplitSeq(text, "; ") {
		if id, isRemoval := strings.CutPrefix(part, "-"); isRemoval {
			change.DeletedDepotIds = append(change.DeletedDepotIds, id)
		} else {
			change.PutDepots = append(change.PutDepots, parseDepot(part))
		}
	}
	return write
}

// listCountedCircuits returns, as DEPOT/CIRCUIT, the existing circuits on which a draining charger counts.
func (h *harness) listCountedCircuits(chargerID string) string {
	var names []string
	for _, config := range h.state.Read(&wire.Read{TokenId: "viewer", Query: &wire.Read_Topology{}}).Decode().Depots {
		depotID, depot := config.Id, h.getDepot(config.Id)
		for _, draining := range depot.assignment.Draining {
			for _, circuit := range depot.assignment.Depot.Circuits {
				isCounted := circuit.Parent == "" || slices.Contains(draining.CircuitIds, circuit.Id)
				if id, _, _ := strings.Cut(draining.Charger.Id, "@"); id == chargerID && isCounted {
					names = append(names, depotID+"/"+circuit.Id)
				}
			}
		}
	}
	slices.Sort(names)
	return strings.Join(names, " ")
}

func TestDrainingChargerCountsWhereverItMayBeWired(t *testing.T) {
	for name, test := range map[string]struct {
		changes  []string
		expected string
	}{
		"removal":                    {[]string{"n r/x:a r/y:c r/z:d"}, "n/r n/x"},
		"move":                       {[]string{"n r/x:a r/y:b,c r/z:d"}, "n/r n/x n/y"},
		"rename":                     {[]string{"n r/w:a,b r/y:c r/z:d"}, "n/r n/w"},
		"rename and removal":         {[]string{"n r/w:a r/y:c r/z:d"}, "n/r n/w"},
		"rename of every id":         {[]string{"n r/w:a2,b2 r/y:c r/z:d"}, "n/r n/w"},
		"renamed charger":            {[]string{"n r/x:a r/y:b2,c r/z:d"}, "n/r n/x n/y"},
		"swap":                       {[]string{"n r/y:a r/x:c r/z:d"}, "n/r n/x n/y"},
		"insertion above":            {[]string{"n r/p/x:a,b r/y:c r/z:d"}, "n/p n/r n/x"},
		"insertion below":            {[]string{"n r/x/p:a r/y:c r/z:d"}, "n/p n/r n/x"},
		"split":                      {[]string{"n r/v:a r/w:b r/y:c r/z:d"}, "n/r n/v n/w"},
		"merge":                      {[]string{"n r/y:a,b,c r/z:d"}, "n/r n/y"},
		"new parent":                 {[]string{"n r/y/x:a r/y:c r/z:d"}, "n/r n/x n/y"},
		"new root":                   {[]string{"n q/x:a,b q/y:c q/z:d"}, "n/q n/x n/y n/z"},
		"rename after a removal":     {[]string{"n r/x:a r/y:c r/z:d", "n r/w:a r/y:c r/z:d", "n r/v:a r/y:c r/z:d"}, "n/r n/v"},
		"old id for a new wire":      {[]string{"n r/x:a r/y:c r/z:d", "n r/w:a r/x:b r/y:c r/z:d"}, "n/r n/w n/x"},
		"unrelated addition":         {[]string{"n r/w:a,b r/y:c r/z:d", "n r/w:a,b r/y:c,e r/z:d; s r/x:s1,s2"}, "n/r n/w"},
		"move to another depot":      {[]string{"n r/x:a r/y:c r/z:d; s r/x:s1,b r/y:"}, "n/r n/x s/r s/x s/y"},
		"move of a neighbour":        {[]string{"n r/x: r/y:c r/z:d; s r/x:s1,a"}, "n/r n/x"},
		"renamed depot":              {[]string{"-n; m r/x:a,b r/y:c"}, "m/r m/x m/y"},
		"swapped depots":             {[]string{"s r/x:a r/y:c; n r/x:s1"}, "n/r n/x s/r s/x s/y"},
		"return amid swapped depots": {[]string{"n r/x:a r/y:c r/z:d", "s r/x:a r/y:c r/z:d; n r/x:s1,b"}, "n/r n/x s/r s/x s/y s/z"},
		"split depot":                {[]string{"n r/y:c r/z:d", "m x:a"}, "m/x n/r"},
		"depot in two steps":         {[]string{"-n", "m r/w:a2"}, "m/r m/w"},
		"depot renamed twice":        {[]string{"-n; m r/x:a", "-m; k r/x:a"}, "k/r k/x"},
		"empty depot":                {[]string{"-n; m r:", "m r/w:a2"}, "m/r m/w"},
		"two renamed depots":         {[]string{"-n; -s; m r/x:a,b; t r/x:s1"}, "m/r m/x"},
		"id reused after a removal":  {[]string{"-n", "-s; n q:s1", "m r/w:a2"}, "m/r m/w n/q"},
		"id reused with a removal":   {[]string{"-s; n q:s1", "m r/w:a2"}, "m/r m/w n/q"},
		"reused id edited":           {[]string{"-s; n q:s1", "n q:s1,s2; m r/w:a2"}, "m/r m/w n/q"},
		"reused id renamed":          {[]string{"-s; n q:s1", "-n; k q:s1; m r/w:a2"}, "k/q m/r m/w"},
		"unrelated new depot":        {[]string{"n r/x:a r/y:c r/z:d; m r:e"}, "n/r n/x"},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			h.connectController("a", 1)
			h.requireSaved(parseChange("n r/x:a,b r/y:c r/z:d; s r/x:s1"))
			h.writeCeilings("n", "b", 32, 6, "device")
			for _, change := range test.changes {
				h.requireSaved(parseChange(change))
				h.state = restoreCopy(t, h.state.TakeSnapshot())
			}
			assert.Equal(t, test.expected, h.listCountedCircuits("b"))

			h.writeCeilings("n", "b", 0, 0, "")
			assert.Empty(t, h.listCountedCircuits("b"))
		})
	}
}

func TestForeignChargerHasTheCeilingsButNotTheDevice(t *testing.T) {
	h := newFleetHarness(t)
	h.writeCeilings("north", "n1", 32, 6, "device")
	h.putDepots(newDepot("north", "n2"), newDepot("south", "s1", "n1"))
	expected := &wire.ChargerRecord{Index: 1, LimitCeilingAmps: 32, FallbackCeilingAmps: 6, StepDelayMs: math.MaxUint32}
	assert.True(t, expected.EqualVT(h.getDepot("south").getRecord("n1@north")))
}

func TestDrainingChargerCountsOnAllPhasesOnceAnyIsRenumbered(t *testing.T) {
	h := newFleetHarness(t)
	north := newDepot("north", "n1", "n2")
	north.Chargers[0].PhaseMask, north.Chargers[1].PhaseMask = 1, 1
	h.requireSaved(allowLoosening(newTopologyWrite(nil, north)))
	h.writeCeilings("north", "n1", 32, 6, "")
	north.Chargers = north.Chargers[1:]
	h.putDepots(north)
	assert.EqualValues(t, 1, h.getDepot("north").assignment.Draining[0].Charger.PhaseMask)

	north.Chargers[0].PhaseMask = 2
	h.putDepots(north)
	assert.EqualValues(t, 7, h.getDepot("north").assignment.Draining[0].Charger.PhaseMask)
}

func TestEditWithTooManyPossibleCircuitsIsRefused(t *testing.T) {
	const chargerCount = 1500
	newWideDepot := func(rootID string) *wire.Depot {
		text := "wide"
		for index := range chargerCount {
			text += fmt.Sprintf(" %s/x%d:c%d", rootID, index, index)
		}
		return parseDepot(text)
	}
	h := newFleetHarness(t)
	h.putDepots(newWideDepot("old"))
	write := &wire.DepotWrite{DepotId: "wide", Epoch: h.getDepot("wide").epoch, Number: 1}
	for index := range uint32(chargerCount) {
		write.Records = append(write.Records, &wire.ChargerRecord{Index: index, LimitCeilingAmps: 6})
	}
	h.applyEntry(&wire.Entry{DepotWrites: []*wire.DepotWrite{write}})
	h.requireRefused(newTopologyWrite(nil, newWideDepot("new")), wire.Refusal_CODE_LIMIT_EXCEEDED, "depots")
}
