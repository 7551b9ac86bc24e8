package state

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// versionTag starts the encoding of wire.Rule.Version, which is field 2.
const versionTag = 2<<3 | byte(protowire.VarintType)

// encodedRule is a wire.Rule in its protobuf encoding, or empty for an absent one.
// The rule's identity comes first: all fields but its version and effects. Its
// version, which is never 0, comes next.
type encodedRule string

// encodeRule relies on concatenated protobuf messages decoding as their union.
func encodeRule(rule *wire.Rule) (encoded encodedRule, identityBytes int) {
	identity := wire.Rule{
		Id: rule.Id, Tier: rule.Tier, Scope: rule.Scope,
		StartUnixMicros: rule.StartUnixMicros, EndUnixMicros: rule.EndUnixMicros, Daily: rule.Daily,
	}
	value := wire.Rule{
		Version: rule.Version, MaxAmps: rule.MaxAmps, MaxPercent: rule.MaxPercent, MaxWatts: rule.MaxWatts,
		TotalMaxAmps: rule.TotalMaxAmps, TotalMaxWatts: rule.TotalMaxWatts,
		ChargerMaxAmps: rule.ChargerMaxAmps, Priority: rule.Priority, FloorAmps: rule.FloorAmps, Reason: rule.Reason,
		FitsMinimums: rule.FitsMinimums, AvailableAmps: rule.AvailableAmps,
	}
	identityBytes = identity.SizeVT()
	var stackBuffer [256]byte
	data := append(stackBuffer[:0], make([]byte, identityBytes+value.SizeVT())...)
	// The generated encoders fail only for required fields, and a Rule has none.
	_, _ = identity.MarshalToSizedBufferVT(data[:identityBytes])
	_, _ = value.MarshalToSizedBufferVT(data[identityBytes:])
	return encodedRule(data), identityBytes
}

// readVersion returns the version of an encoded rule, or 0 if it has another identity.
func readVersion(data []byte, identity encodedRule) uint64 {
	if len(data) <= len(identity) || encodedRule(data[:len(identity)]) != identity || data[len(identity)] != versionTag {
		return 0
	}
	version, _ := protowire.ConsumeVarint(data[len(identity)+1:])
	return version
}

// decodeRule returns nil for an absent rule.
func decodeRule(data []byte) *wire.Rule {
	if len(data) == 0 {
		return nil
	}
	return decodeMessage(data, &wire.Rule{})
}

func (e encodedRule) decode() *wire.Rule {
	return decodeRule([]byte(e))
}
