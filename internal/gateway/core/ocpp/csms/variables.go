package csms

import (
	"slices"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
)

// ActionSetVariables changes several settings of OCPP 2.0.1, each with its own result.
const ActionSetVariables = "SetVariables"

// maxVariableCount bounds the results that the gateway builds for one call.
const maxVariableCount = 1000

// variableResult is an element of setVariableResult. It repeats the names of its request.
type variableResult struct {
	Status    string         `json:"attributeStatus"`
	Type      jsontext.Value `json:"attributeType,omitzero"`
	Component jsontext.Value `json:"component,omitzero"`
	Variable  jsontext.Value `json:"variable,omitzero"`
}

// VariableFilter has the two parts of a SetVariables.
type VariableFilter struct {
	// Allowed is the payload to relay, or nil if every variable is refused.
	Allowed  jsontext.Value
	refusals []jsontext.Value
}

// FilterVariables keeps the variables that cannot lift a limit (O8). It reports false for a payload that it cannot read.
func (p *Policy) FilterVariables(payload jsontext.Value) (filter VariableFilter, isValid bool) {
	var request struct {
		Variables []jsontext.Value `json:"setVariableData"`
	}
	if codec.DecodeStrictly(payload, &request) != nil || len(request.Variables) == 0 || len(request.Variables) > maxVariableCount {
		return filter, false
	}
	var allowed []jsontext.Value
	for _, variable := range request.Variables {
		var names struct {
			Component, Variable struct{ Name string }
		}
		var refusal variableResult
		if codec.DecodeStrictly(variable, &names) != nil || codec.DecodeStrictly(variable, &refusal) != nil {
			return filter, false
		}
		if component := names.Component.Name; p.isSettingAllowed(component) || p.isSettingAllowed(component+"."+names.Variable.Name) {
			allowed = append(allowed, variable)
			continue
		}
		refusal.Status = "Rejected"
		encoded, _ := json.Marshal(refusal) // Its values have just been decoded.
		filter.refusals = append(filter.refusals, encoded)
	}
	if request.Variables = allowed; len(filter.refusals) == 0 {
		filter.Allowed = payload
	} else if len(allowed) > 0 {
		filter.Allowed, _ = json.Marshal(request)
	}
	return filter, true
}

// CompleteReply adds the refused variables to the charger's result. Without a relayed part, that is an empty result.
func (f VariableFilter) CompleteReply(reply codec.Frame) codec.Frame {
	var result struct {
		Results []jsontext.Value `json:"setVariableResult"`
	}
	if len(f.refusals) == 0 || reply.Type != codec.TypeResult || codec.DecodeStrictly(reply.Payload, &result) != nil {
		return reply
	}
	result.Results = slices.Concat(result.Results, f.refusals)
	reply.Payload, _ = json.Marshal(result) // Its values have just been decoded.
	return reply
}
