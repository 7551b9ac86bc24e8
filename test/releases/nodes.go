package releases

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
)

// Layout has the ports of a directory. The store's is part of the Raft membership.
type Layout struct {
	BasePort   int   `json:"base_port"`
	StorePorts []int `json:"store_ports"`
}

// ReadLayout reads the file that "ampgrant dev" has written.
func ReadLayout(directory string) (layout Layout, err error) {
	content, err := os.ReadFile(filepath.Join(directory, "layout.json"))
	if err == nil {
		err = json.Unmarshal(content, &layout)
	}
	return layout, err
}

// FormatAddress returns the loopback address with port.
func FormatAddress(port int) string {
	return fmt.Sprint("127.0.0.1:", port)
}

// HasArchive reports whether directory has an ArchiveDirectory.
func HasArchive(directory string) bool {
	_, err := os.Stat(filepath.Join(directory, ArchiveDirectory))
	return err == nil
}

// Restore replaces the store's data by source, which is BackupFile or ArchiveDirectory. It returns the request that must precede all others,
// which has no Bearer in the first release. A release with an archiver would replay the old logs too, so they are deleted first.
func Restore(binary, directory, source string) (Request, error) {
	if !HasArchive(directory) {
		bearer, err := RunRestoreCommand(binary, directory, source)
		return Request{Route: "POST /v1/cluster/confirm", Bearer: bearer, Header: http.Header{"Idempotency-Key": {"confirm"}}}, err
	}
	if err := os.RemoveAll(filepath.Join(directory, StoreDirectory)); err != nil {
		return Request{}, err
	}
	bearer, err := RunRestoreCommand(binary, directory, source)
	return Request{Route: "POST /v1/tokens:enable", Bearer: bearer, Body: map[string]any{"all": true}}, err
}

// RunRestoreCommand returns the token that confirms the restore, which is empty in the first release.
func RunRestoreCommand(binary, directory, source string) (bearer string, err error) {
	layout, err := ReadLayout(directory)
	if err != nil {
		return "", err
	}
	member := fmt.Sprintf("store-1=%s=%s", FormatAddress(layout.StorePorts[0]), filepath.Join(directory, StoreDirectory))
	command := exec.Command(binary, "cluster", "restore", filepath.Join(directory, source), "--member", member, "--confirm-stopped", "--json")
	command.Stderr = os.Stderr
	output, err := command.Output()
	if err != nil {
		return "", fmt.Errorf("cluster restore: %w", err)
	}
	var recovery struct{ Token string }
	err = json.Unmarshal(output, &recovery)
	return recovery.Token, err
}

// Nodes is a store, an api node and a controller. Without a gateway no charger can
// connect, so all that they say of a charger comes from the stored data.
type Nodes struct {
	APIURL           string
	runtimeDirectory string
	processes        []*exec.Cmd
}

// StartNodes runs binary on directory, and does not wait for readiness. log gets the nodes' errors.
func StartNodes(binary, directory string, log io.Writer) (*Nodes, error) {
	layout, err := ReadLayout(directory)
	if err != nil {
		return nil, err
	}
	api, store, controller := FormatAddress(layout.BasePort), FormatAddress(layout.StorePorts[0]), FormatAddress(layout.StorePorts[0]+1)
	nodes := &Nodes{APIURL: "http://" + api}
	// A store requires tmpfs.
	if nodes.runtimeDirectory, err = os.MkdirTemp("/dev/shm", "ampgrant-"); err != nil {
		return nil, err
	}
	for _, arguments := range [][]string{
		{"store", "--listen", store, "--peers", "store-1=" + store, "--data-dir", StoreDirectory, "--runtime-dir", nodes.runtimeDirectory},
		{"api", "--listen", api, "--stores", store},
		{"controller", "--listen", controller, "--advertise", controller, "--stores", store},
	} {
		command := exec.Command(binary, append(arguments, "--log-level", "error", "--credentials", "nodes/"+arguments[0]+"-1/credentials")...)
		command.Dir, command.Stderr = directory, log
		// The ports are fixed, so a node that outlived a killed test would fail every later run.
		command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		if err := command.Start(); err != nil {
			return nil, errors.Join(err, nodes.Kill())
		}
		nodes.processes = append(nodes.processes, command)
	}
	return nodes, nil
}

// Kill ends the nodes, and reports those that had ended by themselves.
func (n *Nodes) Kill() error {
	var errs []error
	for _, command := range n.processes {
		// The wait status tells more than these two errors.
		_, _ = command.Process.Kill(), command.Wait()
		if command.ProcessState.Sys().(syscall.WaitStatus).Signal() != syscall.SIGKILL {
			errs = append(errs, fmt.Errorf("%s ended with %v", command.Args[1], command.ProcessState))
		}
	}
	return errors.Join(append(errs, os.RemoveAll(n.runtimeDirectory))...)
}
