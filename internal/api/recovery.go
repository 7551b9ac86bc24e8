package api

import (
	"context"
	"encoding/hex"
	"fmt"
	"reflect"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/document"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

// maxSelectionBytes has room for the ids of all tokens or depots.
const maxSelectionBytes = 1 << 20

func (s *server) registerRecoveryOperations(r *router) {
	register(r, operation{
		id: "get-recovery", route: "GET /v1/cluster/recovery", summary: "List what waits for evidence or for an admin after a restore or override", access: accessAdmin,
	}, s.getRecovery)
	register(r, operation{
		id: "confirm-recovery", route: "POST /v1/cluster/confirm",
		summary: "Attest that the topology, the rules and the running nodes are current after a restore or override", access: accessAdmin,
	}, s.confirmRecovery)
	register(r, operation{
		id: "attest-depots", route: "POST /v1/cluster/attest", summary: "Release depots that wait for evidence after a restore or override",
		access: accessAdmin, bodyType: reflect.TypeFor[client.Selection](), maxBodyBytes: maxSelectionBytes,
	}, s.attestDepots)
	register(r, operation{
		id: "enable-tokens", route: "POST /v1/tokens:enable", summary: "Vouch for tokens that a restore or override has disabled",
		access: accessAdmin, bodyType: reflect.TypeFor[client.Selection](), maxBodyBytes: maxSelectionBytes,
	}, s.enableTokens)
}

func (s *server) getRecovery(ctx context.Context, caller *wire.Token, _ *struct{}) (*output[client.RecoveryReview], error) {
	result, err := s.readStore(ctx, caller, &wire.Read{Query: &wire.Read_Recovery{Recovery: true}})
	if err != nil {
		return nil, err
	}
	return &output[client.RecoveryReview]{client.RecoveryReview{
		HeldDepots: convertAll(result.Recovery.GetDepots(), func(depot *wire.HeldDepot) client.HeldDepot {
			return client.HeldDepot{
				ID: depot.Id, SilentChargers: depot.SilentChargerIds, UnreportedCircuits: depot.UnreportedCircuitIds, UnprovenChargers: depot.UnprovenChargerIds,
				MissingChargers: depot.MissingChargerIds, LacksWitness: depot.LacksWitness,
			}
		}),
		NodeKeys: convertAll(result.Recovery.GetNodeKeys(), func(key *wire.NodeKey) client.NodeKey {
			return client.NodeKey{ID: hex.EncodeToString(key.KeyId), Node: key.Name, Role: key.Role, InUse: key.IsInUse}
		}),
		DisabledTokens: append([]string{}, result.Recovery.GetDisabledTokenIds()...),
	}}, nil
}

// applyRecoveryWrite waits for the directory, so that the caller's next request sees the change.
func (s *server) applyRecoveryWrite(ctx context.Context, caller *wire.Token, parameters WriteParameters, write *wire.Write) (*output[client.WriteResult], error) {
	response, err := s.applyWrite(ctx, caller, parameters, write)
	if err == nil {
		s.directory.waitUntil(ctx, func(d *directory) bool { return d.entries.GetRevision() >= response.Body.Version })
	}
	return response, err
}

func (s *server) confirmRecovery(ctx context.Context, caller *wire.Token, input *struct{ WriteParameters }) (*output[client.WriteResult], error) {
	return s.applyRecoveryWrite(ctx, caller, input.WriteParameters, &wire.Write{Change: &wire.Write_ConfirmRecovery{ConfirmRecovery: true}})
}

type selectionInput struct {
	WriteParameters
	RawBody []byte
}

func (i *selectionInput) decodeSelection() (*wire.IdSelection, error) {
	var selection client.Selection
	err := document.DecodeJSON(i.RawBody, &selection)
	return &wire.IdSelection{Ids: selection.IDs, All: selection.All}, err
}

func (s *server) attestDepots(ctx context.Context, caller *wire.Token, input *selectionInput) (*output[client.WriteResult], error) {
	selection, err := input.decodeSelection()
	if err != nil {
		return nil, err
	}
	return s.applyRecoveryWrite(ctx, caller, input.WriteParameters, &wire.Write{Change: &wire.Write_AttestDepots{AttestDepots: selection}})
}

func (s *server) enableTokens(ctx context.Context, caller *wire.Token, input *selectionInput) (*output[client.WriteResult], error) {
	selection, err := input.decodeSelection()
	if err != nil {
		return nil, err
	}
	return s.applyRecoveryWrite(ctx, caller, input.WriteParameters, &wire.Write{Change: &wire.Write_EnableTokens{EnableTokens: selection}})
}

// addRecovery reports what is left of a restore as problems of the cluster.
func (d *directory) addRecovery(status *client.ClusterStatus, caller *wire.Token) {
	var heldIDs []string
	for _, depot := range d.entries.GetDepots() {
		if depot.IsHeld && caller.CanAccessDepot(depot.Id, depot.Labels) {
			heldIDs = append(heldIDs, depot.Id)
		}
	}
	if recovery := d.entries.GetRecovery(); recovery != nil {
		status.Recovery = &client.Recovery{
			TokenID: recovery.TokenId, MayLackWrites: recovery.MayLackWrites, UnreportedDepots: heldIDs,
			RecoveredRevision: recovery.RecoveredRevision, RecoveredTime: time.UnixMicro(recovery.RecoveredUnixMicros).UTC(),
		}
		problem := fmt.Sprintf("The store was restored to its state of %s. No limit rises until 'ampgrant cluster confirm' is run with token %s.",
			status.Recovery.RecoveredTime.Format(time.RFC3339), recovery.TokenId)
		if status.Recovery.HasDiverged = recovery.TokenId == ""; status.Recovery.HasDiverged {
			problem = fmt.Sprintf("The stores had different states at %s. No limit rises until an admin runs 'ampgrant cluster confirm'.",
				status.Recovery.RecoveredTime.Format(time.RFC3339))
		}
		status.Problems = append(status.Problems, problem)
	} else if len(heldIDs) > 0 {
		status.Problems = append(status.Problems, fmt.Sprintf("Depots whose limits wait for evidence after a restore: %d. 'ampgrant cluster attest' lists them.", len(heldIDs)))
	}
	if slices.ContainsFunc(d.entries.GetTokens(), (*wire.Token).GetIsDisabled) {
		status.Problems = append(status.Problems, "A restore has disabled tokens. Enable or revoke each that 'ampgrant token list' marks.")
	}
}

// markRestored gives a depot the condition of an unconfirmed restore, unless it has a more severe one.
func (d *directory) markRestored(header *client.DepotHeader) {
	isMoreSevere := slices.Index(conditionsBySeverity, header.Condition) < slices.Index(conditionsBySeverity, client.ConditionRestored)
	if (d.entries.GetRecovery() != nil || d.depots[header.ID].GetIsHeld()) && !isMoreSevere {
		header.Condition = client.ConditionRestored
	}
}
