package sim

import (
	"context"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/testbed/history"
)

// MaxChargerCount keeps a process under a limit of 20,000 open files.
const MaxChargerCount = 19_000

const maxReadWorkerCount = 8

// fleet holds the devices of a process and what they share.
type fleet struct {
	config    Config
	stateFile *stateFile
	history   *history.Writer
	// gateways are the central ones.
	gateways []*gateway
	// reader is nil before startReader.
	reader    *reader
	metrics   metrics
	linkBytes atomic.Int64
	// failures receives the first error that must stop the process.
	failures chan error
	ctx      context.Context
	cancel   context.CancelFunc
	// workers are the connectors and the reader.
	workers sync.WaitGroup

	// mutex is taken before a device's.
	mutex   sync.RWMutex
	devices map[string]simulatedCharger
	// networks has that of the chargers without a site under the zero value.
	networks map[Site]*network
}

// simulatedCharger is a native or an OCPP device.
type simulatedCharger interface {
	getView() ChargerView
	applyPatch(patch *ChargerPatch)
	reboot(downtime time.Duration)
	replace()
	decommission()
	stop()
}

type metrics struct {
	connectedChargers prometheus.Gauge
	grants            prometheus.Counter
	statuses          prometheus.Counter
	leaseExpiries     prometheus.Counter
	handshakes        *prometheus.CounterVec
}

func newMetrics(registry prometheus.Registerer) metrics {
	factory := promauto.With(prometheus.WrapRegistererWithPrefix("ampgrant_sim_", registry))
	return metrics{
		connectedChargers: factory.NewGauge(prometheus.GaugeOpts{Name: "connected_chargers", Help: "Chargers with an open connection."}),
		grants:            factory.NewCounter(prometheus.CounterOpts{Name: "grants_total", Help: "Grants that reached a charger."}),
		statuses:          factory.NewCounter(prometheus.CounterOpts{Name: "statuses_total", Help: "Status messages that chargers sent."}),
		leaseExpiries:     factory.NewCounter(prometheus.CounterOpts{Name: "lease_expiries_total", Help: "Leases that ran out."}),
		handshakes: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "handshakes_total", Help: "Connection attempts by result: full, resumed or failed.",
		}, []string{"result"}),
	}
}

func newFleet(config Config, stateFile *stateFile, historyWriter *history.Writer) *fleet {
	f := &fleet{
		config:    config,
		stateFile: stateFile,
		history:   historyWriter,
		metrics:   newMetrics(config.Node.Registry),
		failures:  make(chan error, 1),
		devices:   map[string]simulatedCharger{},
	}
	f.ctx, f.cancel = context.WithCancel(context.Background())
	for index, address := range config.GatewayAddresses {
		f.gateways = append(f.gateways, newGateway(index, address))
	}
	central := &network{profile: config.Network, gateways: f.gateways}
	for _, address := range config.OCPPGatewayAddresses {
		central.ocppGateways = append(central.ocppGateways, ocppGateway{address: address, handshakeSlots: make(chan struct{}, maxHandshakesPerGateway)})
	}
	f.networks = map[Site]*network{{}: central}
	return f
}

// startReader starts the event loop, with a worker for each processor. It precedes addDevice.
func (f *fleet) startReader() error {
	r, err := newReader(f, min(runtime.GOMAXPROCS(0), maxReadWorkerCount))
	if err != nil {
		return err
	}
	f.reader = r
	f.workers.Go(func() {
		if err := r.run(f.ctx); err != nil {
			f.reportFailure(err)
		}
	})
	return nil
}

// addDevice boots a charger, unless it is running, and returns it.
func (f *fleet) addDevice(config topology.Charger) (simulatedCharger, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if err := f.ctx.Err(); err != nil {
		return nil, err
	}
	if d := f.devices[config.ID]; d != nil {
		return d, nil
	}
	if len(f.devices) == MaxChargerCount {
		return nil, fmt.Errorf("charger %q exceeds the limit of %d chargers per simulator; use more shards", config.ID, MaxChargerCount)
	}
	if config.Protocol == topology.ProtocolOCPP {
		return f.addOCPPDeviceLocked(config)
	}
	d := newDevice(f, config, f.reader.workers[len(f.devices)%len(f.reader.workers)].datagrams)
	connector := newConnector(d, len(f.devices))
	f.devices[config.ID] = d
	f.workers.Go(connector.run)
	return d, nil
}

// removeDevice decommissions a charger and reports whether it was running.
func (f *fleet) removeDevice(id string) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	d := f.devices[id]
	if d != nil {
		delete(f.devices, id)
		d.decommission()
	}
	return d != nil
}

// getDevice returns nil for an unknown id.
func (f *fleet) getDevice(id string) simulatedCharger {
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	return f.devices[id]
}

// listDevices returns the devices in id order.
func (f *fleet) listDevices() []simulatedCharger {
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	devices := make([]simulatedCharger, 0, len(f.devices))
	for _, id := range slices.Sorted(maps.Keys(f.devices)) {
		devices = append(devices, f.devices[id])
	}
	return devices
}

func (f *fleet) reportFailure(err error) {
	select {
	case f.failures <- err:
	default:
	}
}

// stop returns when no device uses the network, the state file or the history.
func (f *fleet) stop() {
	f.mutex.Lock()
	f.cancel()
	f.mutex.Unlock()
	for _, d := range f.listDevices() {
		d.stop()
	}
	f.workers.Wait()
	if f.reader != nil {
		f.reader.close()
	}
}
