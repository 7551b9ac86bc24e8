package api

import (
	"bytes"
	"context"
	"encoding/hex"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/core/invalid"
	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

func (s *server) registerKeyOperations(r *router) {
	register(r, operation{id: "list-devices", route: "GET /v1/devices", summary: "List chargers with the devices bound to them"}, s.listDevices)
	register(r, operation{id: "list-revoked-keys", route: "GET /v1/revoked-keys", summary: "List revoked keys", access: accessAdmin}, s.listRevokedKeys)
	register(r, operation{id: "revoke-key", route: "PUT /v1/revoked-keys/{id}", summary: "Revoke a node's or a device's key", access: accessAdmin}, s.revokeKey)
	register(r, operation{id: "reinstate-key", route: "DELETE /v1/revoked-keys/{id}", summary: "Undo a revocation", access: accessAdmin}, s.reinstateKey)
}

type listDevicesInput struct {
	Depot   string `query:"depot" doc:"Only the chargers of this depot"`
	Charger string `query:"charger" doc:"Only this charger"`
	After   string `query:"after" doc:"The previous page's next_after"`
}

func (s *server) listDevices(ctx context.Context, caller *wire.Token, input *listDevicesInput) (*output[client.DeviceList], error) {
	filter := &wire.DeviceFilter{DepotId: input.Depot, ChargerId: input.Charger, AfterDepotId: input.After}
	result, err := s.readStore(ctx, caller, &wire.Read{Query: &wire.Read_Devices{Devices: filter}})
	if err != nil {
		return nil, err
	}
	current := s.directory.getLatest()
	list := client.DeviceList{Devices: convertAll(result.Devices, func(binding *wire.DeviceBinding) client.Device {
		return client.Device{
			Charger: binding.ChargerId, Depot: binding.DepotId, KeyID: hex.EncodeToString(binding.DeviceId),
			Revoked: isKeyRevoked(current, binding.DeviceId), RetiredKeyIDs: convertAll(binding.RetiredDeviceIds, hex.EncodeToString),
		}
	})}
	if result.Truncated {
		list.NextAfter = list.Devices[len(list.Devices)-1].Depot
	}
	return &output[client.DeviceList]{list}, nil
}

func isKeyRevoked(d *directory, keyID []byte) bool {
	_, isRevoked := slices.BinarySearchFunc(d.entries.GetRevokedKeyIds(), keyID, bytes.Compare)
	return isRevoked
}

func (s *server) listRevokedKeys(ctx context.Context, caller *wire.Token, _ *struct{}) (*output[client.RevokedKeyList], error) {
	entries, err := s.readDirectory(ctx, caller)
	if err != nil {
		return nil, err
	}
	keyIDs := convertAll(entries.RevokedKeyIds, hex.EncodeToString)
	return &output[client.RevokedKeyList]{client.RevokedKeyList{KeyIDs: keyIDs}}, nil
}

// KeyParameters name the key of a write.
type KeyParameters struct {
	ID string `path:"id" doc:"The SHA-256 of the key's SubjectPublicKeyInfo, in hexadecimal"`
	WriteParameters
}

type revokeKeyInput struct {
	KeyParameters
	AllowInUse bool `query:"allow_in_use" doc:"Revokes the key although a running node is connected with it"`
}

func (s *server) revokeKey(ctx context.Context, caller *wire.Token, input *revokeKeyInput) (*output[client.WriteResult], error) {
	return s.changeRevocation(ctx, caller, &input.KeyParameters, func(keyID []byte) *wire.Write {
		return &wire.Write{Change: &wire.Write_RevokeKeyId{RevokeKeyId: keyID}, AllowKeyInUse: input.AllowInUse}
	})
}

func (s *server) reinstateKey(ctx context.Context, caller *wire.Token, input *KeyParameters) (*output[client.WriteResult], error) {
	return s.changeRevocation(ctx, caller, input, func(keyID []byte) *wire.Write {
		return &wire.Write{Change: &wire.Write_ReinstateKeyId{ReinstateKeyId: keyID}}
	})
}

func (s *server) changeRevocation(
	ctx context.Context, caller *wire.Token, input *KeyParameters, newWrite func(keyID []byte) *wire.Write,
) (*output[client.WriteResult], error) {
	keyID, err := pki.ParseKeyID(input.ID)
	if err != nil {
		return nil, invalid.Errorf("id", input.ID, "%v", err)
	}
	response, err := s.applyWrite(ctx, caller, input.WriteParameters, newWrite(keyID[:]))
	if err == nil && !input.DryRun {
		s.directory.waitUntil(ctx, func(d *directory) bool { return d.entries.GetRevision() >= response.Body.Version })
	}
	return response, err
}
