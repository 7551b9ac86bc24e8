// Package node holds what the processes of all roles share: common flags,
// credentials, the logger, the monitoring endpoints and gRPC settings.
package node

import (
	"fmt"
	"log/slog"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/veltra-depots/ampgrant/internal/common/batching"
	"github.com/veltra-depots/ampgrant/internal/common/pki"
)

// Options are the settings of every role.
type Options struct {
	// Name defaults to the name in the certificate, and must equal it.
	Name string
	// CredentialsDirectory is empty for a simulator, which is not a node of the
	// cluster.
	CredentialsDirectory string
	// Role, unless it is empty, must be the role in the certificate.
	Role pki.Role
	// MetricsAddress is empty to serve no monitoring endpoints.
	MetricsAddress string
	// SourceAddress is the IP address of outgoing connections. If it is empty,
	// the kernel selects one.
	SourceAddress string
	// LogLevel is "debug", "info" (also if empty), "warn" or "error".
	LogLevel string
}

// AddFlags binds the options to flags.
func (o *Options) AddFlags(flags *pflag.FlagSet) {
	flags.StringVar(&o.Name, "name", "", "name of this node (default: the name in its certificate)")
	flags.StringVar(&o.CredentialsDirectory, "credentials", "", "`directory` of this node's credentials, written by \"ampgrant init\"")
	flags.StringVar(&o.MetricsAddress, "metrics-listen", "", "`address` of /metrics, /healthz and /readyz (plain HTTP), and on loopback of /debug/pprof")
	flags.StringVar(&o.SourceAddress, "source-address", "", "source `IP` address of outgoing connections")
	flags.StringVar(&o.LogLevel, "log-level", "info", "`level`: debug, info, warn or error")
	flags.Bool("save-cpu", true, "")
	cobra.CheckErr(flags.MarkDeprecated("save-cpu", "it has no effect"))
	cobra.CheckErr(cobra.MarkFlagRequired(flags, "credentials"))
}

// Node is the environment in which a role runs.
type Node struct {
	Name     string
	Logger   *slog.Logger
	Registry *prometheus.Registry
	// Credentials is nil if Options.CredentialsDirectory is empty.
	Credentials *pki.Credentials
	// Batching follows the utilization of the CPU.
	Batching *batching.Policy

	processorRequests           chan struct{}
	stopBatching                func()
	dialer                      net.Dialer
	monitor                     *monitor
	healthCheck, readinessCheck atomic.Pointer[func() error]
	certificates                certificateWatcher
	handshakeLog                handshakeLog
	siteQuotas                  siteQuotaTable
	stagesOnce                  sync.Once
	stages                      *prometheus.HistogramVec
	// refusedAt is when a peer last refused this node's certificate.
	refusedAt atomic.Pointer[time.Time]
}

// Start loads the credentials and starts the monitoring endpoints. The node
// logs JSON to standard error.
func Start(options Options) (*Node, error) {
	var level slog.Level
	if options.LogLevel != "" && level.UnmarshalText([]byte(options.LogLevel)) != nil {
		return nil, fmt.Errorf("--log-level %q is not debug, info, warn or error", options.LogLevel)
	}
	n := &Node{Name: options.Name, Registry: prometheus.NewRegistry()}
	if options.SourceAddress != "" {
		ip := net.ParseIP(options.SourceAddress)
		if ip == nil {
			return nil, fmt.Errorf("--source-address %q is not an IP address", options.SourceAddress)
		}
		n.SetSourceIP(ip)
	}
	if options.CredentialsDirectory != "" {
		if err := n.loadCredentials(options.CredentialsDirectory, options.Role); err != nil {
			return nil, err
		}
	}
	n.Logger = slog.New(slog.NewJSONHandler(os.Stderr, &slog.HandlerOptions{Level: level})).With("node", n.Name)
	n.Registry.MustRegister(newRuntimeCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	if options.MetricsAddress != "" {
		if err := n.startMonitor(options.MetricsAddress); err != nil {
			return nil, fmt.Errorf("--metrics-listen %q: %w", options.MetricsAddress, err)
		}
	}
	n.stopBatching = n.startBatching(options.Role)
	if n.Credentials != nil {
		n.watchCredentials()
	}
	return n, nil
}

func (n *Node) loadCredentials(directory string, role pki.Role) error {
	credentials, err := pki.Load(directory)
	if err != nil {
		return err
	}
	if role != "" && role != credentials.Role {
		return fmt.Errorf("--credentials %q are those of the %s node %q, expected the role %s", directory, credentials.Role, credentials.Name, role)
	}
	if n.Name != "" && n.Name != credentials.Name {
		return fmt.Errorf("--name %q differs from the name %q in the certificate in %q", n.Name, credentials.Name, directory)
	}
	n.Name, n.Credentials = credentials.Name, credentials
	return nil
}

// Close stops what Start has started.
func (n *Node) Close() {
	if n.stopBatching != nil {
		n.stopBatching()
	}
	n.certificates.stop()
	if n.monitor != nil {
		n.monitor.stop()
	}
}

// SetSourceIP is as Options.SourceAddress. It must precede the first connection.
func (n *Node) SetSourceIP(ip net.IP) {
	n.dialer = net.Dialer{LocalAddr: &net.TCPAddr{IP: ip}, Control: deferPortSelection}
}
