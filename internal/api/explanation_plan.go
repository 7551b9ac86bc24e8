package api

import (
	"fmt"
	"time"

	"github.com/veltra-depots/ampgrant/pkg/client"
)

func describePlanReason(constraint client.Constraint) string {
	switch constraint.PlanReason {
	case "shed":
		return "the depot cannot charge all vehicles in time, and serves this one last so that more of the others are full"
	case "price":
		return "its charging is deferred to a lower price"
	case "peak":
		return "its charging is deferred to keep the depot's peak low"
	case "standby":
		return "it will be full in time, and the depot keeps current for vehicles that may arrive during an outage"
	}
	if constraint.Circuit != "" {
		return "more urgent vehicles use circuit " + constraint.Circuit
	}
	return "more urgent vehicles charge first"
}

// describeForecast returns the sentences on when a waiting vehicle starts, and on what it will lack. A duration needs no time zone.
func describeForecast(status *client.ChargerStatus, now time.Time) (text string) {
	if status.TargetAmps == 0 && status.DemandMaxAmps > 0 && len(status.Vehicles) > 0 {
		switch startTime := status.Vehicles[0].StartTime; {
		case startTime != nil && startTime.After(now):
			text = " It is forecast to start in " + formatWait(startTime.Sub(now)) + "."
		case startTime == nil && status.Vehicles[0].State == client.ReadinessShort:
			text = " It is not forecast to start before its departure."
		}
	}
	for _, vehicle := range status.Vehicles {
		if vehicle.State != client.ReadinessShort {
			continue
		}
		subject := "Its vehicle"
		if len(status.Vehicles) > 1 {
			subject = fmt.Sprintf("The vehicle at connector %d", vehicle.Connector)
		}
		text += fmt.Sprintf(" %s is forecast to leave %.1f kWh short.", subject, float64(vehicle.ShortfallWh)/1000)
	}
	return text
}

func formatWait(wait time.Duration) string {
	minutes := int((wait + time.Minute - 1) / time.Minute)
	if minutes < 60 {
		return fmt.Sprintf("%d min", minutes)
	}
	return fmt.Sprintf("%d h %d min", minutes/60, minutes%60)
}
