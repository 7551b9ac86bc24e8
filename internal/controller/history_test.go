package controller

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/node/nodetest"
	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/pki/pkitest"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/reconciler"
	"github.com/veltra-depots/ampgrant/internal/testbed/history"
	"github.com/veltra-depots/ampgrant/internal/testbed/history/historypb"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

func TestOnlyAStatusThatReleasesHeadroomIsRecorded(t *testing.T) {
	c := newController(Config{Node: nodetest.New(t, pkitest.New(t), pki.RoleController, "controller-1"), Reconciler: reconciler.DefaultConfig}, nil)
	directory := t.TempDir()
	writer, err := history.Create(directory, "controller-1")
	require.NoError(t, err)
	defer writer.Close()
	c.config.Recorder = writer
	c.startEpoch(newAssignment("north", 6), nil, nil)
	releasing := &chargerpb.Status{BootId: 3, Clock: 200, Epoch: 6, LimitAmps: 10}
	c.addRelay("gateway-1", discardingStream{}).applyBatch(&wire.RelayUplink{
		Attachments: []*wire.Attachment{{ConnectionId: 1, DepotId: "north", Epoch: 6, ChargerId: "north-1", DeviceId: []byte("bound")}},
		Statuses: []*wire.RelayedStatus{
			{ConnectionId: 1, Status: &chargerpb.Status{BootId: 3, Clock: 100, Epoch: 5, LimitAmps: 10}},
			{ConnectionId: 1, Status: releasing},
			{ConnectionId: 1, Status: &chargerpb.Status{BootId: 3, Clock: 300, Epoch: 6, LimitAmps: 10}},
		},
	})

	paths, err := history.ListFiles(directory)
	require.NoError(t, err)
	reader, err := history.Open(paths[0])
	require.NoError(t, err)
	defer reader.Close()
	encoded, err := reader.Next()
	require.NoError(t, err)
	var event historypb.Event
	require.NoError(t, event.UnmarshalVT(encoded))
	require.Equal(t, "north-1", event.ChargerId)
	require.True(t, event.StatusReceived.EqualVT(&historypb.StatusReceipt{BootId: 3, Clock: 200}), &event)
	_, err = reader.Next()
	require.ErrorIs(t, err, io.EOF)

	grant := &chargerpb.Grant{Epoch: 6}
	require.Zero(t, testing.AllocsPerRun(1000, func() { c.recordGrant("north-1", grant) }))
}
