package api

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

func TestLagOfEitherReplicaIsAProblem(t *testing.T) {
	assert.Equal(t, []string{
		"The store node limiting is 0.3 s behind, so routine writes are limited to its rate.",
		"The store node behind is 2.5 s behind.",
		"The record store on behind is 9.0 s behind.",
	}, listLagProblems([]*wire.Member{
		{Name: "current", Reachable: true, LagMicros: 300_000, Records: &wire.RecordMemberStatus{LagMicros: 2_000_000}},
		{Name: "limiting", Reachable: true, LagMicros: 300_000, LimitsWrites: true},
		{Name: "behind", Reachable: true, LagMicros: 2_500_000, Records: &wire.RecordMemberStatus{LagMicros: 9_000_000}},
		{Name: "not-ready", Reachable: true, LagMicros: 2_500_000, UnavailableReason: "catching up"},
	}))
}
