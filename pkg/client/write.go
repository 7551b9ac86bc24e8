package client

import (
	"cmp"
	"crypto/rand"
	"errors"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"
)

const (
	callTimeHeader = "Ampgrant-Call-Time"
	// maxClockOffset allows for the resolution of the Date header.
	maxClockOffset = 2 * time.Second
)

// WriteOptions modify a write. The zero value is an unconditional write.
type WriteOptions struct {
	// IfVersion is the version that the rule must have, or the revision that
	// the topology must have. For a rule, 0 requires that it does not exist.
	IfVersion *uint64
	// IdempotencyKey is empty for a random key.
	IdempotencyKey string
	// DryRun checks the write, reports its effect and changes nothing.
	DryRun bool
	// AllowRemoval lets PutTopology remove the depots that its fleet lacks.
	AllowRemoval bool
	// AllowLoosening lets a change of the topology loosen physical assumptions, and safety and utility rules.
	AllowLoosening bool
	// ConfirmRewired has the ids of exactly the chargers that a change of the topology puts on other circuits or phases.
	// It is part of the request's header, which may have 16 KiB. A longer list needs TopologyPatch.ConfirmRewired.
	ConfirmRewired []string
	// WaitTimeout, if positive, makes PutRule wait up to that long for the rule
	// to be enforced. WriteResult.Status says whether it is.
	WaitTimeout time.Duration
}

// WriteResult is the response to a write.
type WriteResult struct {
	// Version is the revision of the write. It is absent after a dry run.
	Version uint64 `json:"version,omitempty"`
	// Status, PendingDepots, Secured, BaseLoadExcesses and CapScope are set after a wait, as in RuleStatus.
	Status           RuleState        `json:"status,omitempty"`
	PendingDepots    []PendingDepot   `json:"pending_depots,omitempty"`
	BaseLoadExcesses []BaseLoadExcess `json:"base_load_excesses,omitempty"`
	Secured          *bool            `json:"secured,omitempty"`
	CapScope         CapScope         `json:"cap_scope,omitempty" enum:"each_depot"`
	DryRun           bool             `json:"dry_run,omitempty"`
	// TargetChanges and PausedCount are set after a dry run of rules or of a reading. They are
	// its Effect, as if every saved rule that has not ended were active now.
	TargetChanges []TargetChange `json:"target_changes,omitzero"`
	PausedCount   int            `json:"paused_count,omitempty"`
	// Immediate is set if a saved rule starts later in some depot. It is then what saving does now.
	Immediate *Effect `json:"immediate,omitempty"`
	// AtStart is set beside Immediate. It is what the start then changes, from the targets that saving leaves.
	AtStart *Effect `json:"at_start,omitempty"`
	// Schedules says, after a dry run, when each rule with a schedule is active before and after the write.
	Schedules []ScheduleChange `json:"schedules,omitempty"`
	// Notices has a line for each number of the request that was rounded, and for each stored field
	// that the request omits and its client may not know; see SchemaHeader.
	Notices []string `json:"notices,omitempty"`
	// Warnings describes what is valid in a topology, but probably not intended.
	Warnings []string `json:"warnings,omitempty"`
	// The ids of the depots that a write of the whole topology affects.
	AddedDepots   []string `json:"added_depots,omitempty"`
	ChangedDepots []string `json:"changed_depots,omitempty"`
	RemovedDepots []string `json:"removed_depots,omitempty"`
	// CompletesInSeconds is set after a token's revocation, and is at most 30. Until it has passed, the token
	// may read status on an api node that is cut off from the store. PendingAPINodes names those, if they are known.
	CompletesInSeconds *int     `json:"completes_in_seconds,omitempty"`
	PendingAPINodes    []string `json:"pending_api_nodes,omitempty"`
}

func newWriteRequest(method, path string, body any, options WriteOptions) request {
	r := request{method: method, path: path, body: body, query: newWaitQuery(options.WaitTimeout), header: http.Header{}}
	r.header.Set("Idempotency-Key", cmp.Or(options.IdempotencyKey, rand.Text()))
	r.header.Set(callTimeHeader, strconv.FormatInt(time.Now().UnixMicro(), 10))
	r.header.Set(SchemaHeader, strconv.Itoa(Schema))
	if options.IfVersion != nil {
		r.header.Set("If-Match", `"`+strconv.FormatUint(*options.IfVersion, 10)+`"`)
	}
	if options.DryRun {
		r.query.Set("dry_run", "true")
	}
	if options.AllowLoosening {
		r.query.Set("allow_loosening", "true")
	}
	if len(options.ConfirmRewired) > 0 {
		r.query.Set("confirm_rewired", strings.Join(options.ConfirmRewired, ","))
	}
	if options.AllowRemoval {
		r.query.Set("allow_removal", "true")
	}
	return r
}

// correctCallTime converts the call time to the api node's clock if err may be due to the local clock, and reports whether it has.
// The store refuses a call that seems older than the keys that it has forgotten.
func (r *request) correctCallTime(err error) bool {
	problem, ok := errors.AsType[*Problem](err)
	if !ok || problem.Status != http.StatusConflict || problem.Field != "Idempotency-Key" || problem.clockOffset.Abs() <= maxClockOffset {
		return false
	}
	unixMicros, err := strconv.ParseInt(r.header.Get(callTimeHeader), 10, 64)
	if err == nil {
		r.header.Set(callTimeHeader, strconv.FormatInt(unixMicros+problem.clockOffset.Microseconds(), 10))
	}
	return err == nil
}

func newWaitQuery(timeout time.Duration) url.Values {
	if timeout <= 0 {
		return url.Values{}
	}
	return url.Values{"wait": {string(RuleEnforced)}, "timeout": {timeout.String()}}
}
