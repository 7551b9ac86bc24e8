package e2e

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/pkg/charger"
)

func writeSheet(t *testing.T, format string, arguments ...any) (path string) {
	t.Helper()
	path = filepath.Join(t.TempDir(), "sheet.csv")
	require.NoError(t, os.WriteFile(path, fmt.Appendf(nil, format, arguments...), 0o600))
	return path
}

func TestCLIKeepsVehiclesRostersAndTariffs(t *testing.T) {
	t.Parallel()
	depot := newDepot("north", 100, "a", "b")
	depot.TimeZone = "Asia/Kolkata"
	c := startUnverifiedCluster(t, depot)
	location, err := time.LoadLocation(depot.TimeZone)
	require.NoError(t, err)
	date := time.Now().In(location).AddDate(0, 0, 2).Format(time.DateOnly)

	assert.Contains(t, c.runCLI("vehicle apply --depot north -f", writeSheet(t, "Van;RFID;Battery (kWh)\nvan-1;04A2B3C4;75,5\nvan-2;;60\n")), "2 vehicles added")
	c.runCLI("vehicle set van-1 --max-amps 16A")
	assert.Regexp(t, `van-1 +north +1 +75.5 kWh +16 A`, c.runCLI("vehicle list"))
	assert.Contains(t, c.runRefusedCLI("vehicle apply -f", writeSheet(t, "vehicle,tag\nvan-2,04a2b3c4")), "line 2: tags: vehicle van-2 has a tag that vehicle van-1 has too")

	const header = "vehicle,charger,departure,energy_kwh\n"
	roster := writeSheet(t, header+"van-1,,%[1]s 06:00,60\nvan-2,,%[1]s 07:00,50\n,b,%[1]s 08:00,40\n", date)
	assert.Contains(t, c.runCLI("departure apply -f", roster), "3 departures added")
	assert.Contains(t, c.runCLI("departure apply -f", roster), "0 departures added, 0 changed, 0 deleted, 3 unchanged")
	c.runCLI("departure set extra --vehicle van-2 --target 80% --time", date+" 15:00")
	corrected := writeSheet(t, header+"van-1,,%[1]s 05:30,60\n,b,%[1]s 08:00,40\n", date)
	for _, commandLine := range []string{"departure apply --dry-run -f", "departure apply -f"} {
		assert.Contains(t, c.runCLI(commandLine, corrected), "0 departures added, 1 changed, 1 deleted, 1 unchanged")
	}
	assert.Regexp(t, `(?s)05:30 IST +van-1.*08:00 IST +- +b .*15:00 IST +van-2 +- +80%`, c.runCLI("departure list"))
	assert.Contains(t, c.runCLI("departure list --json"), date+"T00:00:00Z")
	assert.Contains(t, c.runRefusedCLI("departure apply --depot north -f", writeSheet(t, header+"van-1,,06:00,60\nvan-9,,06:00,60")), `line 3: vehicle "van-9": no such vehicle`)
	assert.Contains(t, c.runCLI("departure delete --roster default"), "Deleted 2 departures")
	assert.Regexp(t, `delete_departure +north.van-1.`+date, c.runCLI("rule audit"))

	c.runCLI("plan set north --departure 6:00 --energy 60kWh --weekdays mon-wed")
	c.runCLI("plan set north --objective cost")
	assert.Equal(t, "Default departure: 06:00 on mon,tue,wed with 60.0 kWh\nObjective: cost\n", c.runCLI("plan show north"))
	assert.Contains(t, c.runRefusedCLI("plan show west"), "no such depot")

	c.runCLI("tariff set north --currency eur --price 0,28 --window 22:00-06:00=0.16")
	c.runCLI("tariff apply north -f", writeSheet(t, "start,price (EUR/MWh)\ntomorrow 12:00,-5\ntomorrow 13:00,91.2\n"))
	assert.Regexp(t, `(?s)12:00 IST +-0.0050.*13:00 IST +0.0912.*14:00 IST +0.2800.*22:00 IST +0.1600`, c.runCLI("tariff show north"))
}

func TestTagsAndDeparturesOutlastARestoreAndReachNoFile(t *testing.T) {
	t.Parallel()
	const tag = "04A2B3C4D5E6F7"
	c := startUnverifiedCluster(t, newDepot("north", 40, "a"), newDepot("south", 40, "b"))
	c.runCLI("vehicle set van-1 --depot south --tag", tag)
	c.runCLI("departure set visit --depot north --vehicle van-1 --time +8h --energy 20kWh")

	tokenFile := c.restoreWithoutLogs(c.takeBackup())
	c.confirmWithRunningNodes(tokenFile, 0)
	c.patchCharger("a", object{"demand_max_amps": 32, "vehicle_id": tag})
	c.waitForOutput("readiness north --token-file "+tokenFile, `north +van-1 +a/1 .* 20.0 kWh`)

	for _, node := range c.GetNodes(serverRoles...) {
		paths := []string{node.LogFile}
		if node.DataDirectory != "" {
			// The running store may delete a file meanwhile.
			_ = filepath.WalkDir(node.DataDirectory, func(path string, _ fs.DirEntry, _ error) error {
				paths = append(paths, path)
				return nil
			})
		}
		for _, path := range paths {
			content, _ := os.ReadFile(path)
			assert.False(t, bytes.Contains(content, []byte(tag)) || bytes.Contains(content, charger.HashVehicleID(tag)), path)
		}
	}
}
