package ocppserver

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

func TestCutIsPendingUntilTheLatestLimitIsAccepted(t *testing.T) {
	var state cutState
	newGrant := func(amps int32) *chargerpb.Grant {
		return &chargerpb.Grant{LimitAmps: amps, Ocpp: &chargerpb.OcppGrant{Encoding: &chargerpb.OcppEncoding{}}}
	}
	for index, step := range []struct {
		grant     *chargerpb.Grant
		status    *chargerpb.Status
		isPending bool
	}{
		{status: &chargerpb.Status{}},
		{grant: newGrant(20), isPending: true}, // The charger may hold any limit.
		{status: &chargerpb.Status{Sequence: 1, LimitAmps: 20}},
		{grant: newGrant(32)},
		{status: &chargerpb.Status{Sequence: 2, LimitAmps: 32}},
		{grant: newGrant(20), isPending: true},
		{grant: newGrant(10), isPending: true},
		{status: &chargerpb.Status{Sequence: 3, LimitAmps: 20}, isPending: true},
		{status: &chargerpb.Status{Sequence: 4, LimitAmps: 10}},
	} {
		wasPending := state.isPending
		state.observeGrant(step.grant)
		require.Equal(t, step.isPending != wasPending, state.observeStatus(step.status), index)
		require.Equal(t, step.isPending, state.isPending, index)
	}
}
