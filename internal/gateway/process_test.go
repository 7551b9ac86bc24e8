package gateway_test

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/node"
	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/pki/pkitest"
	"github.com/veltra-depots/ampgrant/internal/gateway"
)

// gatewayArgument makes the test binary run a gateway, so that a benchmark can
// measure the gateway's CPU and memory apart from the load's.
const gatewayArgument = "run-gateway"

func TestMain(m *testing.M) {
	if len(os.Args) != 5 || os.Args[1] != gatewayArgument {
		m.Run()
	} else if err := runGatewayProcess(os.Args[2], os.Args[3], os.Args[4]); err != nil {
		log.Fatal(err)
	}
}

// runGatewayProcess prints the gateway's address and runs until standard input ends.
func runGatewayProcess(credentialsDirectory, metricsAddress, controllerAddress string) error {
	localNode, err := node.Start(node.Options{CredentialsDirectory: credentialsDirectory, MetricsAddress: metricsAddress, LogLevel: "error"})
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		defer cancel()
		_, _ = io.Copy(io.Discard, os.Stdin)
	}()
	listener, err := gateway.Listen(ctx, "127.0.0.1:0")
	if err != nil {
		return err
	}
	fmt.Println(listener.Addr())
	directory := make(fakeDirectory, 1)
	directory <- newDirectory(controllerAddress, 1)
	return gateway.Run(ctx, gateway.Config{Node: localNode, Listener: listener, Directory: directory})
}

type gatewayProcess struct {
	b              *testing.B
	address        string
	metricsAddress string
	stop           func()
}

func startGatewayProcess(b *testing.B, authority *pkitest.Authority, controllerAddress string) *gatewayProcess {
	credentialsDirectory := b.TempDir()
	require.NoError(b, authority.NewCredentials(pki.RoleGateway, "gateway").Save(credentialsDirectory))
	metricsListener := listenOnLoopback(b)
	p := &gatewayProcess{b: b, metricsAddress: metricsListener.Addr().String()}
	require.NoError(b, metricsListener.Close())

	command := exec.Command(os.Args[0], gatewayArgument, credentialsDirectory, p.metricsAddress, controllerAddress)
	command.Stderr = os.Stderr
	input, err := command.StdinPipe()
	require.NoError(b, err)
	output, err := command.StdoutPipe()
	require.NoError(b, err)
	require.NoError(b, command.Start())
	p.stop = sync.OnceFunc(func() {
		input.Close()
		require.NoError(b, command.Wait())
	})
	b.Cleanup(p.stop)
	_, err = fmt.Fscanln(output, &p.address)
	require.NoError(b, err)
	require.Eventually(b, func() bool { return p.getMetric("ampgrant_gateway_streams") == 1 }, testTimeout, pollInterval)
	return p
}

// getMetric returns the value of a metric without labels, or 0 if it is absent.
func (p *gatewayProcess) getMetric(name string) float64 {
	response, err := http.Get("http://" + p.metricsAddress + "/metrics")
	require.NoError(p.b, err)
	defer response.Body.Close()
	for lines := bufio.NewScanner(response.Body); lines.Scan(); {
		if text, found := strings.CutPrefix(lines.Text(), name+" "); found {
			value, err := strconv.ParseFloat(text, 64)
			require.NoError(p.b, err)
			return value
		}
	}
	return 0
}
