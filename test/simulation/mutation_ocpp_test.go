package simulation

const (
	ocppAuthorityFile = "internal/controller/core/authority/ocpp.go"
	ocppMachineFile   = "internal/controller/core/delivery/ocpp.go"
	ocppGrantsFile    = "internal/controller/core/delivery/ocpp_grants.go"
	ocppProfilesFile  = "internal/controller/core/delivery/ocpp_profiles.go"
	ocppTrustFile     = "internal/controller/core/delivery/ocpp_trust.go"
	sessionBootFile   = "internal/gateway/core/ocpp/boot.go"
	ocppAdmissionFile = "internal/controller/core/delivery/ocpp_admission.go"
	ocppStoreFile     = "internal/store/core/fleet/chargeredits.go"
	sessionGrantFile  = "internal/gateway/core/ocpp/grant.go"
	sessionClockFile  = "internal/gateway/core/ocpp/clock.go"
	sessionSetupFile  = "internal/gateway/core/ocpp/setup.go"
	sessionFilterFile = "internal/gateway/core/ocpp/csms/policy.go"
)

// ocppMutations remove the rules of docs/ocpp.md. They run on schedules with OCPP chargers.
var ocppMutations = []mutation{
	{"O1 grant goes to a connection whose anchor is not confirmed", []edit{
		{ocppGrantsFile, "\tfrom := o.anchors.confirm(o.Authority.GetAnchorCutoff())\n\tisUsable", "\tfrom := o.anchors.newest\n\tisUsable"},
		removeAssertions,
	}},
	{"O2 rejection acknowledges", []edit{
		{sessionGrantFile, "case reply.IsAccepted():", "case true:"},
	}},
	{"O3 anchor is the charger's time alone", []edit{
		{sessionClockFile, "min(c.anchor, schedule.start.Unix())", "schedule.start.Unix()"},
	}},
	{"O4 hold ignores late replies", []edit{
		{ocppGrantsFile, " + time.Duration(config.OCPP.ReplyTimeoutSeconds)*time.Second", ""},
	}},
	{"O4 shorter lease shortens the hold of earlier grants", []edit{
		{ocppStoreFile, "r.FallbackCeilingAmps = r.LimitCeilingAmps", ""},
		{chargerEditsFile, " || e.After.HasShorterLeaseThan(e.Before.Charger)", ""},
	}},
	{"O5 ceiling passes for the limit in force", []edit{
		{ocppGrantsFile, "a.ClampIncrease(limitAmps, max(knownAmps, o.admission.freeAmps, o.getProvenAmps(now)))", "limitAmps"},
	}},
	{"O5 limit on a dead connection passes for the one in force", []edit{
		{ocppMachineFile, "o.accepted = nil", ""},
	}},
	{"O6 new charger counts at 0 A", []edit{
		{ocppAuthorityFile, "if !config.Draining && !c.IsPlanned() {", "if false {"},
	}},
	{"O6 higher levels stay", []edit{
		{sessionSetupFile, "level <= highestLevel", "level <= highestLevel && false"},
	}},
	{"O6 uncontrolled charger is trusted", []edit{
		{ocppTrustFile, "case model.Trust == topology.TrustUncontrolled:", "case false:"},
	}},
	{"O7 second device is admitted", []edit{
		{bindingFile, "case len(b.deviceID) > 0 && !isSameDevice(b.deviceID):", "case false:"},
	}},
	{"O8 the CSMS sets a maximum profile", []edit{
		{sessionFilterFile, "(written.Purpose == codec.PurposeTransaction || written.Purpose == codec.PurposeTransactionDefault)", "true"},
	}},
	{"O8 the CSMS reuses a profile id", []edit{
		{sessionFilterFile, "if isOwnProfile(written.ID) || isOwnProfile(written.ProfileID) {", "if false {"},
	}},
	{"O8 the CSMS clears every profile", []edit{
		{sessionFilterFile, "return fields.narrow(version)", "return []codec.Call{{Action: request.Action, Payload: request.Payload}}"},
	}},
	{"O9 the store gets nothing of what a device has shown", []edit{
		{ocppTrustFile, "o.Authority.SetDeviceState(encoded)", "_ = encoded"},
	}},
	{"O9 connectors count for one connection", []edit{
		{ocppTrustFile, "return o.deviceState.ConnectorCount > model.Connectors", "return o.status.GetOcpp().GetConnectorCount() > model.Connectors"},
	}},
	{"O9 a boot is accepted before the store has its firmware", []edit{
		{ocppTrustFile, " && (isStored ||", " && (true ||"},
	}},
	{"O9 a new guard restores trust after a loss of profiles", []edit{
		{ocppProfilesFile, "o.Authority.RecordOverdraw(now, 0)\n\to.requireSetup", "o.requireSetup"},
	}},
	{"O10 expiry frees current without a clock reading", []edit{
		{ocppMachineFile, "o.clockMissingAt = now", ""},
	}},
	{"O10 a grant waits for a clock reading", []edit{
		{sessionClockFile, "s.recordReading(now, r, compositeSchedule{})", ""},
	}},
	{"O11 a refused lease is tried in no other form, and no session is refused", []edit{
		{sessionSetupFile, "case u.formIndex+1 < len(profile.Forms):", "case false:"},
		admitEveryTransaction,
	}},
	{"O11 a charger without a guard rises before another has fallen", []edit{
		{ocppAdmissionFile, "min(drawAmps+o.getLowestHeadroom(headroom), ", "min("},
	}},
	{"O11 every session is admitted", []edit{admitEveryTransaction}},
	{"O11 an uncontrolled charger keeps its share beside one without a limit", []edit{
		{ocppAdmissionFile, "\tr.lowerLimitable()", ""},
	}},
}

var admitEveryTransaction = edit{ocppAdmissionFile, "fits := fixedAmps == 0 ||", "fits := true ||"}
