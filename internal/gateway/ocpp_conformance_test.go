package gateway_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestChargerWithAnyLegalIdentityLogsIn(t *testing.T) {
	t.Parallel()
	for _, chargerID := range []string{"RDAM 123", "a@b=c|d"} {
		require.NotEmpty(t, startOCPPGateway(t, chargerID).connectCharger().Subprotocol())
	}
}
