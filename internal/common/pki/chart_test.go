package pki

import (
	"os"
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestHelmChartMountsEveryFileThatANodeCanHave(t *testing.T) {
	template, err := os.ReadFile("../../../deploy/helm/ampgrant/templates/_helpers.tpl")
	require.NoError(t, err)
	definition := regexp.MustCompile(`(?s)define "ampgrant.credentials".*?\n\{\{- end \}\}`).Find(template)
	var mountedNames []string
	for _, match := range regexp.MustCompile(`"([\w-]+\.(?:crt|key))"`).FindAllSubmatch(definition, -1) {
		mountedNames = append(mountedNames, string(match[1]))
	}
	// Only an authority or a charger issuer has these.
	authorityNames := []string{nodeCAFile + ".key", chargerCAFile + ".key", previousChargerCAFile + ".key", chargerP256CAFile + ".crt", chargerP256CAFile + ".key"}
	assert.ElementsMatch(t, listKnownFiles(), slices.Concat(slices.Compact(slices.Sorted(slices.Values(mountedNames))), authorityNames))
}
