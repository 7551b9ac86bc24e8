package qualify_test

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/profile"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/qualify"
	"github.com/veltra-depots/ampgrant/internal/testbed/ocppcharger"
)

// simulatedLink runs a simulated charger in simulated time.
type simulatedLink struct {
	t       *testing.T
	now     time.Time
	charger *ocppcharger.Charger
	events  []qualify.Event
	// changeOtherVersion is nil unless the charger offers both versions.
	changeOtherVersion func(*simulatedLink)
	// forgetsProfiles makes a reboot lose them.
	forgetsProfiles bool
	// unsetClockAmps is drawn from a reboot until the next reply.
	unsetClockAmps int32
	// offlineAmps, unless it is 0, is drawn until reconnectAt.
	offlineAmps int32
	reconnectAt time.Time
	// restartDelay is the part of that time that has yet to pass before the vehicle resumes.
	restartDelay time.Duration
	// misreadMessage, if not nil, returns what the charger understands.
	misreadMessage func(message string) string
	hasPowerCut    bool
	isClockUnset   bool
	energyWh       float64
	vehicle        ocppcharger.Vehicle
}

func (l *simulatedLink) Now() time.Time {
	return l.now
}

func (l *simulatedLink) connect() {
	l.charger.SetVehicle(0, l.vehicle)
	l.charger.Connect()
	l.events = append(l.events, qualify.Event{Version: l.charger.Config.Version})
}

func (l *simulatedLink) Disconnect(offlineDuration time.Duration) {
	l.charger.Disconnect()
	l.events, l.reconnectAt = nil, l.now.Add(offlineDuration)
}

func (l *simulatedLink) Send(message []byte) {
	l.isClockUnset = false
	require.NotContains(l.t, string(message), `"chargingProfilePurpose":""`)
	if l.misreadMessage != nil {
		message = []byte(l.misreadMessage(string(message)))
	}
	require.NoError(l.t, l.charger.HandleMessage(l.now, message))
}

func (l *simulatedLink) RequestPowerCycle() {
	l.hasPowerCut = true
}

func (l *simulatedLink) reboot() {
	l.hasPowerCut, l.isClockUnset, l.events = false, true, nil
	if l.charger.Reboot(); l.forgetsProfiles {
		l.charger = ocppcharger.New(l.charger.Config)
	}
	l.connect()
}

func (l *simulatedLink) Receive(deadline time.Time) (event qualify.Event, err error) {
	if l.hasPowerCut {
		l.reboot()
	}
	for ; ; l.advance(50 * time.Millisecond) {
		if !l.reconnectAt.IsZero() && !l.now.Before(l.reconnectAt) {
			l.reconnectAt = time.Time{}
			l.connect()
		}
		messages, _ := l.charger.Step(l.now)
		for _, message := range messages {
			l.events = append(l.events, qualify.Event{Message: message})
		}
		if len(l.events) > 0 {
			event, l.events = l.events[0], l.events[1:]
			return event, nil
		}
		if !l.now.Before(deadline) {
			return event, nil
		}
	}
}

func (l *simulatedLink) advance(duration time.Duration) {
	amps := l.charger.GetDrawAmps()
	if l.isClockUnset {
		if l.restartDelay -= duration; l.restartDelay < 0 {
			amps = l.unsetClockAmps
		}
	}
	if l.offlineAmps != 0 && !l.reconnectAt.IsZero() {
		amps = l.offlineAmps
	}
	l.now, l.energyWh = l.now.Add(duration), l.energyWh+float64(amps*topology.DefaultVoltage)*duration.Hours()
	l.vehicle.SessionEnergyWh = int64(l.energyWh)
	l.charger.SetVehicle(0, l.vehicle)
}

func misreadPattern(pattern, replacement string) func(*simulatedLink) {
	compiled := regexp.MustCompile(pattern)
	return func(l *simulatedLink) {
		l.misreadMessage = func(message string) string { return compiled.ReplaceAllString(message, replacement) }
	}
}

// overrideMaximum makes a profile of purpose override the lease at acceptedLevel. At other levels it is rejected.
func overrideMaximum(purpose string, acceptedLevel int) func(*simulatedLink) {
	return func(l *simulatedLink) {
		override := strings.NewReplacer(fmt.Sprintf(`"stackLevel":%d`, acceptedLevel), `"stackLevel":3`, purpose, profile.GetPurpose(l.charger.Config.Version, false))
		l.misreadMessage = func(message string) string {
			switch {
			case !strings.Contains(message, "SetChargingProfile") || !strings.Contains(message, purpose):
				return message
			case strings.Contains(message, fmt.Sprintf(`"stackLevel":%d`, acceptedLevel)):
				return override.Replace(message)
			}
			return strings.Replace(message, `"chargingRateUnit":"A"`, `"chargingRateUnit":"W"`, 1)
		}
	}
}

func TestQualifyGivesTheTrustThatAChargerEarns(t *testing.T) {
	tests := []struct {
		name                  string
		change                func(*simulatedLink)
		expectedTrust         topology.Trust
		expectedFailure       string
		expectedSettleSeconds int32
	}{
		{"correct", func(*simulatedLink) {}, topology.TrustLeased, "", 15},
		{"slow vehicle", func(l *simulatedLink) { l.charger.Config.VehicleLag = 20 * time.Second }, topology.TrustLeased, "", 40},
		{"long reply timeout", func(l *simulatedLink) { l.charger.Config.ReplyTimeout = time.Hour }, topology.TrustAcknowledged, "clock went back", 15},
		{"volatile profiles", func(l *simulatedLink) { l.forgetsProfiles = true }, topology.TrustUncontrolled, "draws 32 A", 15},
		{"no limit without a clock", func(l *simulatedLink) { l.unsetClockAmps = 16 }, topology.TrustUncontrolled, "clock is unset", 15},
		{"late restart without a clock", func(l *simulatedLink) { l.unsetClockAmps, l.restartDelay = 14, 85*time.Second }, topology.TrustUncontrolled, "clock is unset", 15},
		{"0 A is no limit", misreadPattern(`"limit":0`, `"limit":32`), topology.TrustUncontrolled, "32 A after 2m0s at a limit of 0 A", 15},
		{"ignores the guard", misreadPattern("2020-01-01", "2099-01-01"), topology.TrustUncontrolled, "at a limit of 0 A", 15},
		{"no limit while offline", func(l *simulatedLink) { l.offlineAmps = 14 }, topology.TrustUncontrolled, "no limit while it is offline", 15},
		{"ignores later periods", misreadPattern(`,{"startPeriod":\d+,"limit":\d+}`, ""), topology.TrustUncontrolled, "draws 16 A", 15},
		{"transaction profile overrides", overrideMaximum("TxProfile", 2), topology.TrustUncontrolled, "draws 16 A", 15},
		{"default profile of level 1 overrides", overrideMaximum("TxDefaultProfile", 1), topology.TrustUncontrolled, "draws 16 A", 15},
		{"hides its clock", func(l *simulatedLink) { l.charger.Quirks = []ocppcharger.Quirk{ocppcharger.ShortScheduleError} }, topology.TrustAcknowledged, "no scheduleStart", 15},
		{"ends at 0 A", func(l *simulatedLink) { l.charger.Quirks = []ocppcharger.Quirk{ocppcharger.EndsAtZero} }, topology.TrustLeased, "", 15},
		{"ignores profiles", func(l *simulatedLink) { l.charger.Fault = ocppcharger.IgnoresProfiles }, topology.TrustUncontrolled, "still draws", 120},
		{"no smart charging", func(l *simulatedLink) { l.charger.Fault = ocppcharger.LacksSmartCharging }, topology.TrustUncontrolled, "NotSupported", 15},
	}
	forEachVersion(t, func(t *testing.T, version codec.Version) {
		for _, test := range tests {
			t.Run(test.name, func(t *testing.T) {
				link := newSimulatedLink(t, version)
				test.change(link)
				link.connect()
				var lastFailure error
				result, err := qualify.Run(link, (&topology.Charger{}).GetOCPPModel(), 0, func(_ string, failure error) { lastFailure = failure })
				require.NoError(t, err)
				if test.expectedFailure == "" {
					require.NoError(t, lastFailure)
				} else {
					require.ErrorContains(t, lastFailure, test.expectedFailure)
				}
				require.Equal(t, test.expectedTrust, result.Model.Trust)
				require.InDelta(t, test.expectedSettleSeconds, result.SettleSeconds, 2)
				require.Equal(t, "1.0", result.Model.FirmwareVersion)
			})
		}
	})
}

func TestQualifyFailsWithoutAVehicle(t *testing.T) {
	link := newSimulatedLink(t, codec.Version16)
	link.vehicle = ocppcharger.Vehicle{}
	link.connect()
	_, err := qualify.Run(link, (&topology.Charger{}).GetOCPPModel(), 0, func(string, error) {})
	require.ErrorContains(t, err, "one vehicle must be charging")
}

func newSimulatedLink(t *testing.T, version codec.Version) *simulatedLink {
	return &simulatedLink{
		t: t, now: time.Date(2030, time.March, 1, 12, 0, 0, 0, time.UTC), vehicle: ocppcharger.Vehicle{MaxAmps: 32},
		charger: ocppcharger.New(ocppcharger.Config{
			Version: version, HardwareMaxAmps: 32, ConnectorCount: 1, ReplyTimeout: time.Minute, MeterPeriod: time.Minute, FirmwareVersion: "1.0",
		}),
	}
}

func (l *simulatedLink) SelectOtherVersion() bool {
	if l.changeOtherVersion == nil {
		return false
	}
	config := l.charger.Config
	config.Version = codec.Version16
	l.charger, l.events = ocppcharger.New(config), nil
	l.changeOtherVersion(l)
	l.connect()
	return true
}

func TestQualifyGivesTheLowerTrustOfTwoOfferedVersions(t *testing.T) {
	for expectedTrust, change := range map[topology.Trust]func(*simulatedLink){
		topology.TrustLeased:       func(*simulatedLink) {},
		topology.TrustAcknowledged: func(l *simulatedLink) { l.charger.Config.ReplyTimeout = time.Hour },
		topology.TrustUncontrolled: func(l *simulatedLink) { l.forgetsProfiles = true },
	} {
		link := newSimulatedLink(t, codec.Version201)
		link.changeOtherVersion = change
		link.connect()
		result, err := qualify.Run(link, (&topology.Charger{}).GetOCPPModel(), 0, func(string, error) {})
		require.NoError(t, err)
		require.Equal(t, expectedTrust, result.Model.Trust)
	}
}

func forEachVersion(t *testing.T, test func(t *testing.T, version codec.Version)) {
	for _, version := range []codec.Version{codec.Version16, codec.Version201} {
		t.Run(string(version), func(t *testing.T) { test(t, version) })
	}
}
