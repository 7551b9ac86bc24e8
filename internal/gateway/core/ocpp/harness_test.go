package ocpp_test

import (
	"bytes"
	"cmp"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/gateway/billingqueue"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/internal/store/recordclient/recordtest"
	"github.com/veltra-depots/ampgrant/internal/testbed/ocppcharger"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

const connectionID = 7

// harness connects a session to a simulated charger.
type harness struct {
	// originalStatus is the message of which status is a copy.
	originalStatus *chargerpb.Status

	t        *testing.T
	now      time.Time
	config   ocpp.Config
	session  *ocpp.Session
	charger  *ocppcharger.Charger
	quirks   []ocppcharger.Quirk
	encoding *chargerpb.OcppEncoding
	sequence uint64
	// These are the owner's part.
	lacksOwner, lacksStore, refusesTransactions, repeatsSetup, isDelegated bool
	// storedHandover is the latest for which the session has had a receipt.
	storedHandover *chargerpb.OcppHandover
	handover       *chargerpb.OcppHandover

	status  *chargerpb.Status
	failure error
	// toCharger is delivered unless isStalled is set. sent keeps every message.
	toCharger [][]byte
	isStalled bool
	// stallsAtAction, unless it is empty, sets isStalled at a call whose action ends with it.
	stallsAtAction  string
	sent            []codec.Frame
	chargerCalls    []codec.Frame
	toUpstream      []codec.Frame
	upstreamFailure error
	// store has the outbox, in which each connection has its queue.
	store       *recordtest.Store
	queue       *billingqueue.Queue
	resumeIDTag string
	// interceptCall, if not nil, may return the payload of a result. The charger then does not get the call.
	interceptCall func(call codec.Frame) string
}

func forEachVersion(t *testing.T, test func(t *testing.T, version codec.Version)) {
	for _, version := range []codec.Version{codec.Version16, codec.Version201} {
		t.Run(string(version), func(t *testing.T) { test(t, version) })
	}
}

func newHarness(t *testing.T, version codec.Version, changes ...func(*harness, *ocppcharger.Config)) *harness {
	h := &harness{
		t:           t,
		store:       recordtest.NewStore(),
		resumeIDTag: "DEPOT",
		now:         time.Date(2030, time.March, 1, 12, 0, 0, 0, time.UTC),
		config:      ocpp.Config{Version: version, ConnectionID: connectionID},
		encoding:    &chargerpb.OcppEncoding{Divisor: 1, ConnectorCount: 1, ReadingPeriodSeconds: 10, PhaseCount: 1, Voltage: 230},
	}
	h.store.ReadClock = func() time.Time { return h.now }
	config := ocppcharger.Config{Version: version, HardwareMaxAmps: 32, ConnectorCount: 1, ReplyTimeout: time.Minute, FirmwareVersion: "1.0"}
	for _, change := range changes {
		change(h, &config)
	}
	h.charger = ocppcharger.New(config)
	h.charger.Quirks = h.quirks
	h.connect()
	return h
}

func (h *harness) connect() {
	h.session, h.status, h.failure, h.toCharger = ocpp.NewSession(h.config, h.now), nil, nil, nil
	if h.queue != nil {
		h.queue.Release()
	}
	h.queue = billingqueue.New(h.store.NewClient(), "charger")
	h.charger.Connect()
	if h.exchange(); h.status == nil {
		h.advance(500 * time.Millisecond)
	}
}

// exchange passes messages until both sides are silent.
func (h *harness) exchange() {
	for h.failure == nil {
		output := h.session.Step(h.now)
		h.failure = output.Failure
		require.True(h.t, h.failure != nil || output.Deadline.After(h.now), "deadline %v is not after %v", output.Deadline, h.now)
		if sent, copied := output.Status, output.Status.CloneVT(); sent != nil {
			h.t.Cleanup(func() {
				require.True(h.t, sent.EqualVT(copied), "a Status has changed after its Step:\n%v\n%v", copied, sent)
			})
			h.originalStatus, output.Status = sent, sent.CloneVT() // Some tests edit the handover.
		}
		acceptsBoot := output.Status.GetOcpp().GetAwaitsBootAcceptance() && !h.lacksOwner
		if acceptsBoot {
			h.session.HandleFrame(h.now, &chargerpb.Downlink{OcppBootAcceptance: &chargerpb.OcppBootAcceptance{FirmwareVersion: output.Status.Ocpp.FirmwareVersion}})
		} else if output.Status != nil {
			h.status, h.handover = output.Status, cmp.Or(output.Status.Ocpp.Handover, h.handover)
		}
		sendsReceipt := output.Status.GetOcpp().GetStorageRequest() != 0 && !h.lacksOwner && !h.lacksStore
		if sendsReceipt {
			h.storedHandover = h.handover
			// Its sequence is outdated, so only the receipt counts.
			h.session.HandleGrant(h.now, &chargerpb.Grant{BootId: connectionID, Ocpp: &chargerpb.OcppGrant{Encoding: h.encoding, StorageReceipt: output.Status.Ocpp.StorageRequest}})
		}
		if output.OutboxCommand != nil {
			result, err := h.queue.Execute(h.t.Context(), output.OutboxCommand)
			h.session.GetProxy().HandleCommandResult(h.now, result, err)
		}
		if output.UpstreamFailure != nil {
			h.upstreamFailure = output.UpstreamFailure
		}
		h.toCharger = append(h.toCharger, output.ToCharger...)
		h.sent, h.toUpstream = h.appendFrames(h.sent, output.ToCharger), h.appendFrames(h.toUpstream, output.ToUpstream)
		if h.stallsAtAction != "" && len(output.ToCharger) > 0 && strings.HasSuffix(h.sent[len(h.sent)-1].Action, h.stallsAtAction) {
			h.isStalled = true
		}
		var results [][]byte
		if !h.isStalled {
			results = h.deliverMessages()
			h.toCharger = nil
		}
		messages, _ := h.charger.Step(h.now)
		if messages = append(results, messages...); len(messages) == 0 && !acceptsBoot && !sendsReceipt && output.OutboxCommand == nil {
			return
		}
		for _, message := range messages {
			if frame, err := codec.ParseFrame(message); err == nil && frame.Type == codec.TypeCall {
				h.chargerCalls = append(h.chargerCalls, frame)
			}
			h.session.HandleMessage(h.now, message)
		}
	}
}

// deliverMessages passes toCharger on, and returns the results of interceptCall.
func (h *harness) deliverMessages() (results [][]byte) {
	for index, frame := range h.appendFrames(nil, h.toCharger) {
		if h.interceptCall != nil && frame.Type == codec.TypeCall {
			if payload := h.interceptCall(frame); payload != "" {
				results = append(results, codec.NewResult(frame.ID, []byte(payload)).Encode())
				continue
			}
		}
		require.NoError(h.t, h.charger.HandleMessage(h.now, h.toCharger[index]))
	}
	return results
}

func (h *harness) appendFrames(frames []codec.Frame, messages [][]byte) []codec.Frame {
	for _, message := range messages {
		frame, err := codec.ParseFrame(message)
		if bytes.Contains(message, []byte(`\ud83d"`)) { // It is valid JSON, which only the lenient parser reads.
			frame, _, _ = codec.ParseChargerFrame(h.config.Version, message)
		} else {
			require.NoError(h.t, err)
		}
		frames = append(frames, frame)
	}
	return frames
}

func (h *harness) advance(duration time.Duration) {
	for end := h.now.Add(duration); h.now.Before(end); h.exchange() {
		h.now = h.now.Add(100 * time.Millisecond)
		if h.failure != nil {
			h.charger.Step(h.now)
		}
	}
}

// newGrant returns a lease of 27 s from the latest anchor.
func (h *harness) newGrant(limitAmps, fallbackAmps int32) *chargerpb.Grant {
	h.sequence++
	anchor, isSetup := h.status.Ocpp.Anchor, h.sequence == 1 || h.repeatsSetup
	return &chargerpb.Grant{
		Epoch: 1, Sequence: h.sequence, BootId: connectionID, LimitAmps: limitAmps, FallbackAmps: fallbackAmps,
		ExpiresAt: time.Unix(anchor+27, 0).UnixMicro(),
		Ocpp: &chargerpb.OcppGrant{
			Encoding: h.encoding, Anchor: anchor, IsSetup: isSetup, RequiresGuard: !isSetup, Handover: h.handover, RefusesTransactions: h.refusesTransactions,
			ResumeIdTag: h.resumeIDTag, IsDelegated: h.isDelegated,
		},
	}
}

func (h *harness) sendGrant(limitAmps, fallbackAmps int32) {
	h.session.HandleGrant(h.now, h.newGrant(limitAmps, fallbackAmps))
	h.exchange()
}

func (h *harness) requireLimit(expectedAmps int32) {
	h.t.Helper()
	require.Equal(h.t, expectedAmps, h.charger.GetState().LimitAmps)
}

func (h *harness) countSent(action string) (count int) {
	for _, frame := range h.sent {
		if frame.Action == action {
			count++
		}
	}
	return count
}

func getMaximumPurpose(version codec.Version) string {
	if version == codec.Version16 {
		return "ChargePointMaxProfile"
	}
	return "ChargingStationMaxProfile"
}

func withQuirks(quirks ...ocppcharger.Quirk) func(*harness, *ocppcharger.Config) {
	return func(h *harness, _ *ocppcharger.Config) { h.quirks = quirks }
}

// receive passes the session a message that the simulated charger would not send.
func (h *harness) receive(template string, arguments ...any) {
	h.session.HandleMessage(h.now, fmt.Appendf(nil, template, arguments...))
	h.exchange()
}

func (h *harness) plug() {
	h.charger.SetVehicle(0, ocppcharger.Vehicle{MaxAmps: 32})
	h.exchange()
}

func (h *harness) requireDraw(expectedAmps int32) {
	h.t.Helper()
	require.NoError(h.t, h.failure)
	require.Equal(h.t, expectedAmps, h.charger.GetDrawAmps())
}

// skipTime is advance without the steps in between.
func (h *harness) skipTime(duration time.Duration) {
	h.now = h.now.Add(duration)
	h.exchange()
	require.NoError(h.t, h.failure)
}
