package chaos

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
)

// MixScenario draws faults of all kinds. Every other scenario repeats the
// fault of the same name.
const MixScenario = "mix"

// faultKind is a way to break the cluster, and what may follow from it. Unless
// a field allows it, no write may fail and no healthy charger's lease may expire.
type faultKind struct {
	name, summary string
	// weight is the relative frequency in the mix.
	weight int
	// prepare, if not nil, runs while the cluster is still healthy.
	prepare func(*injection, context.Context) error
	// inject returns once it has removed the cause of the fault.
	inject func(*injection, context.Context) error

	// isOutage allows failed writes and expired leases.
	isOutage bool
	// mayFailWrites allows only the first of those.
	mayFailWrites bool
	// isSingleFailure requires P7: at most one server is down or cut off at a time.
	isSingleFailure bool
	// keepsSafetyCuts requires P6: no safety cut takes over 1 s.
	keepsSafetyCuts bool
	// keepsLimits requires that no limit of the idle depots changes.
	keepsLimits bool
	needsOCPP   bool
	needsRoot   bool
	needsSites  bool
}

// The faults that outlast a lease have low weights, because each takes as long
// as ten others.
var catalog = []faultKind{
	{name: "kill", summary: "kill a server and start it again", weight: 14, inject: (*injection).killServer, isSingleFailure: true},
	{name: "pause", summary: "pause a server", weight: 12, inject: (*injection).pauseServer, isSingleFailure: true},
	{name: "long-pause", summary: "pause a server for longer than a lease", weight: 2, inject: (*injection).pauseServerPastLease, isSingleFailure: true},
	{name: "starve", summary: "leave a server a tenth of a core", weight: 4, inject: (*injection).starveServer, keepsLimits: true},
	{name: "restart", summary: "restart a server with SIGTERM", weight: 5, inject: (*injection).restartServer, keepsLimits: true, isSingleFailure: true},
	{name: "takeover", summary: "kill or pause a controller or the store leader", weight: 10, inject: (*injection).forceTakeover, keepsLimits: true, isSingleFailure: true},
	{name: "rolling-restart", summary: "restart all servers, one at a time", weight: 2, inject: (*injection).restartServersInTurn, keepsLimits: true, isSingleFailure: true},
	{name: "overlap", summary: "fail a store, a controller and a gateway together", weight: 6, inject: (*injection).failSeveralRoles},

	{name: "partition", summary: "cut a server off from the other servers", weight: 10, inject: (*injection).isolateServer, isSingleFailure: true},
	{name: "long-partition", summary: "the same, for longer than a lease", weight: 2, inject: (*injection).isolateServerPastLease, isSingleFailure: true},
	{name: "one-way-partition", summary: "block what a server sends, or what it receives", weight: 8, inject: (*injection).blockOneDirection, isSingleFailure: true},
	{name: "partial-partition", summary: "cut the link between two servers", weight: 6, inject: (*injection).cutOneLink, isSingleFailure: true},
	{name: "leader-partition", summary: "cut the store leader off from whole roles, one way or both", weight: 4, inject: (*injection).cutLeaderFromRoles, isSingleFailure: true},
	{name: "role-partition", summary: "cut any server off from one or all nodes of a role, one way or both", weight: 6, inject: (*injection).cutServerFromRole, isSingleFailure: true},
	{name: "controller-partition", summary: "cut a controller off from the stores, but not from the gateways", weight: 5, inject: (*injection).cutControllerFromStores, isSingleFailure: true},
	{name: "relay-partition", summary: "cut a controller off from the gateways for longer than a lease", weight: 1, inject: (*injection).cutControllerFromGateways, isSingleFailure: true},

	{name: zoneLossScenario, summary: "silence all servers of a zone (in the mix with --zone-round-trip)", weight: 8, inject: (*injection).loseZone, keepsSafetyCuts: true, isSingleFailure: true},
	{name: "wipe-disk", summary: "restart a store with an empty disk", weight: 4, inject: (*injection).wipeDisk, isSingleFailure: true},
	{name: "roll-back-disk", summary: "restart a store on an older copy of its disk", weight: 4, inject: (*injection).rollBackDisk, isSingleFailure: true},
	{name: "corrupt-disk", summary: "restart a store with damaged files", weight: 4, inject: (*injection).corruptDisk, isSingleFailure: true},
	{name: "fill-disk", summary: "make a store's disk writes fail", weight: 4, inject: (*injection).fillDisk, isSingleFailure: true},
	{name: "slow-disk", summary: "stall a store's disk writes (needs root)", weight: 4, inject: (*injection).slowDisk, isSingleFailure: true, needsRoot: true},
	{name: "old-disk-election", summary: "leave only stores that lack acknowledged writes", weight: 2, inject: (*injection).electOnOldDisks, isOutage: true},

	{name: "majority-loss", summary: "lose the store majority for longer than a lease", weight: 1, inject: (*injection).loseMajorityPastLease, isOutage: true},
	{name: "brief-majority-loss", summary: "lose the store majority for a few seconds", weight: 3, inject: (*injection).loseMajorityBriefly, isOutage: true},
	{name: "restart-all", summary: "kill all servers and start them within 10 s", weight: 2, inject: (*injection).restartAllServers, mayFailWrites: true, keepsLimits: true},
	{name: "power-loss", summary: "the same, and the stores lose their runtime directories", weight: 2, inject: (*injection).losePower, isOutage: true},

	{name: "abuse", summary: "send the most expensive requests for longer than a lease", weight: 1, inject: (*injection).sendAbuse, keepsSafetyCuts: true, keepsLimits: true},
	{name: "abuse-takeover", summary: "send them while a controller or the store leader fails", weight: 2, inject: (*injection).forceTakeoverDuringAbuse},

	{name: "charger-loss", summary: "lose, delay, duplicate and reorder chargers' messages", weight: 5, inject: (*injection).impairChargers},
	{name: "charger-cutoff", summary: "cut chargers with drifting clocks off for longer than a lease", weight: 1, inject: (*injection).cutChargersOff},
	{name: "ocpp-faults", summary: "make OCPP chargers reject or lose profiles, and step their clocks", weight: 5, inject: (*injection).breakOCPPChargers, needsOCPP: true},
	{name: "ocpp-quirks", summary: "reboot OCPP chargers that cannot be trusted, and cap them at 0 A", weight: 4, inject: (*injection).disturbQuirkDepot, needsOCPP: true},
	{name: meterScenario, summary: "stop meters while chargers are cut off (in the mix with --meters)", weight: 5, inject: (*injection).silenceMeters},
	{
		name: offlineScenario, summary: "cut a depot off past a lease (in the mix with --offline-percent)", weight: 2,
		prepare: (*injection).awaitFallbacks, inject: (*injection).cutUplink,
	},
	{name: "site-cut", summary: "cut the uplinks of sites for up to 13 s", weight: 6, inject: (*injection).cutSitesOffBriefly, needsSites: true},
	{name: "site-outage", summary: "the same, for well over a lease", weight: 2, inject: (*injection).cutSitesOff, needsSites: true},
	{name: "site-delay", summary: "give the uplinks of sites round trips of up to 3 s", weight: 3, inject: (*injection).delayUplinks, needsSites: true},
	{name: "site-flap", summary: "cut and repair them again and again for longer than a lease", weight: 2, inject: (*injection).flapUplinks, needsSites: true},
	{name: "site-pause", summary: "pause sites", weight: 4, inject: (*injection).pauseSites, needsSites: true},
	{name: "site-kill", summary: "kill sites and start them again", weight: 5, inject: (*injection).killSites, needsSites: true},
	{name: "site-restart", summary: "stop sites with SIGTERM, which returns their depots, and start them", weight: 5, inject: (*injection).restartSites, needsSites: true},
	{name: "site-offline-restart", summary: "restart sites while their uplinks are cut", weight: 3, inject: (*injection).restartSitesOffline, needsSites: true},
	{name: "site-replace", summary: "replace a site's machine, and attest that the first is off", weight: 3, inject: (*injection).replaceSite, needsSites: true},
	{name: "site-death", summary: "kill a site for longer than a lease", weight: 2, inject: (*injection).killSitePastLease, needsSites: true},
	{name: "site-spare", summary: "start a second site for a depot while the first is paused", weight: 2, inject: (*injection).startSpareSite, needsSites: true},
	{name: "site-removal", summary: "take a depot's site out of the topology, and put it back", weight: 2, inject: (*injection).removeSite, needsSites: true},
	{name: "dark-depot", summary: "cut off a depot that shares a feeder", weight: 3, inject: (*injection).darkenFeederDepot},
	{name: "charger-reboot", summary: "reboot chargers", weight: 4, inject: (*injection).rebootChargers},
	{name: "slow-chargers", summary: "cap a depot whose chargers take seconds to answer", weight: 1, inject: (*injection).slowChargersDown},
	{name: "missed-cap", summary: "schedule a cap for chargers that are cut off already", weight: 2, inject: (*injection).scheduleCapDuringOutage},
	{name: "scheduled-cap", summary: "cut chargers off across the start of a scheduled cap", weight: 2, prepare: (*injection).scheduleCap, inject: (*injection).cutOffAcrossStart},
	{name: "edits", summary: "edit depots 40 times a second for longer than a lease", weight: 1, inject: (*injection).editDepots, keepsLimits: true, isSingleFailure: true},
}

// DescribeScenarios returns one line for each scenario.
func DescribeScenarios() string {
	const format = "  %-22s%s\n"
	text := fmt.Sprintf(format, MixScenario, "a seeded random mix of all faults below")
	text += fmt.Sprintf(format, SitesScenario, "the same of those that start with site- (in the mix with --sites)")
	for _, kind := range catalog {
		text += fmt.Sprintf(format, kind.name, kind.summary)
	}
	return text
}

// selectFaultKinds returns the kinds that scenario draws from, and the names of
// those that the mix must leave out.
func selectFaultKinds(scenario string, hasOCPP bool) (kinds []faultKind, unavailableNames []string, err error) {
	for _, kind := range catalog {
		switch {
		case scenario != MixScenario && scenario != kind.name && (scenario != SitesScenario || !kind.needsSites):
		case kind.needsOCPP && !hasOCPP && scenario == kind.name:
			return nil, nil, fmt.Errorf("scenario %q needs a --protocol with OCPP", scenario)
		case kind.needsOCPP && !hasOCPP:
		case kind.needsRoot && os.Geteuid() != 0:
			unavailableNames = append(unavailableNames, kind.name)
		default:
			kinds = append(kinds, kind)
		}
	}
	switch {
	case slices.Contains(unavailableNames, scenario):
		err = fmt.Errorf("scenario %q needs root, to mount and freeze a file system", scenario)
	case len(kinds) == 0:
		err = fmt.Errorf("scenario %q is not one of:\n%s", scenario, DescribeScenarios())
	}
	return kinds, unavailableNames, err
}

func drawFaultKind(kinds []faultKind, random *rand.Rand) faultKind {
	var weighted []faultKind
	for _, kind := range kinds {
		weighted = append(weighted, slices.Repeat([]faultKind{kind}, kind.weight)...)
	}
	return drawElement(weighted, random)
}

func drawElement[T any](elements []T, random *rand.Rand) T {
	return elements[random.IntN(len(elements))]
}
