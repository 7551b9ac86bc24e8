package api

import (
	"bufio"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestDepotStatusOmitsRulesOnlyOnRequest(t *testing.T) {
	const ruleCount = 1_000
	f := newFixture(t)
	f.startController("controller-1").omittedRuleCount.Store(ruleCount)

	complete, err := f.admin.GetDepotStatus(t.Context(), "north")
	require.NoError(t, err)
	minimal, err := f.admin.GetMinimalDepotStatus(t.Context(), "north")
	require.NoError(t, err)

	require.Len(t, complete.ActiveRules, ruleCount)
	assert.Equal(t, "bus-999", complete.ActiveRules[ruleCount-1].ID)
	assert.Equal(t, ruleCount, minimal.OmittedRuleCount)
	minimal.ActiveRules, minimal.OmittedRuleCount = complete.ActiveRules, 0
	assert.Equal(t, minimal, complete)
}

func TestUnreadDepotStatusDelaysAShutdownByTheDrainTimeoutAtMost(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.startController("controller-1").omittedRuleCount.Store(1_000_000)
	connection := f.openStalledRequest("viewer", "GET /v1/depots/north/status", "0")
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusOK, response.StatusCode)
	startTime := time.Now()

	f.stop()

	assert.Less(t, time.Since(startTime), drainTimeout+testTimeout, "the write timeout is %s", responseTimeout)
	_, err = io.Copy(io.Discard, response.Body)
	assert.Error(t, err, "a response that breaks off must not read as complete")
}

func TestDepotStatusFailsIfItsOwnerSendsOnlySomeRules(t *testing.T) {
	f := newFixture(t)
	controller := f.startController("controller-1")
	controller.omittedRuleCount.Store(1_000)
	controller.unsentRuleCount.Store(2)

	_, err := f.admin.GetDepotStatus(t.Context(), "north")

	require.ErrorContains(t, err, "read the response: unexpected EOF")
}
