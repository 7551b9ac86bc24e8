package controller

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

func TestListOfDepotsIsFilteredByAConfiguredCharger(t *testing.T) {
	t.Parallel()
	store, dial := startController(t)
	north, south := newAssignment("north", 6), newAssignment("south", 7)
	north.Assignment.Draining = []*wire.DrainingCharger{{Charger: south.Assignment.Depot.Chargers[0], IsForeign: true}}
	north.Assignment.Records = append(north.Assignment.Records, new(wire.ChargerRecord))
	<-store.opens
	store.updates <- &wire.SessionUpdate{Revision: 7, Complete: true, Depots: []*wire.DepotUpdate{north, south}}
	store.updates <- nil
	<-store.opens // The update has been applied.

	response, err := dial(pki.RoleAPI).ListDepots(t.Context(), &wire.ListDepotsRequest{ChargerId: "south-1"})

	require.NoError(t, err)
	require.Len(t, response.Depots, 1)
	require.Equal(t, "south", response.Depots[0].DepotId)
}
