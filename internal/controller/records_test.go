package controller

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/node/nodetest"
	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/pki/pkitest"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/delivery"
	"github.com/veltra-depots/ampgrant/internal/controller/core/reconciler"
	"github.com/veltra-depots/ampgrant/internal/store/core/energy"
	"github.com/veltra-depots/ampgrant/internal/store/core/eventlog"
	"github.com/veltra-depots/ampgrant/internal/store/core/kv"
	"github.com/veltra-depots/ampgrant/internal/store/recordclient"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// memoryRecordStore applies reports unless isDown is set.
type memoryRecordStore struct {
	RecordStore
	isDown  atomic.Bool
	mutex   sync.Mutex
	records kv.Memory
}

func (s *memoryRecordStore) useRecords(use func(kv.Writer) error) error {
	if s.isDown.Load() {
		return recordclient.ErrUnavailable
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return use(&s.records)
}

func (s *memoryRecordStore) ReportEnergy(_ context.Context, report *wire.EnergyReport) error {
	return s.useRecords(func(records kv.Writer) error {
		return energy.Apply(records, wire.Version, energy.DefaultRetention, report)
	})
}

func (s *memoryRecordStore) ReportEvents(_ context.Context, report *wire.EventReport) error {
	return s.useRecords(func(records kv.Writer) error {
		return eventlog.Apply(records, wire.Version, eventlog.DefaultRetention, report)
	})
}

func TestEpochThatStartsJustAfterAnOutageWaitsForTheFormerOwner(t *testing.T) {
	localNode := nodetest.New(t, pkitest.New(t), pki.RoleController, "controller-1")
	synctest.Test(t, func(t *testing.T) {
		store := &memoryRecordStore{}
		r := &recordReporter{controller: newController(Config{Node: localNode}, nil), store: store, epochs: map[*depot]*epochReports{}}
		sendPlug := func(epoch uint64, chargerID string) {
			r.sendReports(t.Context(), &depot{id: "north"}, nil, []*wire.EventReport{{
				DepotId: "north", Epoch: epoch, Number: 1, Events: []*wire.DepotEvent{{Kind: wire.DepotEvent_KIND_PLUG, ChargerId: chargerID, State: "plugged"}},
			}}, func() {})
		}
		store.isDown.Store(true)
		sendPlug(1, "earlier")
		time.Sleep(10500 * time.Millisecond)
		store.isDown.Store(false)
		sendPlug(2, "later")
		r.senders.Wait()

		page, err := eventlog.ReadPage(&store.records, &wire.EventQuery{AfterNumber: new(uint64(0))})
		require.NoError(t, err)
		require.Len(t, page.Events, 2)
		assert.Equal(t, "earlier", page.Events[0].ChargerId)
	})
}

func TestTakeoverInAnOutageOfTheRecordStoreLosesNoSessionAndNoEvent(t *testing.T) {
	localNode := nodetest.New(t, pkitest.New(t), pki.RoleController, "controller-1")
	synctest.Test(t, func(t *testing.T) {
		c, store := newController(Config{Node: localNode, Reconciler: reconciler.DefaultConfig}, nil), &memoryRecordStore{}
		ctx, cancel := context.WithCancel(t.Context())
		var reporter sync.WaitGroup
		defer reporter.Wait()
		defer cancel()
		reporter.Go(func() { (&recordReporter{controller: c, store: store}).run(ctx) })
		startEpoch := func(epoch uint64) {
			c.applyUpdate(&wire.SessionUpdate{Depots: []*wire.DepotUpdate{newAssignment("north", epoch)}}, 0)
			c.applyConfirmation(c.readInstant(), &wire.SessionUpdate{Clock: &wire.ClockReading{UnixMicros: time.Now().UnixMicro()}})
		}
		reportStatus := func(demandAmps int32, energyWh int64) {
			d := c.getDepot("north")
			d.useReconciler(func(r *reconciler.Reconciler) {
				handle, err := r.Attach("north-1", []byte("bound"))
				require.NoError(t, err)
				status := &chargerpb.Status{BootId: 1, Clock: time.Now().UnixMicro(), Epoch: d.epoch, DemandMaxAmps: demandAmps, SessionEnergyWh: energyWh}
				r.HandleStatus(c.readInstant(), handle, delivery.Route{StreamID: 1}, status)
			})
			time.Sleep(5 * time.Second)
		}
		startEpoch(1)
		reportStatus(0, 0)
		store.isDown.Store(true)
		for _, energyWh := range []int64{10, 20, 30} {
			reportStatus(32, 0)
			reportStatus(0, energyWh)
		}
		startEpoch(2)
		reportStatus(0, 30)
		time.Sleep(5 * time.Minute)
		store.isDown.Store(false)
		time.Sleep(time.Minute)

		var sessionWh []int64
		var changes []string
		require.NoError(t, store.useRecords(func(records kv.Writer) error {
			sessions, err := energy.ReadPage(records, &wire.EnergyQuery{Kind: wire.EnergyQuery_KIND_SESSIONS, Until: time.Now().UnixMicro(), Limit: 10})
			require.NoError(t, err)
			for _, session := range sessions.Sessions {
				sessionWh = append(sessionWh, session.Amount.GetEnergyWh())
			}
			page, err := eventlog.ReadPage(records, &wire.EventQuery{AfterNumber: new(uint64(0)), Kinds: []wire.DepotEvent_Kind{wire.DepotEvent_KIND_PLUG}})
			for _, event := range page.GetEvents() {
				changes = append(changes, fmt.Sprint(event.Kind, " ", event.State))
			}
			return err
		}))
		assert.Equal(t, []int64{10, 20, 30}, sessionWh)
		assert.Equal(t, []string{"KIND_PLUG plugged", "KIND_PLUG ", "KIND_PLUG plugged", "KIND_PLUG ", "KIND_PLUG plugged", "KIND_PLUG "}, changes)
	})
}
