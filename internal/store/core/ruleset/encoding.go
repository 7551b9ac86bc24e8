package ruleset

import (
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/facts"
)

// versionTag starts the encoding of wire.Rule.Version, which is field 2.
const versionTag = 2<<3 | byte(protowire.VarintType)

// Encoded is a wire.Rule in its protobuf encoding, or empty for an absent one.
// The rule's identity comes first: all fields but its version and effects. Its
// version, which is never 0, comes next.
type Encoded string

// Encode is Arena.Encode in memory of its own.
func Encode(rule *wire.Rule) (encoded Encoded, identityBytes int) {
	return new(Arena).Encode(rule)
}

// maxArenaChunkBytes bounds the allocations of an Arena, which double up to it.
const maxArenaChunkBytes = 64 << 10

// Arena holds the encoded rules of one batch. Its zero value is ready to use.
type Arena struct {
	chunk []byte
}

// Reset invalidates all that the arena has returned.
func (a *Arena) Reset() {
	a.chunk = a.chunk[:0]
}

func (a *Arena) allocate(sizeBytes int) []byte {
	if cap(a.chunk)-len(a.chunk) < sizeBytes {
		a.chunk = make([]byte, 0, max(sizeBytes, min(2*cap(a.chunk), maxArenaChunkBytes)))
	}
	start := len(a.chunk)
	a.chunk = a.chunk[:start+sizeBytes]
	return slices.Clip(a.chunk[start:])
}

// Copy returns nil for an absent rule.
func (a *Arena) Copy(encoded []byte) []byte {
	if len(encoded) == 0 {
		return nil
	}
	copied := a.allocate(len(encoded))
	copy(copied, encoded)
	return copied
}

// Encode relies on concatenated protobuf messages decoding as their union.
func (a *Arena) Encode(rule *wire.Rule) (encoded Encoded, identityBytes int) {
	identity := wire.Rule{
		Id: rule.Id, Tier: rule.Tier, Scope: rule.Scope,
		StartUnixMicros: rule.StartUnixMicros, EndUnixMicros: rule.EndUnixMicros, Daily: rule.Daily,
	}
	value := wire.Rule{
		Version: rule.Version, MaxAmps: rule.MaxAmps, MaxPercent: rule.MaxPercent, MaxWatts: rule.MaxWatts,
		TotalMaxAmps: rule.TotalMaxAmps, TotalMaxWatts: rule.TotalMaxWatts,
		ChargerMaxAmps: rule.ChargerMaxAmps, Priority: rule.Priority, FloorAmps: rule.FloorAmps, Reason: rule.Reason,
		FitsMinimums: rule.FitsMinimums, AvailableAmps: rule.AvailableAmps, UndeferredAmps: rule.UndeferredAmps, KeptAmps: rule.KeptAmps,
	}
	identityBytes = identity.SizeVT()
	data := a.allocate(identityBytes + value.SizeVT())
	// The generated encoders fail only for required fields, and a Rule has none.
	_, _ = identity.MarshalToSizedBufferVT(data[:identityBytes])
	_, _ = value.MarshalToSizedBufferVT(data[identityBytes:])
	return Encoded(shareString(data)), identityBytes
}

// ReadVersion returns the version of an encoded rule, or 0 if it has another identity.
func ReadVersion(data []byte, identity Encoded) uint64 {
	if len(data) <= len(identity) || Encoded(data[:len(identity)]) != identity || data[len(identity)] != versionTag {
		return 0
	}
	version, _ := protowire.ConsumeVarint(data[len(identity)+1:])
	return version
}

// Decode returns nil for an absent rule.
func Decode(data []byte) *wire.Rule {
	if len(data) == 0 {
		return nil
	}
	return facts.MustDecode(data, &wire.Rule{})
}
