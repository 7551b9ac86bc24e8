package main

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"os"
	"sync"
	"time"
)

const (
	timerInterval = 10 * time.Millisecond
	// recoveryTimeout covers three leases.
	recoveryTimeout = 90 * time.Second
)

type recordOptions struct {
	apiURLs, gateways []string
	apiCAFile         string
	seed              uint64
	// faultDuration is the length of the phase in which faults are allowed.
	faultDuration time.Duration
	// healthyDuration is the length of the phase in which P4 is measured.
	healthyDuration time.Duration
	// injectFaults runs during the fault phase, and repairs all faults before it returns.
	// It is nil if another program injects them.
	injectFaults func(ctx, phase context.Context) error
}

// recorder runs the devices and the REST clients against a new cluster.
type recorder struct {
	options          recordOptions
	site             *site
	record           *recordWriter
	client           *client
	devices          []*device
	devicesByCharger map[string][]*device
	streamCount      uint64

	// Each of these is used by one worker at a time.
	currentFleet *fleet
	isRetired    map[string]bool
	auditNumber  uint64
}

// recordCluster records until the cluster has converged after the healthy phase. If it
// does not, the record ends with a failure marker, which the checker reports.
func recordCluster(ctx context.Context, s *site, record *recordWriter, options recordOptions) error {
	r, err := newRecorder(s, record, options)
	if err != nil {
		return err
	}
	defer r.client.httpClient.CloseIdleConnections()
	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	if err := r.startFleet(ctx, &group); err != nil {
		return err
	}
	if err := r.runPhases(ctx); err != nil {
		record.addEvent(event{Marker: markerFailure, Text: err.Error()})
		return nil
	}
	record.addEvent(event{Marker: markerEnd})
	return nil
}

func newRecorder(s *site, record *recordWriter, options recordOptions) (*recorder, error) {
	transport := &http.Transport{MaxIdleConnsPerHost: 256, IdleConnTimeout: time.Second}
	if options.apiCAFile != "" {
		data, readErr := os.ReadFile(options.apiCAFile)
		pool, parseErr := parseCertificatePool(data)
		if err := errors.Join(readErr, parseErr); err != nil {
			return nil, fmt.Errorf("--api-ca-file %s: %w", options.apiCAFile, err)
		}
		transport.TLSClientConfig = &tls.Config{RootCAs: pool}
	}
	gatewayCA, err := parseCertificatePool(s.GatewayCA)
	if err != nil {
		return nil, err
	}
	r := &recorder{options: options, site: s, record: record, devicesByCharger: map[string][]*device{}, isRetired: map[string]bool{}}
	r.client = &client{httpClient: &http.Client{Transport: transport, Timeout: requestTimeout}, apiURLs: options.apiURLs, tokens: s.Tokens, record: record}
	for _, i := range s.Identities {
		d := &device{id: i.Device, record: record, tlsConfig: i.newTLSConfig(gatewayCA), random: r.newRandom()}
		d.reboot()
		r.devices = append(r.devices, d)
		r.devicesByCharger[i.Device.Charger] = append(r.devicesByCharger[i.Device.Charger], d)
	}
	return r, nil
}

func (r *recorder) newRandom() *rand.Rand {
	r.streamCount++
	return rand.New(rand.NewPCG(r.options.seed, r.streamCount))
}

// startFleet connects the original devices, and the spares once those are bound.
func (r *recorder) startFleet(ctx context.Context, group *sync.WaitGroup) error {
	if err := waitUntil(ctx, "the topology is saved", func() bool { return r.putTopology(ctx, r.site.Fleet) }); err != nil {
		return err
	}
	group.Go(func() {
		for sleep(ctx, timerInterval) {
			for _, d := range r.devices {
				d.runTimers(time.Now())
			}
		}
	})
	random := r.newRandom()
	for _, isSpare := range []bool{false, true} {
		for _, d := range r.devices {
			if d.id.IsSpare == isSpare {
				r.changeDemand(random, d.id.Charger)
				group.Go(func() { d.maintainConnection(ctx, r.options.gateways) })
			}
		}
		if err := waitUntil(ctx, "all chargers are at their first targets", func() bool { return r.areDepotsConverged(ctx) }); err != nil {
			return err
		}
	}
	return nil
}

func (r *recorder) runPhases(ctx context.Context) error {
	slog.Info("the fault phase starts", "duration", r.options.faultDuration)
	if err := r.runLoad(ctx, r.options.faultDuration, true); err != nil {
		return err
	}
	slog.Info("the fault phase has ended")
	for _, d := range r.devices {
		d.setImpairment(impairment{})
	}
	if err := waitUntil(ctx, "the cluster has recovered", func() bool { return r.listRules(ctx) && r.areDepotsConverged(ctx) }); err != nil {
		return err
	}
	r.record.addEvent(event{Marker: markerHealthy})
	slog.Info("the healthy phase starts", "duration", r.options.healthyDuration)
	if err := r.runLoad(ctx, r.options.healthyDuration, false); err != nil {
		return err
	}
	// An owner's status cannot show a change that is still on its way to the owner,
	// so convergence has to be seen twice.
	return waitUntil(ctx, "all chargers are at their final targets", func() bool {
		return r.areDepotsConverged(ctx) && sleep(ctx, 2*time.Second) && r.areDepotsConverged(ctx) && r.listRules(ctx) && r.readAuditTrail(ctx)
	})
}

// runLoad starts operations for duration, and returns once all have a known outcome.
func (r *recorder) runLoad(ctx context.Context, duration time.Duration, hasFaults bool) (err error) {
	phase, cancelPhase := context.WithTimeout(ctx, duration)
	defer cancelPhase()
	ctx, cancel := context.WithTimeout(ctx, duration+2*recoveryTimeout)
	defer cancel()
	var group sync.WaitGroup
	startWorker := func(meanInterval time.Duration, step func(*rand.Rand)) {
		random := r.newRandom()
		group.Go(func() {
			for sleep(phase, drawDuration(random, 2*meanInterval)) {
				step(random)
			}
		})
	}
	depots, deviceCount := r.site.Fleet.Depots, time.Duration(len(r.devices))
	for index, d := range depots {
		startWorker(100*time.Millisecond, func(random *rand.Rand) { r.writeSharedRules(ctx, random) })
		startWorker(200*time.Millisecond, func(random *rand.Rand) { r.readRules(ctx, random) })
		startWorker(time.Second, func(*rand.Rand) { r.readDepotStatus(ctx, d.ID) })
		startWorker(100*time.Millisecond, func(random *rand.Rand) { r.enforceCap(ctx, phase, random, fmt.Sprintf("cap-%d", index)) })
	}
	startWorker(8*time.Second/deviceCount, func(random *rand.Rand) { r.changeDemand(random, drawElement(random, r.devices).id.Charger) })
	startWorker(2*time.Second, func(*rand.Rand) { r.readAuditTrail(ctx) })
	if hasFaults {
		startWorker(40*time.Second/deviceCount, r.impairDevice)
		startWorker(500*time.Millisecond, func(random *rand.Rand) { r.changeTopology(ctx, random) })
		startWorker(duration/time.Duration(len(depots)), func(random *rand.Rand) { r.replaceDevice(ctx, random) })
		if r.options.injectFaults != nil {
			err = r.options.injectFaults(ctx, phase)
		}
	}
	group.Wait()
	return errors.Join(err, ctx.Err())
}

func waitUntil(ctx context.Context, description string, condition func() bool) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	for !condition() {
		if !sleep(ctx, retryDelay) {
			return fmt.Errorf("wait until %s: %w", description, ctx.Err())
		}
	}
	return nil
}
