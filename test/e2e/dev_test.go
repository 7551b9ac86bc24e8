package e2e

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/token"
	"github.com/veltra-depots/ampgrant/internal/testbed/localcluster"
	"github.com/veltra-depots/ampgrant/internal/testbed/sim"
)

const smallTopology = `
depots:
  - id: north
    circuits: [{id: main, rating_amps: 40}]
    chargers: [{id: a, circuit: main, max_amps: 32, fallback_amps: 6}]
`

// devDirectory is a data directory of the dev command, with a range of ports.
type devDirectory struct {
	t        *testing.T
	path     string
	basePort int
}

func newDevDirectory(t *testing.T) devDirectory {
	basePort, reservation, err := localcluster.ReservePorts()
	require.NoError(t, err)
	t.Cleanup(func() { reservation.Close() })
	return devDirectory{t: t, path: t.TempDir(), basePort: basePort}
}

func (d devDirectory) newCommand(arguments ...string) *exec.Cmd {
	return exec.Command(binary, append([]string{"dev", "--data-dir", d.path, "--base-port", strconv.Itoa(d.basePort)}, arguments...)...)
}

// childProcess is a process that ends with the test at the latest.
type childProcess struct {
	command *exec.Cmd
	// output and exitErr may be read once exited is closed.
	output  bytes.Buffer
	exitErr error
	exited  chan struct{}
}

func startProcess(t *testing.T, command *exec.Cmd) *childProcess {
	t.Helper()
	p := &childProcess{command: command, exited: make(chan struct{})}
	command.Stdout, command.Stderr = &p.output, &p.output
	require.NoError(t, command.Start())
	go func() {
		p.exitErr = command.Wait()
		close(p.exited)
	}()
	t.Cleanup(func() {
		if err := p.stop(syscall.SIGTERM); t.Failed() {
			t.Logf("%v ended with %v:\n%s", command.Args[:2], err, &p.output)
		}
	})
	return p
}

func (p *childProcess) stop(signal syscall.Signal) error {
	if err := p.command.Process.Signal(signal); err != nil && !errors.Is(err, os.ErrProcessDone) {
		return err
	}
	<-p.exited
	return p.exitErr
}

// devRun is a running dev command.
type devRun struct {
	*childProcess
	*apiClient
	manifest localcluster.Manifest
}

func (d devDirectory) start(arguments ...string) *devRun {
	d.t.Helper()
	run := &devRun{childProcess: startProcess(d.t, d.newCommand(arguments...))}
	waitUntil(d.t, func() error {
		select {
		case <-run.exited:
			require.FailNow(d.t, "dev exited before it was ready")
		default:
		}
		content, err := os.ReadFile(filepath.Join(d.path, "cluster.json"))
		if err == nil {
			require.NoError(d.t, json.Unmarshal(content, &run.manifest))
		}
		return err
	})
	run.apiClient = &apiClient{t: d.t, url: run.manifest.APIURL, bearer: run.manifest.Tokens[token.RoleAdmin]}
	return run
}

func (r *devRun) callSimulator(method, path string, body, result any) {
	r.t.Helper()
	client := apiClient{t: r.t, url: r.manifest.SimulatorURLs[0], bearer: r.bearer}
	require.NoError(r.t, client.call(method, path, body, result))
}

// waitForActiveAmps waits until some charger has a limit of amps.
func (r *devRun) waitForActiveAmps(amps int32) {
	r.t.Helper()
	waitUntil(r.t, func() error {
		var list sim.ChargerList
		r.callSimulator(http.MethodGet, "/v1/chargers", nil, &list)
		if !slices.ContainsFunc(list.Chargers, func(view sim.ChargerView) bool { return view.ActiveAmps == amps }) {
			return fmt.Errorf("none of %d chargers has %d A", len(list.Chargers), amps)
		}
		return nil
	})
}

// checkExited accepts a zombie, since nothing may reap an orphan in a container.
// Its sockets stay open until its other threads have ended too.
func checkExited(node localcluster.ManifestNode) error {
	process, err := procfs.NewProc(node.PID)
	if err == nil {
		if stat, err := process.Stat(); err == nil && (stat.State != "Z" || stat.NumThreads > 1) {
			return fmt.Errorf("%s (pid %d) is still running", node.Name, node.PID)
		}
	}
	return nil
}

func writeFile(t *testing.T, name, content string) (path string) {
	path = filepath.Join(t.TempDir(), name)
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func TestDevRunsTheDemoFleetAndStopsEveryNode(t *testing.T) {
	t.Parallel()
	directory := newDevDirectory(t)
	run := directory.start()

	info, err := os.Stat(filepath.Join(directory.path, "cluster.json"))
	require.NoError(t, err)
	assert.Equal(t, fs.FileMode(0o600), info.Mode())
	assert.Equal(t, fmt.Sprintf("http://127.0.0.1:%d", directory.basePort), run.manifest.APIURL)
	assert.Equal(t, []string{fmt.Sprintf("http://127.0.0.1:%d", directory.basePort+50)}, run.manifest.SimulatorURLs)
	nodeCounts := map[localcluster.Role]int{}
	for _, node := range run.manifest.Nodes {
		nodeCounts[node.Role]++
	}
	assert.Equal(t, map[localcluster.Role]int{"store": 3, "controller": 2, "gateway": 2, "api": 1, "sim": 1}, nodeCounts)
	for _, role := range token.Roles {
		client := apiClient{t: t, url: run.url, bearer: run.manifest.Tokens[role]}
		assert.NoError(t, client.call(http.MethodGet, "/v1/rules", nil, nil), role)
	}
	// No idle charger gets more than its fallback, so this shows the plug churn.
	run.putRule("limit", object{"tier": "operator", "scope": object{"fleet": true}, "charger_max_amps": 7})
	run.waitForActiveAmps(7)

	output, err := directory.newCommand().CombinedOutput()
	assert.Error(t, err)
	assert.Contains(t, string(output), "is in use by another cluster")
	assert.FileExists(t, filepath.Join(directory.path, "cluster.json"))

	require.NoError(t, run.stop(syscall.SIGINT))
	assert.Contains(t, run.output.String(), "curl")
	assert.NotContains(t, run.output.String(), run.bearer)
	for _, node := range run.manifest.Nodes {
		assert.NoError(t, checkExited(node))
	}
}

func TestDevResumesWithAllData(t *testing.T) {
	t.Parallel()
	directory := newDevDirectory(t)
	first := directory.start("--idle", "--topology", writeFile(t, "topology.yaml", smallTopology))
	version := first.putRule("cap", newDepotCap("north", 17))
	require.NoError(t, first.call(http.MethodPut, "/v1/depots/south", newDepot("south", 10), nil))
	require.NoError(t, first.stop(syscall.SIGTERM))

	second := directory.start("--idle")
	assert.Equal(t, first.manifest.Tokens, second.manifest.Tokens)
	assert.Equal(t, map[string]uint64{"cap": version}, second.listRuleVersions())
	assert.NoError(t, second.call(http.MethodGet, "/v1/depots/south", nil, nil))
	second.callSimulator(http.MethodPatch, "/v1/chargers/a", object{"demand_max_amps": 32}, nil)
	second.waitForActiveAmps(17)
}

func TestDevRewiresAChargerOfThePreviousRunOnlyWithAConfirmation(t *testing.T) {
	t.Parallel()
	directory, depot := newDevDirectory(t), newDepot("north", 40, "a")
	depot.Chargers[0].Phases = []int{1}
	require.NoError(t, directory.start("--idle", "--stores", "1", "--topology", writeTopology(t, depot)).stop(syscall.SIGTERM))

	depot.Chargers[0].Phases = []int{2}
	output, err := directory.newCommand("--idle", "--topology", writeTopology(t, depot)).CombinedOutput()
	require.Error(t, err)
	assert.Contains(t, string(output), "confirm_rewired=a")
	var stored topology.Depot
	require.NoError(t, directory.start("--idle", "--confirm-rewired", "a", "--topology", writeTopology(t, depot)).call(http.MethodGet, "/v1/depots/north", nil, &stored))
	assert.Equal(t, []int{2}, stored.Chargers[0].Phases)
}

func TestDevNodeRestartsWithItsCommandAndNodesDieWithDev(t *testing.T) {
	t.Parallel()
	run := newDevDirectory(t).start("--idle", "--topology", writeFile(t, "topology.yaml", smallTopology))
	version := run.putRule("cap", newDepotCap("north", 17))

	stores := run.manifest.Nodes[:2]
	for _, store := range stores {
		require.Equal(t, localcluster.RoleStore, store.Role)
		require.NoError(t, syscall.Kill(store.PID, syscall.SIGKILL))
		waitUntil(t, func() error { return checkExited(store) })
	}
	restarted := startProcess(t, exec.Command(stores[0].Command[0], stores[0].Command[1:]...))
	assert.Greater(t, run.putRule("cap", newDepotCap("north", 18)), version)
	require.NoError(t, restarted.stop(syscall.SIGTERM))

	require.Error(t, run.stop(syscall.SIGKILL))
	assert.Contains(t, run.output.String(), "store-2 exited (signal: killed)")
	for _, node := range run.manifest.Nodes {
		waitUntil(t, func() error { return checkExited(node) })
	}
	// A killed dev command cannot remove its stores' runtime directories.
	runtimeDirectory := stores[0].Command[slices.Index(stores[0].Command, "--runtime-dir")+1]
	assert.NoError(t, os.RemoveAll(filepath.Dir(runtimeDirectory)))
}

func TestDevRefusesBadInputBeforeStartingANode(t *testing.T) {
	t.Parallel()
	directory := newDevDirectory(t)
	busyPort := directory.basePort + 50
	listener, err := net.Listen("tcp", fmt.Sprintf("127.0.0.1:%d", busyPort))
	require.NoError(t, err)
	defer listener.Close()
	missingParent := "depots:\n  - id: north\n    circuits:\n      - {id: main, rating_amps: 9}\n      - {id: panel, parent: absent, rating_amps: 9}\n"

	for expectedOutput, arguments := range map[string][]string{
		fmt.Sprintf("sim-1: port %d is not available", busyPort): nil,
		"line 5":                        {"--topology", writeFile(t, "topology.yaml", missingParent)},
		"absent.yaml: no such file":     {"--topology", "absent.yaml"},
		"store count 2":                 {"--stores", "2"},
		"gateway count -1":              {"--gateways", "-1"},
		`"dial-up"`:                     {"--network", "dial-up"},
		"port 70000 is not between 1 a": {"--base-port", "70000"},
	} {
		output, err := directory.newCommand(arguments...).CombinedOutput()
		assert.Error(t, err)
		assert.Contains(t, string(output), expectedOutput)
		assert.NoDirExists(t, filepath.Join(directory.path, "nodes"))
	}
}
