package qualify

import (
	"errors"
	"fmt"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// samplePeriod is the interval at which Run asks for meter values.
const samplePeriod = time.Second

var errReconnected = errors.New("the charger has opened another connection")

// Link is the clock of Run, and its connections to one charger.
type Link interface {
	Now() time.Time
	// Send writes to the newest connection. A failure ends that connection.
	Send(message []byte)
	// RequestPowerCycle asks the user to switch the charger off and on. It does not wait.
	RequestPowerCycle()
	// Disconnect closes the newest connection, and refuses others for offlineDuration. It does not wait.
	Disconnect(offlineDuration time.Duration)
	// SelectOtherVersion reports false unless the charger has offered a version that is still untested. Otherwise it
	// closes the newest connection, accepts only that version from then on, and asks the user for a reboot.
	SelectOtherVersion() bool
	// Receive returns the next event, or the zero value at deadline.
	Receive(deadline time.Time) (Event, error)
}

// Event is a message, or a new connection if Version is set.
type Event struct {
	Version codec.Version
	Message []byte
}

// qualifier is the state of Run.
type qualifier struct {
	link     Link
	model    topology.OCPPModel
	encoding *chargerpb.OcppEncoding
	// followTime is how long the vehicle took to follow a cut.
	followTime time.Duration

	// session and status are those of the newest connection. status is nil before its first reading.
	session         *ocpp.Session
	version         codec.Version
	status          *chargerpb.Status
	connectionCount uint64
	sequence        uint64

	// While delaysHeartbeat is set, the next reply to a Heartbeat goes to delayedReply.
	delaysHeartbeat bool
	heartbeatID     string
	delayedReply    []byte
}

// waitUntil serves the charger until isDone or timeout. It fails with errReconnected
// at a new connection.
func (q *qualifier) waitUntil(timeout time.Duration, isDone func() bool) (isMet bool, err error) {
	end := q.link.Now().Add(timeout)
	for {
		deadline := end
		if q.session != nil {
			output := q.session.Step(q.link.Now())
			if output.Failure != nil {
				return false, output.Failure
			}
			if q.sendOutput(output); output.Deadline.Before(end) {
				deadline = output.Deadline
			}
		}
		if isMet = isDone(); isMet || !q.link.Now().Before(end) {
			return isMet, nil
		}
		event, err := q.link.Receive(deadline)
		switch {
		case err != nil:
			return false, err
		case event.Version != "":
			q.connectionCount, q.version = q.connectionCount+1, event.Version
			q.session, q.status = ocpp.NewSession(ocpp.Config{Version: event.Version, ConnectionID: q.connectionCount, IsExperiment: true}, q.link.Now()), nil
			return false, errReconnected
		case event.Message != nil && q.session != nil:
			if frame, err := codec.ParseFrame(event.Message); err == nil && frame.Action == "Heartbeat" && q.delaysHeartbeat {
				q.heartbeatID, q.delaysHeartbeat = frame.ID, false
			}
			q.session.HandleMessage(q.link.Now(), event.Message)
			q.session.HandleFrame(q.link.Now(), &chargerpb.Downlink{OcppBootAcceptance: &chargerpb.OcppBootAcceptance{FirmwareVersion: q.session.GetFirmwareVersion()}})
		}
	}
}

func (q *qualifier) sendOutput(output ocpp.Output) {
	if output.Status != nil {
		q.status = output.Status
	}
	for _, message := range output.ToCharger {
		if frame, err := codec.ParseFrame(message); err == nil && frame.Type == codec.TypeResult && frame.ID == q.heartbeatID {
			q.delayedReply, q.heartbeatID = message, ""
		} else {
			q.link.Send(message)
		}
	}
}

// withholdReplies discards every message for duration, and then closes the connection.
func (q *qualifier) withholdReplies(duration time.Duration) error {
	for end := q.link.Now().Add(duration); q.link.Now().Before(end); {
		if _, err := q.link.Receive(end); err != nil {
			return err
		}
	}
	q.disconnect(0)
	return nil
}

func (q *qualifier) disconnect(offlineDuration time.Duration) {
	q.link.Disconnect(offlineDuration)
	q.session, q.status = nil, nil
}

// waitForReading returns after a clock reading. With needsBoot, its connection must have had a BootNotification.
func (q *qualifier) waitForReading(timeout time.Duration, needsBoot bool) error {
	for end := q.link.Now().Add(timeout); ; {
		isMet, err := q.waitUntil(end.Sub(q.link.Now()), func() bool { return q.status != nil && (!needsBoot || q.session.GetFirmwareVersion() != "") })
		switch {
		case errors.Is(err, errReconnected):
		case errors.Is(err, ocpp.ErrReplyTimeout):
			q.session, q.status = nil, nil // The charger is rebooting.
		case err != nil:
			return err
		case !isMet && needsBoot:
			return fmt.Errorf("the charger has sent no BootNotification within %v", timeout)
		case !isMet:
			return fmt.Errorf("the charger has not reconnected within %v", timeout.Round(time.Second))
		default:
			// A new session reports the meter only once it knows the encoding.
			q.session.SetEncoding(q.encoding)
			return nil
		}
	}
}

// sendGrant returns once the charger has accepted limitAmps. A lease of 0 never ends.
func (q *qualifier) sendGrant(limitAmps int32, lease time.Duration, isSetup bool) error {
	q.sequence++
	anchor := q.status.Ocpp.Anchor
	grant := &chargerpb.Grant{
		Epoch: 1, Sequence: q.sequence, BootId: q.connectionCount, LimitAmps: limitAmps, FallbackAmps: lowAmps,
		ExpiresAt: time.Unix(anchor, 0).Add(lease).UnixMicro(),
		Ocpp:      &chargerpb.OcppGrant{Encoding: q.encoding, Anchor: anchor, IsSetup: isSetup, EarnsTrust: true},
	}
	if lease == 0 {
		grant.FallbackAmps = limitAmps
	}
	q.session.HandleGrant(q.link.Now(), grant)
	isRefused := func() bool { return q.status.Ocpp.Refusal.GetSequence() == q.sequence }
	isMet, err := q.waitUntil(stepTimeout, func() bool {
		return isRefused() || q.status.Sequence == q.sequence && (!isSetup || q.status.Ocpp.IsSetUp || q.status.Ocpp.SetupFailure != "")
	})
	switch {
	case err != nil:
		return err
	case isRefused():
		return newFailure("%s", q.status.Ocpp.Refusal.Description)
	case q.status.Ocpp.SetupFailure != "":
		return newFailure("%s", q.status.Ocpp.SetupFailure)
	case !isMet:
		return newFailure("it has not accepted %d A within %v", limitAmps, stepTimeout)
	}
	return nil
}

// callCharger returns after any reply.
func (q *qualifier) callCharger(sent codec.Call) (isAccepted bool, err error) {
	isAnswered := false
	q.session.SendCall(sent, func(reply codec.Frame) { isAnswered, isAccepted = true, reply.IsAccepted() })
	_, err = q.waitUntil(stepTimeout, func() bool { return isAnswered })
	return isAccepted, err
}

// waitForSample passes isDone each measurement that was taken after start.
func (q *qualifier) waitForSample(start time.Time, timeout time.Duration, isDone func(amps int32) bool) (isMet bool, err error) {
	for end := q.link.Now().Add(timeout); err == nil && !isMet && q.link.Now().Before(end); {
		q.session.RequestMessage(codec.ActionMeterValues, true)
		isMet, err = q.waitUntil(samplePeriod, func() bool {
			extension := q.status.Ocpp
			return extension.MeasuredAmps != nil && extension.MeasuredAt > start.UnixMicro() && isDone(*extension.MeasuredAmps)
		})
	}
	return isMet, err
}
