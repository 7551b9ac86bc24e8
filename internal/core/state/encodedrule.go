package state

import (
	"fmt"

	"github.com/veltra-depots/ampgrant/internal/wire"
)

// encodedRule is a wire.Rule in its protobuf encoding, or empty for an absent one.
// It is a quarter of the size, and has no pointer for the garbage collector to
// follow. See journal/state-machine.md.
type encodedRule string

// encodeRule encodes the rule's identity first: all but its version and effects.
// Concatenated protobuf messages decode as their union.
func encodeRule(rule *wire.Rule) (encoded encodedRule, identityBytes int) {
	identity := wire.Rule{
		Id: rule.Id, Tier: rule.Tier, Scope: rule.Scope,
		StartUnixMicros: rule.StartUnixMicros, EndUnixMicros: rule.EndUnixMicros, Daily: rule.Daily,
	}
	value := wire.Rule{
		Version: rule.Version, MaxAmps: rule.MaxAmps, MaxPercent: rule.MaxPercent,
		ChargerMaxAmps: rule.ChargerMaxAmps, Priority: rule.Priority, FloorAmps: rule.FloorAmps,
	}
	identityBytes = identity.SizeVT()
	var stackBuffer [256]byte
	data := append(stackBuffer[:0], make([]byte, identityBytes+value.SizeVT())...)
	// The generated encoders fail only for required fields, and a Rule has none.
	_, _ = identity.MarshalToSizedBufferVT(data[:identityBytes])
	_, _ = value.MarshalToSizedBufferVT(data[identityBytes:])
	return encodedRule(data), identityBytes
}

// decode returns nil for an absent rule.
func (e encodedRule) decode() *wire.Rule {
	if e == "" {
		return nil
	}
	rule := &wire.Rule{}
	if err := rule.UnmarshalVT([]byte(e)); err != nil {
		panic(fmt.Sprintf("decode the output of encodeRule: %v", err))
	}
	return rule
}
