package charger_test

import (
	"net/url"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/pkg/charger"
)

func TestGenerationsSurviveTheirEncoding(t *testing.T) {
	generations := charger.Generations{"gateway-1": 2, "a:b*+#": 1}
	uris := []string{"https://example.com", "ampgrant:generation:x:gateway-2"}
	for _, uri := range generations.ListURIs() {
		parsed, err := url.Parse(uri)
		require.NoError(t, err)
		uris = append(uris, parsed.String())
	}

	assert.Equal(t, generations, charger.ParseGenerations(uris))
	assert.Equal(t, "ampgrant:generation:2:gateway-1", uris[len(uris)-1])
}

func TestGenerationsOnlyRise(t *testing.T) {
	stored := charger.Generations{}
	for _, step := range []struct {
		name                string
		listed              charger.Generations
		isRaised, isRefused bool
	}{
		{name: "a"},
		{name: "b", listed: charger.Generations{"a": 1}, isRaised: true},
		{name: "a", isRefused: true},
		{name: "b"},
		{name: "a", isRefused: true},
		{name: "a", listed: charger.Generations{"a": 1}},
		{name: "a", listed: charger.Generations{"a": 2}, isRaised: true},
		{name: "a", listed: charger.Generations{"a": 1}, isRefused: true},
	} {
		isRaised, err := stored.AcceptCertificate(step.name, step.listed.ListURIs())
		assert.Equal(t, step.isRaised, isRaised, step)
		assert.Equal(t, step.isRefused, err != nil, step)
	}
}
