package client

import (
	"context"
	"net/http"
	"net/url"
)

// Device is a charger with the device that is bound to it. A key id is the SHA-256 of
// a public key's SubjectPublicKeyInfo, in hexadecimal.
type Device struct {
	Charger string `json:"charger"`
	Depot   string `json:"depot"`
	// KeyID is empty while no device is bound.
	KeyID   string `json:"key_id,omitempty"`
	Revoked bool   `json:"revoked"`
	// RetiredKeyIDs are the devices that may not bind to this charger again.
	RetiredKeyIDs []string `json:"retired_key_ids,omitempty"`
}

// DeviceList is a page of whole depots, in id order.
type DeviceList struct {
	Devices []Device `json:"devices"`
	// NextAfter is the DeviceFilter.After of the next page, or empty on the last one.
	NextAfter string `json:"next_after,omitempty"`
}

// DeviceFilter selects chargers. The zero value selects all.
type DeviceFilter struct {
	Depot, Charger, After string
}

// RevokedKeyList has the ids of all revoked keys.
type RevokedKeyList struct {
	KeyIDs []string `json:"key_ids"`
}

// ListDevices returns one page.
func (c *Client) ListDevices(ctx context.Context, filter DeviceFilter) (*DeviceList, error) {
	query := url.Values{}
	for name, value := range map[string]string{"depot": filter.Depot, "charger": filter.Charger, "after": filter.After} {
		if value != "" {
			query.Set(name, value)
		}
	}
	return fetchJSON[DeviceList](ctx, c, newGetRequest("/v1/devices", query))
}

// ListRevokedKeys returns all revoked keys.
func (c *Client) ListRevokedKeys(ctx context.Context) (*RevokedKeyList, error) {
	return fetchJSON[RevokedKeyList](ctx, c, newGetRequest("/v1/revoked-keys", nil))
}

// RevokeKey makes all nodes refuse a node's or a device's key, and close its connections.
// Unless allowInUse is set, it fails for the key of a running node.
func (c *Client) RevokeKey(ctx context.Context, keyID string, allowInUse bool, options WriteOptions) (*WriteResult, error) {
	r := newWriteRequest(http.MethodPut, getRevokedKeyPath(keyID), nil, options)
	if allowInUse {
		r.query.Set("allow_in_use", "true")
	}
	return fetchJSON[WriteResult](ctx, c, r)
}

// ReinstateKey undoes RevokeKey.
func (c *Client) ReinstateKey(ctx context.Context, keyID string, options WriteOptions) (*WriteResult, error) {
	return fetchJSON[WriteResult](ctx, c, newWriteRequest(http.MethodDelete, getRevokedKeyPath(keyID), nil, options))
}

func getRevokedKeyPath(keyID string) string {
	return "/v1/revoked-keys/" + url.PathEscape(keyID)
}
