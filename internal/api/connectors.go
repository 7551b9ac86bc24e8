package api

import (
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

func convertConnectorReport(connector *wire.ConnectorReport) client.ConnectorStatus {
	status := client.ConnectorStatus{
		ID: connector.Id, State: connector.State, FaultCode: connector.FaultCode, FaultText: connector.FaultText,
		HasVehicle: connector.HasVehicle, Vehicle: connector.VehicleId, HasUnknownTag: connector.HasUnknownTag,
		StateOfChargePercent: connector.StateOfChargePercent, PowerWatts: connector.PowerWatts, SessionEnergyWh: connector.SessionEnergyWh,
	}
	if connector.SessionStartUnixMicros != 0 {
		status.SessionStart = time.UnixMicro(connector.SessionStartUnixMicros).UTC().Round(time.Second)
	}
	return status
}

// convertStationWatts returns nil unless the charger is a DC station.
func convertStationWatts(charger *wire.ChargerReport) *client.StationWatts {
	if charger.DcMilliwattsPerAmp == 0 {
		return nil
	}
	convert := func(amps int32) int64 { return int64(amps) * charger.DcMilliwattsPerAmp / 1000 }
	return &client.StationWatts{MaxWatts: convert(charger.MaxAmps), TargetWatts: convert(charger.TargetAmps), LimitWatts: convert(charger.LimitAmps)}
}
