package client

import (
	"context"
	"errors"
	"net/http"
	"net/url"
	"strconv"
	"time"
)

// readingTimeout ends the retries of a reading, which counts as new when it is saved.
const readingTimeout = 3 * time.Second

// DefaultPowerFactorPercent is the low end for a building with motors and no correction. A lower value converts watts to more amperes.
const DefaultPowerFactorPercent = 80

// Reading is what loads other than chargers draw on a circuit. It is stale after 7.5 to 9 s, so send one every second.
// It has either Amps or Watts.
type Reading struct {
	// Amps has the current on L1, L2 and L3. The server rounds it up, and counts an export of up to the circuit's max_export_amps as 0.
	Amps []float64 `json:"amps,omitempty" minItems:"3" maxItems:"3" doc:"The current on L1, L2 and L3. It is rounded up. A negative value is an export. It counts as 0, and is refused beyond the circuit's max_export_amps. A reading has either amps or watts."`
	// Watts has the active power on L1, L2 and L3. The server converts it to the highest current that it can stand for.
	Watts []float64 `json:"watts,omitempty" minItems:"3" maxItems:"3" doc:"The active power on L1, L2 and L3. It is converted at 90% of the depot's voltage and at power_factor_percent, and rounded up. A negative value is an export, as in amps."`
	// PowerFactorPercent is the lowest power factor of the load, for Watts. It is nil for DefaultPowerFactorPercent.
	PowerFactorPercent *int32 `json:"power_factor_percent,omitempty" minimum:"1" maximum:"100" doc:"The lowest power factor of the load, 80 by default. Only for watts. Use 100 if watts is the apparent power."`
	// IncludesChargers is for a meter that measures the chargers too, such as the grid meter. The server subtracts them.
	IncludesChargers bool `json:"includes_chargers,omitempty" doc:"The meter measures the circuit's chargers too, and the server subtracts them."`
	// Sequence orders the readings of a circuit, so that the server discards one that a later
	// one has overtaken. The Unix time of the measurement in milliseconds will do. Without
	// it, they are ordered by the time of the call.
	Sequence *int64 `json:"sequence,omitempty" minimum:"0"`
}

// BaseLoad is the current of loads other than chargers that counts on a circuit.
type BaseLoad struct {
	// Amps has L1, L2 and L3.
	Amps []int32 `json:"amps"`
	// NetWatts is the measured power of all phases. It is set if Amps is rounded, has the margin of a reading in watts, or omits an export.
	NetWatts *int64 `json:"net_watts,omitempty" doc:"The measured power of all phases, negative for an export. It is set if amps is rounded, has the margin of a reading in watts, or omits an export."`
	// MaxAmps counts without readings. It includes the circuits below.
	MaxAmps int32 `json:"max_amps"`
	// Source is "maximum" for a circuit without a meter of its own.
	Source string `json:"source" enum:"reading,stale,maximum"`
	// AgeMS is that of the latest reading, if there is one.
	AgeMS int64 `json:"age_ms"`
	// AboveMax is set if that reading or ObservedMaxAmps is above MaxAmps on some phase. The reading
	// keeps counting there when it is stale, until a new reading or an admin's reset.
	AboveMax bool `json:"above_max,omitempty"`
	// ObservedMaxAmps is a load above MaxAmps that two successive readings have shown. It replaces MaxAmps until an admin's reset.
	ObservedMaxAmps int32 `json:"observed_max_amps,omitempty"`
	// OverloadBoundAmps is set where the circuit's max_overload_percent leaves the chargers less than the readings would. It is what they get.
	OverloadBoundAmps *int32 `json:"overload_bound_amps,omitempty"`
}

// PutBaseLoad saves a meter's reading. Of options, only DryRun and IdempotencyKey apply. The server discards
// a reading that arrives after the deadline of ctx, or over 3 s after the call, whatever has delayed it.
func (c *Client) PutBaseLoad(ctx context.Context, depotID, circuitID string, reading Reading, options WriteOptions) (*WriteResult, error) {
	ctx, cancel := context.WithTimeout(ctx, readingTimeout)
	defer cancel()
	r := newBaseLoadRequest(http.MethodPut, depotID, circuitID, reading, options)
	sample, _ := c.storeTime.Load().(storeTimeSample)
	if time.Since(sample.receivedAt) < storeTimeLifetime {
		return c.sendReading(ctx, r, sample)
	}
	// The refusal of a deadline that has certainly passed has the store's time. A server without deadlines saves the reading instead.
	result, err := c.sendReading(ctx, r, storeTimeSample{})
	if problem, isProblem := errors.AsType[*Problem](err); isProblem && problem.storeTime != "" {
		return c.sendReading(ctx, r, parseStoreTime(problem.storeTime))
	}
	return result, err
}

// sendReading dates r by the deadline of ctx, and keeps the store's time from the response.
func (c *Client) sendReading(ctx context.Context, r request, sample storeTimeSample) (*WriteResult, error) {
	deadline, _ := ctx.Deadline()
	r.header.Set(DeadlineHeader, strconv.FormatInt(sample.convertTime(deadline), 10))
	result, header, err := fetchJSONAndHeader[WriteResult](ctx, c, r)
	if problem, isProblem := errors.AsType[*Problem](err); isProblem && problem.Field == DeadlineHeader {
		c.storeTime.Store(parseStoreTime(problem.storeTime))
	} else if err == nil {
		c.storeTime.Store(parseStoreTime(header.Get(StoreTimeHeader)))
	}
	return result, err
}

// ResetBaseLoad forgets a circuit's observed maximum, and the last reading of a meter that has stopped, so that
// max_base_load_amps applies again. Of options, only DryRun and IdempotencyKey apply.
func (c *Client) ResetBaseLoad(ctx context.Context, depotID, circuitID string, options WriteOptions) (*WriteResult, error) {
	return fetchJSON[WriteResult](ctx, c, newBaseLoadRequest(http.MethodDelete, depotID, circuitID, nil, options))
}

func newBaseLoadRequest(method, depotID, circuitID string, body any, options WriteOptions) request {
	path := getDepotPath(depotID) + "/circuits/" + url.PathEscape(circuitID) + "/base-load"
	return newWriteRequest(method, path, body, WriteOptions{DryRun: options.DryRun, IdempotencyKey: options.IdempotencyKey})
}
