package ruleset

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// Encode lists the fields, so it could lose one that is added later.
func TestEncodedRuleKeepsEveryField(t *testing.T) {
	rule := &wire.Rule{
		Id: "id", Version: 1, Tier: "safety", Scope: &wire.Scope{Fleet: true}, Reason: "hot panel", Daily: &wire.DailyWindow{Start: "22:00"},
		MaxAmps: new(int32(0)), MaxPercent: new(int32(2)), MaxWatts: new(int32(11)), TotalMaxAmps: new(int32(12)), TotalMaxWatts: new(int32(13)),
		ChargerMaxAmps: new(int32(3)), Priority: new(int32(-4)), FloorAmps: new(int32(5)),
		StartUnixMicros: new(int64(6)), EndUnixMicros: new(int64(7)), FitsMinimums: true, AvailableAmps: 8, UndeferredAmps: new(int32(9)), KeptAmps: 10,
	}
	fields := rule.ProtoReflect().Descriptor().Fields()
	for index := range fields.Len() {
		assert.True(t, rule.ProtoReflect().Has(fields.Get(index)), "the test sets %s", fields.Get(index).Name())
	}
	encoded, _ := Encode(rule)
	assert.Equal(t, rule.String(), Decode([]byte(encoded)).String())
}
