package ocppcharger

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
)

// Quirk is a lasting trait of a model. journal/ocpp-quirks.md says where each was reported.
type Quirk string

// The quirks.
const (
	// LacksTrigger does not implement TriggerMessage.
	LacksTrigger Quirk = "lacks_trigger"
	// ExtraConnector has one more connector than its configuration, reports it only after
	// a boot, and gives the station's limit to that one too.
	ExtraConnector Quirk = "extra_connector"
	// VolatileProfiles loses its profiles in a reboot.
	VolatileProfiles Quirk = "volatile_profiles"
	// SingleStackLevel rejects every profile above level 0.
	SingleStackLevel Quirk = "single_stack_level"
	// AppliesOnlyLevelZero accepts profiles above that level, and ignores them.
	AppliesOnlyLevelZero Quirk = "applies_only_level_zero"
	// ProvisionalTransactionID gives a transaction of OCPP 1.6 the id -1 until its start is answered.
	ProvisionalTransactionID Quirk = "provisional_transaction_id"
	// LacksMaximumProfile rejects the purpose that limits the whole station.
	LacksMaximumProfile Quirk = "lacks_maximum_profile"
	// AcceptsNoProfile rejects every profile.
	AcceptsNoProfile Quirk = "accepts_no_profile"
	// IgnoresScheduleCall never answers GetCompositeSchedule.
	IgnoresScheduleCall Quirk = "ignores_schedule_call"
	// ShortScheduleError answers it with an error of four elements.
	ShortScheduleError Quirk = "short_schedule_error"
	// MalformedSettings truncates its replies to GetConfiguration and GetVariables.
	MalformedSettings Quirk = "malformed_settings"
	// StuckClock sets its clock only once after each boot.
	StuckClock Quirk = "stuck_clock"
	// EndsAtZero ends a transaction at 0 A, and needs a remote start afterwards.
	EndsAtZero Quirk = "ends_at_zero"
	// NonstandardSamples writes local time without a zone, and a current with a leading space and no phase.
	NonstandardSamples Quirk = "nonstandard_samples"
	// FixedAttempts rejects a change of its message attempts.
	FixedAttempts Quirk = "fixed_attempts"
)

// localTimeOffset is that of NonstandardSamples.
const localTimeOffset = 2 * time.Hour

// parseQuirks returns the quirks that a firmware version lists, as in "1.0+ends_at_zero+lacks_trigger".
func parseQuirks(firmwareVersion string) (quirks []Quirk) {
	for _, name := range strings.Split(firmwareVersion, "+")[1:] {
		quirks = append(quirks, Quirk(name))
	}
	return quirks
}

// FormatFirmwareVersion returns the version of a charger that has quirks from its first boot on.
func FormatFirmwareVersion(quirks ...Quirk) string {
	version := "1.0"
	for _, quirk := range quirks {
		version += "+" + string(quirk)
	}
	return version
}

// CanBeTrusted is false if a quirk makes the charger count at its hardware maximum.
func (c *Charger) CanBeTrusted() bool {
	return !slices.ContainsFunc([]Quirk{ExtraConnector, VolatileProfiles, SingleStackLevel, AppliesOnlyLevelZero, LacksMaximumProfile, AcceptsNoProfile, MalformedSettings}, c.HasQuirk)
}

// HasQuirk reports whether Quirks lists quirk.
func (c *Charger) HasQuirk(quirk Quirk) bool {
	return slices.Contains(c.Quirks, quirk)
}

func (c *Charger) canStore(added *profile) bool {
	return !c.HasQuirk(AcceptsNoProfile) &&
		(added.level == 0 || !c.HasQuirk(SingleStackLevel)) && (!added.isStationMaximum() || !c.HasQuirk(LacksMaximumProfile))
}

// encodeReply returns the message that answers a call of action, or nil.
func (c *Charger) encodeReply(action string, reply codec.Frame) []byte {
	message := reply.Encode()
	switch {
	case action == "GetCompositeSchedule" && c.HasQuirk(IgnoresScheduleCall):
		return nil
	case action == "GetCompositeSchedule" && c.HasQuirk(ShortScheduleError):
		return fmt.Appendf(nil, `[4,%q,"NotImplemented",""]`, reply.ID)
	case (action == "GetConfiguration" || action == "GetVariables") && c.HasQuirk(MalformedSettings):
		return message[:len(message)-len("}]")]
	}
	return message
}
