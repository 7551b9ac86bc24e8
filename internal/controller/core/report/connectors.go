package report

import (
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/connectors"
)

func (s *Snapshot) reportConnectors(c *Charger) (reports []*wire.ConnectorReport) {
	for _, reported := range c.Connectors {
		report := &wire.ConnectorReport{
			Id: reported.Id, State: reported.GetStateName(), HasVehicle: reported.HasVehicle(),
			FaultCode: connectors.CleanText(reported.FaultCode), FaultText: connectors.CleanText(reported.FaultText),
		}
		if c.IsConnected {
			report.PowerWatts = reported.PowerWatts
		}
		if session := reported.Session; session != nil && report.HasVehicle {
			report.VehicleId = s.PlanningItems.FindVehicle(session.VehicleKey).GetId()
			report.HasUnknownTag = report.VehicleId == "" && len(session.VehicleKey) > 0
			report.SessionEnergyWh = new(max(session.EnergyWh, 0))
			if percent := session.StateOfChargePercent; percent != nil && *percent >= 0 && *percent <= 100 {
				report.StateOfChargePercent = percent
			}
			if startedAt, isKnown := reported.ConvertTime(session.StartedAt); isKnown && s.IsClockKnown {
				report.SessionStartUnixMicros = int64(s.StoreTime.Add(startedAt.Sub(s.TakenAt)))
			}
		}
		reports = append(reports, report)
	}
	return reports
}
