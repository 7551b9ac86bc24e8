// Package docs tests the Markdown files, all of which are in the release archive.
package docs

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	codePattern        = regexp.MustCompile("(?s)```.*?```")
	linkPattern        = regexp.MustCompile(`\]\(([^):\s]+)\)`)
	headingPattern     = regexp.MustCompile(`(?m)^#+ (.*)$`)
	punctuationPattern = regexp.MustCompile(`[^\pL\pN _-]`)
)

func readProse(t *testing.T, path string) string {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return codePattern.ReplaceAllString(string(content), "")
}

// listAnchors follows GitHub, which numbers repeated headings.
func listAnchors(prose string) (anchors []string) {
	counts := map[string]int{}
	for _, heading := range headingPattern.FindAllStringSubmatch(prose, -1) {
		anchor := strings.ReplaceAll(punctuationPattern.ReplaceAllString(strings.ToLower(heading[1]), ""), " ", "-")
		if counts[anchor]++; counts[anchor] > 1 {
			anchor = fmt.Sprintf("%s-%d", anchor, counts[anchor]-1)
		}
		anchors = append(anchors, anchor)
	}
	return anchors
}

func TestRelativeLinksHaveATarget(t *testing.T) {
	linkCount := 0
	require.NoError(t, filepath.WalkDir("../..", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Name() == "node_modules" {
			return filepath.SkipDir
		}
		if err != nil || filepath.Ext(path) != ".md" {
			return err
		}
		for _, link := range linkPattern.FindAllStringSubmatch(readProse(t, path), -1) {
			linkCount++
			target, anchor, _ := strings.Cut(link[1], "#")
			targetPath := path
			if target != "" {
				targetPath = filepath.Join(filepath.Dir(path), target)
			}
			_, err := os.Stat(targetPath)
			if assert.NoError(t, err, "%s links to %s", path, link[1]) && anchor != "" {
				assert.Contains(t, listAnchors(readProse(t, targetPath)), anchor, "%s links to %s", path, link[1])
			}
		}
		return nil
	}))
	assert.Positive(t, linkCount)
}
