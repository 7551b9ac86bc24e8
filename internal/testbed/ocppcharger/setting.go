package ocppcharger

import (
	"cmp"
	"fmt"
	"strconv"
)

// settingRequest has the fields of the calls that read or write one setting, in both versions.
type settingRequest struct {
	// Key is a list in GetConfiguration, and a string in ChangeConfiguration.
	Key     any                `json:"key"`
	Value   string             `json:"value"`
	Read    [1]variableRequest `json:"getVariableData"`
	Written [1]variableRequest `json:"setVariableData"`
}

type variableRequest struct {
	Component, Variable struct {
		Name string `json:"name"`
		EVSE struct {
			ID int `json:"id"`
		} `json:"evse"`
	} `json:",case:ignore"`
	Value string `json:"attributeValue"`
}

// findSetting returns nil for a setting that the charger lacks.
func (c *Charger) findSetting(name string) *int {
	switch name {
	case "ChargeProfileMaxStackLevel", "ProfileStackLevel":
		if c.HasQuirk(SingleStackLevel) {
			return new(0)
		}
		return new(highestStackLevel)
	case "TransactionMessageAttempts", "MessageAttempts":
		return &c.link.maxAttemptCount
	case "TransactionMessageRetryInterval", "MessageAttemptInterval":
		return &c.link.retrySeconds
	}
	return nil
}

// readSetting returns an empty value for a setting that the charger lacks.
func (c *Charger) readSetting(name string) string {
	if value, isSet := c.Config.ReportedSettings[name]; isSet {
		return value
	}
	if number := c.findSetting(name); number != nil {
		return strconv.Itoa(*number)
	}
	if name == "AllowOfflineTxForUnknownId" || name == "OfflineTxForUnknownIdEnabled" {
		return "true" // It starts every transaction without an Authorize.
	}
	return ""
}

// readAvailability returns an empty value unless variable is the AvailabilityState of an EVSE.
func (c *Charger) readAvailability(variable variableRequest) string {
	index := variable.Component.EVSE.ID - 1
	switch {
	case variable.Variable.Name != "AvailabilityState" || index < 0 || index >= len(c.connectors):
		return ""
	case c.connectors[index].errorCode != "":
		return "Faulted"
	case c.connectors[index].vehicle.isPlugged():
		return "Occupied"
	}
	return "Available"
}

func (c *Charger) writeSetting(name, value string) (status string) {
	number, err := strconv.Atoi(value)
	target := c.findSetting(name)
	if err != nil || target == nil || c.HasQuirk(FixedAttempts) {
		return "Rejected"
	}
	*target = number
	return "Accepted"
}

func (c *Charger) executeSettingCall(action string, fields *settingRequest) (payload []byte, err error) {
	variable := cmp.Or(fields.Read[0], fields.Written[0])
	names := fmt.Sprintf(`"component":{"name":%q},"variable":{"name":%q}`, variable.Component.Name, variable.Variable.Name)
	switch action {
	case "ChangeConfiguration":
		return fmt.Appendf(nil, `{"status":%q}`, c.writeSetting(fmt.Sprint(fields.Key), fields.Value)), nil
	case "SetVariables":
		return fmt.Appendf(nil, `{"setVariableResult":[{"attributeStatus":%q,%s}]}`, c.writeSetting(variable.Variable.Name, variable.Value), names), nil
	case "GetVariables":
		if value := cmp.Or(c.readSetting(variable.Variable.Name), c.readAvailability(variable)); value != "" {
			return fmt.Appendf(nil, `{"getVariableResult":[{"attributeStatus":"Accepted","attributeValue":%q,%s}]}`, value, names), nil
		}
		return fmt.Appendf(nil, `{"getVariableResult":[{"attributeStatus":"UnknownVariable",%s}]}`, names), nil
	}
	keys, _ := fields.Key.([]any)
	if len(keys) != 1 {
		return nil, fmt.Errorf("%s has key %v, expected a list of one", action, fields.Key)
	}
	if value := c.readSetting(fmt.Sprint(keys[0])); value != "" {
		return fmt.Appendf(nil, `{"configurationKey":[{"key":%q,"readonly":false,"value":%q}]}`, keys[0], value), nil
	}
	return fmt.Appendf(nil, `{"unknownKey":[%q]}`, keys[0]), nil
}
