package state

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/veltra-depots/ampgrant/internal/common/core/invalid"
	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/token"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/idempotency"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
	"github.com/veltra-depots/ampgrant/internal/store/core/passwords"
)

// Limits on one write.
const (
	MaxBatchOperationCount = 100_000
	MaxIdempotencyKeyBytes = 256
	MaxTokenDepotCount     = 1_000
)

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
	key := sha256.Sum256([]byte(write.TokenId + "\x00" + write.IdempotencyKey))
	prepared.KeyHash = key[:idempotency.KeyBytes]
	var err error
	if prepared.BodyHash, err = hashChange(write); err != nil {
		return nil, convertToRefusal(err)
	}
	for _, released := range migrate.ListReleasedChanges(write.GetTopology()) {
		hash, err := hashChange(&wire.Write{Change: &wire.Write_Topology{Topology: released}})
		if err != nil {
			return nil, convertToRefusal(err)
		}
		prepared.ReleasedBodyHashes = append(prepared.ReleasedBodyHashes, hash)
	}
	return prepared, nil
}

func hashChange(write *wire.Write) (uint64, error) {
	body, err := encodeChange(write)
	hash := sha256.Sum256(body)
	return binary.BigEndian.Uint64(hash[:]), err
}

// encodeChange returns the same bytes for equal changes. The generated encoder is
// faster, but writes labels in random order.
func encodeChange(write *wire.Write) ([]byte, error) {
	if requestHash := write.GetTopology().GetRequestSha256(); len(requestHash) > 0 {
		return requestHash, nil
	}
	change := &wire.Write{Change: write.Change}
	if edit := write.GetTopology(); edit != nil {
		change.Change = &wire.Write_Topology{Topology: migrate.ConvertToHashedForm(edit)}
	}
	if reading := write.GetReading(); reading.GetEstimate() != nil { // Each transmission of a request gets its own.
		reading = reading.CloneVT()
		reading.Estimate, change.Change = nil, &wire.Write_Reading{Reading: reading}
	}
	hasLabelScope := func(operation *wire.RuleOperation) bool { return len(operation.Rule.GetScope().GetLabels()) > 0 }
	if batch := write.GetRules(); batch != nil && !slices.ContainsFunc(batch.Operations, hasLabelScope) {
		return change.MarshalVT()
	}
	return proto.MarshalOptions{Deterministic: true}.Marshal(change)
}

// convertToRefusal returns nil for a nil err.
func convertToRefusal(err error) *wire.Refusal {
	if err == nil {
		return nil
	}
	if fieldError, ok := errors.AsType[*invalid.Error](err); ok {
		return newRefusal(wire.Refusal_CODE_INVALID, fieldError)
	}
	return &wire.Refusal{Code: wire.Refusal_CODE_INVALID, Message: err.Error()}
}

func checkWrite(write *wire.Write) *wire.Refusal {
	if key := write.GetIdempotencyKey(); len(key) > MaxIdempotencyKeyBytes {
		return refuse(wire.Refusal_CODE_INVALID, "Idempotency-Key", key, "is longer than %d bytes", MaxIdempotencyKeyBytes)
	}
	switch change := write.GetChange().(type) {
	case *wire.Write_Rules:
		return checkRuleBatch(change.Rules.GetOperations())
	case *wire.Write_Topology:
		return convertToRefusal(validateTopologyChange(change.Topology))
	case *wire.Write_Planning:
		return checkPlanningBatch(change.Planning)
	case *wire.Write_Reading:
		return convertToRefusal(validateReading(change.Reading))
	case *wire.Write_Passwords:
		return convertToRefusal(passwords.Validate(change.Passwords))
	case *wire.Write_CreateToken:
		return convertToRefusal(validateToken(change.CreateToken))
	case *wire.Write_RevokeKeyId:
		return convertToRefusal(validateKeyID(change.RevokeKeyId))
	case *wire.Write_EnableTokens:
		return convertToRefusal(validateSelection(change.EnableTokens))
	case *wire.Write_AttestDepots:
		return convertToRefusal(validateSelection(change.AttestDepots))
	case nil:
		return convertToRefusal(errNoChange)
	default:
		return nil
	}
}

func checkRuleBatch(operations []*wire.RuleOperation) *wire.Refusal {
	if len(operations) == 0 {
		return refuse(wire.Refusal_CODE_INVALID, "operations", "", "a batch needs at least one operation")
	}
	if len(operations) > MaxBatchOperationCount {
		return refuse(wire.Refusal_CODE_LIMIT_EXCEEDED, "operations", len(operations),
			"exceeds the limit of %d operations in a batch", MaxBatchOperationCount)
	}
	seenIDs := make(map[string]struct{}, len(operations))
	for index, operation := range operations {
		err := prepareRuleOperation(operation)
		if _, isDuplicate := seenIDs[operation.Id]; isDuplicate {
			err = invalid.Errorf("id", operation.Id, "appears twice in the batch")
		}
		if refusal := convertToRefusal(err); refusal != nil {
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

func checkTopologySize(size int) error {
	if size > topology.MaxWriteSize {
		return invalid.Errorf("chargers", size, "the depots that one write adds, changes or removes may have %d chargers and circuits, "+
			"where a depot itself counts as %d; apply the change in parts", topology.MaxWriteSize, topology.GetDepotSize(0, 0))
	}
	return nil
}

func validateTopologyChange(change *wire.TopologyChange) error {
	size := 0
	for _, depot := range change.GetPutDepots() {
		size += topology.GetDepotSize(len(depot.Chargers), len(depot.Circuits))
	}
	if err := checkTopologySize(size); err != nil {
		return err
	}
	if err := validateRewiredIDs(change.GetConfirmedRewiredIds()); err != nil {
		return err
	}
	var fleet topology.Fleet
	seenIDs := map[string]bool{}
	for _, depot := range change.GetPutDepots() {
		seenIDs[depot.Id] = true
		fleet.Depots = append(fleet.Depots, depot.Decode())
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
	return fleet.Validate()
}

func validateToken(created *wire.Token) error {
	err := topology.ValidateLabels("labels", created.GetLabels())
	if !created.IsPersonal() {
		err = cmp.Or(topology.ValidateID("id", created.GetId()), err)
	}
	switch {
	case err != nil:
		return err
	case !slices.Contains(token.Roles, created.Role):
		return invalid.Errorf("role", created.Role, "must be one of %v", token.Roles)
	case isAdmin(created) && created.IsLimited():
		return invalid.Errorf("role", created.Role, "cannot be limited to depots or labels")
	case len(created.SecretSha256) != sha256.Size:
		return invalid.Errorf("secret_sha256", "", "must have %d bytes", sha256.Size)
	case len(created.DepotIds) > MaxTokenDepotCount:
		return invalid.Errorf("depots", len(created.DepotIds), "exceeds the limit of %d depots", MaxTokenDepotCount)
	}
	for _, id := range created.DepotIds {
		if err := topology.ValidateID("depots", id); err != nil {
			return err
		}
	}
	return validateSignOnFields(created)
}
