package localcluster

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"

	"github.com/veltra-depots/ampgrant/internal/common/token"
)

// setCommand sets the node's command line and environment. All stores, gateways
// and simulators must have their addresses.
func (c *Cluster) setCommand(node *Node) {
	credentials := c.files.GetCredentialsPath(node.Name)
	if node.Role == RoleSimulator {
		credentials = c.files.GetChargerIssuerPath()
	}
	command := []string{
		c.config.Binary, string(node.Role),
		"--name", node.Name,
		"--credentials", credentials,
		"--listen", node.ListenAddress,
		"--metrics-listen", formatAddress(node.monitorPort),
	}
	command = appendFlag(command, "--source-address", node.SourceAddress)
	node.Command = slices.Concat(command, c.getRoleArguments(node))

	if node.cpus = c.serverCPUs; node.Role == RoleSimulator {
		node.cpus = c.loadCPUs
	} else if index := slices.Index(c.GetNodes(RoleController), node); index >= 0 && index < len(c.controllerCPUs) {
		node.cpus = c.controllerCPUs[index : index+1]
	}
	// The last value of a variable wins.
	node.environment = append([]string{fmt.Sprintf("GOMAXPROCS=%d", min(threadCount, cmp.Or(len(node.cpus), runtime.NumCPU())))}, os.Environ()...)
}

func (c *Cluster) getRoleArguments(node *Node) []string {
	stores := []string{"--stores", c.joinAddresses(RoleStore)}
	switch node.Role {
	case RoleStore:
		var peers []string
		for _, store := range c.GetNodes(RoleStore) {
			peers = append(peers, store.Name+"="+store.Address)
		}
		return []string{"--data-dir", node.DataDirectory, "--runtime-dir", node.RuntimeDirectory, "--peers", strings.Join(peers, ",")}
	case RoleController:
		return appendFlag(append(stores, "--advertise", node.Address), "--history-dir", c.config.HistoryDirectory)
	case RoleGateway:
		// Without zones, each node stands for a machine.
		failureDomain := node.Name
		if node.Zone != 0 {
			failureDomain = fmt.Sprintf("zone-%d", node.Zone)
		}
		stores = appendFlag(stores, "--csms", c.config.CSMSURL)
		return append(stores, "--failure-domain", failureDomain, "--ocpp-listen", node.OCPPAddress, "--ocpp-passwords", c.files.GetOCPPPasswordsPath())
	case RoleSite:
		stores = appendFlag(appendFlag(stores, "--csms", c.config.CSMSURL), "--history-dir", c.config.HistoryDirectory)
		return append(stores, "--lock-dir", node.DataDirectory, "--ocpp-listen", node.OCPPAddress)
	case RoleAPI:
		return append(stores, c.getHTTPSArguments()...)
	case RoleSimulator:
		return c.getSimulatorArguments(node)
	default:
		return stores
	}
}

func (c *Cluster) getSimulatorArguments(node *Node) []string {
	simulators := c.GetNodes(RoleSimulator)
	arguments := []string{
		"--topology", filepath.Join(c.config.Directory, TopologyFileName),
		"--shard", fmt.Sprintf("%d/%d", slices.Index(simulators, node), len(simulators)),
		"--gateways", c.joinAddresses(RoleGateway),
		"--token-file", c.GetTokenPath(token.RoleAdmin),
		"--data-dir", node.DataDirectory,
		"--network", c.config.Network,
		"--seed", strconv.FormatUint(c.config.Seed, 10),
	}
	var ocppAddresses []string
	for _, gateway := range c.GetNodes(RoleGateway) {
		ocppAddresses = append(ocppAddresses, gateway.OCPPAddress)
	}
	arguments = append(arguments, "--ocpp-gateways", strings.Join(ocppAddresses, ","))
	arguments = appendFlag(arguments, "--sites", c.formatSites())
	if strings.HasPrefix(c.config.Protocol, "ocpp") {
		arguments = append(arguments, "--ocpp-version", c.config.Protocol)
	}
	if c.config.Churn {
		arguments = append(arguments, "--churn")
	}
	return appendFlag(arguments, "--history-dir", c.config.HistoryDirectory)
}

func (c *Cluster) joinAddresses(role Role) string {
	return strings.Join(c.ListAddresses(role), ",")
}

// ListAddresses returns what other nodes dial for the nodes of a role.
func (c *Cluster) ListAddresses(role Role) (addresses []string) {
	for _, node := range c.GetNodes(role) {
		addresses = append(addresses, node.Address)
	}
	return addresses
}

// appendFlag omits a flag whose value is empty.
func appendFlag(arguments []string, name, value string) []string {
	if value == "" {
		return arguments
	}
	return append(arguments, name, value)
}
