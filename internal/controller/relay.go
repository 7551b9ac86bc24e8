package controller

import (
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/prefetch"
	"github.com/veltra-depots/ampgrant/internal/common/node"
	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/common/wire/rpc"
	"github.com/veltra-depots/ampgrant/internal/controller/core/paths"
	"github.com/veltra-depots/ampgrant/internal/controller/core/reconciler"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// sweepPeriod is how often a relay forgets the attachments of ended epochs.
const sweepPeriod = time.Minute

// relay is the controller's end of one gateway's stream.
type relay struct {
	controller  *Controller
	id          uint64
	gatewayName string
	outbox      *outbox
	// hasAnswered is set by each new echo of a ping, and cleared by the monitor.
	hasAnswered atomic.Bool
	// applyingSince is when the handler began to apply its current message, or 0.
	applyingSince  atomic.Int64
	isSilent       atomic.Bool
	isClosed       atomic.Bool
	acceptsDigests atomic.Bool
	// Only the monitor uses detector.
	detector *paths.SilenceDetector

	// Only the stream's handler uses the fields below.
	attachments      map[uint64]attachment // By connection id.
	touched          depotBatch
	attachedStatuses []attachedStatus // Scratch space of applyStatuses.
	sweptAt          time.Duration
	load             receiverLoad
	pingNumber       uint64
}

type attachment struct {
	depot     *depot
	charger   reconciler.Handle
	isStandby bool
	// details are those of the connection's latest Status.
	details wire.StatusDetails
}

type attachedStatus struct {
	attachment
	*wire.RelayedStatus
}

type chargerPaths = paths.Charger[*relay]

// IsSilent implements paths.Gateway.
func (r *relay) IsSilent() bool {
	return r.isSilent.Load() || r.isClosed.Load()
}

// Relay implements rpc.ControllerServer.
func (c *Controller) Relay(stream rpc.Controller_RelayServer) error {
	if err := node.RequireRole(stream.Context(), pki.RoleGateway); err != nil {
		return err
	}
	gateway, err := node.GetPeer(stream.Context())
	if err != nil {
		return err
	}
	r := c.addRelay(gateway.Name, stream)
	defer r.close()
	r.outbox.sendPing()
	for batch := new(wire.RelayUplink); ; {
		if err := stream.RecvMsg(batch); err != nil {
			return err
		}
		r.applyBatch(batch)
		resetBatch(batch)
	}
}

// resetBatch empties batch, and keeps the memory of its Status messages for the next one.
func resetBatch(batch *wire.RelayUplink) {
	for _, relayed := range batch.Statuses {
		status := relayed.Status
		// The reconciler keeps the Status of an OCPP charger.
		if relayed.Reset(); status != nil && status.Ocpp == nil {
			status.Reset()
			relayed.Status = status
		}
	}
	batch.Statuses = batch.Statuses[:0]
	batch.ResetVT()
}

func (c *Controller) addRelay(gatewayName string, transport downlinkStream) *relay {
	c.claimMutex.Lock()
	defer c.claimMutex.Unlock()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	r := &relay{
		controller: c, id: rand.Uint64(), gatewayName: gatewayName, outbox: newOutbox(c.metrics, transport), attachments: map[uint64]attachment{},
		detector: paths.NewSilenceDetector(paths.GatewayTimeout, c.readClock()),
	}
	for _, d := range c.depots {
		r.outbox.claims[d.id] = d.claim
	}
	c.relays.Store(new(append(slices.Clip(c.listRelays()), r)))
	return r
}

func (r *relay) close() {
	c := r.controller
	r.isClosed.Store(true)
	c.mutex.Lock()
	c.relays.Store(new(slices.DeleteFunc(slices.Clone(c.listRelays()), func(other *relay) bool { return other == r })))
	c.mutex.Unlock()
	for connectionID := range r.attachments {
		r.detach(connectionID)
	}
	c.requestSteps(r.touched, unlimitedBudget)
}

func (r *relay) applyBatch(batch *wire.RelayUplink) {
	// S1: leases are counted from a reading taken after the anchors arrived.
	now := r.controller.readClock()
	r.applyingSince.Store(int64(now))
	defer r.applyingSince.Store(0)
	inlineBudget := r.load.startWorking(now)
	defer func() { r.load.startWaiting(r.controller.readClock()) }()
	if batch.PingNumber > r.pingNumber {
		r.pingNumber = batch.PingNumber
		r.hasAnswered.Store(true)
		r.acceptsDigests.Store(batch.AcceptsDigests)
		r.outbox.handleEcho(batch.PingNumber)
	}
	if len(batch.UnknownDigestDepotIds) > 0 {
		r.repeatClaims(batch.UnknownDigestDepotIds)
	}
	for _, request := range batch.Attachments {
		r.attach(request)
	}
	r.applyStatuses(unit.Instant(now), batch.Statuses)
	for _, connectionID := range batch.DetachedConnectionIds {
		r.detach(connectionID)
	}
	r.controller.requestSteps(r.touched, inlineBudget)
	r.touched.reset()
	r.controller.metrics.statuses.Add(float64(len(batch.Statuses)))

	if now-r.sweptAt > sweepPeriod {
		r.sweptAt = now
		maps.DeleteFunc(r.attachments, func(_ uint64, a attachment) bool { return !a.depot.useReconciler(func(*reconciler.Reconciler) {}) })
	}
}

// applyStatuses looks up all connections first, and takes a depot's statuses in groups, so that their cache misses overlap.
func (r *relay) applyStatuses(now unit.Instant, statuses []*wire.RelayedStatus) {
	for _, relayed := range statuses {
		if target, isAttached := r.attachments[relayed.ConnectionId]; isAttached && relayed.Status != nil && r.exchangeDetails(target, relayed) {
			r.attachedStatuses = append(r.attachedStatuses, attachedStatus{target, relayed})
		}
	}
	for remaining := r.attachedStatuses; len(remaining) > 0; {
		d, handles := remaining[0].depot, make([]reconciler.Handle, 0, reconciler.MaxPrefetchCount)
		for len(handles) < min(len(remaining), cap(handles)) && remaining[len(handles)].depot == d {
			handles = append(handles, remaining[len(handles)].charger)
		}
		d.useReconciler(func(current *reconciler.Reconciler) {
			for _, handle := range handles {
				prefetch.Object(&d.paths[handle])
			}
			current.PrefetchChargers(handles)
			for _, status := range remaining[:len(handles)] {
				r.applyStatusLocked(now, status)
			}
		})
		remaining = remaining[len(handles):]
	}
	r.attachedStatuses = slices.Delete(r.attachedStatuses, 0, len(r.attachedStatuses))
}

// exchangeDetails completes a Status that repeats its details, and retains those of any other.
func (r *relay) exchangeDetails(source attachment, relayed *wire.RelayedStatus) (isComplete bool) {
	if relayed.RepeatsDetails {
		return source.details.Restore(relayed.Status)
	}
	if relayed.Status.Ocpp != nil {
		source.details = wire.GetStatusDetails(relayed.Status)
		r.attachments[relayed.ConnectionId] = source
	}
	return true
}

func (r *relay) applyStatusLocked(now unit.Instant, s attachedStatus) {
	d := s.depot
	d.paths[s.charger].HandleStatus(r.getPath(s.ConnectionId), s.isStandby, s.Status)
	if d.reconciler.HandleStatus(now, s.charger, d.getRouteLocked(s.charger), s.Status) {
		r.controller.recordReceipt(d.reconciler.GetChargerID(s.charger), s.Status)
	}
	if s.Status.Ocpp != nil || d.reconciler.HasChangedChargers() {
		r.touched.add(d)
	}
}

func (r *relay) repeatClaims(depotIDs []string) {
	defer r.outbox.flush()
	r.controller.claimMutex.Lock()
	defer r.controller.claimMutex.Unlock()
	for _, id := range depotIDs {
		if d := r.controller.getDepot(id); d != nil {
			r.outbox.putClaim(d.claim)
		}
	}
}

func (r *relay) attach(request *wire.Attachment) {
	delete(r.attachments, request.ConnectionId)
	d := r.controller.getDepot(request.DepotId)
	if d == nil || request.Epoch < d.epoch {
		return // The claim that supersedes this one is on its way to the gateway.
	}
	d.useReconciler(func(depot *reconciler.Reconciler) {
		depot.ObserveLostEpoch(request.LostEpoch)
		charger, err := depot.Attach(request.ChargerId, request.DeviceId)
		if errors.Is(err, reconciler.ErrFailed) {
			return
		}
		if err != nil {
			r.controller.metrics.refusals.Inc()
			r.controller.refusalLog.Do(func() {
				r.controller.config.Node.Logger.Warn("charger refused", "charger", request.ChargerId, "error", err)
			})
			r.outbox.putFrame(request.ConnectionId, wire.Lane_LANE_ROUTINE,
				queuedFrame{frame: &chargerpb.Downlink{Close: &chargerpb.Close{Reason: err.Error(), Refused: true}}})
			r.outbox.flush()
			return
		}
		if !request.IsStandby {
			depot.HandleHello(charger, request.Capabilities)
		}
		for len(d.paths) <= int(charger) {
			d.paths = append(d.paths, chargerPaths{})
		}
		r.attachments[request.ConnectionId] = attachment{depot: d, charger: charger, isStandby: request.IsStandby}
		r.touched.add(d)
	})
}

func (r *relay) detach(connectionID uint64) {
	if target, isAttached := r.attachments[connectionID]; isAttached {
		delete(r.attachments, connectionID)
		target.depot.useReconciler(func(depot *reconciler.Reconciler) {
			switch charger := &target.depot.paths[target.charger]; {
			case !charger.RemovePath(r.getPath(connectionID)):
			case charger.IsConnected():
				r.controller.rerouteFrame(charger)
				r.controller.reportSolePath(charger)
			default:
				depot.HandleDetach(target.charger, target.depot.getRouteLocked(target.charger))
			}
		})
		r.touched.add(target.depot)
	}
	r.outbox.removeFrame(connectionID)
}

func (r *relay) getPath(connectionID uint64) paths.Path[*relay] {
	return paths.Path[*relay]{Gateway: r, ConnectionID: connectionID}
}
