package codec

import (
	"bytes"
	"math"
	"strconv"
	"strings"
	"time"
	"unicode"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// This file reads what chargers really send, which often breaks the schemas. Nothing
// that acknowledges a grant, and nothing from the CSMS, is read this way.

// maxTextBytes is above every field that the session uses.
const maxTextBytes = 256

var lenientOptions = json.JoinOptions(jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true), json.MatchCaseInsensitiveNames(true))

// DecodeLeniently ignores the case of names, and takes the last of duplicate ones.
func DecodeLeniently(payload jsontext.Value, target any) error {
	return json.Unmarshal(payload, target, lenientOptions)
}

// IsPayload reports whether payload is a JSON object. That may have half a surrogate pair, as when firmware truncates UTF-16.
func IsPayload(payload jsontext.Value) bool {
	return payload.Kind() == '{' && payload.IsValid(lenientOptions)
}

// Text is a JSON string without its surrounding spaces and control characters, or a
// number or boolean as it was written. It is empty for any other value.
type Text string

// UnmarshalJSONFrom implements json.UnmarshalerFrom.
func (t *Text) UnmarshalJSONFrom(decoder *jsontext.Decoder) error {
	if kind := decoder.PeekKind(); kind == '{' || kind == '[' || kind == 'n' {
		return decoder.SkipValue()
	}
	token, err := decoder.ReadToken()
	if err != nil {
		return err
	}
	if value := token.String(); len(value) <= maxTextBytes {
		*t = Text(RemoveControlCharacters(strings.TrimSpace(value)))
	}
	return nil
}

// RemoveControlCharacters keeps a charger's text from moving the cursor of an operator's terminal.
func RemoveControlCharacters(value string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsControl(r) {
			return -1
		}
		return r
	}, value)
}

// ParseNumber also reads a decimal comma, as in "15,9".
func (t Text) ParseNumber() (value float64, isNumber bool) {
	if t == "" {
		return 0, false
	}
	value, err := strconv.ParseFloat(strings.Replace(string(t), ",", ".", 1), 64)
	if err != nil || math.IsInf(value, 0) || math.IsNaN(value) {
		return 0, false
	}
	return value, true
}

// ParseID returns 0 for a missing connector or EVSE id, and -1 for an invalid one.
func (t Text) ParseID() int32 {
	if t == "" {
		return 0
	}
	id, err := strconv.ParseInt(string(t), 10, 32)
	if err != nil {
		return -1
	}
	return int32(id)
}

// EachElement is called for each object of a JSON array. A slice would take 50 MB for a
// message of 1 MB with empty objects. An object in place of the array is its only element.
type EachElement[T any] func(*T)

// UnmarshalJSONFrom implements json.UnmarshalerFrom.
func (e *EachElement[T]) UnmarshalJSONFrom(decoder *jsontext.Decoder) error {
	element := new(T)
	if decoder.PeekKind() != '[' {
		return e.decodeElement(decoder, element)
	}
	_, err := decoder.ReadToken()
	for err == nil && decoder.PeekKind() != ']' {
		err = e.decodeElement(decoder, element)
	}
	if err == nil {
		_, err = decoder.ReadToken()
	}
	return err
}

func (e *EachElement[T]) decodeElement(decoder *jsontext.Decoder, element *T) error {
	if decoder.PeekKind() != '{' || *e == nil {
		return decoder.SkipValue()
	}
	var zero T
	*element = zero
	err := json.UnmarshalDecode(decoder, element)
	if err == nil {
		(*e)(element)
	}
	return err
}

// DecodeStrictly matches names as the most lenient charger would, and so fails for two
// names that differ only in case.
func DecodeStrictly(payload jsontext.Value, target any) error {
	return json.Unmarshal(payload, target, json.MatchCaseInsensitiveNames(true))
}

// CopyValue returns a JSON value that is short enough to keep, or "".
func CopyValue(values ...jsontext.Value) string {
	for _, value := range values {
		if len(value) > 0 && len(value) <= maxTextBytes && value.Kind() != 'n' && value.IsValid() {
			return string(value)
		}
	}
	return ""
}

// ParseTimestamp returns the zero time if it cannot read t, and takes one without a zone for UTC.
func (t Text) ParseTimestamp() (parsed time.Time, hasZone bool) {
	if t == "" {
		return time.Time{}, false
	}
	normalized := strings.ToUpper(strings.Replace(string(t), " ", "T", 1))
	for _, layout := range []string{time.RFC3339, "2006-01-02T15:04:05Z0700", "2006-01-02T15:04:05Z07"} {
		if parsed, err := time.Parse(layout, normalized); err == nil {
			return parsed, true
		}
	}
	parsed, _ = time.Parse("2006-01-02T15:04:05", normalized) // It is zero after an error.
	return parsed, false
}

// ParseChargerFrame also accepts the malformed messages that a charger would send again on every connection.
// The Payload of a malformed call may fail IsPayload. A malformed reply has TypeError, and an ID that may be empty.
// With either, err describes the defect and isRecovered is set.
func ParseChargerFrame(version Version, message []byte) (frame Frame, isRecovered bool, err error) {
	frame, err = parseFrame(message, len(message) > maxStrictBytes)
	if err == nil || len(message) > MaxMessageBytes {
		frame.ErrorCode = RemoveControlCharacters(frame.ErrorCode)
		return frame, false, err
	}
	if len(bytes.TrimSpace(message)) == 0 {
		return Frame{Type: TypeResult}, false, nil // A keepalive, which is ignored like a reply to no call.
	}
	// Vendor names in Latin-1 are common.
	repaired := bytes.ToValidUTF8(message, []byte("?"))
	decoder := jsontext.NewDecoder(bytes.NewBuffer(repaired), lenientOptions)
	readText := func() string {
		var value Text
		_ = value.UnmarshalJSONFrom(decoder) // It is empty after an error.
		return string(value)
	}
	_, _ = decoder.ReadToken() // Without the bracket, the texts are empty or match nothing.
	isCall, id := readText() == "2", readText()
	if !isCall {
		return NewError(id, version.Choose("FormationViolation", "FormatViolation"), "the charger's reply is malformed"), true, err
	}
	frame = Frame{Type: TypeCall, ID: id, Action: readText()}
	if id == "" || frame.Action == "" || len(frame.Action) > MaxIDLength {
		return Frame{}, false, err
	}
	frame.Payload = bytes.TrimSuffix(bytes.Trim(repaired[decoder.InputOffset():], ", \t\r\n"), []byte("]"))
	if payload, payloadErr := decoder.ReadValue(); payloadErr == nil && payload.Kind() == '{' {
		frame.Payload = payload
	}
	return frame, true, err
}
