package csms

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/profile"
)

// Policy says what the CSMS may do beyond the calls that cannot lift a limit.
type Policy struct {
	// AllowedActions are relayed although they could, such as UpdateFirmware.
	AllowedActions []string
	// AllowedSettings are configuration keys of OCPP 1.6, and components or Component.Variable of 2.0.1.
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
	SampledDataCtrlr TariffCostCtrlr TxCtrlr
	OCPPCommCtrlr.HeartbeatInterval OCPPCommCtrlr.ResetRetries OCPPCommCtrlr.UnlockOnEVSideDisconnect OCPPCommCtrlr.WebSocketPingInterval`)

// upstreamFields has the fields that the filter inspects, in both versions.
type upstreamFields struct {
	Profile16 *profileHeader `json:"csChargingProfiles"`
	Profile   *profileHeader `json:"chargingProfile"`

	Key string `json:"key"`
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

// ConcernsProfiles reports whether request sets or clears a profile.
func ConcernsProfiles(request codec.Frame) bool {
	var fields upstreamFields
	_ = codec.DecodeStrictly(request.Payload, &fields) // The filter refuses what cannot be read.
	return request.Action == codec.ActionClearProfile || request.Action != "GetChargingProfiles" && cmp.Or(fields.Profile, fields.Profile16) != nil
}

// FindRefusal answers a call that could lift a limit (O8), and any SetVariables, which needs FilterVariables.
// allowsProfiles is set if no transaction or default profile overrides the lease.
func (p *Policy) FindRefusal(request codec.Frame, allowsProfiles bool) (refusal codec.Frame, isRefused bool) {
	rejected := codec.NewStatusResult(request.ID, "Rejected")
	var fields upstreamFields
	switch request.Action {
	case codec.ActionSetProfile, "RemoteStartTransaction", "RequestStartTransaction":
		return rejected, codec.DecodeStrictly(request.Payload, &fields) != nil || !isHarmless(fields.Profile, allowsProfiles) || !isHarmless(fields.Profile16, allowsProfiles)
	case "ChangeConfiguration":
		return rejected, codec.DecodeStrictly(request.Payload, &fields) != nil || !p.isSettingAllowed(fields.Key)
	default:
		isRefused = !slices.Contains(harmlessActions, request.Action) && !slices.Contains(p.AllowedActions, request.Action)
	}
	return codec.NewError(request.ID, "SecurityError", fmt.Sprintf("the load manager does not relay this %s, because it could lift a current limit", request.Action)), isRefused
}

func (p *Policy) isSettingAllowed(name string) bool {
	isSame := func(other string) bool { return strings.EqualFold(name, other) }
	return slices.ContainsFunc(harmlessSettings, isSame) || slices.ContainsFunc(p.AllowedSettings, isSame)
}

// isHarmless reports whether a profile, which may be nil, can only lower the limit.
func isHarmless(written *profileHeader, allowsProfiles bool) bool {
	if written == nil {
		return true
	}
	// A profile replaces the one with its id, whatever the purposes are.
	if isOwnProfile(written.ID) || isOwnProfile(written.ProfileID) {
		return false
	}
	return allowsProfiles && (written.Purpose == codec.PurposeTransaction || written.Purpose == codec.PurposeTransactionDefault)
}

func isOwnProfile(id *int32) bool {
	return id != nil && *id >= profile.GuardID && *id <= profile.TemporaryGuardID
}

func (c *clearCall) narrow(version codec.Version) (calls []codec.Call) {
	if id := cmp.Or(c.ID, c.ProfileID); id != nil {
		// Firmware may take 0 or -1 for a missing id, and clear everything.
		if isOwnProfile(id) || *id <= 0 {
			return nil
		}
		calls = append(calls, version.NewProfileClear(codec.ClearCriteria{ID: *id, Purpose: codec.PurposeTransactionDefault}))
		if version == codec.Version16 {
			calls = append(calls, version.NewProfileClear(codec.ClearCriteria{ID: *id, Purpose: codec.PurposeTransaction}))
		}
		return calls
	}
	criteria := cmp.Or(c.Criteria, &c.criteriaFields)
	for _, purpose := range []string{codec.PurposeTransactionDefault, codec.PurposeTransaction} {
		if criteria.Purpose == "" || criteria.Purpose == purpose {
			calls = append(calls, version.NewProfileClear(codec.ClearCriteria{Purpose: purpose, Level: criteria.Level, OutletID: cmp.Or(criteria.ConnectorID, criteria.EVSEID)}))
		}
	}
	return calls
}

// NarrowClear returns up to two calls that clear only the CSMS's own profiles among those that request selects.
func NarrowClear(version codec.Version, request codec.Frame) []codec.Call {
	var fields clearCall
	if codec.DecodeStrictly(request.Payload, &fields) != nil {
		return nil
	}
	return fields.narrow(version)
}
