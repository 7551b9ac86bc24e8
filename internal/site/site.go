// Package site runs a controller and a gateway for one depot in one process, on that depot's LAN. It only
// connects the two roles: the reconciler decides what a site may grant without the store.
//
// The process accepts connections from chargers alone. It dials the store, and api nodes reach it through those streams.
package site

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/veltra-depots/ampgrant/internal/common/node"
	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller"
	"github.com/veltra-depots/ampgrant/internal/gateway"
	"github.com/veltra-depots/ampgrant/internal/site/spool"
	"github.com/veltra-depots/ampgrant/internal/store/storeclient"
)

const (
	// assignmentTimeout is how long a site keeps its chargers without an epoch. A start or a closure takes a few round trips.
	assignmentTimeout    = 2 * time.Second
	ownershipCheckPeriod = 250 * time.Millisecond
)

// Config configures Run. Both roles have the same Node, whose credentials are a site's.
type Config struct {
	Controller controller.Config
	// Gateway.Directory, Gateway.OpenLocalRelay and Gateway.ObserveUnclaimedStatus are set by Run.
	Gateway gateway.Config
	Store   *storeclient.Client
	// Lock must be held until the process exits.
	Lock *Lock
	// SpoolDirectory holds the energy readings and events that the store has not saved yet.
	SpoolDirectory string
}

type site struct {
	node       *node.Node
	controller *controller.Controller
}

// Run serves until ctx ends. It then returns the depot to the central controllers, if it reaches the store.
func Run(ctx context.Context, config Config) error {
	localNode := config.Controller.Node
	identity := &wire.Site{DepotId: localNode.Credentials.DepotID, LockId: config.Lock.id}
	s := &site{node: localNode, controller: controller.NewSite(config.Controller, config.Store, identity)}
	s.registerMetrics()
	localNode.SetReadinessCheck(s.checkReadiness)
	config.Store.SetSite(s)

	reports := spool.Open(spool.Config{FileSystem: vfs.Default, Directory: config.SpoolDirectory, Store: config.Store, Logger: localNode.Logger, Registry: localNode.Registry})
	defer reports.Close()
	ctx, stop := context.WithCancel(ctx)
	var roles sync.WaitGroup
	defer roles.Wait()
	defer stop()
	observed := &observation{Spool: reports, logger: localNode.Logger, readClock: s.controller.ReadInstant, isOffline: s.controller.IsOffline}
	roles.Go(func() { observed.run(ctx) })
	roles.Go(func() { s.controller.RunSite(ctx, config.Store, observed) })
	config.Gateway.ObserveUnclaimedStatus = observed.handleStatus
	config.Gateway.Directory, config.Gateway.OpenLocalRelay = localDirectory{s}, s.openRelay
	return gateway.Run(ctx, config.Gateway)
}

// checkReadiness passes through an outage, since the site then goes on serving its chargers.
func (s *site) checkReadiness() error {
	switch status, depotID := s.controller.GetSiteStatus(), s.node.Credentials.DepotID; {
	case status.HasSlowUplink:
		return fmt.Errorf("the round trip to the store exceeds %v, so no rule reads enforced, and OCPP chargers may not be served", wire.MaxSiteRoundTrip)
	case status.Summary != nil:
		return s.node.CheckHealth()
	case !status.HasReachedStore:
		return errors.New("the site has not reached the store since its start")
	case status.AwaitsOtherSite:
		return fmt.Errorf(`the depot %q is delegated to a site on another machine; once that is off, run "ampgrant cluster close-site %[1]s --confirm-off"`, depotID)
	default:
		return fmt.Errorf("the store has not assigned the depot %q to this site; it needs site_node: true in the topology", depotID)
	}
}

// BuildReport implements storeclient.Site.
func (s *site) BuildReport() *wire.SiteReport {
	report := &wire.SiteReport{Version: wire.Version, Summary: s.controller.GetSiteStatus().Summary}
	if err := s.node.CheckReadiness(); err != nil {
		report.UnavailableReason = err.Error()
	}
	return report
}

func (s *site) registerMetrics() {
	addGauge := func(name, help string, getValue func() float64) {
		promauto.With(s.node.Registry).NewGaugeFunc(prometheus.GaugeOpts{Name: "ampgrant_site_" + name, Help: help}, getValue)
	}
	addGauge("has_depot", "1 while the site has an epoch of its depot.", func() float64 {
		return node.ConvertBool[float64](s.controller.GetSiteStatus().Summary != nil)
	})
	addGauge("clock_offset_seconds", "The machine's time of day minus the store's, or 0 before the first confirmation. OCPP chargers are served within 1 s.", func() float64 {
		if unixMicros := s.controller.ReadStoreClock(); unixMicros != 0 {
			return time.Since(time.UnixMicro(unixMicros)).Seconds()
		}
		return 0
	})
}

// localDirectory gives the gateway its one controller. It is always fresh, because no other gateway could do better in an outage.
type localDirectory struct {
	site *site
}

// WatchDirectory lists the depot as delegated to another node while the site lacks it. The gateway
// then closes its chargers' connections, so that they try the central gateways.
func (d localDirectory) WatchDirectory(ctx context.Context, handle func(*wire.Directory)) {
	controllers := []*wire.ControllerEntry{{Name: d.site.node.Name}}
	handle(&wire.Directory{Controllers: controllers})
	for ownedAt, wasElsewhere := time.Now(), false; wait.Sleep(ctx, ownershipCheckPeriod) == nil; {
		if d.site.controller.GetSiteStatus().Summary != nil {
			ownedAt = time.Now()
		}
		if isElsewhere := time.Since(ownedAt) >= assignmentTimeout; isElsewhere != wasElsewhere {
			directory := &wire.Directory{Controllers: controllers}
			if wasElsewhere = isElsewhere; isElsewhere {
				directory.Depots = []*wire.DepotEntry{{Id: d.site.node.Credentials.DepotID, IsDelegated: true}}
			}
			handle(directory)
		}
	}
}

func (localDirectory) IsDirectoryFresh() bool {
	return true
}

func (localDirectory) ListLiveControllers() []string {
	return nil
}
