package simulation

const (
	ocppAuthorityFile = "internal/controller/core/authority/ocpp.go"
	ocppMachineFile   = "internal/controller/core/delivery/ocpp.go"
	ocppGrantsFile    = "internal/controller/core/delivery/ocpp_grants.go"
	ocppTrustFile     = "internal/controller/core/delivery/ocpp_trust.go"
	sessionBootFile   = "internal/gateway/core/ocpp/boot.go"
	ocppStoreFile     = "internal/store/core/state/ocpp.go"
	sessionGrantFile  = "internal/gateway/core/ocpp/grant.go"
	sessionClockFile  = "internal/gateway/core/ocpp/clock.go"
	sessionSetupFile  = "internal/gateway/core/ocpp/setup.go"
	sessionFilterFile = "internal/gateway/core/ocpp/filter.go"
)

// ocppMutations remove the rules of docs/ocpp.md. They run on schedules with OCPP chargers.
var ocppMutations = []mutation{
	{"O1 grant goes to a connection whose anchor is not confirmed", []edit{
		{ocppGrantsFile, "\tfrom := o.anchors.confirm(o.depot.Clock.GetConfirmedAt())\n\tisUsable", "\tfrom := o.anchors.newest\n\tisUsable"},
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
		{ocppStoreFile, "r.fallbackCeilingAmps = r.limitCeilingAmps", ""},
	}},
	{"O4 the CSMS sets the clock", []edit{
		{sessionBootFile, "reply.Payload = stampTime(now, isBoot, reply.Payload)", "if s.config.Proxy == nil {\nreply.Payload = stampTime(now, isBoot, reply.Payload)\n}"},
	}},
	{"O5 ceiling passes for the limit in force", []edit{
		{ocppGrantsFile, "a.ClampIncrease(limitAmps, max(o.getKnownAmps(now), o.ration.freeAmps))", "limitAmps"},
	}},
	{"O5 limit on a dead connection passes for the one in force", []edit{
		{ocppMachineFile, "o.accepted = nil", ""},
	}},
	{"O6 new charger counts at 0 A", []edit{
		{ocppAuthorityFile, "if !config.Draining {", "if false {"},
	}},
	{"O6 no guard", []edit{
		{sessionSetupFile, "s.writeGuard(true, finishSetup)", "finishSetup(now)"},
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
		{sessionFilterFile, "(profile.Purpose == purposeTransaction || profile.Purpose == purposeTransactionDefault)", "true"},
	}},
	{"O8 the CSMS reuses a profile id", []edit{
		{sessionFilterFile, "if isOwnProfile(profile.ID) || isOwnProfile(profile.ProfileID) {", "if false {"},
	}},
	{"O8 the CSMS clears every profile", []edit{
		{sessionFilterFile, "payloads = fields.narrow(s.config.Version)", "payloads = append(payloads, request.Payload)"},
	}},
}
