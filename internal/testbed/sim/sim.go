package sim

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/node"
	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/internal/testbed/history"
)

const controlTimeout = 10 * time.Second

// Config describes one simulator process.
type Config struct {
	Node     *node.Node
	Issuer   *pki.ChargerIssuer
	Chargers []topology.Charger
	// GatewayAddresses must not be empty.
	GatewayAddresses []string
	// OCPPGatewayAddresses must not be empty if a charger has protocol ocpp.
	OCPPGatewayAddresses []string
	// OCPPVersion is empty to give half of the OCPP chargers each version.
	OCPPVersion codec.Version
	// VoltagesByCharger has the voltage of each charger whose depot sets one.
	VoltagesByCharger map[string]int32
	// Homes may lack any charger.
	Homes Homes
	// SitesByCharger has the site of each charger whose depot has one.
	SitesByCharger map[string]Site
	// ListenAddress is the loopback address of the control API.
	ListenAddress string
	// AdminToken is the bearer token of the control API.
	AdminToken    string
	DataDirectory string
	// HistoryDirectory is empty to record no history.
	HistoryDirectory string
	Network          NetworkProfile
	Seed             uint64
	// Churn makes vehicles arrive, charge and leave.
	Churn bool
	// IsSinglePath makes the chargers open no standby session.
	IsSinglePath bool
}

// Run simulates the chargers until ctx ends or their state cannot be stored.
func Run(ctx context.Context, config Config) error {
	if err := config.validate(); err != nil {
		return err
	}
	listener, err := listenOnLoopback(config.ListenAddress)
	if err != nil {
		return err
	}
	return serve(ctx, config, listener)
}

func serve(ctx context.Context, config Config, listener net.Listener) (err error) {
	defer listener.Close()
	stateFile, err := openStateFile(config.DataDirectory)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, stateFile.close()) }()
	var historyWriter *history.Writer
	if config.HistoryDirectory != "" {
		if historyWriter, err = history.Create(config.HistoryDirectory, "sim"); err != nil {
			return err
		}
	}
	defer func() { err = errors.Join(err, historyWriter.Close()) }()

	fleet := newFleet(config, stateFile, historyWriter)
	defer fleet.stop()
	fleet.workers.Go(fleet.resolveGateways)
	if err := fleet.startReader(); err != nil {
		return err
	}
	for _, charger := range config.Chargers {
		if _, err := fleet.addDevice(charger); err != nil {
			return err
		}
	}
	config.Node.SetReadinessCheck(func() error { return nil })
	config.Node.Logger.Info("simulator started", "charger_count", len(config.Chargers), "address", listener.Addr().String())
	return serveControlAPI(ctx, listener, fleet)
}

func (c *Config) validate() error {
	if c.AdminToken == "" {
		return errors.New("admin token is empty")
	}
	if !slices.Contains([]codec.Version{"", codec.Version16, codec.Version201}, c.OCPPVersion) {
		return fmt.Errorf("OCPP version %q is not %s or %s", c.OCPPVersion, codec.Version16, codec.Version201)
	}
	if len(c.GatewayAddresses) == 0 {
		return errors.New("list of gateway addresses is empty")
	}
	for _, address := range slices.Concat(c.GatewayAddresses, c.OCPPGatewayAddresses) {
		if _, _, err := net.SplitHostPort(address); err != nil {
			return fmt.Errorf("gateway %w", err)
		}
	}
	return nil
}

func listenOnLoopback(address string) (net.Listener, error) {
	resolved, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("listen address %q: %w", address, err)
	}
	if !resolved.IP.IsLoopback() {
		return nil, fmt.Errorf("listen address %q is not a loopback address, and the control API is plain HTTP", address)
	}
	return net.Listen("tcp", resolved.String())
}

func serveControlAPI(ctx context.Context, listener net.Listener, fleet *fleet) error {
	server := &http.Server{Handler: newControlHandler(fleet), ReadHeaderTimeout: controlTimeout, WriteTimeout: controlTimeout}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			return fmt.Errorf("serve control API: %w", err)
		}
		return nil
	})
	group.Go(func() (err error) {
		select {
		case <-ctx.Done():
		case err = <-fleet.failures:
		}
		return errors.Join(err, server.Close())
	})
	return group.Wait()
}
