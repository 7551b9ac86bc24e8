package wire

import (
	"fmt"
	"slices"
)

// maxSessionMessageBytes is far below gRPC's limit, and takes 30 ms at 300 Mbit/s.
const maxSessionMessageBytes = 1 << 20

// SendInFragments passes the update to send, as fragments if it is large. A complete
// update grows with the fleet and its rules, so no single message could hold every one.
func (u *SessionUpdate) SendInFragments(send func(*SessionUpdate) error) error {
	remainingBytes := u.SizeVT()
	if remainingBytes <= maxSessionMessageBytes {
		return send(u)
	}
	data := make([]byte, remainingBytes)
	if _, err := u.MarshalToSizedBufferVT(data); err != nil {
		return fmt.Errorf("encode session update: %w", err)
	}
	for fragment := range slices.Chunk(data, maxSessionMessageBytes) {
		remainingBytes -= len(fragment)
		if err := send(&SessionUpdate{Fragment: fragment, RemainingBytes: uint64(remainingBytes)}); err != nil {
			return err
		}
	}
	return nil
}

// SessionAssembler joins the fragments of one stream. Its zero value is ready.
type SessionAssembler struct {
	data []byte
}

// AddMessage returns the update that message is or completes, or nil if more fragments follow.
func (a *SessionAssembler) AddMessage(message *SessionUpdate) (*SessionUpdate, error) {
	if len(message.Fragment) == 0 {
		return message, nil
	}
	a.data = append(slices.Grow(a.data, len(message.Fragment)+int(message.RemainingBytes)), message.Fragment...)
	if message.RemainingBytes > 0 {
		return nil, nil
	}
	update, data := &SessionUpdate{}, a.data
	a.data = nil
	if err := update.UnmarshalVT(data); err != nil {
		return nil, fmt.Errorf("decode session update: %w", err)
	}
	return update, nil
}
