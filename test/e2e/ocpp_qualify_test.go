package e2e

import (
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/internal/testbed/ocppcharger"
)

// runCharger exchanges the messages of charger until the socket is closed.
func runCharger(t *testing.T, charger *ocppcharger.Charger, socket *websocket.Conn) {
	defer socket.CloseNow() //nolint:errcheck // The other side may have closed it.
	received := make(chan []byte)
	go func() {
		defer close(received)
		for _, message, err := socket.Read(t.Context()); err == nil; _, message, err = socket.Read(t.Context()) {
			received <- message
		}
	}()
	for charger.Connect(); ; {
		messages, deadline := charger.Step(time.Now())
		for _, message := range messages {
			_ = socket.Write(t.Context(), websocket.MessageText, message) // A failure also ends the reads.
		}
		select {
		case <-time.After(time.Until(deadline)):
		case message, isOpen := <-received:
			if !isOpen {
				return
			}
			if err := charger.HandleMessage(time.Now(), message); err != nil {
				t.Errorf("the charger received %s: %v", message, err)
			}
		}
	}
}

// The experiments from the power cut on take minutes, so the tests of package qualify run
// those on a simulated clock.
func TestQualifyRunsExperimentsOnAConnectedCharger(t *testing.T) {
	t.Parallel()
	c := startUnverifiedCluster(t, newDepot("north", 40, "native"))
	password := c.createPassword("bus")
	qualify := func(fault ocppcharger.ProfileFault) *peer {
		output, err := os.Create(filepath.Join(t.TempDir(), "output"))
		require.NoError(t, err)
		defer output.Close()
		command := c.newCLICommand("charger qualify bus --listen 127.0.0.1:0 --credentials", c.GetFiles().GetCredentialsPath("gateway-1"),
			"--ocpp-passwords", c.GetFiles().GetOCPPPasswordsPath())
		command.Stdout, command.Stderr = output, output
		require.NoError(t, command.Start())
		process := &peer{t, output.Name(), command.Process}
		const addressPattern = `wss://(\S+)/bus\n`
		address := regexp.MustCompile(addressPattern).FindStringSubmatch(process.waitForOutput(addressPattern))[1]

		_, statusCode := c.dialOCPPAt(address, "bus", "wrong")
		require.Equal(t, http.StatusUnauthorized, statusCode)
		socket, _ := c.dialOCPPAt(address, "bus", password)
		require.NotNil(t, socket)
		charger := ocppcharger.New(ocppcharger.Config{
			Version: codec.Version16, HardwareMaxAmps: 32, ConnectorCount: 1, ReplyTimeout: time.Minute, MeterPeriod: time.Second, FirmwareVersion: "7.1",
		})
		charger.Fault = fault
		charger.SetVehicle(0, ocppcharger.Vehicle{MaxAmps: 32})
		done := make(chan struct{})
		go func() {
			defer close(done)
			runCharger(t, charger, socket)
		}()
		t.Cleanup(func() {
			_, _ = command.Process.Kill(), command.Wait() // It may have exited already.
			<-done
		})
		return process
	}
	healthy, rejecting := qualify(ocppcharger.NoFault), qualify(ocppcharger.RejectsProfiles)
	rejecting.waitForOutput(`(?s)FAILED  accepts a lease and the guard.*trust: uncontrolled\n  firmware_version: "7.1"`)
	healthy.waitForOutput(`passed  accepts a lease and the guard\npassed  follows a cut\npassed  keeps the limit under a higher default profile\n`)
	healthy.waitForOutput(`higher default profile\npassed  keeps the limit under a higher transaction profile\nNow switch`)
}
