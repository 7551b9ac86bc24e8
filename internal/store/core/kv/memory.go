package kv

import (
	"bytes"

	"github.com/tidwall/btree"
)

// Memory is a Writer for tests and simulations. The zero value is empty. It is not safe for concurrent use.
type Memory struct {
	values btree.Map[string, []byte]
}

// Clone returns an independent copy in constant time.
func (m *Memory) Clone() *Memory {
	return &Memory{values: *m.values.Copy()}
}

// Get implements Reader.
func (m *Memory) Get(key []byte) ([]byte, error) {
	value, _ := m.values.Get(string(key))
	return value, nil
}

// Scan implements Reader.
func (m *Memory) Scan(keys Range, visit func(key, value []byte) bool) error {
	start, end := string(keys.Start), string(keys.End)
	visitBackward := func(key string, value []byte) bool {
		return keys.End != nil && key == end || key >= start && visit([]byte(key), value)
	}
	switch {
	case !keys.IsReverse:
		m.values.Ascend(start, func(key string, value []byte) bool {
			return (keys.End == nil || key < end) && visit([]byte(key), value)
		})
	case keys.End == nil:
		m.values.Reverse(visitBackward)
	default:
		m.values.Descend(end, visitBackward)
	}
	return nil
}

// Put implements Writer.
func (m *Memory) Put(key, value []byte) error {
	m.values.Set(string(key), bytes.Clone(value))
	return nil
}

// Delete implements Writer.
func (m *Memory) Delete(key []byte) error {
	m.values.Delete(string(key))
	return nil
}

// DeleteRange implements Writer.
func (m *Memory) DeleteRange(start, end []byte) error {
	var keys []string
	err := m.Scan(Range{Start: start, End: end}, func(key, _ []byte) bool {
		keys = append(keys, string(key))
		return true
	})
	for _, key := range keys {
		m.values.Delete(key)
	}
	return err
}
