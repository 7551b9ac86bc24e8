package operator

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestSheetWithTwoSpellingsOfAnIDIsRefused(t *testing.T) {
	const header = "depot,circuit,parent,rating_amps\n"
	responses := map[string]string{"GET /v1/topology": `{"depots": [{"id": "yard", "circuits": [{"id": "main", "rating_amps": 400}]}]}`}
	for _, command := range []string{"validate", "diff", "apply --partial"} {
		exitCode, output := runAgainstAPI(t, responses, "topology "+command+" --csv -f -", header+"yard,main,,400\nyard,Panel,main,63\nyard,panel,main,63")
		assert.Equal(t, ExitRefused, exitCode, command)
		assert.Contains(t, output, `"panel": is ambiguous, because it differs from circuit Panel of depot yard`, command)
	}
	_, output := runAgainstAPI(t, responses, "topology validate --csv -f -", header+"yard,main,,400\nyard.,panel,main,63")
	assert.Contains(t, output, `"yard.": is ambiguous, because it differs from depot yard`)
	exitCode, output := runAgainstAPI(t, responses, "topology diff --partial --csv -f -", header+"Yard,main,,400")
	assert.Equal(t, ExitRefused, exitCode)
	assert.Contains(t, output, `"Yard": is ambiguous, because it differs from depot yard`)
}

func TestFileWithoutAnOutputChangesNoStoredDCCharger(t *testing.T) {
	const fleet = `{"depots": [{"id": "yard", "circuits": [{"id": "main", "rating_amps": 63}],
		"chargers": [{"id": "bus", "circuit": "main", "max_amps": 32, "protocol": "ocpp", "ocpp": {"unit": "W"%s}}]}]}`
	responses := map[string]string{"GET /v1/topology": fmt.Sprintf(fleet, `, "output": "dc"`), "POST /v1/topology:preview": "{}"}
	_, output := runAgainstAPI(t, responses, "topology diff -f -", fmt.Sprintf(fleet, ""))
	assert.Regexp(t, "(?s)without ocpp.output.*No changes", output)
	_, output = runAgainstAPI(t, responses, "topology diff -f -", fmt.Sprintf(fleet, `, "output": "ac"`))
	assert.Regexp(t, `"output":"dc"} -> .*"output":"ac"`, output)
}
