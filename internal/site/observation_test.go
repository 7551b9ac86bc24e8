package site

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
	"github.com/veltra-depots/ampgrant/internal/site/spool"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// energyLog has the epoch and the energy of each reading.
type energyLog struct {
	controller.RecordStore
	readings chan string
}

func (energyLog) ReportEvents(context.Context, *wire.EventReport) error { return nil }

func (l energyLog) ReportEnergy(_ context.Context, report *wire.EnergyReport) error {
	for _, connector := range report.Connectors {
		for _, reading := range connector.Readings {
			l.readings <- fmt.Sprintf("epoch %d: %d Wh", report.Epoch, reading.EnergyWh)
		}
	}
	return nil
}

func TestObservationLastsWhileTheSiteIsOfflineAndHasNoEpoch(t *testing.T) {
	t.Parallel()
	store := energyLog{readings: make(chan string, 16)}
	config := spool.Config{FileSystem: vfs.NewMem(), Directory: "spool", Store: store, Logger: slog.New(slog.DiscardHandler)}
	earlier := spool.Open(config)
	earlier.SaveReportingState(&wire.ReportingState{
		EventEpoch: 5, EnergyEpoch: 5, Context: &wire.DepotContext{TimeZone: "UTC"}, Chargers: []*wire.ReportingCharger{{Id: "a", DeviceId: []byte("bound")}},
	})
	earlier.WaitForInheritedState(t.Context())
	earlier.Close()

	var isOffline atomic.Bool
	o := &observation{Spool: spool.Open(config), logger: config.Logger, readClock: func() unit.Instant { return 0 }, isOffline: isOffline.Load}
	defer o.Close()
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	running.Go(func() { o.run(ctx) })
	require.Eventually(t, func() bool {
		o.mutex.Lock()
		defer o.mutex.Unlock()
		return o.observer != nil
	}, time.Minute, 10*time.Millisecond)

	sendStatus := func(energyWh int64) {
		o.handleStatus("a", []byte("bound"), &chargerpb.Status{BootId: 1, Clock: energyWh, DemandMaxAmps: 16, SessionEnergyWh: energyWh})
	}
	sendStatus(10)
	isOffline.Store(true)
	sendStatus(20)
	o.SaveReportingState(&wire.ReportingState{EnergyEpoch: 9})
	sendStatus(30)
	readings := []*wire.ConnectorReadings{{Readings: []*wire.SessionReading{{EnergyWh: 40}}}}
	require.NoError(t, o.ReportEnergy(ctx, &wire.EnergyReport{Epoch: 9, UnixMicros: time.Now().UnixMicro(), Connectors: readings}))
	require.Equal(t, []string{"epoch 5: 20 Wh", "epoch 9: 40 Wh"}, []string{<-store.readings, <-store.readings})
}
