package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/pkg/client"
)

var (
	// tutorialStep has groups for a block of commands, and for the part of their output that follows it.
	tutorialStep  = regexp.MustCompile("(?s)```sh\n(.*?)```\n(?:\n```text\n(.*?)\n```)?")
	shellFunction = regexp.MustCompile(`(?ms)^\w+\(\) \{.*?^\}$`)
)

func TestTutorialLeadsToAChargedFleet(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("curl"); err != nil && os.Getenv("CI") == "" {
		t.Skip("curl is not on PATH")
	}
	tutorial, err := os.ReadFile("../../docs/tutorial.md")
	require.NoError(t, err)
	workingDirectory, dev := t.TempDir(), newDevDirectory(t)
	dev.path = filepath.Join(workingDirectory, "ampgrant-data")
	var simulatorURL, functions string
	steps := tutorialStep.FindAllStringSubmatch(string(tutorial), -1)
	require.Len(t, steps, strings.Count(string(tutorial), "```sh"))
	for _, step := range steps {
		script, expected := strings.ReplaceAll(step[1], "http://127.0.0.1:7450", simulatorURL), step[2]
		if arguments, isDev := strings.CutPrefix(script, "ampgrant dev "); isDev {
			simulatorURL = dev.start(strings.Fields(strings.ReplaceAll(arguments, "depot.csv", filepath.Join(workingDirectory, "depot.csv")))...).manifest.SimulatorURLs[0]
			continue
		}
		runScript := func() error {
			command := exec.CommandContext(newWaitContext(t), "bash", "-euo", "pipefail", "-c", functions+script)
			command.Dir = workingDirectory
			command.Env = append(os.Environ(), "AMPGRANT_API_URL=", "AMPGRANT_CLUSTER=", "PATH="+filepath.Dir(binary)+":"+os.Getenv("PATH"))
			if output, err := command.CombinedOutput(); err != nil || !strings.Contains(string(output), expected) {
				return fmt.Errorf("%s\nended with %w, and printed %q instead of %q", script, err, output, expected)
			}
			return nil
		}
		if strings.HasPrefix(script, "ampgrant readiness") {
			waitUntil(t, runScript)
		} else {
			require.NoError(t, runScript())
		}
		functions += strings.Join(append(shellFunction.FindAllString(script, -1), ""), "\n")
	}
}

func TestDevShowsAPlanWithoutAnySetup(t *testing.T) {
	t.Parallel()
	run := newDevDirectory(t).start()
	api := client.New(run.url, run.bearer)
	waitUntil(t, func() error {
		fleet, err := api.GetFleetReadiness(t.Context(), client.ReadinessFilter{})
		if err == nil && (len(fleet.Depots) != 4 || len(fleet.Vehicles) == 0 || fleet.Vehicles[0].Vehicle != "van-north-001" || fleet.Vehicles[0].State != client.ReadinessShort) {
			return fmt.Errorf("unexpected readiness: %+v", fleet)
		}
		return err
	})
}
