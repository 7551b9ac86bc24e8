package kv

import "fmt"

// Message is a generated protobuf message.
type Message interface {
	MarshalVT() ([]byte, error)
	UnmarshalVT(data []byte) error
}

// ReadMessage returns the size of the key and its value, or 0 and leaves destination empty if there is none.
func ReadMessage(store Reader, key []byte, destination Message) (sizeBytes int, err error) {
	value, err := store.Get(key)
	if err != nil || value == nil {
		return 0, err
	}
	return len(key) + len(value), DecodeValue(key, value, destination)
}

// DecodeValue merges value into destination, and names key in its error.
func DecodeValue(key, value []byte, destination Message) error {
	if err := destination.UnmarshalVT(value); err != nil {
		return fmt.Errorf("decode the value of %q: %w", key, err)
	}
	return nil
}

// WriteMessage returns the size of the key and its value. source must not be empty.
func WriteMessage(store Writer, key []byte, source Message) (sizeBytes int, err error) {
	value, err := source.MarshalVT()
	if err != nil {
		return 0, err
	}
	return len(key) + len(value), store.Put(key, value)
}
