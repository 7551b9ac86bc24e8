// Package collection keeps named, ordered key-value collections in the record store. The
// producer of a collection defines its keys and enforces its retention, so none can evict another.
package collection

import (
	"bytes"
	"fmt"
	"regexp"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/kv"
)

// MaxBatchBytes limits an encoded wire.RecordBatch.
const MaxBatchBytes = 8 << 20

var namePattern = regexp.MustCompile(`^[a-z-]{1,64}$`)

func buildPrefix(name string) []byte {
	return []byte("c" + name + "\x00")
}

// Validate checks what does not depend on the state.
func Validate(batch *wire.RecordBatch) error {
	if !namePattern.MatchString(batch.Collection) {
		return fmt.Errorf("collection %.100q does not match %s", batch.Collection, namePattern)
	}
	if sizeBytes := batch.SizeVT(); sizeBytes > MaxBatchBytes {
		return fmt.Errorf("the batch has %d bytes; the limit is %d", sizeBytes, MaxBatchBytes)
	}
	for index, mutation := range batch.Mutations {
		if len(mutation.EndKey) > 0 && (len(mutation.Value) > 0 || bytes.Compare(mutation.Key, mutation.EndKey) > 0) {
			return fmt.Errorf("mutations[%d] has an end_key, so it needs a key up to that and no value", index)
		}
	}
	return nil
}

// AddsData reports whether batch may put a new key and deletes no range. So a compaction does not, although it moves a cursor.
func AddsData(batch *wire.RecordBatch) (addsKey bool) {
	for _, mutation := range batch.Mutations {
		if len(mutation.EndKey) > 0 {
			return false
		}
		addsKey = addsKey || len(mutation.Value) > 0 && !slices.ContainsFunc(batch.Conditions, func(condition *wire.RecordCondition) bool {
			return len(condition.Value) > 0 && bytes.Equal(condition.Key, mutation.Key)
		})
	}
	return addsKey
}

// Apply applies a valid batch, unless one of its conditions fails.
func Apply(store kv.Writer, batch *wire.RecordBatch) (isApplied bool, err error) {
	prefix := buildPrefix(batch.Collection)
	for _, condition := range batch.Conditions {
		if value, err := store.Get(slices.Concat(prefix, condition.Key)); err != nil || !bytes.Equal(value, condition.Value) {
			return false, err
		}
	}
	for _, mutation := range batch.Mutations {
		key := slices.Concat(prefix, mutation.Key)
		switch {
		case len(mutation.EndKey) > 0:
			err = store.DeleteRange(key, slices.Concat(prefix, mutation.EndKey))
		case len(mutation.Value) == 0:
			err = store.Delete(key)
		default:
			err = store.Put(key, mutation.Value)
		}
		if err != nil {
			return false, err
		}
	}
	return true, nil
}

// NewReader returns the named collection of store, with the keys that its batches use.
func NewReader(store kv.Reader, name string) kv.Reader {
	return reader{store, buildPrefix(name)}
}

type reader struct {
	store  kv.Reader
	prefix []byte
}

func (r reader) Get(key []byte) ([]byte, error) {
	return r.store.Get(slices.Concat(r.prefix, key))
}

func (r reader) Scan(keys kv.Range, visit func(key, value []byte) bool) error {
	prefixed := kv.Range{Start: slices.Concat(r.prefix, keys.Start), End: kv.NewPrefixRange(r.prefix).End, IsReverse: keys.IsReverse}
	if keys.End != nil {
		prefixed.End = slices.Concat(r.prefix, keys.End)
	}
	return r.store.Scan(prefixed, func(key, value []byte) bool { return visit(key[len(r.prefix):], value) })
}
