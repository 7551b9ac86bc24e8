package ocpp

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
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

// decodeStrictly matches names as the most lenient charger would, and so fails for two
// names that differ only in case.
func decodeStrictly(payload jsontext.Value, target any) error {
	return json.Unmarshal(payload, target, json.MatchCaseInsensitiveNames(true))
}

// unfilteredCall is a CALL of the CSMS.
type unfilteredCall struct {
	frame      Frame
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
			s.sendToUpstream(NewError(next.frame.ID, "InternalError", "the load manager has not limited this charger yet; repeat the call"))
		default:
			return
		}
	}
}

func concernsProfiles(request Frame) bool {
	var fields upstreamFields
	_ = decodeStrictly(request.Payload, &fields) // The filter refuses what cannot be read.
	return request.Action == clearProfileAction || request.Action != "GetChargingProfiles" && cmp.Or(fields.Profile, fields.Profile16) != nil
}

// filterUpstreamCall relays a call of the CSMS, or answers it if it could lift a limit (O8).
func (s *Session) filterUpstreamCall(request Frame) {
	request = s.proxy.translateForCharger(request)
	if strings.HasSuffix(request.Action, "TriggerMessage") && s.proxy.triggerUnacceptedBoot(request) {
		s.sendToUpstream(NewResult(request.ID, jsontext.Value(`{"status":"Accepted"}`)))
		return
	}
	if request.Action == availabilityAction && s.deferOperative(request) {
		s.sendToUpstream(NewResult(request.ID, jsontext.Value(`{"status":"Scheduled"}`)))
		return
	}
	if request.Action == clearProfileAction {
		s.filterClear(request)
		return
	}
	if refusal, isRefused := s.findRefusal(request); isRefused {
		s.sendToUpstream(refusal)
		return
	}
	if slices.Contains([]string{"RemoteStopTransaction", "RequestStopTransaction", "UnlockConnector", "Reset", availabilityAction}, request.Action) {
		s.vetoResume(request)
	}
	s.relayUpstreamCall(request.Action, request.Payload, func(reply Frame) {
		if request.Action == "ChangeConfiguration" || request.Action == "SetVariables" {
			s.prepareForOutage()
			s.limitPingInterval()
		}
		if request.Action == availabilityAction {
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

func (s *Session) findRefusal(request Frame) (refusal Frame, isRefused bool) {
	rejected := NewResult(request.ID, jsontext.Value(`{"status":"Rejected"}`))
	var fields upstreamFields
	switch request.Action {
	case setProfileAction, "RemoteStartTransaction", "RequestStartTransaction":
		return rejected, decodeStrictly(request.Payload, &fields) != nil || !s.isHarmless(fields.Profile) || !s.isHarmless(fields.Profile16)
	case "ChangeConfiguration":
		return rejected, decodeStrictly(request.Payload, &fields) != nil || !s.isSettingAllowed(fields.Key)
	case "SetVariables":
		isRefused = decodeStrictly(request.Payload, &fields) != nil
		for _, variable := range fields.Variables {
			isRefused = isRefused || !s.isSettingAllowed(variable.Component.Name)
		}
	default:
		isRefused = !slices.Contains(harmlessActions, request.Action) && !slices.Contains(s.config.Proxy.AllowedActions, request.Action)
	}
	return NewError(request.ID, "SecurityError", fmt.Sprintf("the load manager does not relay this %s, because it could lift a current limit", request.Action)), isRefused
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
	return g.isModelKnown() && !g.holdsTransactionDefault && !g.encoding.UsesTransactionDefault && !profileForms[s.setup.formIndex].usesTransactionDefault
}

// isHarmless reports whether a profile, which may be nil, can only lower the limit.
func (s *Session) isHarmless(profile *profileHeader) bool {
	if profile == nil {
		return true
	}
	// A profile replaces the one with its id, whatever the purposes are.
	if isOwnProfile(profile.ID) || isOwnProfile(profile.ProfileID) {
		return false
	}
	return s.mayUseTransactionProfiles() && (profile.Purpose == purposeTransaction || profile.Purpose == purposeTransactionDefault)
}

func isOwnProfile(id *int32) bool {
	return id != nil && *id >= GuardProfileID && *id <= singleProfileID
}

// filterClear narrows a ClearChargingProfile to the CSMS's own profiles, which takes
// up to two calls. It builds their payloads itself.
func (s *Session) filterClear(request Frame) {
	var fields clearCall
	var payloads []jsontext.Value
	if decodeStrictly(request.Payload, &fields) == nil && s.mayUseTransactionProfiles() {
		payloads = fields.narrow(s.config.Version)
	}
	status, remainingCount := "Unknown", len(payloads)
	replyIfComplete := func() {
		if remainingCount == 0 {
			s.sendToUpstream(NewResult(request.ID, formatPayload(`{"status":%q}`, status)))
		}
	}
	replyIfComplete()
	for _, payload := range payloads {
		s.relayUpstreamCall(clearProfileAction, payload, func(reply Frame) {
			remainingCount--
			if reply.IsAccepted() {
				status = "Accepted"
			}
			replyIfComplete()
		})
	}
}

func (c *clearCall) narrow(version Version) (payloads []jsontext.Value) {
	if id := cmp.Or(c.ID, c.ProfileID); id != nil {
		// Firmware may take 0 or -1 for a missing id, and clear everything.
		if isOwnProfile(id) || *id <= 0 {
			return nil
		}
		payloads = append(payloads, clearCriteria{id: *id, purpose: purposeTransactionDefault}.encode(version))
		if version == Version16 {
			payloads = append(payloads, clearCriteria{id: *id, purpose: purposeTransaction}.encode(version))
		}
		return payloads
	}
	criteria := cmp.Or(c.Criteria, &c.criteriaFields)
	for _, purpose := range []string{purposeTransactionDefault, purposeTransaction} {
		if criteria.Purpose == "" || criteria.Purpose == purpose {
			payloads = append(payloads, clearCriteria{purpose: purpose, level: criteria.Level, connector: cmp.Or(criteria.ConnectorID, criteria.EVSEID)}.encode(version))
		}
	}
	return payloads
}
