package document_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/document"
	"github.com/veltra-depots/ampgrant/internal/common/core/invalid"
)

type currents struct {
	Rating int32   `json:"rating,omitempty" round:"down"`
	Loads  []int32 `json:"loads,omitempty" round:"up"`
	Count  int32   `json:"count,omitempty"`
}

func TestParseRoundsInTheTaggedDirectionAndSaysSo(t *testing.T) {
	var actual currents
	notices, err := document.Parse([]byte("rating: 32.5\nloads: [2.0, 2.1, -0.5]\ncount: 1.6e1"), &actual, func() error { return nil })
	require.NoError(t, err)
	assert.Equal(t, currents{Rating: 32, Loads: []int32{2, 3, -1}, Count: 16}, actual)
	require.Len(t, notices, 3)
	assert.Equal(t, []string{`line 1: rating "32.5": rounded down to 32`, `line 2: loads[1] "2.1": rounded up to 3`}, notices[:2])

	require.NoError(t, document.DecodeJSON([]byte(`{"count": 16.000}`), &actual), "JSON has no thousands separator")
}

func TestParseIntegerRefusesWhatItCouldMisread(t *testing.T) {
	for _, text := range []string{"", "16.5", "2.000", "1,000", "0x10", "1_000", "16A", "NaN", "Inf", "1e999", "2147483648.0"} {
		_, _, err := document.ParseInteger(text, 32, document.RoundNever)
		assert.Error(t, err, text)
	}
}

func TestParseTime(t *testing.T) {
	for _, text := range []string{
		"2027-03-01t21:00:00z", "2027-03-01 21:00:00.000Z", "2027-03-01T22:00+01:00", "2027-03-01 22:00:00 +0100",
		"2027-03-01 22:00:00+01", "2027-03-01 21:00 UTC", "2027-03-02T20:59:00+23:59", "2027-03-01T17:30:00-03:30",
	} {
		actual, err := document.ParseTime(text)
		require.NoError(t, err, text)
		assert.Equal(t, "2027-03-01T21:00:00Z", actual.UTC().Format(time.RFC3339Nano), text)
	}
	for _, text := range []string{
		"2027-03-01T22:00:00+24:60", "2027-03-01T22:00:00+24:00", "2027-03-01T22:00:00-01:60", "2027-03-01T22:00:00",
		"2027-03-01", "2027-02-30T22:00:00Z", "2027-03-01T25:00:00Z",
	} {
		_, err := document.ParseTime(text)
		assert.Error(t, err, text)
	}
	_, err := document.ParseTime("2027-03-01T22:00:00." + strings.Repeat("0", document.MaxScalarBytes) + "Z")
	assert.ErrorContains(t, err, "longer than 100 characters")
}

func TestParseListsEveryErrorOnce(t *testing.T) {
	_, err := document.Parse([]byte("rating: x\nloads: [1, y, 3]\nlaods: 1\ncount: 7"), new(currents), func() error {
		return invalid.Join(invalid.Errorf("rating", 0, "is too low"), invalid.Errorf("count", 7, "is too high"))
	})
	assert.EqualError(t, err, `line 1: rating "x": must be a decimal integer, without a unit
line 2: loads[1] "y": must be a decimal integer, without a unit
line 3: laods "1": unknown field; the fields here are rating, loads, count
line 4: count "7": is too high`)
}

func TestParseStopsAtTheErrorLimit(t *testing.T) {
	_, err := document.Parse([]byte("loads: ["+strings.Repeat("x,", 5*invalid.MaxErrorCount)+"]"), new(currents), func() error { return nil })
	var actual *invalid.Error
	require.ErrorAs(t, err, &actual)
	assert.Len(t, actual.ListAll(), invalid.MaxErrorCount)
	assert.ErrorContains(t, err, "\nand at least 1 more")
}
