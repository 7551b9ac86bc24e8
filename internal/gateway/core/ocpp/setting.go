package ocpp

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"
	"time"
)

// maxPingSeconds is a third of the shortest lease.
const maxPingSeconds = 10

// setting is a configuration key of OCPP 1.6, and the same variable in 2.0.1.
type setting struct {
	key, component, variable string
	// instance is empty for a variable that has none.
	instance string
}

var (
	stackLevelSetting         = setting{"ChargeProfileMaxStackLevel", "SmartChargingCtrlr", "ProfileStackLevel", ""}
	attemptsSetting           = setting{"TransactionMessageAttempts", "OCPPCommCtrlr", "MessageAttempts", "TransactionEvent"}
	retryIntervalSetting      = setting{"TransactionMessageRetryInterval", "OCPPCommCtrlr", "MessageAttemptInterval", "TransactionEvent"}
	offlineStartSetting       = setting{"AllowOfflineTxForUnknownId", "AuthCtrlr", "OfflineTxForUnknownIdEnabled", ""}
	localAuthorizationSetting = setting{"LocalAuthorizeOffline", "AuthCtrlr", "LocalAuthorizeOffline", ""}
	localListSetting          = setting{"LocalAuthListEnabled", "LocalAuthListCtrlr", "Enabled", ""}
	pingIntervalSetting       = setting{"WebSocketPingInterval", "OCPPCommCtrlr", "WebSocketPingInterval", ""}
	authorizationCacheSetting = setting{"AuthorizationCacheEnabled", "AuthCacheCtrlr", "Enabled", ""}
)

func (t setting) getName(version Version) string {
	return version.choose(t.key, t.variable)
}

// encodeVariable returns the fields that select the setting in OCPP 2.0.1.
func (t setting) encodeVariable() string {
	instance := ""
	if t.instance != "" {
		instance = fmt.Sprintf(`,"instance":%q`, t.instance)
	}
	return fmt.Sprintf(`"component":{"name":%q},"variable":{"name":%q%s}`, t.component, t.variable, instance)
}

// settingResult is an element of a reply about settings, in both versions.
type settingResult struct {
	Key            lenientString `json:"key"`
	Value          lenientString `json:"value"`
	AttributeValue lenientString `json:"attributeValue"`
	Status         lenientString `json:"attributeStatus"`
}

// findResult selects by key, because some chargers return all of their keys.
func (t setting) findResult(reply Frame) (found settingResult) {
	selectResult := func(result *settingResult) {
		if result.Key == "" || strings.EqualFold(string(result.Key), t.key) {
			found = *result
		}
	}
	results := struct {
		Keys    eachElement[settingResult] `json:"configurationKey"`
		Read    eachElement[settingResult] `json:"getVariableResult"`
		Written eachElement[settingResult] `json:"setVariableResult"`
	}{selectResult, selectResult, selectResult}
	if reply.Type != TypeResult || decodeLeniently(reply.Payload, &results) != nil {
		return settingResult{}
	}
	return found
}

// isDisabledIn reports whether reply shows that the setting is false, or that the charger lacks it.
func (t setting) isDisabledIn(reply Frame) bool {
	result := t.findResult(reply)
	return reply.Type == TypeResult && result.Status != "Rejected" && strings.EqualFold(string(cmp.Or(result.Value, result.AttributeValue, "false")), "false")
}

// newSettingRead passes handleValue an empty value if the reply has none.
func (s *Session) newSettingRead(target setting, handleValue func(now time.Time, value string, reply Frame)) *call {
	read := &call{action: "GetConfiguration", payload: formatPayload(`{"key":[%q]}`, target.key)}
	if s.config.Version == Version201 {
		read = &call{action: "GetVariables", payload: formatPayload(`{"getVariableData":[{%s}]}`, target.encodeVariable())}
	}
	read.handleReply = func(now time.Time, reply Frame) {
		result := target.findResult(reply)
		handleValue(now, string(cmp.Or(result.Value, result.AttributeValue)), reply)
	}
	return read
}

// describeRead says what the charger has answered in place of a usable value.
func (s *Session) describeRead(target setting, value string, reply Frame) string {
	version := s.config.Version
	return fmt.Sprintf("%s of %s: %s", version.choose("GetConfiguration", "GetVariables"), target.getName(version), cmp.Or(reply.ErrorCode, fmt.Sprintf("value %q", value)))
}

func (s *Session) newSettingWrite(target setting, value int, handleStatus func(status string)) *call {
	write := &call{action: "ChangeConfiguration", payload: formatPayload(`{"key":%q,"value":"%d"}`, target.key, value)}
	if s.config.Version == Version201 {
		write = &call{action: "SetVariables", payload: formatPayload(`{"setVariableData":[{"attributeValue":"%d",%s}]}`, value, target.encodeVariable())}
	}
	write.handleReply = func(_ time.Time, reply Frame) {
		handleStatus(cmp.Or(string(target.findResult(reply).Status), reply.GetStatus()))
	}
	return write
}

// limitPingInterval makes the charger notice a frozen gateway, whose kernel keeps the connection open. 0 turns pings off.
func (s *Session) limitPingInterval() {
	s.queueCall(s.newSettingRead(pingIntervalSetting, func(_ time.Time, value string, _ Frame) {
		if seconds, err := strconv.Atoi(value); err == nil && (seconds <= 0 || seconds > maxPingSeconds) {
			s.queueCall(s.newSettingWrite(pingIntervalSetting, maxPingSeconds, func(string) {}))
		}
	}))
}
