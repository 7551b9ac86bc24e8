package main

import (
	"context"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"io"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"go.etcd.io/etcd/client/pkg/v3/transport"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/embed"
	"go.uber.org/zap"

	"github.com/veltra-depots/ampgrant/internal/testbed/localcluster"
)

const (
	memberCount     = 3
	startTimeout    = 2 * time.Minute
	maxRequestBytes = 64 << 20
	// memberVariable holds a memberConfig, and makes the process a member.
	memberVariable = "AMPGRANT_ETCD_MEMBER"
)

// A member's ports, as offsets.
const (
	peerPort = iota
	grpcPort
	httpPort
	portsPerMember
)

type memberConfig struct {
	Index             int
	BasePort          int
	Directory         string
	CertFile, KeyFile string
}

func (c memberConfig) getURLs(memberIndex, port int) []url.URL {
	return []url.URL{{Scheme: "https", Host: fmt.Sprint("127.0.0.1:", c.BasePort+memberIndex*portsPerMember+port)}}
}

func (c memberConfig) getTLSInfo() transport.TLSInfo {
	return transport.TLSInfo{CertFile: c.CertFile, KeyFile: c.KeyFile, TrustedCAFile: c.CertFile, ClientCertAuth: true}
}

// runMemberIfChild returns only in a process that startCluster did not start. A
// member exits when its standard input is closed, so it never outlives its parent.
func runMemberIfChild() {
	text := os.Getenv(memberVariable)
	if text == "" {
		return
	}
	var config memberConfig
	err := json.Unmarshal([]byte(text), &config)
	if err == nil {
		_, err = embed.StartEtcd(config.buildEtcdConfig())
	}
	if err == nil {
		_, err = io.Copy(io.Discard, os.Stdin)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "etcd member:", err)
		os.Exit(1)
	}
	os.Exit(0)
}

func (c memberConfig) buildEtcdConfig() *embed.Config {
	var peers []string
	for index := range memberCount {
		peers = append(peers, fmt.Sprintf("member-%d=%s", index, &c.getURLs(index, peerPort)[0]))
	}
	config := embed.NewConfig()
	config.Name, config.InitialCluster = fmt.Sprint("member-", c.Index), strings.Join(peers, ",")
	config.Dir, config.LogLevel = filepath.Join(c.Directory, config.Name), "fatal"
	config.ListenPeerUrls, config.AdvertisePeerUrls = c.getURLs(c.Index, peerPort), c.getURLs(c.Index, peerPort)
	config.ListenClientUrls, config.AdvertiseClientUrls = c.getURLs(c.Index, grpcPort), c.getURLs(c.Index, grpcPort)
	// On a port shared with HTTP, etcd serves gRPC through net/http, which is slower.
	config.ListenClientHttpUrls = c.getURLs(c.Index, httpPort)
	config.PeerTLSInfo, config.ClientTLSInfo = c.getTLSInfo(), c.getTLSInfo()
	config.MaxTxnOps, config.MaxRequestBytes, config.QuotaBackendBytes = 1<<20, maxRequestBytes, 8<<30
	return config
}

// cluster is three child processes.
type cluster struct {
	config      memberConfig
	processes   []*exec.Cmd
	reservation io.Closer // nil if the caller chose the ports.
}

func startCluster(parentDirectory string, basePort int) (*cluster, error) {
	directory, err := os.MkdirTemp(parentDirectory, "etcd-benchmark-")
	if err != nil {
		return nil, err
	}
	c := &cluster{config: memberConfig{BasePort: basePort, Directory: directory}}
	if err := c.startMembers(); err != nil {
		c.stop()
		return nil, err
	}
	return c, nil
}

func (c *cluster) startMembers() error {
	certificate, err := transport.SelfCert(zap.NewNop(), filepath.Join(c.config.Directory, "tls"), []string{"127.0.0.1:0"}, 1, x509.ExtKeyUsageClientAuth)
	if err != nil {
		return err
	}
	c.config.CertFile, c.config.KeyFile = certificate.CertFile, certificate.KeyFile
	if c.config.BasePort == 0 {
		if c.config.BasePort, c.reservation, err = localcluster.ReservePorts(); err != nil {
			return err
		}
	}
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	for index := range memberCount {
		config := c.config
		config.Index = index
		text, err := json.Marshal(config)
		if err != nil {
			return err
		}
		process := exec.Command(executable)
		process.Env, process.Stderr = append(os.Environ(), memberVariable+"="+string(text)), os.Stderr
		if _, err := process.StdinPipe(); err != nil {
			return err
		}
		if err := process.Start(); err != nil {
			return err
		}
		c.processes = append(c.processes, process)
	}
	return nil
}

// stop kills the members and deletes their data.
func (c *cluster) stop() {
	for _, process := range c.processes {
		_ = process.Process.Kill()
		_ = process.Wait() // It reports the signal.
	}
	if c.reservation != nil {
		c.reservation.Close()
	}
	os.RemoveAll(c.config.Directory)
}

// connectToLeader returns a client of the leader alone, which saves etcd the
// forwarding of writes and a follower's delay on the watch.
func (c *cluster) connectToLeader(ctx context.Context) (*clientv3.Client, error) {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	tlsConfig, err := c.config.getTLSInfo().ClientConfig()
	if err != nil {
		return nil, err
	}
	for attempt := 0; ctx.Err() == nil; attempt++ {
		endpoint := c.config.getURLs(attempt%memberCount, grpcPort)[0].String()
		client, err := clientv3.New(clientv3.Config{Endpoints: []string{endpoint}, TLS: tlsConfig, Logger: zap.NewNop(), MaxCallSendMsgSize: maxRequestBytes})
		if err != nil {
			return nil, err
		}
		if status, err := client.Status(ctx, endpoint); err == nil && status.Leader == status.Header.MemberId {
			return client, nil
		}
		client.Close()
		time.Sleep(20 * time.Millisecond)
	}
	return nil, fmt.Errorf("find the etcd leader: %w", ctx.Err())
}

// usage is the sum over the members.
type usage struct {
	cpuSeconds float64
	rssBytes   int
}

func (c *cluster) getUsage() (total usage, err error) {
	for _, process := range c.processes {
		entry, err := procfs.NewProc(process.Process.Pid)
		if err != nil {
			return total, err
		}
		stat, err := entry.Stat()
		if err != nil {
			return total, err
		}
		total = usage{total.cpuSeconds + stat.CPUTime(), total.rssBytes + stat.ResidentMemory()}
	}
	return total, nil
}
