package connectors

import (
	"fmt"
	"strings"
	"unicode"

	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// Counts has a charger's vehicles.
type Counts struct {
	Plugged int32
	// Of those, Demanding may need current, and Drawing take it unless the limit forbids that.
	Demanding, Drawing int32
}

// Count takes the demand for one vehicle if no connector explains it, as with firmware that reports none.
func (r Reports) Count(hasDemand bool) (counts Counts) {
	for _, report := range r {
		if !report.HasVehicle() {
			continue
		}
		counts.Plugged++
		switch report.State {
		case chargerpb.ConnectorState_CONNECTOR_STATE_CHARGING, chargerpb.ConnectorState_CONNECTOR_STATE_UNKNOWN:
			counts.Drawing++
			counts.Demanding++
		case chargerpb.ConnectorState_CONNECTOR_STATE_PREPARING, chargerpb.ConnectorState_CONNECTOR_STATE_SUSPENDED_BY_CHARGER:
			counts.Demanding++
		default:
		}
	}
	switch {
	case !hasDemand:
		return Counts{Plugged: counts.Plugged}
	case counts.Plugged == 0:
		return Counts{1, 1, 1}
	}
	return counts
}

// DescribeFault names the first connector that cannot charge, in a sentence without its subject, or returns "".
func (r Reports) DescribeFault() string {
	for _, report := range r {
		if report.State != chargerpb.ConnectorState_CONNECTOR_STATE_FAULTED {
			continue
		}
		if code := CleanText(report.FaultCode); code != "" {
			return fmt.Sprintf("reports connector %d as Faulted (%s)", report.Id, code)
		}
		return fmt.Sprintf("reports connector %d as Faulted", report.Id)
	}
	return ""
}

// CleanText returns firmware's text as valid UTF-8 of at most 100 characters, without control characters.
func CleanText(text string) string {
	return fmt.Sprintf("%.100s", strings.Map(func(character rune) rune {
		if unicode.IsControl(character) {
			return -1
		}
		return character
	}, text))
}

// GetStateName returns the API's name of the state, such as "suspended_by_vehicle".
func (r Report) GetStateName() string {
	if name, exists := chargerpb.ConnectorState_name[int32(r.State)]; exists {
		return strings.ToLower(strings.TrimPrefix(name, "CONNECTOR_STATE_"))
	}
	return "unknown"
}
