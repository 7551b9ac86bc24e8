package codec

import (
	"cmp"
	"strings"
)

// Setting is a configuration key of OCPP 1.6, and the same variable in 2.0.1.
type Setting struct {
	// Key or Variable is empty if that version lacks it, and Instance for a variable that has none.
	Key, Component, Variable, Instance string
}

// The settings that a gateway reads or writes.
var (
	SettingStackLevel         = Setting{"ChargeProfileMaxStackLevel", "SmartChargingCtrlr", "ProfileStackLevel", ""}
	SettingRateUnits          = Setting{"ChargingScheduleAllowedChargingRateUnit", "SmartChargingCtrlr", "RateUnit", ""}
	SettingConnectorCount     = Setting{Key: "NumberOfConnectors"}
	SettingAttempts           = Setting{"TransactionMessageAttempts", "OCPPCommCtrlr", "MessageAttempts", "TransactionEvent"}
	SettingRetryInterval      = Setting{"TransactionMessageRetryInterval", "OCPPCommCtrlr", "MessageAttemptInterval", "TransactionEvent"}
	SettingOfflineStart       = Setting{"AllowOfflineTxForUnknownId", "AuthCtrlr", "OfflineTxForUnknownIdEnabled", ""}
	SettingLocalAuthorization = Setting{"LocalAuthorizeOffline", "AuthCtrlr", "LocalAuthorizeOffline", ""}
	SettingLocalList          = Setting{"LocalAuthListEnabled", "LocalAuthListCtrlr", "Enabled", ""}
	SettingAuthorizationCache = Setting{"AuthorizationCacheEnabled", "AuthCacheCtrlr", "Enabled", ""}
	SettingPingInterval       = Setting{"WebSocketPingInterval", "OCPPCommCtrlr", "WebSocketPingInterval", ""}
	SettingPhaseRotation      = Setting{"ConnectorPhaseRotation", "EVSE", "PhaseRotation", ""}
	SettingStopPoint          = Setting{Component: "TxCtrlr", Variable: "TxStopPoint"}
)

// GetName returns the key or the variable.
func (s Setting) GetName(version Version) string {
	return version.Choose(s.Key, s.Variable)
}

type variableName struct {
	Name     string `json:"name"`
	Instance string `json:"instance,omitzero"`
}

type variableData struct {
	Value     *string      `json:"attributeValue,omitzero"`
	Component variableName `json:"component"`
	Variable  variableName `json:"variable"`
}

func (s Setting) newVariableData(value *string) []variableData {
	return []variableData{{value, variableName{Name: s.Component}, variableName{s.Variable, s.Instance}}}
}

// NewSettingRead returns a GetConfiguration or a GetVariables.
func (v Version) NewSettingRead(s Setting) Call {
	if v == Version16 {
		return newCall("GetConfiguration", struct {
			Keys []string `json:"key"`
		}{[]string{s.Key}})
	}
	return newCall("GetVariables", struct {
		Data []variableData `json:"getVariableData"`
	}{s.newVariableData(nil)})
}

// NewAvailabilityQuery reads the AvailabilityState of an EVSE, in OCPP 2.0.1.
func NewAvailabilityQuery(evseID int32) Call {
	return NewEVSEQuery(evseID, "AvailabilityState")
}

// NewEVSEQuery reads a variable of an EVSE, in OCPP 2.0.1.
func NewEVSEQuery(evseID int32, variable string) Call {
	payload := appendInteger(nil, `{"getVariableData":[{"component":{"name":"EVSE","evse":{"id":`, int64(evseID))
	return Call{"GetVariables", append(payload, `}},"variable":{"name":"`+variable+`"}}]}`...)}
}

// ParseAvailability reads the reply to NewAvailabilityQuery. It returns "" if that has no value.
func ParseAvailability(reply Frame) string {
	return Setting{}.ParseValue(reply)
}

// NewSettingWrite returns a ChangeConfiguration or a SetVariables.
func (v Version) NewSettingWrite(s Setting, value string) Call {
	if v == Version16 {
		return newCall("ChangeConfiguration", struct {
			Key   string `json:"key"`
			Value string `json:"value"`
		}{s.Key, value})
	}
	return newCall("SetVariables", struct {
		Data []variableData `json:"setVariableData"`
	}{s.newVariableData(&value)})
}

// settingResult is an element of a reply about settings, in both versions.
type settingResult struct {
	Key            Text `json:"key"`
	Value          Text `json:"value"`
	AttributeValue Text `json:"attributeValue"`
	Status         Text `json:"attributeStatus"`
}

// findResult selects by key, because some chargers return all of their keys.
func (s Setting) findResult(reply Frame) (found settingResult) {
	selectResult := func(result *settingResult) {
		if result.Key == "" || strings.EqualFold(string(result.Key), s.Key) {
			found = *result
		}
	}
	results := struct {
		Keys    EachElement[settingResult] `json:"configurationKey"`
		Read    EachElement[settingResult] `json:"getVariableResult"`
		Written EachElement[settingResult] `json:"setVariableResult"`
	}{selectResult, selectResult, selectResult}
	if reply.Type != TypeResult || DecodeLeniently(reply.Payload, &results) != nil {
		return settingResult{}
	}
	return found
}

// ParseValue reads the reply to NewSettingRead. It returns "" if that has no value.
func (s Setting) ParseValue(reply Frame) string {
	result := s.findResult(reply)
	return string(cmp.Or(result.Value, result.AttributeValue))
}

// IsMissingIn reports whether reply, which is that to NewSettingRead, shows that the charger lacks the setting.
func (s Setting) IsMissingIn(reply Frame) bool {
	return reply.Type == TypeResult && s.ParseValue(reply) == ""
}

// ParseWriteStatus reads the reply to NewSettingWrite.
func (s Setting) ParseWriteStatus(reply Frame) string {
	return cmp.Or(string(s.findResult(reply).Status), reply.GetStatus())
}

// IsDisabledIn reports whether reply shows that the setting is false, or that the charger lacks it.
func (s Setting) IsDisabledIn(reply Frame) bool {
	return reply.Type == TypeResult && s.findResult(reply).Status != "Rejected" && strings.EqualFold(cmp.Or(s.ParseValue(reply), "false"), "false")
}
