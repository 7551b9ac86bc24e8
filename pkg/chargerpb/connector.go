// Package chargerpb has the messages of the charger protocol, most of them generated from proto/ampgrant/charger/v1.
package chargerpb

// HasVehicle reports whether a vehicle is plugged in, as far as the connector shows.
func (x *Connector) HasVehicle() bool {
	state := x.GetState()
	if state == ConnectorState_CONNECTOR_STATE_AVAILABLE || state == ConnectorState_CONNECTOR_STATE_RESERVED {
		return false // Its session waits only for the final energy.
	}
	return x.GetSession() != nil || state >= ConnectorState_CONNECTOR_STATE_PREPARING && state <= ConnectorState_CONNECTOR_STATE_FINISHED
}
