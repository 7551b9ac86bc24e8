// Package knownbug marks a test as expected to fail. Such a test checks the right
// behaviour, and its bug has a row in docs/known-faults.md.
package knownbug

import "strings"

// Test is the part of *testing.T that ExpectFailure uses.
type Test interface {
	Helper()
	Fatalf(format string, arguments ...any)
	Skipf(format string, arguments ...any)
}

// ExpectFailure ends a test whose check of the right behaviour has returned failure. It skips
// the test if failure contains symptom, and fails it after any other failure or none.
func ExpectFailure(t Test, bugName, symptom string, failure error) {
	t.Helper()
	switch {
	case symptom == "":
		t.Fatalf("bug %s has an empty symptom, which would tolerate any failure", bugName)
	case failure == nil:
		t.Fatalf("bug %s did not occur; if its cause is fixed, make this an ordinary test and remove its row from docs/known-faults.md", bugName)
	case !strings.Contains(failure.Error(), symptom):
		t.Fatalf("expected bug %s with the symptom %q, got another failure: %v", bugName, symptom, failure)
	default:
		t.Skipf("expected failure, bug %s: %v", bugName, failure)
	}
}
