package zones

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/veltra-depots/ampgrant/internal/testbed/proxy"
)

// RelayCommand is the subcommand with which this program must call RunRelay.
const RelayCommand = "zone-relay"

const (
	// deviceDescriptor is that of the first of a child's ExtraFiles.
	deviceDescriptor = 3
	// relayNiceness lets the relay run before the nodes, as a real network needs none of their CPU.
	relayNiceness = -10
)

// The relay reads a relaySettings and then any number of blockRequest as JSON, and answers each with one byte.
type relaySettings struct {
	Config Config
	Seed   uint64
}

type blockRequest struct {
	Links []proxy.Link
	Count int
}

// Network controls the relay, a child process that forwards the packets between hosts. In the
// process of a load generator, each packet would wait behind thousands of runnable goroutines.
type Network struct {
	relay *exec.Cmd

	mutex    sync.Mutex
	requests io.WriteCloser
	replies  io.Reader
}

// Start must follow EnterNamespace, and works once in a process. ctx bounds only the start. The caller closes the Network.
func Start(ctx context.Context, config Config, seed uint64) (*Network, error) {
	device, err := createDevice(ctx, config.CongestionControl)
	if err != nil {
		return nil, err
	}
	defer device.Close()
	n := &Network{relay: exec.Command("/proc/self/exe", RelayCommand)}
	// Its own process group keeps Ctrl-C from ending the relay before the nodes.
	n.relay.ExtraFiles, n.relay.Stderr, n.relay.SysProcAttr = []*os.File{device}, os.Stderr, &syscall.SysProcAttr{Setpgid: true}
	if n.requests, err = n.relay.StdinPipe(); err != nil {
		return nil, err
	}
	if n.replies, err = n.relay.StdoutPipe(); err != nil {
		return nil, err
	}
	if err := n.relay.Start(); err != nil {
		return nil, fmt.Errorf("start the zones' relay: %w", err)
	}
	_ = unix.Setpriority(unix.PRIO_PGRP, n.relay.Process.Pid, relayNiceness) // Without CAP_SYS_NICE, the relay only has less margin.
	if err := n.callRelay(relaySettings{config, seed}); err != nil {
		n.Close()
		return nil, fmt.Errorf("configure the zones' relay: %w", err)
	}
	return n, nil
}

func (n *Network) callRelay(request any) error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if err := json.NewEncoder(n.requests).Encode(request); err != nil {
		return err
	}
	_, err := io.ReadFull(n.replies, make([]byte, 1))
	return err
}

// BlockLinks drops all packets of the links, which join owned addresses, until the returned function is called.
func (n *Network) BlockLinks(links []proxy.Link) (unblock func()) {
	// A call fails only once the relay has exited, which drops the packets of every link.
	_ = n.callRelay(blockRequest{links, 1})
	return func() { _ = n.callRelay(blockRequest{links, -1}) }
}

// Close ends the relay, which removes the device.
func (n *Network) Close() {
	n.requests.Close()
	_ = n.relay.Wait() // The relay prints its own error.
}

// RunRelay is the child process of Start. It forwards packets until requests ends.
func RunRelay(requests io.Reader, replies io.Writer) error {
	var settings relaySettings
	decoder := json.NewDecoder(requests)
	if err := decoder.Decode(&settings); err != nil {
		return fmt.Errorf("decode the relay's settings: %w", err)
	}
	// A read of a blocking descriptor would not end at Close.
	if err := unix.SetNonblock(deviceDescriptor, true); err != nil {
		return fmt.Errorf("descriptor %d is not the TUN device: %w", deviceDescriptor, err)
	}
	f := startForwarding(settings.Config, settings.Seed, os.NewFile(deviceDescriptor, deviceName))
	defer f.close()
	for {
		if _, err := replies.Write([]byte{0}); err != nil {
			return err
		}
		var request blockRequest
		if err := decoder.Decode(&request); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("decode a request to block links: %w", err)
		}
		f.addBlocks(request.Links, request.Count)
	}
}
