package main

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"time"

	"github.com/veltra-depots/ampgrant/internal/testbed/localcluster"
	"github.com/veltra-depots/ampgrant/test/releases"
)

type object = map[string]any

// recorder drives the dev command of a released binary through its public interfaces.
type recorder struct {
	binary, directory string
	version, basePort int

	manifest *localcluster.Manifest
	// bearers has every token that was created, by id.
	bearers map[string]string
	// keyedWrites are the saved writes that had an Idempotency-Key.
	keyedWrites        []releases.Request
	startTime, endTime time.Time
	// eventCursor precedes the events of the second region.
	eventCursor string
}

// startDev returns the function that kills all nodes.
func (r *recorder) startDev(fleet object) (kill func()) {
	topologyPath := filepath.Join(r.directory, "fleet.json")
	requireSuccess(os.WriteFile(topologyPath, requireValue(json.Marshal(fleet)), 0o600))
	defer os.Remove(topologyPath)
	dev := exec.Command(r.binary, "dev", "--data-dir", r.directory, "--topology", topologyPath, "--idle", "--stores", "1", "--base-port", strconv.Itoa(r.basePort))
	if r.version >= 3 {
		dev.Args = append(dev.Args, "--allow-loosening")
	}
	startProcess(dev)
	waitUntil(func() (err error) {
		r.manifest, err = localcluster.ReadManifest(filepath.Join(r.directory, localcluster.ManifestFileName))
		return err
	})
	r.bearers = r.manifest.Tokens
	return func() {
		for _, node := range r.manifest.Nodes {
			r.signalNode(node.Name, syscall.SIGKILL)
		}
		requireSuccess(dev.Process.Signal(syscall.SIGTERM))
		_ = dev.Wait() // It may report the killed nodes.
	}
}

func startProcess(command *exec.Cmd) {
	command.Stderr, command.SysProcAttr = os.Stderr, &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
	requireSuccess(command.Start())
}

func (r *recorder) findNode(name string) *localcluster.ManifestNode {
	return &r.manifest.Nodes[slices.IndexFunc(r.manifest.Nodes, func(node localcluster.ManifestNode) bool { return node.Name == name })]
}

// signalNode waits for the exit after SIGKILL or SIGTERM. It skips a node that is down.
func (r *recorder) signalNode(name string, signal syscall.Signal) {
	node := r.findNode(name)
	if node.PID == 0 {
		return
	}
	requireSuccess(syscall.Kill(node.PID, signal))
	if signal == syscall.SIGKILL || signal == syscall.SIGTERM {
		for syscall.Kill(node.PID, 0) == nil {
			time.Sleep(pollInterval)
		}
		node.PID = 0
	}
}

func (r *recorder) startNode(name string) {
	node := r.findNode(name)
	command := exec.Command(node.Command[0], slices.Concat(node.Command[1:], []string{"--log-level", "error"})...)
	startProcess(command)
	node.PID = command.Process.Pid
	go func() { _ = command.Wait() }() // signalNode ends it.
}

func (r *recorder) newAdminCommand(arguments ...string) *exec.Cmd {
	command := exec.Command(r.binary, arguments...)
	command.Env = []string{"AMPGRANT_API_URL=" + r.manifest.APIURL, "AMPGRANT_TOKEN=" + r.bearers["admin"]}
	command.Stderr = os.Stderr
	return command
}

func (r *recorder) saveBackup() {
	requireSuccess(r.newAdminCommand("cluster", "backup", filepath.Join(r.directory, releases.BackupFile)).Run())
}

// startArchiver returns the function that lets it catch up, and then kills the store, so that no entry follows the backup.
func (r *recorder) startArchiver() (stop func()) {
	archiver := r.newAdminCommand("cluster", "backup", "--follow", filepath.Join(r.directory, releases.ArchiveDirectory))
	startProcess(archiver)
	return func() {
		time.Sleep(3 * pollInterval)
		r.signalNode("store-1", syscall.SIGKILL)
		requireSuccess(archiver.Process.Signal(syscall.SIGTERM))
		requireSuccess(archiver.Wait())
	}
}

// sendRequest repeats a request while the nodes are unavailable.
func sendRequest(baseURL string, request releases.Request) (response releases.Response) {
	waitUntil(func() (err error) {
		if response, err = request.Send(baseURL); err == nil && response.Status >= http.StatusTooManyRequests {
			err = fmt.Errorf("%s: %v", request.Route, response)
		}
		return err
	})
	return response
}

func requireStatus(expected int, baseURL string, request releases.Request) object {
	response := sendRequest(baseURL, request)
	if response.Status != expected {
		panic(fmt.Sprintf("%s: %v, expected status %d", request.Route, response, expected))
	}
	body, _ := response.Body.(object)
	return body
}

func (r *recorder) callAPI(expected int, tokenID, route string, body any) object {
	return requireStatus(expected, r.manifest.APIURL, releases.Request{Route: route, Bearer: r.bearers[tokenID], Body: body})
}

// saveWrite gives the write an Idempotency-Key.
func (r *recorder) saveWrite(tokenID, route string, body any) {
	key := http.Header{"Idempotency-Key": {fmt.Sprint("key-", len(r.keyedWrites))}}
	request := releases.Request{Route: route, Bearer: r.bearers[tokenID], Header: key, Body: body}
	if body != nil {
		// The scenario goes on to edit its depots.
		request.Body = json.RawMessage(requireValue(json.Marshal(body)))
	}
	requireStatus(http.StatusOK, r.manifest.APIURL, request)
	r.keyedWrites = append(r.keyedWrites, request)
}

func (r *recorder) patchCharger(id string, patch object) {
	requireStatus(http.StatusOK, r.manifest.SimulatorURLs[0], releases.Request{Route: "PATCH /v1/chargers/" + id, Bearer: r.bearers["admin"], Body: patch})
}
