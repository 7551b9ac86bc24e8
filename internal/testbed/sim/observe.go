package sim

import (
	"time"

	"github.com/veltra-depots/ampgrant/internal/testbed/history/historypb"
	"github.com/veltra-depots/ampgrant/pkg/charger"
)

// observableState is what the history and the control API show of a charger.
type observableState struct {
	bootID      uint64
	driftPPM    int32
	limit       charger.Limit
	demand      charger.Demand
	isConnected bool
	isImpaired  bool
	slowness    slowness
}

// slowness tells a slow charger, which is healthy, from one that loses messages.
type slowness struct {
	applyDelayMs, roundTripMs int32
	isLossy                   bool
}

func (d *device) getSlownessLocked() slowness {
	up, down := &d.uplink.impairment, &d.downlink.impairment
	roundUp := func(duration time.Duration) int32 { return int32((duration + time.Millisecond - 1) / time.Millisecond) }
	return slowness{roundUp(d.applyDelay), roundUp(up.delay + up.jitter + down.delay + down.jitter), up.lossProbability > 0 || down.lossProbability > 0}
}

// recordStateLocked adds an event to the history if the state has changed.
func (d *device) recordStateLocked(now time.Time) {
	state := observableState{
		bootID:      d.record.BootID,
		driftPPM:    d.clock.driftPPM,
		limit:       d.logic.GetLimit(),
		demand:      d.demand,
		isConnected: d.isConnectedLocked(),
		isImpaired:  d.applyDelay > 0 || d.uplink.impairment != impairment{} || d.downlink.impairment != impairment{},
		slowness:    d.getSlownessLocked(),
	}
	if state == d.recorded {
		return
	}
	hasExpired := state.bootID == d.recorded.bootID && d.recorded.limit.ExpiresAt != 0 && state.limit.ExpiresAt == 0
	if hasExpired {
		d.fleet.metrics.leaseExpiries.Inc()
	}
	d.recorded = state
	d.event.UnixNanos = now.UnixNano()
	*d.event.ChargerState = historypb.ChargerState{
		BootId:          state.bootID,
		Clock:           d.clock.getReading(now),
		ClockDriftPpm:   state.driftPPM,
		Epoch:           state.limit.Epoch,
		Sequence:        state.limit.Sequence,
		RuleVersion:     state.limit.RuleVersion,
		ActiveAmps:      state.limit.ActiveAmps,
		FallbackAmps:    state.limit.FallbackAmps,
		ExpiresAt:       state.limit.ExpiresAt,
		DemandMinAmps:   state.demand.MinAmps,
		DemandMaxAmps:   state.demand.MaxAmps,
		SessionEnergyWh: state.demand.SessionEnergyWh,
		Connected:       state.isConnected,
		Impaired:        state.isImpaired,
		LeaseExpired:    hasExpired,
		ApplyDelayMs:    state.slowness.applyDelayMs,
		RoundTripMs:     state.slowness.roundTripMs,
		Lossy:           state.slowness.isLossy,

		PreviousStatusClock: d.statusClock,
	}
	d.fleet.history.Record(&d.event)
}

// ChargerView is a charger's own state, as the control API returns it.
type ChargerView struct {
	ID              string `json:"id"`
	ActiveAmps      int32  `json:"active_amps"`
	FallbackAmps    int32  `json:"fallback_amps"`
	RuleVersion     uint64 `json:"rule_version"`
	Connected       bool   `json:"connected"`
	Gateway         string `json:"gateway,omitempty"`
	StandbyGateway  string `json:"standby_gateway,omitempty"`
	BootID          uint64 `json:"boot_id"`
	Epoch           uint64 `json:"epoch"`
	Sequence        uint64 `json:"sequence"`
	HasLease        bool   `json:"has_lease"`
	DemandMinAmps   int32  `json:"demand_min_amps"`
	DemandMaxAmps   int32  `json:"demand_max_amps"`
	SessionEnergyWh int64  `json:"session_energy_wh"`
	// OCPPVersion is empty for a native charger.
	OCPPVersion string `json:"ocpp_version,omitempty"`
	// DrawAmps is what an OCPP charger's vehicles draw, which is 0 without a transaction.
	DrawAmps *int32 `json:"draw_amps,omitempty"`
}

func (d *device) getView() ChargerView {
	view := ChargerView{ID: d.id}
	d.update(func(time.Time) {
		state := &d.recorded
		view = ChargerView{
			ID:              d.id,
			ActiveAmps:      state.limit.ActiveAmps,
			FallbackAmps:    state.limit.FallbackAmps,
			RuleVersion:     state.limit.RuleVersion,
			Connected:       state.isConnected,
			BootID:          state.bootID,
			Epoch:           state.limit.Epoch,
			Sequence:        state.limit.Sequence,
			HasLease:        state.limit.ExpiresAt != 0,
			DemandMinAmps:   state.demand.MinAmps,
			DemandMaxAmps:   state.demand.MaxAmps,
			SessionEnergyWh: state.demand.SessionEnergyWh,
		}
		if d.connection != nil {
			view.Gateway = d.connection.gateway.address
		}
		if d.paths.HasStandby() {
			view.StandbyGateway = d.network.gateways[d.paths.GetStandbyGatewayIndex()].address
		}
	})
	return view
}
