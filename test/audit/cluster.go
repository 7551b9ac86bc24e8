package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
)

type clusterOptions struct {
	binary, directory    string
	basePort, storeCount int
}

// node is one server of a local cluster, across restarts of its process.
type node struct {
	name, role                      string
	address, monitorURL             string
	dataDirectory, runtimeDirectory string
	logPath                         string
	command                         []string
	record                          *recordWriter

	process    *os.Process
	exited     chan struct{}
	isStopping atomic.Bool
}

// cluster is started with the commands of docs/credentials.md alone.
type cluster struct {
	nodes                           []*node
	initDirectory, runtimeDirectory string
	record                          *recordWriter
}

// createCluster runs "ampgrant init". Its nodes listen on a loopback address that is derived
// from the process id, so that concurrent runs can use the same ports.
func createCluster(ctx context.Context, options clusterOptions, record *recordWriter) (*cluster, error) {
	runtimeDirectory, err := os.MkdirTemp("/dev/shm", "ampgrant-audit-")
	if err != nil {
		return nil, err
	}
	c := &cluster{initDirectory: filepath.Join(options.directory, "nodes"), runtimeDirectory: runtimeDirectory, record: record}
	for _, role := range []string{"store", "controller", "gateway", "api"} {
		count := 2
		if role == "store" {
			count = options.storeCount
		}
		for index := range count {
			c.addNode(options, role, fmt.Sprintf("%s-%d", role, index+1))
		}
	}
	var peers []string
	for _, n := range c.getNodes("store") {
		peers = append(peers, n.name+"="+n.address)
	}
	for _, n := range c.nodes {
		if n.role == "store" {
			n.command = append(n.command, "--data-dir", n.dataDirectory, "--runtime-dir", n.runtimeDirectory, "--peers", strings.Join(peers, ","))
		} else {
			n.command = append(n.command, "--stores", strings.Join(c.listAddresses("store", ""), ","))
		}
	}
	command := exec.CommandContext(ctx, options.binary, "init", "--output-dir", c.initDirectory, "--stores", strings.Join(peers, ","), "--apis", "api-1,api-2")
	if output, err := command.CombinedOutput(); err != nil {
		return nil, errors.Join(fmt.Errorf("ampgrant init: %w: %s", err, output), c.Close())
	}
	return c, nil
}

func (c *cluster) addNode(options clusterOptions, role, name string) {
	pid, port := os.Getpid(), options.basePort+2*len(c.nodes)
	host := fmt.Sprintf("127.%d.%d.%d", 128+pid>>16, pid>>8&255, pid&255)
	address, monitorAddress := fmt.Sprintf("%s:%d", host, port), fmt.Sprintf("%s:%d", host, port+1)
	c.nodes = append(c.nodes, &node{
		name: name, role: role, address: address, monitorURL: "http://" + monitorAddress, record: c.record,
		dataDirectory:    filepath.Join(c.initDirectory, name, "data"),
		runtimeDirectory: filepath.Join(c.runtimeDirectory, name),
		logPath:          filepath.Join(options.directory, name+".log"),
		command: []string{options.binary, role, "--credentials", filepath.Join(c.initDirectory, name, "credentials"),
			"--listen", address, "--metrics-listen", monitorAddress},
	})
}

func (c *cluster) getNodes(role string) (nodes []*node) {
	for _, n := range c.nodes {
		if n.role == role {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

func (c *cluster) listAddresses(role, prefix string) (addresses []string) {
	for _, n := range c.getNodes(role) {
		addresses = append(addresses, prefix+n.address)
	}
	return addresses
}

// repair resumes or starts every node, and waits until all are ready.
func (c *cluster) repair(ctx context.Context) error {
	for _, n := range c.nodes {
		n.sendSignal(syscall.SIGCONT)
		if err := n.start(); err != nil {
			return err
		}
	}
	for _, n := range c.nodes {
		if err := waitUntil(ctx, n.name+" is ready", func() bool { return n.fetchMonitorPage("/readyz") != nil }); err != nil {
			return err
		}
	}
	return nil
}

func (c *cluster) Close() error {
	stopNodes(syscall.SIGKILL, c.nodes...)
	return os.RemoveAll(c.runtimeDirectory)
}

// start does nothing if the node has been started and not stopped.
func (n *node) start() error {
	if n.process != nil {
		return nil
	}
	log, err := os.OpenFile(n.logPath, os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	command := exec.Command(n.command[0], n.command[1:]...)
	command.Stdout, command.Stderr = log, log
	command.Env = append(os.Environ(), "GOMAXPROCS=2")
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
	if err := command.Start(); err != nil {
		return fmt.Errorf("start %s: %w", n.name, err)
	}
	exited := make(chan struct{})
	n.process, n.exited = command.Process, exited
	n.isStopping.Store(false)
	go func() {
		defer close(exited)
		if err := command.Wait(); !n.isStopping.Load() || command.ProcessState.ExitCode() > 0 {
			n.record.addEvent(event{Marker: markerFailure, Text: fmt.Sprintf("%s exited: %v", n.name, err)})
		}
	}()
	return nil
}

func (n *node) sendSignal(signal syscall.Signal) {
	if n.process != nil {
		_ = n.process.Signal(signal) // fails only after an exit, which start records
	}
}

func stopNodes(signal syscall.Signal, nodes ...*node) {
	for _, n := range nodes {
		n.isStopping.Store(true)
		n.sendSignal(signal)
	}
	for _, n := range nodes {
		if n.process != nil {
			<-n.exited
			n.process = nil
		}
	}
}

// fetchMonitorPage returns nil unless the node answers with 200.
func (n *node) fetchMonitorPage(path string) []byte {
	httpResponse, err := (&http.Client{Timeout: 2 * time.Second}).Get(n.monitorURL + path)
	if err != nil {
		return nil
	}
	defer httpResponse.Body.Close()
	body, err := io.ReadAll(httpResponse.Body)
	if err != nil || httpResponse.StatusCode != http.StatusOK {
		return nil
	}
	return body
}
