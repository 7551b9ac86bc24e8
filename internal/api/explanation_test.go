package api

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/pkg/client"
)

func TestExplanationOfAnUncontrolledChargerHasItsLimit(t *testing.T) {
	text := explainUncontrolled(&client.ChargerStatus{ID: "a", Connected: true, ExposureAmps: 32, TargetAmps: 32})
	require.Contains(t, text, "asked to keep to 0 A")
	require.Contains(t, text, "target of 32 A")
}
