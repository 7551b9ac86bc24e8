package ocpp_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
)

func TestUnknownMessageTypeKeepsBothConnectionsOpen(t *testing.T) {
	forEachVersion(t, func(t *testing.T, version codec.Version) {
		h := newProxyHarness(t, version)
		const message = `[6,"x","NotifyPeriodicEventStream",{},1,2,3]`
		h.receive(message)
		h.session.HandleUpstreamMessage(h.now, []byte(message))
		h.exchange()
		require.NoError(t, h.failure)
		require.NoError(t, h.upstreamFailure)
		for _, frames := range [][]codec.Frame{h.sent, h.toUpstream} {
			isAnswered := len(frames) > 0 && frames[len(frames)-1].ID == "x" && frames[len(frames)-1].ErrorCode == "MessageTypeNotSupported"
			assert.Equal(t, version == codec.Version201, isAnswered)
		}
	})
}

func TestSetVariablesIsFilteredByVariable(t *testing.T) {
	const (
		heartbeat = `"component":{"name":"OCPPCommCtrlr"},"variable":{"name":"HeartbeatInterval"}`
		priority  = `"component":{"name":"OCPPCommCtrlr"},"variable":{"name":"NetworkConfigurationPriority"}`
		clock     = `"component":{"name":"ClockCtrlr"},"variable":{"name":"TimeSource"}`
		accepted  = `{"attributeStatus":"Accepted",` + heartbeat + `}`
		rejected  = `{"attributeStatus":"Rejected",` + priority + `}`
	)
	for request, expected := range map[string]string{
		`{"attributeValue":"60",` + heartbeat + `}`:                                         accepted,
		`{"attributeValue":"1",` + priority + `}`:                                           rejected,
		`{"attributeValue":"1",` + priority + `},{"attributeValue":"60",` + heartbeat + `}`: accepted + "," + rejected,
		`{"attributeValue":"60",` + heartbeat + `},{"attributeValue":"NTP",` + clock + `}`:  accepted + `,{"attributeStatus":"Rejected",` + clock + `}`,
	} {
		h := newProxyHarness(t, codec.Version201)
		h.interceptCall = func(call codec.Frame) string {
			return map[string]string{"SetVariables": `{"setVariableResult":[` + accepted + `]}`}[call.Action]
		}
		h.session.HandleUpstreamMessage(h.now, []byte(`[2,"csms","SetVariables",{"setVariableData":[`+request+`]}]`))
		h.exchange()
		reply := h.toUpstream[len(h.toUpstream)-1]
		assert.Equal(t, "csms", reply.ID)
		assert.JSONEq(t, `{"setVariableResult":[`+expected+`]}`, string(reply.Payload))
		assert.NotRegexp(t, "NetworkConfigurationPriority|ClockCtrlr", joinPayloads(h.sent))
	}
}
