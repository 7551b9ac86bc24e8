package api

import (
	"context"
	"reflect"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/core/document"
	"github.com/veltra-depots/ampgrant/internal/common/core/invalid"
	"github.com/veltra-depots/ampgrant/internal/common/passwordfile"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

const maxPasswordBodyBytes = 2 << 20

func (s *server) registerPasswordOperations(r *router) {
	register(r, operation{
		id: "create-passwords", route: "POST /v1/charger-passwords", summary: "Create the passwords of OCPP chargers",
		access: accessAdmin, bodyType: reflect.TypeFor[client.PasswordRequest](), maxBodyBytes: maxPasswordBodyBytes,
	}, s.createPasswords)
	register(r, operation{id: "delete-password", route: "DELETE /v1/chargers/{id}/password", summary: "Delete a charger's password", access: accessAdmin}, s.deletePassword)
}

type createPasswordsOutput struct {
	CacheControl string `header:"Cache-Control"`
	Body         client.CreatedPasswords
}

func (s *server) createPasswords(ctx context.Context, caller *wire.Token, input *bodyInput) (*createPasswordsOutput, error) {
	var request client.PasswordRequest
	if err := document.DecodeJSON(input.RawBody, &request); err != nil {
		return nil, err
	}
	if count := len(request.Chargers); count == 0 || count > client.MaxPasswordCount {
		return nil, invalid.Errorf("chargers", count, "must have 1 to %d elements", client.MaxPasswordCount)
	}
	batch, created := &wire.PasswordBatch{Replaces: request.Replace}, client.CreatedPasswords{}
	for _, chargerID := range request.Chargers {
		password, hash := passwordfile.GeneratePassword()
		batch.Passwords = append(batch.Passwords, &wire.ChargerPassword{ChargerId: chargerID, Sha256: hash[:]})
		created.Passwords = append(created.Passwords, client.ChargerPassword{Charger: chargerID, Password: password})
	}
	result, err := s.writeStore(ctx, caller, WriteParameters{}, &wire.Write{Change: &wire.Write_Passwords{Passwords: batch}})
	if err != nil {
		return nil, err
	}
	created.Kept = append([]string{}, result.KeptChargerIds...)
	slices.Sort(created.Kept)
	created.Passwords = slices.DeleteFunc(created.Passwords, func(password client.ChargerPassword) bool {
		_, isKept := slices.BinarySearch(created.Kept, password.Charger)
		return isKept
	})
	return &createPasswordsOutput{CacheControl: "no-store", Body: created}, nil
}

func (s *server) deletePassword(ctx context.Context, caller *wire.Token, input *actionInput) (*output[client.WriteResult], error) {
	batch := &wire.PasswordBatch{Passwords: []*wire.ChargerPassword{{ChargerId: input.ID}}}
	return s.applyChargerWrite(ctx, caller, input, &wire.Write{Change: &wire.Write_Passwords{Passwords: batch}})
}
