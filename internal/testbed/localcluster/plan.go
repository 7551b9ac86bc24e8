package localcluster

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"strconv"

	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/provision"
	"github.com/veltra-depots/ampgrant/internal/testbed/zones"
)

// ocppPortOffset is the distance of the first gateway's OCPP listener from the base port.
const ocppPortOffset = 40

// sitePortOffset is that of the first site's listener.
const sitePortOffset = 70

var certificateOptions = pki.LeafOptions{Hosts: []string{"localhost", loopbackHost}}

// planNodes defines every node with its ports. It starts and writes nothing.
func (c *Cluster) planNodes(previous layout) error {
	for _, role := range Roles {
		for range c.config.getCount(role) {
			c.defineNode(role)
		}
	}
	// The ports that users and the Raft membership depend on come first.
	for index, port := range previous.StorePorts {
		store := c.GetNodes(RoleStore)[index]
		if err := c.ports.claimPort(port); err != nil {
			return fmt.Errorf("%s keeps the port of its first run: %w", store.Name, err)
		}
		store.port = port
	}
	for _, role := range []Role{RoleAPI, RoleSimulator, RoleStore, RoleController, RoleGateway, RoleSite} {
		for _, node := range c.GetNodes(role) {
			if err := c.assignListener(node); err != nil {
				return err
			}
		}
	}
	for _, gateway := range c.GetNodes(RoleGateway, RoleSite) {
		port, err := c.ports.allocate(max(c.ports.basePort+ocppPortOffset, gateway.port))
		if err != nil {
			return fmt.Errorf("OCPP listener of %s: %w", gateway.Name, err)
		}
		gateway.OCPPAddress = formatAddress(port)
	}
	for _, node := range c.GetNodes() {
		if err := c.assignMonitor(node); err != nil {
			return err
		}
	}
	c.APIURL = c.GetAPIURL(c.GetNodes(RoleAPI)[0])
	for _, simulator := range c.GetNodes(RoleSimulator) {
		c.SimulatorURLs = append(c.SimulatorURLs, "http://"+simulator.Address)
	}
	return nil
}

func formatNodeName(role Role, number int) string {
	return fmt.Sprintf("%s-%d", role, number)
}

// defineNode appends the next node of a role.
func (c *Cluster) defineNode(role Role) *Node {
	index := len(c.GetNodes(role))
	name, depotID := formatNodeName(role, index+1), ""
	if role == RoleSite {
		depotID = ListSiteDepotIDs(c.config.Fleet)[index]
		name = provision.GetDefaultSiteName(depotID)
	}
	node := &Node{
		DepotID:          depotID,
		Name:             name,
		Role:             role,
		LogFile:          filepath.Join(c.config.Directory, logsDirectoryName, name+".log"),
		onUnexpectedExit: c.config.OnUnexpectedExit,
	}
	if role == RoleStore || role == RoleSite || role == RoleSimulator {
		node.DataDirectory = c.files.GetDataPath(name)
	}
	if role == RoleStore {
		node.RuntimeDirectory = filepath.Join(c.runtimeDirectory, name)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.nodes = append(c.nodes, node)
	node.SourceAddress = fmt.Sprintf("127.1.%d.%d", len(c.nodes)>>8, len(c.nodes)&0xff)
	if c.config.Zones.IsEnabled() && role != RoleSimulator {
		node.Zone = index%zones.Count + 1
		node.SourceAddress, node.dialedHost = zones.GetHostAddresses(node.Zone, len(c.nodes))
	}
	return node
}

func (c *Cluster) assignListener(node *Node) error {
	var err error
	if node.port == 0 {
		firstPort := c.ports.basePort + map[Role]int{RoleSimulator: simulatorPortOffset, RoleSite: sitePortOffset}[node.Role]
		if node.port, err = c.ports.allocate(firstPort); err != nil {
			return fmt.Errorf("%s: %w", node.Name, err)
		}
	}
	node.ListenAddress = formatAddress(node.port)
	node.Address = node.ListenAddress
	// Only clients and chargers dial the other roles.
	if node.Zone != 0 && (node.Role == RoleStore || node.Role == RoleController) {
		port := strconv.Itoa(node.port)
		node.ListenAddress, node.Address = net.JoinHostPort(node.SourceAddress, port), net.JoinHostPort(node.dialedHost, port)
	}
	if c.config.StartProxy != nil && node.Role != RoleAPI && node.Role != RoleSite && node.Role != RoleSimulator {
		if node.Address, err = c.config.StartProxy(node); err != nil {
			return fmt.Errorf("start proxy of %s: %w", node.Name, err)
		}
	}
	return nil
}

func (c *Cluster) assignMonitor(node *Node) error {
	var err error
	if node.monitorPort, err = c.ports.allocate(c.ports.basePort); err != nil {
		return fmt.Errorf("metrics of %s: %w", node.Name, err)
	}
	node.MonitorURL = "http://" + formatAddress(node.monitorPort)
	node.MetricsURL = node.MonitorURL + "/metrics"
	return nil
}

// provisionCluster creates the cluster's files on the first run, and records the
// ports for later runs.
func (c *Cluster) provisionCluster() error {
	current := layout{Version: layoutVersion, BasePort: c.ports.basePort, SimulatorCount: c.config.SimulatorCount}
	var stores []provision.NodeSpec
	for _, store := range c.GetNodes(RoleStore) {
		stores = append(stores, provision.NodeSpec{Role: pki.RoleStore, Name: store.Name, Address: store.Address})
		current.StorePorts = append(current.StorePorts, store.port)
	}
	if !c.isResumed {
		if err := c.createNodeFiles(stores); err != nil {
			return err
		}
	} else if err := c.addP256Certificates(); err != nil {
		return err
	}
	if err := writeJSON(filepath.Join(c.config.Directory, layoutFileName), current); err != nil {
		return err
	}
	if err := removeIfExists(filepath.Join(c.config.Directory, provisioningFileName)); err != nil {
		return err
	}
	var err error
	if c.Tokens, err = c.files.ReadTokens(); err != nil {
		return err
	}
	passwords, err := os.OpenFile(c.files.GetOCPPPasswordsPath(), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	passwords.Close()
	return os.MkdirAll(filepath.Join(c.config.Directory, logsDirectoryName), 0o700)
}

// createNodeFiles replaces only the files of a first run that ended before it started a node.
func (c *Cluster) createNodeFiles(stores []provision.NodeSpec) error {
	markerPath := filepath.Join(c.config.Directory, provisioningFileName)
	if _, err := os.Stat(markerPath); err == nil {
		if err := os.RemoveAll(string(c.files)); err != nil {
			return err
		}
	}
	if _, err := os.Lstat(string(c.files)); errors.Is(err, fs.ErrNotExist) {
		if err := os.WriteFile(markerPath, nil, 0o600); err != nil {
			return err
		}
	}
	return provision.Create(c.files, stores)
}

// addP256Certificates renews the gateways of a directory of the first release, which lack
// the certificate for their OCPP listeners. It includes those that this run leaves out.
func (c *Cluster) addP256Certificates() error {
	var names []string
	for number := 1; number <= maxNodesPerRole; number++ {
		name := formatNodeName(RoleGateway, number)
		// A gateway reports by itself why its credentials do not load.
		if credentials, err := pki.Load(c.files.GetCredentialsPath(name)); err == nil && !credentials.HasP256Certificate() {
			names = append(names, name)
		}
	}
	if len(names) == 0 {
		return nil
	}
	_, err := provision.Renew(c.files, names, certificateOptions)
	return err
}

// prepareNode issues the node's credentials unless it has them, and sets its command.
func (c *Cluster) prepareNode(node *Node) error {
	c.setCommand(node)
	if _, err := os.Stat(c.files.GetCredentialsPath(node.Name)); err == nil || node.Role == RoleSimulator {
		return nil
	}
	if node.Role == RoleSite {
		return provision.AddNode(c.files, pki.RoleSite, node.Name, pki.LeafOptions{DepotID: node.DepotID})
	}
	return provision.AddNode(c.files, pki.Role(node.Role), node.Name, certificateOptions)
}

// IssueCredentials returns the credentials directory of a further node, which the caller runs.
func (c *Cluster) IssueCredentials(role Role, name string) (path string, err error) {
	return c.files.GetCredentialsPath(name), provision.AddNode(c.files, pki.Role(role), name, certificateOptions)
}
