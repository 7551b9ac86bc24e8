package localcluster

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
)

// maxSiteCount sites take three ports each of a reserved range.
const maxSiteCount = 100

// AddSites gives each of depots a site node, and an offline limit of 100% if its root circuit has none.
func AddSites(depots []topology.Depot) {
	for index := range depots {
		depot := &depots[index]
		depot.HasSite = true
		hasRootLimit := slices.ContainsFunc(depot.Circuits, func(circuit topology.Circuit) bool { return circuit.Parent == "" && circuit.OfflineAmps != nil })
		if depot.OfflinePercent == nil && !hasRootLimit {
			depot.OfflinePercent = new(int32(100))
		}
	}
}

// ListSiteDepotIDs returns the depots of fleet that get a site node.
func ListSiteDepotIDs(fleet *topology.Fleet) (ids []string) {
	for _, depot := range fleet.Depots {
		if depot.HasSite {
			ids = append(ids, depot.ID)
		}
	}
	return ids
}

// GetNetwork returns the name of the network profile.
func (c *Config) GetNetwork() string {
	return cmp.Or(c.Network, "none")
}

// GetSite returns the site node of a depot, or nil.
func (c *Cluster) GetSite(depotID string) *Node {
	for _, site := range c.GetNodes(RoleSite) {
		if site.DepotID == depotID {
			return site
		}
	}
	return nil
}

// formatSites returns the simulators' --sites.
func (c *Cluster) formatSites() string {
	var entries []string
	for _, site := range c.GetNodes(RoleSite) {
		entries = append(entries, fmt.Sprintf("%s=%s=%s=%s", site.DepotID, site.Name, site.Address, site.OCPPAddress))
	}
	return strings.Join(entries, ",")
}

// NewSpareSite returns a node with the credentials of site and another lock, which no charger knows. The caller starts and ends it.
func NewSpareSite(site *Node) *Node {
	spare := &Node{
		Name: site.Name, Role: RoleSite, DepotID: site.DepotID, DataDirectory: site.DataDirectory + "-spare", LogFile: site.LogFile + ".spare",
		Command: slices.Clone(site.Command), environment: site.environment, onUnexpectedExit: site.onUnexpectedExit, cpus: site.cpus,
	}
	const anyPort = "127.0.0.1:0"
	for flag, value := range map[string]string{"--listen": anyPort, "--metrics-listen": anyPort, "--ocpp-listen": anyPort, "--lock-dir": spare.DataDirectory} {
		spare.Command[slices.Index(spare.Command, flag)+1] = value
	}
	return spare
}
