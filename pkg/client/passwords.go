package client

import (
	"context"
	"io"
	"net/http"
)

// MaxPasswordCount is the most chargers in one PasswordRequest.
const MaxPasswordCount = 10_000

// PasswordRequest asks for the passwords of OCPP chargers with security profile 2.
type PasswordRequest struct {
	Chargers []string `json:"chargers" doc:"The ids of up to 10,000 chargers"`
	Replace  bool     `json:"replace,omitempty" doc:"Replaces the passwords of chargers without a bound device. By default those that have a password or a device keep it"`
}

// ChargerPassword is shown only once. The cluster stores its hash.
type ChargerPassword struct {
	Charger  string `json:"charger" doc:"The charger's id, which is also its user name"`
	Password string `json:"password" doc:"40 hexadecimal digits"`
}

// CreatedPasswords is the result of a PasswordRequest.
type CreatedPasswords struct {
	Passwords []ChargerPassword `json:"passwords" doc:"The new passwords, in the order of the request"`
	Kept      []string          `json:"kept" doc:"The chargers that already had a password or a bound device"`
}

// WriteCSV writes the new passwords, like CapHistory.WriteCSV.
func (p *CreatedPasswords) WriteCSV(output io.Writer) error {
	writer := newCSVWriter(output, []string{"charger", "password"})
	for _, password := range p.Passwords {
		_ = writer.Write([]string{escapeFormula(password.Charger), password.Password})
	}
	writer.Flush()
	return writer.Error()
}

// CreatePasswords is not retried. After ErrOutcomeUnknown, repeat it with Replace.
func (c *Client) CreatePasswords(ctx context.Context, body PasswordRequest) (*CreatedPasswords, error) {
	return fetchJSON[CreatedPasswords](ctx, c, request{method: http.MethodPost, path: "/v1/charger-passwords", body: body, singleAttempt: true})
}

// DeletePassword deletes a charger's stored password, and so ends its connection.
func (c *Client) DeletePassword(ctx context.Context, chargerID string, options WriteOptions) (*WriteResult, error) {
	return fetchJSON[WriteResult](ctx, c, newWriteRequest(http.MethodDelete, getChargerPath(chargerID)+"/password", nil, options))
}
