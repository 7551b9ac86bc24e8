package knownbug_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/veltra-depots/ampgrant/test/knownbug"
)

type recordedTest struct {
	outcome string
}

func (*recordedTest) Helper()                 {}
func (r *recordedTest) Fatalf(string, ...any) { r.outcome = "failed" }
func (r *recordedTest) Skipf(string, ...any)  { r.outcome = "skipped" }

func TestOnlyTheSymptomOfTheBugIsTolerated(t *testing.T) {
	for _, test := range []struct {
		symptom  string
		failure  error
		expected string
	}{
		{"stops", errors.New("a vehicle stops"), "skipped"},
		{"stops", errors.New("a cap is exceeded"), "failed"},
		{"stops", nil, "failed"},
		{"", errors.New("a vehicle stops"), "failed"},
	} {
		var recorded recordedTest
		knownbug.ExpectFailure(&recorded, "example", test.symptom, test.failure)
		assert.Equal(t, test.expected, recorded.outcome, test)
	}
}
