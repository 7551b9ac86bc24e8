// Package cases shows each open bug on real processes, in private network, PID and mount namespaces:
//
//	sudo go test ./test/cases -python /usr/bin/python3 -run TestOpenBugs/NAME -v
//
// It needs the packages that docs/known-faults.md lists. A script exits with
// 0 if the behaviour is right, 1 if it is wrong and 2 if its setup fails, and its last line says why.
// open_bugs.txt has the name of each script, its suite, and the text that its bug puts into that line.
// The suite is default, or extended for a script that is slow or depends on a race or on the machine's speed.
// fixed_bugs.txt has the name and the arguments of each run that TestFixedBugs requires to pass. All are extended.
package cases

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/test/knownbug"
)

const (
	scriptTimeout = 9 * time.Minute
	// maxRunCount allows for a bug that depends on a race, and so is absent from some runs.
	maxRunCount    = 3
	namespaceSetup = `ip link set lo up && mount -t tmpfs tmpfs /dev/shm || exit 2; "$@"; exit $?`
)

var (
	pythonPath       = flag.String("python", "", "`path` of the interpreter; without it, no script runs")
	includesExtended = flag.Bool("extended", false, "also run the extended suite, which needs an idle machine with 32 cores")
)

type openBug struct {
	symptom    string
	isExtended bool
}

// readOpenBugs returns each bug by the name of its script.
func readOpenBugs(t *testing.T) map[string]openBug {
	content, err := os.ReadFile("open_bugs.txt")
	require.NoError(t, err)
	bugs := map[string]openBug{}
	for line := range strings.Lines(string(content)) {
		fields := strings.SplitN(strings.TrimSpace(line), " ", 3)
		require.Len(t, fields, 3)
		require.Contains(t, []string{"default", "extended"}, fields[1], line)
		bugs[fields[0]] = openBug{symptom: fields[2], isExtended: fields[1] == "extended"}
	}
	return bugs
}

// readFixedBugs returns the arguments of each run by the name of its script.
func readFixedBugs(t *testing.T) map[string][]string {
	content, err := os.ReadFile("fixed_bugs.txt")
	require.NoError(t, err)
	argumentsByName := map[string][]string{}
	for line := range strings.Lines(string(content)) {
		fields := strings.Fields(line)
		require.NotEmpty(t, fields)
		require.FileExists(t, "scripts/"+fields[0]+".py")
		require.NotContains(t, argumentsByName, fields[0], "a second line would replace the first")
		argumentsByName[fields[0]] = fields[1:]
	}
	return argumentsByName
}

func TestEachScriptIsAKnownFaultOrFixed(t *testing.T) {
	knownFaults, err := os.ReadFile("../../docs/known-faults.md")
	require.NoError(t, err)
	entries, err := os.ReadDir("scripts")
	require.NoError(t, err)
	openBugs, fixedBugs := readOpenBugs(t), readFixedBugs(t)
	for _, entry := range entries {
		name := strings.TrimSuffix(entry.Name(), ".py")
		if _, isFixed := fixedBugs[name]; !isFixed {
			require.Contains(t, openBugs, name)
		}
	}
	for name := range openBugs {
		path := "scripts/" + name + ".py"
		require.FileExists(t, path)
		require.True(t, strings.Contains(string(knownFaults), "test/cases/"+path), "docs/known-faults.md does not link to %s", path)
	}
}

// buildBinary skips the test unless the flag -python is set.
func buildBinary(t *testing.T) string {
	if *pythonPath == "" {
		t.Skip("the scripts need root and the flag -python")
	}
	binary := filepath.Join(t.TempDir(), "ampgrant")
	output, err := exec.Command("go", "build", "-o", binary, "../../cmd/ampgrant").CombinedOutput()
	require.NoError(t, err, string(output))
	return binary
}

func TestFixedBugs(t *testing.T) {
	if !*includesExtended {
		t.Skip("the scripts need the flag -extended")
	}
	binary := buildBinary(t)
	for name, arguments := range readFixedBugs(t) {
		t.Run(name, func(t *testing.T) {
			exitCode, output := runScript(t, binary, name, arguments...)
			t.Log(output)
			require.Zero(t, exitCode)
		})
	}
}

func TestOpenBugs(t *testing.T) {
	binary := buildBinary(t)
	for name, bug := range readOpenBugs(t) {
		t.Run(name, func(t *testing.T) {
			if bug.isExtended && !*includesExtended {
				t.Skip("the script needs the flag -extended")
			}
			// The load- scripts measure latency, so they run alone.
			if !strings.HasPrefix(name, "load-") {
				t.Parallel()
			}
			knownbug.ExpectFailure(t, name, bug.symptom, reproduceBug(t, binary, name))
		})
	}
}

// reproduceBug returns the first wrong behaviour that a run of the script shows, or nil.
func reproduceBug(t *testing.T, binary, name string) error {
	var exitCode int
	for range maxRunCount {
		var output string
		exitCode, output = runScript(t, binary, name)
		t.Logf("exit code %d:\n%s", exitCode, output)
		if exitCode == 1 {
			return errors.New(output[strings.LastIndexByte(output, '\n')+1:])
		}
	}
	require.Zero(t, exitCode, "the script's setup failed")
	return nil
}

func runScript(t *testing.T, binary, name string, arguments ...string) (exitCode int, output string) {
	ctx, cancel := context.WithTimeout(t.Context(), scriptTimeout)
	defer cancel()
	libraryDirectory, err := filepath.Abs("lib")
	require.NoError(t, err)
	command := exec.CommandContext(ctx, "unshare", "--net", "--pid", "--fork", "--kill-child", "--mount-proc",
		"sh", "-c", namespaceSetup, "sh", *pythonPath, "-u", "-B", fmt.Sprintf("test/cases/scripts/%s.py", name))
	command.Args = append(command.Args, arguments...)
	command.Dir = "../.."
	command.Env = append(os.Environ(), "AMPGRANT_BINARY="+binary, "TMPDIR="+t.TempDir(), "PYTHONPATH="+libraryDirectory)
	content, err := command.CombinedOutput()
	require.NotNil(t, command.ProcessState, err)
	return command.ProcessState.ExitCode(), strings.TrimSpace(string(content))
}
