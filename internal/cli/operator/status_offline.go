package operator

import (
	"slices"

	"github.com/veltra-depots/ampgrant/pkg/client"
)

// addOfflineDepots adds a table of the depots with an offline limit, and names those that are offline.
func (r *report) addOfflineDepots(depots []client.DepotSummary) {
	depots = slices.DeleteFunc(slices.Clone(depots), func(depot client.DepotSummary) bool { return depot.Offline == nil })
	if len(depots) == 0 {
		return
	}
	r.startOfflineTable("DEPOT")
	for _, depot := range depots {
		r.addOfflineRow(depot.ID, depot.Offline)
	}
	for _, depot := range depots {
		if since := depot.Offline.Since; !since.IsZero() {
			r.addOutageLine(depot.ID, since, depot.Offline.MaxAmps)
		}
	}
}

// addOfflineCircuits leaves out the root, which addOfflineDepots shows.
func (r *report) addOfflineCircuits(circuits []client.CircuitStatus) {
	circuits = slices.DeleteFunc(slices.Clone(circuits), func(circuit client.CircuitStatus) bool { return circuit.Offline == nil || circuit.Parent == "" })
	if len(circuits) > 0 {
		r.startOfflineTable("CIRCUIT")
	}
	for _, circuit := range circuits {
		r.addOfflineRow(circuit.ID, circuit.Offline)
	}
}

func (r *report) startOfflineTable(kind string) {
	r.startTable(kind, "OFFLINE LIMIT", "MAY DRAW OFFLINE", "VEHICLES KEEP", "VEHICLES HAVE", "READY FOR ARRIVALS")
}

func (r *report) addOfflineRow(id string, status *client.OfflineStatus) {
	limit := ""
	if status.LimitAmps != nil {
		limit = formatAmps(*status.LimitAmps)
	}
	r.addRow(id, limit, formatAmps(status.MaxAmps), formatAmps(status.KeptAmps), formatAmps(status.PresentAmps), status.StandbyCount)
}
