package records

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/node"
	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// This file confines a site node to the records of its depot (D12).

const (
	// A site may add siteBytesPerSecond, after a burst for the backlog of an outage.
	siteBytesPerSecond = 128 << 10
	siteBurstBytes     = 4 * maxRequestBytes
	// siteRequestOverheadBytes stands for the log entry of a request.
	siteRequestOverheadBytes = 256
)

// checkSiteClient returns a gRPC status error if caller is a site, and clientID is not one that it may have.
func checkSiteClient(caller pki.Peer, clientID uint64) error {
	if caller.Role == pki.RoleSite && wire.NewRecordClientID(caller.DepotID, clientID) != clientID {
		return status.Errorf(codes.PermissionDenied, "client_id %x is not one of the depot %q", clientID, caller.DepotID)
	}
	return nil
}

// paceSite waits until a site may send sizeBytes. All streams of a depot share the limit.
func (s *Store) paceSite(ctx context.Context, caller pki.Peer, sizeBytes int) error {
	if caller.Role != pki.RoleSite {
		return nil
	}
	limiter, _ := s.siteLimiters.LoadOrStore(caller.DepotID, rate.NewLimiter(siteBytesPerSecond, siteBurstBytes))
	return limiter.(*rate.Limiter).WaitN(ctx, min(siteRequestOverheadBytes+sizeBytes, siteBurstBytes))
}

// confineSiteCommand returns nil if a site may send command. It sets apart the readings of chargers that
// are now in other depots, of which the site may report only what it has seen before their move.
func confineSiteCommand(control Control, depotID string, command *wire.RecordCommand) error {
	if billing := command.GetBilling(); billing.GetClaim() != nil {
		return checkSiteBilling(control, depotID, billing)
	}
	if energy := command.GetEnergy(); energy != nil {
		energy.MovedConnectors = nil
		energy.ChargerIds = slices.DeleteFunc(energy.ChargerIds, func(chargerID string) bool {
			isInDepot, _ := control.LocateCharger(chargerID, depotID)
			return !isInDepot
		})
		energy.Connectors = slices.DeleteFunc(energy.Connectors, func(connector *wire.ConnectorReadings) bool {
			_, isElsewhere := control.LocateCharger(connector.ChargerId, depotID)
			if isElsewhere {
				energy.MovedConnectors = append(energy.MovedConnectors, connector)
			}
			return isElsewhere
		})
		if err := checkSiteReport(control, depotID, energy, energy.UnixMicros); err != nil {
			return err
		}
		return repriceSiteReport(control, energy)
	}
	if events := command.GetEvents(); events != nil {
		latestMicros := events.UnixMicros
		for _, event := range events.Events {
			latestMicros = max(latestMicros, event.UnixMicros)
			if event.ChargerId != "" {
				isInDepot, _ := control.LocateCharger(event.ChargerId, depotID)
				event.HasMoved = !isInDepot
			}
		}
		return checkSiteReport(control, depotID, events, latestMicros)
	}
	return errors.New("a site may send only billing commands with a claim, and reports")
}

// errClaimEnded makes a site release its claim on the queue of a charger that has left its depot. No gateway takes that queue before.
var errClaimEnded = errors.New("the site's claim has ended")

// checkSiteBilling lets a site finish its attempt and release its claim for any charger. Both affect only what that claim holds.
func checkSiteBilling(control Control, depotID string, command *wire.BillingCommand) error {
	if isInDepot, _ := control.LocateCharger(command.ChargerId, depotID); isInDepot || command.GetFinishAttempt() != nil || command.GetReleaseQueue() != nil {
		return nil
	}
	err := fmt.Errorf("charger_id %q is not in the depot %q", command.ChargerId, depotID)
	if command.GetClaimQueue() == nil {
		return fmt.Errorf("%w: %w", errClaimEnded, err)
	}
	return err
}

// repriceSiteReport applies the tariffs that an offline site has not heard of. A time for which the control state has none gets no price.
func repriceSiteReport(control Control, report *wire.EnergyReport) error {
	if len(report.Connectors)+len(report.MovedConnectors) == 0 {
		return nil
	}
	tariffs, timeZone := control.GetTariffs(report.DepotId)
	if tariffs == nil {
		return nil
	}
	location, err := topology.LoadLocation(cmp.Or(timeZone, report.Context.TimeZone))
	if err == nil {
		tariffs.ReplacePrices(report, location)
	}
	return err
}

// errSiteAhead may come from a member whose control state lags, so the site repeats its report.
var errSiteAhead = errors.New("the report is ahead of this member's control state")

// checkSiteReport refuses an epoch that does not exist yet, which would outrank every later owner's reports.
func checkSiteReport(control Control, depotID string, report interface {
	GetDepotId() string
	GetEpoch() uint64
}, latestMicros int64,
) error {
	revision, unixMicros := control.GetPosition()
	switch {
	case report.GetDepotId() != depotID:
		return fmt.Errorf("depot_id %.128q differs from the depot %q in the certificate", report.GetDepotId(), depotID)
	case report.GetEpoch() > revision:
		return fmt.Errorf("%w: epoch %d exceeds the revision %d", errSiteAhead, report.GetEpoch(), revision)
	case latestMicros > unixMicros+wire.MaxSiteClockLead.Microseconds():
		return fmt.Errorf("%w: unix_micros %d is over %v after the store's clock", errSiteAhead, latestMicros, wire.MaxSiteClockLead)
	}
	return nil
}

// checkSiteQuery returns a gRPC status error if the caller is a site, and query is not for the peak of its depot.
func checkSiteQuery(ctx context.Context, query *wire.EnergyQuery) error {
	caller, err := node.GetPeer(ctx)
	if caller.Role == pki.RoleSite && (query.Kind != wire.EnergyQuery_KIND_PEAK || query.DepotId != caller.DepotID) {
		return status.Errorf(codes.PermissionDenied, "a site may query only the peak of the depot %q", caller.DepotID)
	}
	return err
}

// listSiteOrphans returns the orphans among the chargers of a site's depot, and the queues of its own that have new messages.
func (t *leaderTerm) listSiteOrphans(control Control, depotID string, request *wire.ListOrphansRequest) []*wire.OrphanedQueue {
	remainingCount := int(request.Limit)
	return slices.DeleteFunc(t.listOrphans(request.ClientId, math.MaxInt), func(orphan *wire.OrphanedQueue) bool {
		if isInDepot, _ := control.LocateCharger(orphan.ChargerId, depotID); !isInDepot {
			return true
		}
		if orphan.Holder.GetClientId() == request.ClientId {
			return false
		}
		remainingCount--
		return remainingCount < 0
	})
}
