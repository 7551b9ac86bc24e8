// Package chargerpb has the messages of the charger protocol, most of them generated from proto/ampgrant/charger/v1.
package chargerpb

// HasVehicle reports whether a vehicle is plugged in, as far as the connector shows.
func (x *Connector) HasVehicle() bool {
	return x.GetSession() != nil || x.GetState() >= ConnectorState_CONNECTOR_STATE_PREPARING && x.GetState() <= ConnectorState_CONNECTOR_STATE_FINISHED
}
