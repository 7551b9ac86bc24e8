package frame

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// The field numbers, from charger.proto, of the messages that decoders reuse.
const (
	statusField    = 2
	grantField     = 1
	fenceField     = 2
	heartbeatField = 3
)

// UplinkDecoder decodes payloads into memory that it reuses. The zero value is
// ready to use.
type UplinkDecoder struct {
	uplink chargerpb.Uplink
	status chargerpb.Status
}

// Decode returns a message with exactly one field set. The message is valid
// until the next call and does not refer to payload.
func (d *UplinkDecoder) Decode(payload []byte) (*chargerpb.Uplink, error) {
	d.uplink = chargerpb.Uplink{}
	if field, _, _ := protowire.ConsumeTag(payload); field == statusField {
		d.status = chargerpb.Status{}
		d.uplink.Status = &d.status
	}
	if err := d.uplink.UnmarshalVT(payload); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	if err := checkOneSet(d.uplink.Hello != nil, d.uplink.Status != nil, d.uplink.Probe != nil); err != nil {
		return nil, err
	}
	return &d.uplink, nil
}

// DownlinkDecoder decodes payloads into memory that it reuses. The zero value
// is ready to use.
type DownlinkDecoder struct {
	downlink  chargerpb.Downlink
	grant     chargerpb.Grant
	fence     chargerpb.Fence
	heartbeat chargerpb.Heartbeat
}

// Decode returns a message with exactly one field set. The message is valid
// until the next call and does not refer to payload.
func (d *DownlinkDecoder) Decode(payload []byte) (*chargerpb.Downlink, error) {
	d.downlink = chargerpb.Downlink{}
	switch field, _, _ := protowire.ConsumeTag(payload); field {
	case grantField:
		d.grant = chargerpb.Grant{}
		d.downlink.Grant = &d.grant
	case fenceField:
		d.fence = chargerpb.Fence{}
		d.downlink.Fence = &d.fence
	case heartbeatField:
		d.heartbeat = chargerpb.Heartbeat{}
		d.downlink.Heartbeat = &d.heartbeat
	}
	message := &d.downlink
	if err := message.UnmarshalVT(payload); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	if err := checkOneSet(message.Grant != nil, message.Fence != nil, message.Heartbeat != nil, message.Close != nil, message.Welcome != nil); err != nil {
		return nil, err
	}
	return message, nil
}

func checkOneSet(fieldsSet ...bool) error {
	setCount := 0
	for _, isSet := range fieldsSet {
		if isSet {
			setCount++
		}
	}
	if setCount != 1 {
		return fmt.Errorf("%w: %d fields are set, expected 1", ErrMalformed, setCount)
	}
	return nil
}
