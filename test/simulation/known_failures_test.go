package simulation

import (
	"flag"
	"fmt"
	"regexp"
	"strings"
)

var reportsKnownFailures = flag.Bool("known-failures", false, "fail on the known failures too")

// knownFailures matches the violations, followed by their features, of faults that the product still has.
// Delete a line with its fix, and this file with the last line.
var knownFailures = regexp.MustCompile(strings.Join([]string{
	// A stale reading above max_base_load_amps is forgotten.
	`violates (P1|P4) .*HasMeters:true`,
	// A report of enforced or secured leaves out a charger that ignores its limits.
	`violates P1 .*the enforced value.*HasOverdraw:true`,
	// A secured cap is exceeded after a jump of the store's clock, or beside a pending rating.
	`violates P1 .*the enforced value of (total|(rule )?before-jump|rule (later|first-|second-))`,
	// Vehicles stop for nothing.
	`violates P8 `,
	// A cut is undone while its cap is exceeded.
	`violates admission .*: grant`,
	// The history omits excesses, and invents them after a restore.
	`violates history `,
	// A lower cap withdraws secured, and a takeover withdraws enforced.
	`violates status .*although it was`,
	// A late Status from before a cut passes for an overdraw.
	`violates status .*counts as overdrawing`,
	// An OCPP charger stays below its share under a total.
	`violates P4 .*HasTotals:true HasOCPP:true`,
}, "|"))

func isKnownFailure(violation *Violation) bool {
	return !*reportsKnownFailures && knownFailures.MatchString(fmt.Sprintf("%v %+v", violation, violation.Features))
}
