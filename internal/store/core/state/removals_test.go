package state_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestOnlyAStateThatIsNewerThanAReportShowsARemoval(t *testing.T) {
	h := newHarness(t)
	h.putDepots(newDepot("north", "a"), newDepot("south", "b"))
	revision, now := h.state.GetRevision(), h.state.GetUnixMicros()
	for ids, expected := range map[[2]string]bool{
		{"north", ""}: false, {"north", "a"}: false, {"", "b"}: false,
		{"east", ""}: true, {"north", "b"}: true, {"", "c"}: true,
	} {
		assert.Equal(t, expected, h.state.IsRemoved(ids[0], ids[1], revision, now-1), ids)
		assert.False(t, h.state.IsRemoved(ids[0], ids[1], revision+1, now-1), ids)
		assert.False(t, h.state.IsRemoved(ids[0], ids[1], revision, now), ids)
	}
}
