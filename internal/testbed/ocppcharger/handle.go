package ocppcharger

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
)

// request has the fields of all the calls that the charger implements, in both versions.
type request struct {
	ConnectorID *int            `json:"connectorId"`
	EVSEID      *int            `json:"evseId"`
	Profile16   *encodedProfile `json:"csChargingProfiles"`
	Profile201  *encodedProfile `json:"chargingProfile"`

	ID        *int     `json:"id"`
	ProfileID *int     `json:"chargingProfileId"`
	Purpose   string   `json:"chargingProfilePurpose"`
	Level     *int     `json:"stackLevel"`
	Criteria  *request `json:"chargingProfileCriteria"`

	RequestID        int            `json:"requestId"`
	RequestedMessage string         `json:"requestedMessage"`
	TransactionID    jsontext.Value `json:"transactionId"`
	settingRequest
}

type encodedProfile struct {
	ID        int            `json:"id"`
	ProfileID int            `json:"chargingProfileId"`
	Level     int            `json:"stackLevel"`
	Purpose   string         `json:"chargingProfilePurpose"`
	Schedule  jsontext.Value `json:"chargingSchedule"`
}

// HandleMessage processes a message from the server. It fails for one that breaks the protocol.
func (c *Charger) HandleMessage(now time.Time, message []byte) error {
	frame, err := codec.ParseFrame(message)
	if err != nil {
		return err
	}
	if frame.Type != codec.TypeCall {
		return c.handleReply(now, frame)
	}
	c.readMessageID(frame.ID, false)
	if !c.link.isAccepted {
		return nil
	}
	var fields request
	if err := json.Unmarshal(frame.Payload, &fields); err != nil {
		return fmt.Errorf("%s: %w", frame.Action, err)
	}
	reply, err := c.executeCall(now, frame, &fields)
	if encoded := c.encodeReply(frame.Action, reply); encoded != nil {
		c.outbox = append(c.outbox, encoded)
	}
	return err
}

// readMessageID takes the numbers that a gateway puts before the hyphen of its message
// ids. They tie the charger's history to the controller's, and decide nothing.
func (c *Charger) readMessageID(id string, isStored bool) {
	prefix, _, _ := strings.Cut(id, "-")
	var numbers []uint64
	for text := range strings.SplitSeq(prefix, ".") {
		number, _ := strconv.ParseUint(text, 36, 64) // Another server's ids give 0.
		numbers = append(numbers, number)
	}
	if len(numbers) == 1 {
		c.link.connectionID = numbers[0]
	} else if len(numbers) == 3 && isStored {
		c.stored = State{Epoch: numbers[0], Sequence: numbers[1], RuleVersion: numbers[2]}
	}
}

func (c *Charger) executeCall(now time.Time, frame codec.Frame, fields *request) (codec.Frame, error) {
	newResult := func(template string, arguments ...any) codec.Frame {
		return codec.NewResult(frame.ID, fmt.Appendf(nil, template, arguments...))
	}
	isSmartCharging := strings.HasSuffix(frame.Action, "ChargingProfile") || frame.Action == "GetCompositeSchedule"
	if isSmartCharging && c.Fault == LacksSmartCharging {
		return codec.NewError(frame.ID, "NotSupported", ""), nil
	}
	switch frame.Action {
	case "SetChargingProfile":
		status, err := c.setProfile(frame.ID, fields)
		return newResult(`{"status":%q}`, status), err
	case "ClearChargingProfile":
		return newResult(`{"status":%q}`, c.clearProfiles(fields)), nil
	case "GetChargingProfiles":
		return newResult(`{"status":%q}`, c.reportProfiles(fields)), nil
	case "GetCompositeSchedule":
		schedule := fmt.Sprintf(`"duration":1,"chargingRateUnit":%q,"chargingSchedulePeriod":[{"startPeriod":0,"limit":%.0f}]`, c.getUnit(), c.findScheduledLimit(now))
		return newResult(c.choose(`{"status":"Accepted","connectorId":0,"scheduleStart":%q,"chargingSchedule":{%s}}`,
			`{"status":"Accepted","schedule":{"evseId":0,"scheduleStart":%q,%s}}`), codec.FormatTime(c.clock.read(now)), schedule), nil
	case "GetConfiguration", "GetVariables", "ChangeConfiguration", "SetVariables":
		payload, err := c.executeSettingCall(frame.Action, &fields.settingRequest)
		return codec.NewResult(frame.ID, payload), err
	case "RemoteStartTransaction", "RequestStartTransaction":
		return newResult(`{"status":%q}`, c.startRemotely(cmp.Or(fields.ConnectorID, fields.EVSEID))), nil
	case "RemoteStopTransaction", "RequestStopTransaction":
		return newResult(`{"status":%q}`, c.stopRemotely(string(fields.TransactionID))), nil
	case "GetTransactionStatus":
		isOngoing := slices.ContainsFunc(c.connectors, func(o connector) bool { return o.isRunning() && o.transactionID == string(fields.TransactionID) })
		return newResult(`{"ongoingIndicator":%t,"messagesInQueue":%t}`, isOngoing, len(c.link.queue) > 0), nil
	case "TriggerMessage":
		return newResult(`{"status":%q}`, c.trigger(now, fields.RequestedMessage)), nil
	}
	return codec.NewError(frame.ID, "NotImplemented", ""), nil
}

func (c *Charger) setProfile(messageID string, fields *request) (status string, err error) {
	encoded, connectorID := cmp.Or(fields.Profile16, fields.Profile201), cmp.Or(fields.ConnectorID, fields.EVSEID)
	if encoded == nil || connectorID == nil {
		return "Rejected", fmt.Errorf("SetChargingProfile %s lacks its profile or its connector", messageID)
	}
	var schedules [1]schedule
	if c.Config.Version == codec.Version16 {
		err = json.Unmarshal(encoded.Schedule, &schedules[0])
	} else {
		err = json.Unmarshal(encoded.Schedule, &schedules)
	}
	added := profile{encoded.ID + encoded.ProfileID, encoded.Level, encoded.Purpose, *connectorID, schedules[0]}
	switch {
	case err != nil || c.Fault == RejectsProfiles || !c.canStore(&added) || (added.schedule.Unit == "W") != (c.Config.WattsPerAmp != 0):
		return "Rejected", err
	case c.Fault == FailsWrites:
		c.clearProfiles(&request{ID: &added.id})
		return "Rejected", nil
	case c.Fault != IgnoresProfiles:
		c.storeProfile(added)
		c.readMessageID(messageID, true)
	}
	return "Accepted", nil
}

func (c *Charger) clearProfiles(fields *request) (status string) {
	id, criteria := cmp.Or(fields.ID, fields.ProfileID), cmp.Or(fields.Criteria, fields)
	matches := func(selected *int, value int) bool { return selected == nil || *selected == value }
	previousCount := len(c.profiles)
	c.profiles = slices.DeleteFunc(c.profiles, func(p profile) bool {
		return matches(id, p.id) && matches(criteria.Level, p.level) && matches(cmp.Or(criteria.ConnectorID, criteria.EVSEID), p.connectorID) &&
			cmp.Or(criteria.Purpose, p.purpose) == p.purpose
	})
	if len(c.profiles) == previousCount {
		return "Unknown"
	}
	return "Accepted"
}

// reportProfiles selects by the purpose and the level. Its report leaves out the profiles.
func (c *Charger) reportProfiles(fields *request) (status string) {
	selected := cmp.Or(fields.Profile201, &encodedProfile{})
	if !slices.ContainsFunc(c.profiles, func(p profile) bool { return p.level == selected.Level && p.purpose == selected.Purpose }) {
		return "NoProfiles"
	}
	c.queueCall("ReportChargingProfiles", false, `{"requestId":%d}`, fields.RequestID)
	return "Accepted"
}

func (c *Charger) startRemotely(connectorID *int) (status string) {
	if connectorID == nil || *connectorID < 1 || *connectorID > len(c.connectors) || c.connectors[*connectorID-1].reported.isPlugged() {
		return "Rejected"
	}
	c.connectors[*connectorID-1].stopReason = ""
	return "Accepted"
}

func (c *Charger) stopRemotely(transactionID string) (status string) {
	for index := range c.connectors {
		if o := &c.connectors[index]; o.isRunning() && o.transactionID == transactionID {
			o.stopReason = "Remote"
			return "Accepted"
		}
	}
	return "Rejected"
}

func (c *Charger) trigger(now time.Time, requestedMessage string) (status string) {
	if c.HasQuirk(LacksTrigger) {
		return "NotImplemented"
	}
	for index := range c.connectors {
		switch requestedMessage {
		case "Heartbeat":
			c.RequestHeartbeat(now)
		case "StatusNotification":
			c.connectors[index].reportedStatus = ""
		case "MeterValues", "TransactionEvent":
			c.connectors[index].sampleAt = now
		default:
			return "NotImplemented"
		}
	}
	return "Accepted"
}

func (c *Charger) choose(for16, for201 string) string {
	if c.Config.Version == codec.Version16 {
		return for16
	}
	return for201
}
