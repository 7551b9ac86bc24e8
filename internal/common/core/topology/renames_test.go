package topology_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
)

// parseWiring takes paths from a charger up to the root, such as "a/x/r". A circuit's rating is the length of its id.
func parseWiring(text string) topology.Wiring[int] {
	wiring := topology.Wiring[int]{Circuits: map[string]int{}, Connections: map[string]topology.Connection{}}
	for path := range strings.FieldsSeq(text) {
		ids := strings.Split(path, "/")
		for _, id := range ids[1:] {
			wiring.Circuits[id] = len(id)
		}
		if ids[0] != "" {
			wiring.Connections[ids[0]] = topology.Connection{CircuitPath: ids[1:]}
		}
	}
	return wiring
}

func TestOnlyNewIDsForTheSameCircuitsAreARename(t *testing.T) {
	const before = "a/x/r b/x/r c/y/r /e/r"
	for after, isRename := range map[string]bool{
		"a/z/r b/z/r c/y/r":       true,
		"a/v/q b/v/q c/w/q /e/q":  true,
		"a/zz/r b/zz/r c/y/r":     false, // Another rating.
		"a/y/r b/y/r c/x/r":       false, // A swap.
		"a/e/r b/e/r c/y/r":       false, // The id of another circuit.
		"a/z/r b/z/r c/y/r /x/r":  false, // The former circuit remains.
		"a/z/r b/w/r c/y/r":       false, // A split.
		"a/z/r b/z/r c/z/r":       false, // A merge.
		"a/z/y/r b/z/y/r c/y/r":   false, // Another parent.
		"a/z/r c/y/r":             false,
		"a/z/r b/z/r c/y/r d/y/r": false,
	} {
		assert.Equal(t, isRename, parseWiring(after).OnlyRenamesCircuitsOf(parseWiring(before)), after)
	}
	rephased := parseWiring("a/z/r b/z/r c/y/r")
	rephased.Connections["c"] = topology.Connection{CircuitPath: []string{"y", "r"}, PhaseMask: 1}
	assert.False(t, rephased.OnlyRenamesCircuitsOf(parseWiring(before)))
}
