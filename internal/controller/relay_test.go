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
