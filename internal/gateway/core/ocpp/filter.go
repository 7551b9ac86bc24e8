package ocpp

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/profile"
)

// ProxyPolicy says what the CSMS may do beyond the calls that cannot lift a limit.
type ProxyPolicy struct {
	// AllowedActions are relayed although they could, such as UpdateFirmware.
	AllowedActions []string
	// AllowedSettings are configuration keys of OCPP 1.6 and components of 2.0.1.
	AllowedSettings []string
}

// harmlessActions can neither change a profile, the clock or the firmware, nor point
// the charger at another server. Any other action is refused, unknown ones included.
var harmlessActions = strings.Fields(`CancelReservation ChangeAvailability ClearCache ClearDisplayMessage
	ClearVariableMonitoring CostUpdated CustomerInformation ExtendedTriggerMessage GetBaseReport GetChargingProfiles
	GetCompositeSchedule GetConfiguration GetDiagnostics GetDisplayMessages GetInstalledCertificateIds
	GetLocalListVersion GetLog GetMonitoringReport GetReport GetTransactionStatus GetVariables RemoteStopTransaction
	RequestStopTransaction ReserveNow Reset SendLocalList SetDisplayMessage SetMonitoringBase SetMonitoringLevel
	SetVariableMonitoring TriggerMessage UnlockConnector`)

// harmlessSettings concern authorization, metering and displays only.
var harmlessSettings = strings.Fields(`AllowOfflineTxForUnknownId AuthorizationCacheEnabled AuthorizeRemoteTxRequests
	BlinkRepeat ClockAlignedDataInterval ConnectionTimeOut HeartbeatInterval LightIntensity LocalAuthListEnabled
	LocalAuthorizeOffline LocalPreAuthorize MaxEnergyOnInvalidId MeterValueSampleInterval MeterValuesAlignedData
	MeterValuesSampledData MinimumStatusDuration ResetRetries StopTransactionOnEVSideDisconnect
	StopTransactionOnInvalidId StopTxnAlignedData StopTxnSampledData
	UnlockConnectorOnEVSideDisconnect WebSocketPingInterval
	AlignedDataCtrlr AuthCacheCtrlr AuthCtrlr DisplayMessageCtrlr LocalAuthListCtrlr MonitoringCtrlr ReservationCtrlr
	SampledDataCtrlr TariffCostCtrlr TxCtrlr`)

// upstreamFields has the fields that the filter inspects, in both versions.
type upstreamFields struct {
	Profile16 *profileHeader `json:"csChargingProfiles"`
	Profile   *profileHeader `json:"chargingProfile"`

	Key       string `json:"key"`
	Variables []struct {
		Component struct {
			Name string `json:"name"`
		} `json:"component"`
	} `json:"setVariableData"`
}

// profileHeader has ids of 32 bits, so one that a charger would truncate to ours is an error.
type profileHeader struct {
	ID        *int32 `json:"id"`
	ProfileID *int32 `json:"chargingProfileId"`
	Purpose   string `json:"chargingProfilePurpose"`
}

// clearCall is a ClearChargingProfile. OCPP 1.6 has the criteria beside the id.
type clearCall struct {
	ID        *int32 `json:"id"`
	ProfileID *int32 `json:"chargingProfileId"`
	criteriaFields
	Criteria *criteriaFields `json:"chargingProfileCriteria"`
}

type criteriaFields struct {
	Purpose     string `json:"chargingProfilePurpose"`
	Level       *int32 `json:"stackLevel"`
	ConnectorID *int32 `json:"connectorId"`
	EVSEID      *int32 `json:"evseId"`
}

// unfilteredCall is a CALL of the CSMS.
type unfilteredCall struct {
	frame      codec.Frame
	receivedAt time.Time
}

// filterUpstreamCalls keeps their order. A call about profiles waits for the charger's answer to a first
// grant, and gets an error after ReplyTimeout, because Rejected or Unknown would pass for the charger's answer.
func (s *Session) filterUpstreamCalls(now time.Time) {
	for p := &s.proxy; len(p.unfilteredCalls) > 0; p.unfilteredCalls = slices.Delete(p.unfilteredCalls, 0, 1) {
		switch next := p.unfilteredCalls[0]; {
		case s.grants.isModelKnown() || !concernsProfiles(next.frame):
			s.filterUpstreamCall(next.frame)
		case s.isDue(now, next.receivedAt.Add(ReplyTimeout)):
			s.sendToUpstream(codec.NewError(next.frame.ID, "InternalError", "the load manager has not limited this charger yet; repeat the call"))
		default:
			return
		}
	}
}

func concernsProfiles(request codec.Frame) bool {
	var fields upstreamFields
	_ = codec.DecodeStrictly(request.Payload, &fields) // The filter refuses what cannot be read.
	return request.Action == codec.ActionClearProfile || request.Action != "GetChargingProfiles" && cmp.Or(fields.Profile, fields.Profile16) != nil
}

// filterUpstreamCall relays a call of the CSMS, or answers it if it could lift a limit (O8).
func (s *Session) filterUpstreamCall(request codec.Frame) {
	request = s.proxy.translateForCharger(request)
	if strings.HasSuffix(request.Action, "TriggerMessage") && s.proxy.triggerUnacceptedBoot(request) {
		s.sendToUpstream(codec.NewStatusResult(request.ID, "Accepted"))
		return
	}
	if request.Action == codec.ActionChangeAvailability && s.deferOperative(request) {
		s.sendToUpstream(codec.NewStatusResult(request.ID, "Scheduled"))
		return
	}
	if request.Action == codec.ActionClearProfile {
		s.filterClear(request)
		return
	}
	if refusal, isRefused := s.findRefusal(request); isRefused {
		s.sendToUpstream(refusal)
		return
	}
	if slices.Contains([]string{"RemoteStopTransaction", "RequestStopTransaction", "UnlockConnector", "Reset", codec.ActionChangeAvailability}, request.Action) {
		s.vetoResume(request)
	}
	s.relayUpstreamCall(request.Action, request.Payload, func(reply codec.Frame) {
		if request.Action == "ChangeConfiguration" || request.Action == "SetVariables" {
			s.prepareForOutage()
			s.limitPingInterval()
		}
		if request.Action == codec.ActionChangeAvailability {
			s.recordUpstreamAvailability(request, reply)
		}
		if request.Action == "RequestStartTransaction" && reply.IsAccepted() {
			s.openOffers(parseUpstreamTarget(request).selectOutlets(&s.station))
		}
		if request.Action == "Reset" && reply.IsAccepted() {
			s.outage.recordRestart()
			s.isStatusDue = true
		}
		reply.ID = request.ID
		s.sendToUpstream(reply)
	})
}

func (s *Session) findRefusal(request codec.Frame) (refusal codec.Frame, isRefused bool) {
	rejected := codec.NewStatusResult(request.ID, "Rejected")
	var fields upstreamFields
	switch request.Action {
	case codec.ActionSetProfile, "RemoteStartTransaction", "RequestStartTransaction":
		return rejected, codec.DecodeStrictly(request.Payload, &fields) != nil || !s.isHarmless(fields.Profile) || !s.isHarmless(fields.Profile16)
	case "ChangeConfiguration":
		return rejected, codec.DecodeStrictly(request.Payload, &fields) != nil || !s.isSettingAllowed(fields.Key)
	case "SetVariables":
		isRefused = codec.DecodeStrictly(request.Payload, &fields) != nil
		for _, variable := range fields.Variables {
			isRefused = isRefused || !s.isSettingAllowed(variable.Component.Name)
		}
	default:
		isRefused = !slices.Contains(harmlessActions, request.Action) && !slices.Contains(s.config.Proxy.AllowedActions, request.Action)
	}
	return codec.NewError(request.ID, "SecurityError", fmt.Sprintf("the load manager does not relay this %s, because it could lift a current limit", request.Action)), isRefused
}

func (s *Session) isSettingAllowed(name string) bool {
	isSame := func(other string) bool { return strings.EqualFold(name, other) }
	return slices.ContainsFunc(harmlessSettings, isSame) || slices.ContainsFunc(s.config.Proxy.AllowedSettings, isSame)
}

func (g *grantState) isModelKnown() bool {
	return g.accepted != nil || g.refusal != nil
}

// mayUseTransactionProfiles is false while the charger's model is unknown, since for
// some models those profiles take precedence over the lease.
func (s *Session) mayUseTransactionProfiles() bool {
	g := &s.grants
	return g.isModelKnown() && !g.holdsTransactionDefault && !g.encoding.UsesTransactionDefault && !profile.Forms[s.setup.formIndex].UsesTransactionDefault
}

// isHarmless reports whether a profile, which may be nil, can only lower the limit.
func (s *Session) isHarmless(written *profileHeader) bool {
	if written == nil {
		return true
	}
	// A profile replaces the one with its id, whatever the purposes are.
	if isOwnProfile(written.ID) || isOwnProfile(written.ProfileID) {
		return false
	}
	return s.mayUseTransactionProfiles() && (written.Purpose == codec.PurposeTransaction || written.Purpose == codec.PurposeTransactionDefault)
}

func isOwnProfile(id *int32) bool {
	return id != nil && *id >= profile.GuardID && *id <= profile.SingleID
}

// filterClear narrows a ClearChargingProfile to the CSMS's own profiles, which takes
// up to two calls. It builds their payloads itself.
func (s *Session) filterClear(request codec.Frame) {
	var fields clearCall
	var payloads []jsontext.Value
	if codec.DecodeStrictly(request.Payload, &fields) == nil && s.mayUseTransactionProfiles() {
		payloads = fields.narrow(s.config.Version)
	}
	status, remainingCount := "Unknown", len(payloads)
	replyIfComplete := func() {
		if remainingCount == 0 {
			s.sendToUpstream(codec.NewResult(request.ID, formatPayload(`{"status":%q}`, status)))
		}
	}
	replyIfComplete()
	for _, payload := range payloads {
		s.relayUpstreamCall(codec.ActionClearProfile, payload, func(reply codec.Frame) {
			remainingCount--
			if reply.IsAccepted() {
				status = "Accepted"
			}
			replyIfComplete()
		})
	}
}

func (c *clearCall) narrow(version codec.Version) (payloads []jsontext.Value) {
	if id := cmp.Or(c.ID, c.ProfileID); id != nil {
		// Firmware may take 0 or -1 for a missing id, and clear everything.
		if isOwnProfile(id) || *id <= 0 {
			return nil
		}
		payloads = append(payloads, version.NewProfileClear(codec.ClearCriteria{ID: *id, Purpose: codec.PurposeTransactionDefault}).Payload)
		if version == codec.Version16 {
			payloads = append(payloads, version.NewProfileClear(codec.ClearCriteria{ID: *id, Purpose: codec.PurposeTransaction}).Payload)
		}
		return payloads
	}
	criteria := cmp.Or(c.Criteria, &c.criteriaFields)
	for _, purpose := range []string{codec.PurposeTransactionDefault, codec.PurposeTransaction} {
		if criteria.Purpose == "" || criteria.Purpose == purpose {
			payloads = append(payloads, version.NewProfileClear(codec.ClearCriteria{Purpose: purpose, Level: criteria.Level, OutletID: cmp.Or(criteria.ConnectorID, criteria.EVSEID)}).Payload)
		}
	}
	return payloads
}
