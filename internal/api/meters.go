package api

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"reflect"
	"strconv"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/document"
	"github.com/veltra-depots/ampgrant/internal/common/core/invalid"
	"github.com/veltra-depots/ampgrant/internal/common/token"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

const (
	// readingTimeout outlasts an election. A reading counts as new when it is saved, so it must not wait longer.
	readingTimeout = 2 * time.Second
	// maxReadingTransit is the latest deadline after a reading's arrival. It allows for the lag of storeClock.
	maxReadingTransit = readingTimeout + time.Second
)

func (s *server) registerMeterOperations(r *router) {
	register(r, operation{
		id: "put-base-load", route: "PUT /v1/depots/{id}/circuits/{circuit}/base-load",
		summary: "Report what loads other than chargers draw on a circuit", access: accessMeter, bodyType: reflect.TypeFor[client.Reading](),
		isCheckedByStore: true,
	}, s.putBaseLoad)
	register(r, operation{
		id: "reset-base-load", route: "DELETE /v1/depots/{id}/circuits/{circuit}/base-load",
		summary: "Forget the observed maximum of a base load, and the last reading of a meter that has stopped", access: accessAdmin,
	}, s.resetBaseLoad)
}

type putBaseLoadInput struct {
	ID      string `path:"id" maxLength:"128"`
	Circuit string `path:"circuit" maxLength:"128"`
	WriteParameters
	Deadline int64 `header:"Ampgrant-Deadline" minimum:"0" doc:"The Ampgrant-Store-Time after which the reading is too old, and gets 409"`
	RawBody  []byte
}

type putBaseLoadOutput struct {
	StoreTime string `header:"Ampgrant-Store-Time" doc:"The store's clock in microseconds, for the Ampgrant-Deadline of later readings"`
	Body      client.WriteResult
}

type resetBaseLoadInput struct {
	ID      string `path:"id" maxLength:"128"`
	Circuit string `path:"circuit" maxLength:"128"`
	WriteParameters
}

// readingBody is a client.Reading in whole amperes or watts.
type readingBody struct {
	Amps               []int32 `json:"amps,omitempty" round:"up"`
	Watts              []int32 `json:"watts,omitempty" round:"up"`
	PowerFactorPercent *int32  `json:"power_factor_percent,omitempty" round:"down"`
	Sequence           *int64  `json:"sequence,omitempty"`
	IncludesChargers   bool    `json:"includes_chargers,omitempty"`
}

func (s *server) putBaseLoad(ctx context.Context, caller *wire.Token, input *putBaseLoadInput) (*putBaseLoadOutput, error) {
	var body readingBody
	if _, err := document.ParseJSON(input.RawBody, &body, func() error { return nil }); err != nil {
		return nil, err
	}
	reading := &wire.Reading{DepotId: input.ID, CircuitId: input.Circuit, Amps: body.Amps, Watts: body.Watts, IncludesChargers: body.IncludesChargers}
	reading.RoundingMilliamps = measureRounding(input.RawBody)
	switch hasWatts := len(body.Watts) > 0; {
	case hasWatts && body.PowerFactorPercent != nil:
		reading.PowerFactorPercent = *body.PowerFactorPercent
	case hasWatts:
		reading.PowerFactorPercent = client.DefaultPowerFactorPercent
	case body.PowerFactorPercent != nil:
		return nil, invalid.Errorf("power_factor_percent", *body.PowerFactorPercent, "applies only to a reading in watts")
	}
	if body.Sequence != nil {
		if *body.Sequence < 0 {
			return nil, invalid.Errorf("sequence", *body.Sequence, "must not be negative")
		}
		reading.Sequence = new(uint64(*body.Sequence))
	}
	if refusal := s.setReadingDeadline(ctx, reading, input.Deadline); refusal != nil {
		return nil, refusal
	}
	result, err := s.writeReading(ctx, caller, input.WriteParameters, reading)
	if err != nil {
		return nil, err
	}
	return &putBaseLoadOutput{s.formatStoreTime(), result.Body}, nil
}

// measureRounding returns the wire.Reading.RoundingMilliamps of a valid readingBody.
func measureRounding(rawBody []byte) (milliamps int32) {
	var exact client.Reading
	if json.Unmarshal(rawBody, &exact) != nil {
		return 0
	}
	for _, amps := range exact.Amps {
		milliamps += int32(math.Round((math.Ceil(amps) - amps) * 1000))
	}
	return milliamps
}

// setReadingDeadline takes the caller's deadline, or 0. It refuses a late reading itself, so that no owner remembers that.
func (s *server) setReadingDeadline(ctx context.Context, reading *wire.Reading, deadlineMicros int64) *problem {
	if s.lease.clock.readMicros() == 0 {
		if refusal := s.lease.requireLease(ctx); refusal != nil {
			return refusal
		}
	}
	switch nowMicros := s.lease.clock.readMicros(); {
	case nowMicros == 0: // The leader is of the previous release, or its clock has not started.
		reading.DeadlineMicros = deadlineMicros
	case deadlineMicros != 0 && deadlineMicros < nowMicros:
		refusal := newFieldProblem(http.StatusConflict, client.DeadlineHeader, deadlineMicros, "has passed, so the reading was discarded; the store's time is %d", nowMicros)
		refusal.header = http.Header{client.StoreTimeHeader: {s.formatStoreTime()}}
		return refusal
	default:
		reading.DeadlineMicros = min(cmp.Or(deadlineMicros, math.MaxInt64), nowMicros+maxReadingTransit.Microseconds())
	}
	return nil
}

// formatStoreTime returns an empty string if that is unknown.
func (s *server) formatStoreTime() string {
	if nowMicros := s.lease.clock.readMicros(); nowMicros != 0 {
		return strconv.FormatInt(nowMicros, 10)
	}
	return ""
}

func (s *server) resetBaseLoad(ctx context.Context, caller *wire.Token, input *resetBaseLoadInput) (*output[client.WriteResult], error) {
	return s.writeReading(ctx, caller, input.WriteParameters, &wire.Reading{DepotId: input.ID, CircuitId: input.Circuit, IsStale: true})
}

func (s *server) writeReading(ctx context.Context, caller *wire.Token, parameters WriteParameters, reading *wire.Reading) (*output[client.WriteResult], error) {
	writeCtx, cancel := context.WithTimeout(ctx, readingTimeout)
	defer cancel()
	if reading.IncludesChargers {
		if err := s.estimateBaseLoad(writeCtx, caller, &wire.EstimateBaseLoadRequest{Reading: reading, IsDryRun: parameters.DryRun}); err != nil {
			return nil, err
		}
	}
	result, err := s.writeStore(writeCtx, caller, parameters, &wire.Write{Change: &wire.Write_Reading{Reading: reading}})
	if err != nil {
		return nil, err
	}
	if !parameters.DryRun {
		return &output[client.WriteResult]{client.WriteResult{Version: result.Version}}, nil
	}
	preview, err := s.describeDryRun(ctx, caller, result)
	return &output[client.WriteResult]{preview}, err
}

// estimateBaseLoad sets the Estimate of the request's reading. It first checks what the store will check, because the owner remembers the reading.
func (s *server) estimateBaseLoad(ctx context.Context, caller *wire.Token, request *wire.EstimateBaseLoadRequest) error {
	reading := request.Reading
	if !token.CanReportBaseLoad(caller.Role) {
		return newFieldProblem(http.StatusForbidden, "token", caller.Id, "has the role %s; a reading needs the role meter, safety or admin", caller.Role)
	}
	if refusal := s.lease.requireLease(ctx); refusal != nil {
		return refusal
	}
	if err := cmp.Or(reading.Validate(), s.checkDepotExists(ctx, caller, reading.DepotId)); err != nil {
		return err
	}
	estimate, err := retryAcrossOwners(ctx, s.directory, func(ctx context.Context, d *directory) (*wire.BaseLoadEstimate, error) {
		owner, err := d.findOwner(reading.DepotId)
		if err != nil {
			return nil, err
		}
		ctx, cancel := newOwnerContext(ctx, ownerCallTimeout)
		defer cancel()
		return owner.EstimateBaseLoad(ctx, request)
	})
	switch {
	case err != nil:
		return err
	case estimate.Problem != "":
		return invalid.Errorf("includes_chargers", true, "%s", estimate.Problem)
	case len(estimate.Amps) == 0:
		return newFieldProblem(http.StatusNotFound, "circuit", reading.CircuitId, "depot %s has no such circuit", reading.DepotId)
	}
	reading.Estimate = estimate
	return nil
}

func convertBaseLoad(report *wire.BaseLoadReport) *client.BaseLoad {
	if report == nil {
		return nil
	}
	return &client.BaseLoad{
		Amps: report.Amps, MaxAmps: report.MaxAmps, Source: report.Source, AgeMS: report.AgeMs, AboveMax: report.IsAboveMax,
		ObservedMaxAmps: report.ObservedMaxAmps, OverloadBoundAmps: report.OverloadBoundAmps, NetWatts: report.NetWatts,
	}
}

// describeBaseLoad returns a clause about the constraint's circuit, which may be empty.
func describeBaseLoad(constraint client.Constraint) string {
	switch {
	case constraint.BaseLoadAmps == 0:
		return ""
	case constraint.BaseLoadSource == "reading":
		return fmt.Sprintf(" beside a measured base load of %d A", constraint.BaseLoadAmps)
	case constraint.BaseLoadSource == "stale":
		return fmt.Sprintf(" beside an assumed base load of %d A, as its meter's reading is stale", constraint.BaseLoadAmps)
	default:
		return fmt.Sprintf(" beside an assumed base load of %d A", constraint.BaseLoadAmps)
	}
}

func describeMetering(status *client.ChargerStatus) string {
	if status.WorstCaseAmps == nil {
		return ""
	}
	return fmt.Sprintf("; its share is %d A if the meter's readings stop", *status.WorstCaseAmps)
}
