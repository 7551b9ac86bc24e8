package topologycsv_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/veltra-depots/ampgrant/internal/common/core/topologycsv"
)

func TestRowOfUnitsIsNamedAsTheCause(t *testing.T) {
	const header, row = "depot,circuit,rating_amps,charger,max_amps,settle_seconds\n", "\nA,V,63,s,16 A,5 s"
	for _, units := range []string{",,A,,A,s", "-,-,[A],-,[A],[s]", "name,name,(amps),name,in A,seconds", ",,kW,,kW,"} {
		_, err := topologycsv.Parse([]byte(header + units + row))
		assert.EqualError(t, err, "line 2: this row has units instead of values; delete it, or put each unit into the header, as in rating_amps (A)", units)
	}
	_, err := topologycsv.Parse([]byte(header + row))
	assert.NoError(t, err, "ids may look like units")
}
