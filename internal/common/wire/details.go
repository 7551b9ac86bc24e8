package wire

import (
	"slices"

	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// StatusDetails is the part of an OCPP charger's Status that RelayedStatus.repeats_details stands for. Its messages are never modified.
type StatusDetails struct {
	Connectors []*chargerpb.Connector
	// Handover is nil before the connection's first grant. Such details are never repeated.
	Handover *chargerpb.OcppHandover
}

// GetStatusDetails returns the zero value for a Status without a handover.
func GetStatusDetails(status *chargerpb.Status) StatusDetails {
	if handover := status.GetOcpp().GetHandover(); handover != nil {
		return StatusDetails{status.Connectors, handover}
	}
	return StatusDetails{}
}

// IsRepeatedBy reports whether status refers to the same messages. Equal copies do not count.
func (d StatusDetails) IsRepeatedBy(status *chargerpb.Status) bool {
	return d.Handover != nil && d.Handover == status.GetOcpp().GetHandover() && slices.Equal(d.Connectors, status.Connectors)
}

// Restore completes a Status that has arrived with repeats_details. It reports false if there is nothing to repeat.
func (d StatusDetails) Restore(status *chargerpb.Status) (isComplete bool) {
	if isComplete = d.Handover != nil && status.Ocpp != nil; isComplete {
		status.Connectors, status.Ocpp.Handover = d.Connectors, d.Handover
	}
	return isComplete
}

// DetailRemover prepares the messages of one stream. The zero value is ready for use.
type DetailRemover struct {
	copies []*statusCopy
}

type statusCopy struct {
	status    chargerpb.Status
	extension chargerpb.OcppStatus
}

// RemoveDetails replaces each Status that has repeats_details with a copy that lacks them. The copies are valid until the next call.
func (r *DetailRemover) RemoveDetails(message *RelayUplink) {
	usedCount := 0
	for _, relayed := range message.Statuses {
		if !relayed.RepeatsDetails {
			continue
		}
		if usedCount == len(r.copies) {
			r.copies = append(r.copies, &statusCopy{})
		}
		copied := r.copies[usedCount]
		usedCount++
		copyShallow(&copied.status, relayed.Status)
		copyShallow(&copied.extension, relayed.Status.Ocpp)
		copied.status.Connectors, copied.status.Ocpp, copied.extension.Handover = nil, &copied.extension, nil
		relayed.Status = &copied.status
	}
}

// copyShallow is for messages that nothing modifies or passes to reflection meanwhile.
func copyShallow[T any](target, source *T) {
	*target = *source
}
