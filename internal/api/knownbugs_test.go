package api

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/token"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/test/knownbug"
)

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
