package simulation

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/veltra-depots/ampgrant/test/knownbug"
)

// A sweep of 500,000 schedules takes hours of CPU time, so it is off by default.
// Run it with new seeds before a release, and after a change of the protocol. See journal/test-redesign.md.
var sweepScheduleCount = flag.Uint64("sweep", 0, "number of schedules of TestSweep")

// maxToleratedViolationsPerMillion bounds the violations of toleratedProperties. docs/known-faults.md has their causes.
const maxToleratedViolationsPerMillion = 40

var sweepPrefix = flag.String("sweep-prefix", "", "sweep only the tests whose names start with this, such as TestSite")

// toleratedProperties cost only availability, or give an answer that is too cautious.
var toleratedProperties = []Property{PropertyConvergence, PropertyNoStop, PropertyStatus}

// sweepPercents is indexed like testOptions.
var sweepPercents = map[string]uint64{
	"TestSchedules": 50, "TestEditSchedules": 15, "TestTotalSchedules": 10, "TestMeterSchedules": 10, "TestOCPPSchedules": 10, "TestQuirkSchedules": 5,
	// These come on top, so that the others keep their share.
	"TestOfflineSchedules": 20, "TestOfflineEditSchedules": 6, "TestOfflineOCPPSchedules": 4,
	"TestSlowMeterSchedules": 2, "TestLeaseOverloadSchedules": 2, "TestLeaseOverloadOCPPSchedules": 2, "TestLeaseOverloadOfflineSchedules": 2,
	"TestGridMeterSchedules": 2, "TestLateEditSchedules": 3,
	"TestPlanSchedules": 10, "TestPlanTotalSchedules": 2, "TestPlanOfflineSchedules": 2,
	"TestSiteSchedules": 10, "TestSiteOutageSchedules": 2, "TestSiteOCPPSchedules": 2, "TestSiteTotalSchedules": 2, "TestSiteEditSchedules": 3, "TestSitePlanSchedules": 1, "TestSiteMeterSchedules": 2,
	"TestSiteChangingTotalSchedules": 2, "TestLeaseOverloadQuirkSchedules": 1,
	"TestSlowSessionSchedules/any": 1, "TestSlowSessionSchedules/meters": 1, "TestSlowSessionSchedules/totals": 1, "TestSlowSessionSchedules/edits": 1, "TestSlowSessionSchedules/sites": 1,
}

func TestSweep(t *testing.T) {
	if *sweepScheduleCount == 0 {
		t.Skip("pass -sweep 500000 to run it")
	}
	toleratedCount := uint64(0)
	for _, name := range slices.Sorted(maps.Keys(sweepPercents)) {
		if !strings.HasPrefix(name, *sweepPrefix) {
			continue
		}
		options := testOptions[name]
		result := runSchedules(*sweepScheduleCount*sweepPercents[name]/100, options, true)
		t.Logf("%s: %d violations in %d schedules", name, len(result.violations), result.scheduleCount)
		for _, violation := range result.violations {
			t.Logf("%s: %.300s", name, violation.Error())
			if !assert.Contains(t, toleratedProperties, violation.Property, "%s, seed %d", name, violation.Seed) {
				continue
			}
			toleratedCount++
			// A schedule ends at its first violation, which would hide a later one of safety.
			options.Seed, options.Properties = violation.Seed, safetyProperties
			_, safetyViolation := Run(options)
			assert.Nil(t, safetyViolation, name)
		}
	}
	assert.LessOrEqual(t, toleratedCount, *sweepScheduleCount*maxToleratedViolationsPerMillion/million, "violations of %v", toleratedProperties)
	if toleratedCount > 0 && !t.Failed() {
		knownbug.ExpectFailure(t, t.Name(), "violations", fmt.Errorf("%d violations of %v", toleratedCount, toleratedProperties))
	}
}
