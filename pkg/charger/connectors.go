package charger

import (
	"bytes"
	"strings"

	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

const (
	// MaxConnectorCount is the most connectors of a native charger.
	MaxConnectorCount = 2
	// maxStatusBytes leaves room for the Uplink around it in a frame of 512 bytes.
	maxStatusBytes = 509
)

// SetConnectors sets what each later Status says of the connectors, and retains it. Firmware that reports connectors
// calls it before HandleConnect and after each change, and then Advance. Connectors beyond MaxConnectorCount are ignored.
//
// A change of a state, a fault or a vehicle is sent at once, and a new sample with the next Status.
// An ended session that the firmware stops listing is still sent, up to 7 in all, until an owner has had the time to save it.
// A Status that would exceed a frame loses the fault texts, and then the oldest ended sessions.
func (c *Charger) SetConnectors(connectors ...*chargerpb.Connector) {
	r := &c.reporter
	connectors = connectors[:min(len(connectors), MaxConnectorCount)]
	r.isDue = r.isDue || len(connectors) != len(r.connectors)
	for index := range min(len(connectors), len(r.connectors)) {
		r.isDue = r.isDue || !haveSameVehicle(connectors[index], r.connectors[index])
		r.ended.replaceConnector(index, r.connectors[index], connectors[index])
	}
	r.connectors = connectors
}

func haveSameVehicle(a, b *chargerpb.Connector) bool {
	return a.State == b.State && a.FaultCode == b.FaultCode && a.Session.GetId() == b.Session.GetId() &&
		bytes.Equal(a.Session.GetVehicleKey(), b.Session.GetVehicleKey()) && a.Session.GetNeeds().EqualVT(b.Session.GetNeeds())
}

// connectorReductions are applied in this order until a Status fits. The last leaves only fields of a bounded size.
var connectorReductions = listConnectorReductions()

func listConnectorReductions() (reductions []func(*chargerpb.Connector)) {
	reductions = append(reductions, func(c *chargerpb.Connector) {
		c.FaultText, c.FaultCode = "", strings.ToValidUTF8(c.FaultCode[:min(len(c.FaultCode), 24)], "")
	})
	for count := maxEndedSessionCount; count >= 0; count-- {
		reductions = append(reductions, func(c *chargerpb.Connector) { c.EndedSessions = c.EndedSessions[max(len(c.EndedSessions)-count, 0):] })
	}
	return append(reductions, func(c *chargerpb.Connector) { *c = chargerpb.Connector{Id: c.Id, State: c.State} })
}

// addConnectors lists every connector, so that the first Status which an owner sees shows that the firmware reports them.
func addConnectors(status *chargerpb.Status, connectors []*chargerpb.Connector) {
	status.Connectors = connectors
	for _, reduce := range connectorReductions {
		if status.SizeVT() <= maxStatusBytes {
			return
		}
		reduced := make([]*chargerpb.Connector, len(connectors))
		for index, connector := range status.Connectors {
			reduced[index] = connector.CloneVT()
			reduce(reduced[index])
		}
		status.Connectors = reduced
	}
}
