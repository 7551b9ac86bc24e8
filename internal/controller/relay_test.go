package controller

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

func TestNextBatchReusesOnlyNativeStatusMessages(t *testing.T) {
	native, ocpp := &chargerpb.Status{BootId: 1, LimitAmps: 32}, &chargerpb.Status{BootId: 2, Ocpp: &chargerpb.OcppStatus{}}
	batch := &wire.RelayUplink{PingNumber: 7, Statuses: []*wire.RelayedStatus{{ConnectionId: 1, Status: native}, {ConnectionId: 2, Status: ocpp}}}
	expected := &wire.RelayUplink{Statuses: []*wire.RelayedStatus{{Status: &chargerpb.Status{BootId: 3}}, {Status: &chargerpb.Status{BootId: 4}}}}
	encoded, err := expected.MarshalVT()
	require.NoError(t, err)

	resetBatch(batch)
	require.NoError(t, batch.UnmarshalVT(encoded))
	require.True(t, expected.EqualVT(batch), "batch is %v", batch)
	assert.Same(t, native, batch.Statuses[0].Status)
	assert.EqualValues(t, 2, ocpp.BootId)
}

func TestRepeatedDetailsAreThoseOfTheConnectionsLatestStatus(t *testing.T) {
	r := &relay{attachments: map[uint64]attachment{1: {}}}
	exchangeDetails := func(status *chargerpb.Status, repeatsDetails bool) (isComplete bool) {
		return r.exchangeDetails(r.attachments[1], &wire.RelayedStatus{ConnectionId: 1, Status: status, RepeatsDetails: repeatsDetails})
	}
	require.False(t, exchangeDetails(&chargerpb.Status{Ocpp: &chargerpb.OcppStatus{}}, true))
	for id := range int32(2) {
		whole := &chargerpb.Status{Connectors: []*chargerpb.Connector{{Id: id}}, Ocpp: &chargerpb.OcppStatus{Handover: &chargerpb.OcppHandover{PauseStart: int64(id)}}}
		require.True(t, exchangeDetails(whole, false))
		for range 2 {
			repeated := &chargerpb.Status{Ocpp: &chargerpb.OcppStatus{}}
			require.True(t, exchangeDetails(repeated, true))
			require.True(t, whole.EqualVT(repeated))
		}
	}
	require.False(t, exchangeDetails(&chargerpb.Status{}, true))
}
