package e2e

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
)

func TestEachMessageOfTheCodecIsValidByTheOfficialSchemas(t *testing.T) {
	t.Parallel()
	requirePeers(t)
	var lines []string
	for version, transactionID := range map[codec.Version]string{codec.Version16: "7", codec.Version201: `"t7"`} {
		written := codec.ChargingProfile{
			ID: 1, Purpose: codec.PurposeTransactionDefault, Start: time.Now(), RateUnit: "A", Periods: []codec.ChargingPeriod{{Limit: 16}, {StartSeconds: 5}},
		}
		ofTransaction := written
		ofTransaction.Purpose, ofTransaction.OutletID, ofTransaction.TransactionID = codec.PurposeTransaction, 1, transactionID
		calls := []codec.Call{
			version.NewProfileWrite(written), version.NewProfileWrite(ofTransaction),
			version.NewProfileClear(codec.ClearCriteria{ID: 1, Purpose: codec.PurposeTransaction}),
			version.NewProfileClear(codec.ClearCriteria{Purpose: codec.PurposeTransactionDefault, Level: new(int32(0)), OutletID: new(int32(1))}),
			version.NewScheduleQuery(0, 1, ""), version.NewScheduleQuery(1, 1, "W"),
			version.NewRemoteStart(1, "DEPOT"), version.NewRemoteStop(transactionID), version.NewForcedStop(1),
			version.NewAvailabilityChange(0, true), version.NewAvailabilityChange(1, false),
			version.NewSettingRead(codec.SettingAttempts), version.NewSettingWrite(codec.SettingPingInterval, "10"),
			version.NewSettingRead(codec.SettingRateUnits), version.NewProfileClear(codec.ClearCriteria{Purpose: codec.PurposeTransactionDefault}),
			codec.NewTrigger(codec.ActionMeterValues, 0, 0),
		}
		if version == codec.Version16 {
			calls = append(calls, codec.NewSoftReset())
		} else {
			calls = append(calls, codec.NewTrigger(codec.ActionStatus, 1, 2), codec.NewTransactionQuery(transactionID), codec.NewQueueQuery(),
				codec.NewProfileQuery(codec.ClearCriteria{Purpose: codec.PurposeTransactionDefault, Level: new(int32(0))}))
		}
		for _, call := range calls {
			lines = append(lines, fmt.Sprintf("%s %s req %s", version, call.Action, call.Payload))
		}

		addResult := func(action string, payload []byte) {
			lines = append(lines, fmt.Sprintf("%s %s conf %s", version, action, payload))
		}
		startAction := version.Choose(codec.ActionStartTransaction, codec.ActionTransactionEvent)
		for _, action := range append(version.ListChargerActions(), startAction) {
			payload := version.NewStandaloneReply(codec.Frame{Action: action, Payload: []byte(`{"idToken":{}}`)}).Payload
			if action == codec.ActionBoot || action == codec.ActionHeartbeat {
				payload = codec.StampTime(time.Now(), action == codec.ActionBoot, payload)
			}
			addResult(action, payload)
		}
		addResult(codec.ActionAuthorize, version.EncodeAuthorization(version.Choose("Blocked", "NotAtThisTime"), time.Now(), ""))
		addResult(startAction, version.EncodeAuthorization("Accepted", time.Now(), transactionID))
	}
	command := exec.CommandContext(t.Context(), "node", filepath.Join(peersDirectory, "validate.js"))
	command.Stdin = strings.NewReader(strings.Join(append(lines, "ocpp1.6 Reset req {}"), "\n"))
	output, err := command.CombinedOutput()
	require.NoError(t, err, string(output))
	require.Regexp(t, fmt.Sprintf(`^invalid ocpp1.6 Reset req {}.*\nchecked %d\n$`, len(lines)+1), string(output))
}
