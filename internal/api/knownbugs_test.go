package api

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/token"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/client"
	"github.com/veltra-depots/ampgrant/test/knownbug"
)

func TestListedTotalThatIsBlockedNamesACharger(t *testing.T) {
	response := startDelayedReport(t, newTotalRead(64), newTotalRead(40)).send("viewer", "GET /v1/rules:status?ids=feeder", "")
	var list client.RuleStatusList
	require.NoError(t, json.Unmarshal([]byte(response.body), &list))
	require.Len(t, list.Statuses, 1)
	if list.Statuses[0].Status == client.RuleSaved {
		t.Skipf("the owner did not answer within %s", ownerCallTimeout)
	}

	var failure error
	if lacksBlockers(list.Statuses[0]) {
		failure = errors.New("blocked without a blocker")
	}

	knownbug.ExpectFailure(t, "total-status-lags-report", "blocked without a blocker", failure)
}

func TestDensestBatchesOfAllRolesExceedTheNodesMemoryByOneRequestAtMost(t *testing.T) {
	const batchBytes = 768 << 20
	budget := newMemoryBudget()
	for _, role := range []string{token.RoleOperator, token.RoleUtility, token.RoleAdmin, token.RoleSafety} {
		request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/v1/rules:batch", nil)
		admitted, refusal := budget.admitRequest(request, &operation{access: accessWriter}, &wire.Token{Id: role, Role: role})
		require.Nil(t, refusal)
		_ = reserveMemory(context.WithValue(t.Context(), reservationKey{}, admitted), batchBytes)
	}

	var failure error
	if reservedBytes := budget.getReservedBytes(); reservedBytes > nodeLimits.sumBytes()+batchBytes {
		failure = fmt.Errorf("%d MiB are reserved", reservedBytes>>20)
	}

	knownbug.ExpectFailure(t, "api-memory-of-dense-bodies", "3072 MiB are reserved", failure)
}
