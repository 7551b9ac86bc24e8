package state

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/veltra-depots/ampgrant/internal/common/core/invalid"
	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/token"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/access"
	"github.com/veltra-depots/ampgrant/internal/store/core/fleet"
	"github.com/veltra-depots/ampgrant/internal/store/core/idempotency"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
	"github.com/veltra-depots/ampgrant/internal/store/core/passwords"
	"github.com/veltra-depots/ampgrant/internal/store/core/refusals"
)

// Limits on one write.
const (
	MaxBatchOperationCount = 100_000
	MaxIdempotencyKeyBytes = 256
)

// usualEncodingBytes stay on the stack.
const usualEncodingBytes = 256

var errNoChange = invalid.Errorf("change", "", "is missing or of an unknown kind")

// PrepareWrite checks all of write that does not depend on the state, and takes
// ownership of it. Apply accepts only writes that have passed it. The leader calls
// it before it proposes, so that this work is done once and does not delay the
// entries of other writers.
func PrepareWrite(write *wire.Write) (*wire.ClientWrite, *wire.Refusal) {
	if refusal := checkWrite(write); refusal != nil {
		return nil, refusal
	}
	prepared := &wire.ClientWrite{Write: write}
	if write.IdempotencyKey == "" || write.DryRun {
		return prepared, nil
	}
	key := sha256.Sum256(append(append(append(make([]byte, 0, usualEncodingBytes), write.TokenId...), 0), write.IdempotencyKey...))
	prepared.KeyHash = slices.Clone(key[:idempotency.KeyBytes])
	var err error
	if prepared.BodyHash, err = hashChange(write); err != nil {
		return nil, refusals.ConvertError(err)
	}
	for _, released := range migrate.ListReleasedChanges(write.GetTopology()) {
		hash, err := hashChange(&wire.Write{Change: &wire.Write_Topology{Topology: released}})
		if err != nil {
			return nil, refusals.ConvertError(err)
		}
		prepared.ReleasedBodyHashes = append(prepared.ReleasedBodyHashes, hash)
	}
	if equivalent := findEquivalentCreation(write.GetRules().GetOperations()); equivalent != nil {
		hash, err := hashChange(&wire.Write{Change: &wire.Write_Rules{Rules: &wire.RuleBatch{Operations: []*wire.RuleOperation{equivalent}}}})
		if err != nil {
			return nil, refusals.ConvertError(err)
		}
		prepared.ReleasedBodyHashes = append(prepared.ReleasedBodyHashes, hash)
	}
	return prepared, nil
}

// findEquivalentCreation returns a single operation with "If-None-Match: *" as one with the version 0, or the reverse, and otherwise nil.
func findEquivalentCreation(operations []*wire.RuleOperation) *wire.RuleOperation {
	if len(operations) != 1 {
		return nil
	}
	switch operation := operations[0]; {
	case operation.Precondition == nil && operation.IfVersion != nil && *operation.IfVersion == 0:
		return &wire.RuleOperation{Id: operation.Id, Rule: operation.Rule, Precondition: &wire.Precondition{IfNoneMatch: &wire.VersionSet{Any: true}}}
	case operation.IfVersion == nil && operation.Precondition.GetIfMatch() == nil && operation.Precondition.GetIfNoneMatch().GetAny():
		return &wire.RuleOperation{Id: operation.Id, Rule: operation.Rule, IfVersion: new(uint64(0))}
	}
	return nil
}

func hashChange(write *wire.Write) (uint64, error) {
	body, err := encodeChange(make([]byte, 0, usualEncodingBytes), write)
	hash := sha256.Sum256(body)
	return binary.BigEndian.Uint64(hash[:]), err
}

// encodeChange returns the same bytes for equal changes. The generated encoder is
// faster, but writes labels in random order. The result may be in buffer.
func encodeChange(buffer []byte, write *wire.Write) ([]byte, error) {
	hasLabelScope := func(operation *wire.RuleOperation) bool { return len(operation.Rule.GetScope().GetLabels()) > 0 }
	if change, isRules := write.Change.(*wire.Write_Rules); isRules && change.Rules != nil && !slices.ContainsFunc(change.Rules.Operations, hasLabelScope) {
		sizeBytes := change.SizeVT()
		buffer = slices.Grow(buffer, sizeBytes)[:sizeBytes]
		_, err := change.MarshalToSizedBufferVT(buffer)
		return buffer, err
	}
	if requestHash := write.GetTopology().GetRequestSha256(); len(requestHash) > 0 {
		return requestHash, nil
	}
	change := &wire.Write{Change: write.Change}
	if edit := write.GetTopology(); edit != nil {
		change.Change = &wire.Write_Topology{Topology: migrate.ConvertToHashedForm(edit)}
	}
	if reading := write.GetReading(); reading != nil { // These may differ between the api nodes that get a request.
		reading = reading.CloneVT()
		reading.Estimate, reading.DeadlineMicros, reading.RoundingMilliamps, change.Change = nil, 0, 0, &wire.Write_Reading{Reading: reading}
	}
	return proto.MarshalOptions{Deterministic: true}.Marshal(change)
}

func checkWrite(write *wire.Write) *wire.Refusal {
	if key := write.GetIdempotencyKey(); len(key) > MaxIdempotencyKeyBytes {
		return refusals.Newf(wire.Refusal_CODE_INVALID, "Idempotency-Key", key, "is longer than %d bytes", MaxIdempotencyKeyBytes)
	}
	switch change := write.GetChange().(type) {
	case *wire.Write_Rules:
		return checkRuleBatch(change.Rules.GetOperations())
	case *wire.Write_Topology:
		return refusals.ConvertError(validateTopologyChange(change.Topology))
	case *wire.Write_Planning:
		return checkPlanningBatch(change.Planning)
	case *wire.Write_Reading:
		return refusals.ConvertError(fleet.ValidateReading(change.Reading))
	case *wire.Write_Passwords:
		return refusals.ConvertError(passwords.Validate(change.Passwords))
	case *wire.Write_CreateToken:
		return refusals.ConvertError(access.ValidateToken(change.CreateToken))
	case *wire.Write_RevokeKeyId:
		return refusals.ConvertError(access.ValidateKeyID(change.RevokeKeyId))
	case *wire.Write_EnableTokens:
		return refusals.ConvertError(validateSelection(change.EnableTokens, token.ValidateID))
	case *wire.Write_AttestDepots:
		return refusals.ConvertError(validateSelection(change.AttestDepots, topology.ValidateID))
	case nil:
		return refusals.ConvertError(errNoChange)
	default:
		return nil
	}
}

func checkRuleBatch(operations []*wire.RuleOperation) *wire.Refusal {
	if len(operations) == 0 {
		return refusals.Newf(wire.Refusal_CODE_INVALID, "operations", "", "a batch needs at least one operation")
	}
	if len(operations) > MaxBatchOperationCount {
		return refusals.Newf(wire.Refusal_CODE_LIMIT_EXCEEDED, "operations", len(operations),
			"exceeds the limit of %d operations in a batch", MaxBatchOperationCount)
	}
	seenIDs := make(map[string]struct{}, len(operations))
	for index, operation := range operations {
		err := prepareRuleOperation(operation)
		if _, isDuplicate := seenIDs[operation.Id]; isDuplicate {
			err = invalid.Errorf("id", operation.Id, "appears twice in the batch")
		}
		if refusal := refusals.ConvertError(err); refusal != nil {
			refusal.OperationIndex = uint32(index)
			return refusal
		}
		seenIDs[operation.Id] = struct{}{}
	}
	return nil
}

func prepareRuleOperation(operation *wire.RuleOperation) error {
	if err := topology.ValidateID("id", operation.Id); err != nil || operation.Rule == nil {
		return err
	}
	operation.Rule.Id, operation.Rule.Version = operation.Id, 0
	rule := operation.Rule.Decode()
	return rule.Validate()
}

func validateTopologyChange(change *wire.TopologyChange) error {
	size := 0
	for _, depot := range change.GetPutDepots() {
		size += topology.GetDepotSize(len(depot.Chargers), len(depot.Circuits))
	}
	if err := fleet.CheckTopologySize(size); err != nil {
		return err
	}
	if err := fleet.ValidateRewiredIDs(change.GetConfirmedRewiredIds()); err != nil {
		return err
	}
	var config topology.Fleet
	seenIDs := map[string]bool{}
	for _, depot := range change.GetPutDepots() {
		seenIDs[depot.Id] = true
		config.Depots = append(config.Depots, depot.Decode())
		for _, charger := range depot.Chargers {
			if charger.PhaseMask == 0 || charger.PhaseMask > uint32(topology.AllPhases) {
				return invalid.Errorf("phase_mask", charger.PhaseMask, "of charger %s is not a set of phases", charger.Id)
			}
		}
	}
	for _, id := range change.GetDeletedDepotIds() {
		if seenIDs[id] {
			return invalid.Errorf("deleted_depot_ids", id, "appears twice in the change")
		}
		seenIDs[id] = true
	}
	return config.Validate()
}
