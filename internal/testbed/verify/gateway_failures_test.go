package verify

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/veltra-depots/ampgrant/internal/testbed/history"
	"github.com/veltra-depots/ampgrant/internal/testbed/history/historypb"
)

func TestOnlyOCPPChargersOfTheFailedGatewayMayBeLate(t *testing.T) {
	for gatewayAddress, expectedExemptCount := range map[string]int{"failed:1": 1, "healthy:1": 0, "": 0} {
		s := newScenario(t)
		s.updateState("a", func(state *historypb.ChargerState) { state.OcppGateway = gatewayAddress })
		s.recordMarker(history.MarkerFaultStart)
		s.recordEvent(s.client, &historypb.Event{Marker: &historypb.Marker{Kind: history.MarkerGatewayFailure, Description: "failed:1"}})
		s.putRule("cap", formatCap(30))
		s.setLimit("b", 10)
		s.advance(3 * time.Second)
		s.setLimit("a", 15)
		s.setLimit("b", 15)
		s.recordMarker(history.MarkerFaultEnd)
		report := s.finish(Options{ListOutages: true})
		assert.Equal(t, expectedExemptCount, report.ExemptCounts["ocpp_charger_of_failed_gateway"], gatewayAddress)
		assert.Equal(t, 1, report.Outages[0].ConvergenceMs.Count, gatewayAddress)
		assert.Equal(t, expectedExemptCount == 0, report.Outages[0].ConvergenceMs.P99 > 1000, gatewayAddress)
	}
}

func TestCutBehindAFailedGatewayFreesCurrentOnlyOnceItIsAnswered(t *testing.T) {
	for name, test := range map[string]struct {
		gatewayAddress     string
		isAnswered, isLate bool
	}{
		"lost answer":     {"failed:1", false, false},
		"received answer": {"failed:1", true, true},
		"healthy gateway": {"healthy:1", false, true},
	} {
		s := newScenario(t)
		s.useOCPPForA("acknowledged")
		s.updateState("a", func(state *historypb.ChargerState) { state.OcppGateway = test.gatewayAddress })
		s.recordMarker(history.MarkerFaultStart)
		s.recordEvent(s.client, &historypb.Event{Marker: &historypb.Marker{Kind: history.MarkerGatewayFailure, Description: "failed:1"}})
		s.setLimit("a", 15)
		if test.isAnswered {
			s.receiveStatus("a")
		}
		s.putRule("cap", formatCap(30))
		s.setLimit("b", 10)
		s.advance(3 * time.Second)
		s.receiveStatus("a")
		s.setLimit("b", 15)
		s.recordMarker(history.MarkerFaultEnd)
		convergence := s.finish(Options{ListOutages: true}).Outages[0].ConvergenceMs
		assert.Equal(t, 1, convergence.Count, name)
		assert.Equal(t, test.isLate, convergence.P99 > 1000, name)
	}
}

func TestExemptionEndsOnceTheGatewayHasRecoveredAndTheChargerHasReconnected(t *testing.T) {
	for name, test := range map[string]struct {
		recoveredAddress       string
		hasReconnected, isLate bool
	}{
		"reconnected":                 {"failed:1", true, true},
		"still reconnecting":          {"failed:1", false, false},
		"recovery of another gateway": {"other:1", true, false},
	} {
		s := newScenario(t)
		s.updateState("a", func(state *historypb.ChargerState) { state.OcppGateway = "failed:1" })
		s.recordGatewayRestart("failed:1", test.recoveredAddress)
		if test.hasReconnected {
			s.rebootCharger("a")
			s.setLimit("a", 20)
		}
		s.putRule("cap", formatCap(30))
		s.setLimit("b", 10)
		s.advance(3 * time.Second)
		s.setLimit("a", 15)
		s.setLimit("b", 15)
		s.recordMarker(history.MarkerFaultEnd)
		assert.Equal(t, test.isLate, s.finish(Options{ListOutages: true}).Outages[0].ConvergenceMs.P99 > 1000, name)
	}
}

func TestCutAfterAGatewaysRecoveryCountsAsAnswered(t *testing.T) {
	for recoveredAddress, isLate := range map[string]bool{"failed:1": true, "other:1": false} {
		s := newScenario(t)
		s.useOCPPForA("acknowledged")
		s.recordGatewayRestart("failed:1", recoveredAddress)
		s.updateState("a", func(state *historypb.ChargerState) { state.OcppGateway = "failed:1" })
		s.setLimit("a", 15)
		s.cutOffA()
		s.putRule("cap", formatCap(30))
		s.setLimit("b", 10)
		s.advance(3 * time.Second)
		s.receiveStatus("a")
		s.setLimit("b", 15)
		s.recordMarker(history.MarkerFaultEnd)
		assert.Equal(t, isLate, s.finish(Options{ListOutages: true}).Outages[0].ConvergenceMs.P99 > 1000, recoveredAddress)
	}
}

// recordGatewayRestart starts a fault that continues after the recovery.
func (s *scenario) recordGatewayRestart(failedAddress, recoveredAddress string) {
	s.recordMarker(history.MarkerFaultStart)
	s.recordEvent(s.client, &historypb.Event{Marker: &historypb.Marker{Kind: history.MarkerGatewayFailure, Description: failedAddress}})
	s.recordEvent(s.client, &historypb.Event{Marker: &historypb.Marker{Kind: history.MarkerGatewayRecovery, Description: recoveredAddress}})
}
