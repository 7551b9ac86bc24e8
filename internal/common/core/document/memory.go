package document

import (
	"bytes"
	"strings"
)

// These bound the memory for the tree, the decoded structs and the messages that an api
// node builds from them. TestEstimateCoversTheMemoryOfDecoding in package api checks them.
const (
	// MemoryPerByte covers the copies of the text.
	MemoryPerByte  = 4
	memoryPerValue = 256
	// memoryPerYAMLIndicator adds the library's nodes, of which an indicator starts up to two.
	memoryPerYAMLIndicator = 512
	// memoryPerYAMLComma is for the tokens of a flow collection, which the library may queue until its end.
	memoryPerYAMLComma    = 768
	memoryPerAliasedValue = 128
)

// EstimateMemory returns an upper bound of the bytes that data needs once it is decoded. A
// size alone says little: 10 MiB may be 60,000 chargers or five million YAML values.
func EstimateMemory(data []byte) int {
	text, err := DecodeText(data)
	if err != nil {
		return 0 // Parse stops at the same error.
	}
	textMemory, commaCount := MemoryPerByte*max(len(data), len(text)), bytes.Count(text, []byte(","))
	if isJSON(text) {
		return textMemory + memoryPerValue*(commaCount+bytes.Count(text, []byte("["))+bytes.Count(text, []byte("{")))
	}
	if bytes.ContainsRune(text, '&') && bytes.ContainsRune(text, '*') {
		textMemory += memoryPerAliasedValue * maxAliasedValues
	}
	return textMemory + memoryPerYAMLIndicator*countYAMLIndicators(text) + memoryPerYAMLComma*commaCount
}

// countYAMLIndicators counts the characters that may start a value or a comment. It skips
// a hyphen before a visible ASCII character, as in an id.
func countYAMLIndicators(text []byte) (count int) {
	var previous byte
	for _, character := range text {
		if strings.IndexByte(",:?[{#%", character) >= 0 || previous == '-' && (character <= ' ' || character > '~') {
			count++
		}
		previous = character
	}
	return count
}
