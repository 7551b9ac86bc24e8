package meter_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/meter"
)

const maxBaseLoadAmps = 40

type renamedCircuit struct {
	readings meter.Readings
}

func (c *renamedCircuit) setID(circuitID string) {
	depot := layout.New(&wire.Depot{
		Circuits: []*wire.Circuit{{Id: circuitID, RatingAmps: 60, MaxBaseLoadAmps: maxBaseLoadAmps}},
		Chargers: []*wire.Charger{{Id: "a", Circuit: circuitID, MaxAmps: 32, PhaseMask: 7}},
	}, nil)
	c.readings.SetLayout(depot, c.readings.FindRenames(depot))
}

func (c *renamedCircuit) addReading(circuitID string, revision uint64, amps int32) {
	c.readings.Add(0, meter.Reading{Reading: &wire.Reading{CircuitId: circuitID, Revision: revision, Amps: []int32{amps, amps, amps}}})
}

func (c *renamedCircuit) getBaseLoadAmps() int {
	return int(c.readings.SumBaseLoad(meter.Stale)[0])
}

// newRenamedCircuit has a reading of 4 A at revision 10, under the former id "old".
func newRenamedCircuit(t *testing.T) *renamedCircuit {
	c := new(renamedCircuit)
	c.setID("old")
	c.addReading("old", 10, 4)
	c.setID("new")
	require.Equal(t, 4, c.getBaseLoadAmps())
	return c
}

func TestRenamedCircuitGetsALaterReadingThatArrivesWithTheEdit(t *testing.T) {
	c := newRenamedCircuit(t)
	c.addReading("old", 11, 30)
	require.Equal(t, 30, c.getBaseLoadAmps())
}

func TestRenamedCircuitPrefersItsOwnReading(t *testing.T) {
	c := newRenamedCircuit(t)
	c.addReading("new", 9, 30)
	c.addReading("old", 11, 4)
	require.Equal(t, 30, c.getBaseLoadAmps())
}

func TestReadingOfARenamedCircuitEndsWithItsOriginal(t *testing.T) {
	c := newRenamedCircuit(t)
	c.readings.Add(0, meter.Reading{Reading: &wire.Reading{CircuitId: "old", Revision: 11, Amps: []int32{4, 4, 4}, IsStale: true}})
	require.Equal(t, maxBaseLoadAmps, c.getBaseLoadAmps())
}

func TestReadingOfARenamedCircuitIsStaleAfterAFurtherEdit(t *testing.T) {
	for _, circuitID := range []string{"old", "new", "third"} {
		c := newRenamedCircuit(t)
		c.setID(circuitID)
		require.Equal(t, maxBaseLoadAmps, c.getBaseLoadAmps(), circuitID)
	}
}
