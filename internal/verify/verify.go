// Package verify checks a recorded history against the promises P1 to P5 and
// computes the benchmark figures.
package verify

import "errors"

// Check verifies the history in directory.
func Check(_ string, options Options) (*Report, error) {
	return nil, errors.Join(options.Shard.validate(), errors.ErrUnsupported)
}
