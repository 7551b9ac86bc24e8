package authority

import (
	"bytes"
	"errors"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// Errors of Bind.
var (
	ErrOtherDevice   = errors.New("the charger id is bound to another device; retire that device first")
	ErrRetiredDevice = errors.New("this device has been retired")
)

// binding ties a charger id to one device. Otherwise a replacement could
// acknowledge a cut while the original still draws (S12).
type binding struct {
	deviceID         []byte
	retiredDeviceIDs [][]byte
	isStored         bool
}

func (b *binding) check(deviceID []byte) error {
	isSameDevice := func(other []byte) bool { return bytes.Equal(other, deviceID) }
	switch {
	case slices.ContainsFunc(b.retiredDeviceIDs, isSameDevice):
		return ErrRetiredDevice
	case len(b.deviceID) > 0 && !isSameDevice(b.deviceID):
		return ErrOtherDevice
	}
	return nil
}

// Bind admits a device under the charger's id. The first device is bound to it.
func (c *Charger) Bind(deviceID []byte) (isFirstDevice bool, err error) {
	b := &c.binding
	if err := b.check(deviceID); err != nil || len(b.deviceID) > 0 {
		return false, err
	}
	b.deviceID = slices.Clone(deviceID)
	return true, nil
}

// GetClaimedDevices returns what a gateway needs to predict Bind for an OCPP device, or nil.
func (c *Charger) GetClaimedDevices() *wire.ClaimedDevices {
	if b := &c.binding; len(b.retiredDeviceIDs) > 0 || c.config.OCPP != nil && len(b.deviceID) > 0 || c.IsStoredAsPlanned() {
		return &wire.ClaimedDevices{ChargerId: c.config.ID, DeviceId: b.deviceID, RetiredDeviceIds: b.retiredDeviceIDs, IsPlanned: c.IsStoredAsPlanned()}
	}
	return nil
}

// IsBound reports whether the store has the charger's binding. Nothing is sent to it before.
func (c *Charger) IsBound() bool {
	return c.binding.isStored
}

// GetStoredDeviceID returns nil unless IsBound.
func (c *Charger) GetStoredDeviceID() []byte {
	if !c.binding.isStored {
		return nil
	}
	return c.binding.deviceID
}
