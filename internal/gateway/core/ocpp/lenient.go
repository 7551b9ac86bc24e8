package ocpp

import (
	"bytes"
	"fmt"
	"math"
	"strconv"
	"strings"
	"unicode"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// This file reads what chargers really send, which often breaks the schemas. Nothing
// that acknowledges a grant, and nothing from the CSMS, is read this way.

// maxTextBytes is above every field that the session uses.
const maxTextBytes = 256

var lenientOptions = json.JoinOptions(jsontext.AllowDuplicateNames(true), json.MatchCaseInsensitiveNames(true))

func decodeLeniently(payload jsontext.Value, target any) error {
	return json.Unmarshal(payload, target, lenientOptions)
}

// lenientString is a JSON string without its surrounding spaces and control characters, or a
// number or boolean as it was written. It is empty for any other value.
type lenientString string

func (t *lenientString) UnmarshalJSONFrom(decoder *jsontext.Decoder) error {
	if kind := decoder.PeekKind(); kind == '{' || kind == '[' || kind == 'n' {
		return decoder.SkipValue()
	}
	token, err := decoder.ReadToken()
	if err != nil {
		return err
	}
	if value := token.String(); len(value) <= maxTextBytes {
		*t = lenientString(removeControlCharacters(strings.TrimSpace(value)))
	}
	return nil
}

// removeControlCharacters keeps a charger's text from moving the cursor of an operator's terminal.
func removeControlCharacters(value string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsControl(r) {
			return -1
		}
		return r
	}, value)
}

// parseNumber also reads a decimal comma, as in "15,9".
func (t lenientString) parseNumber() (value float64, isNumber bool) {
	if t == "" {
		return 0, false
	}
	value, err := strconv.ParseFloat(strings.Replace(string(t), ",", ".", 1), 64)
	if err != nil || math.IsInf(value, 0) || math.IsNaN(value) {
		return 0, false
	}
	return value, true
}

// parseID returns 0 for a missing connector or EVSE id, and -1 for an invalid one.
func (t lenientString) parseID() int32 {
	if t == "" {
		return 0
	}
	id, err := strconv.ParseInt(string(t), 10, 32)
	if err != nil {
		return -1
	}
	return int32(id)
}

// eachElement is called for each object of a JSON array. A slice would take 50 MB for a
// message of 1 MB with empty objects. An object in place of the array is its only element.
type eachElement[T any] func(*T)

func (e *eachElement[T]) UnmarshalJSONFrom(decoder *jsontext.Decoder) error {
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

func (e *eachElement[T]) decodeElement(decoder *jsontext.Decoder, element *T) error {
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

// parseChargerFrame also accepts the malformed messages that the charger would send again on
// every connection. A malformed reply counts as an error. A call whose payload is not
// JSON has a nil Payload.
func (s *Session) parseChargerFrame(message []byte) (Frame, error) {
	frame, err := parseFrame(message, len(message) > maxStrictBytes)
	if err == nil || len(message) > MaxMessageBytes {
		frame.ErrorCode = removeControlCharacters(frame.ErrorCode)
		return frame, err
	}
	if len(bytes.TrimSpace(message)) == 0 {
		return Frame{Type: TypeResult}, nil // A keepalive, which is ignored like a reply to no call.
	}
	// Vendor names in Latin-1 are common.
	decoder := jsontext.NewDecoder(bytes.NewBuffer(bytes.ToValidUTF8(message, []byte("?"))), lenientOptions)
	readText := func() (value lenientString) {
		_ = value.UnmarshalJSONFrom(decoder) // It is empty after an error.
		return value
	}
	_, _ = decoder.ReadToken() // Without the bracket, the texts are empty or match nothing.
	isCall, id := readText() == "2", string(readText())
	if !isCall {
		if latest := s.calls.latest; id == "" && latest != nil && latest.kind != profileCall {
			id = latest.id
		}
		if s.calls.findUnanswered(id) == nil {
			return Frame{}, err
		}
		return NewError(id, s.getFormatErrorCode(), "the charger's reply is malformed"), nil
	}
	frame = Frame{Type: TypeCall, ID: id, Action: string(readText())}
	if id == "" || frame.Action == "" || len(frame.Action) > maxIDLength {
		return Frame{}, err
	}
	s.malformedWarning = fmt.Sprintf("has sent a malformed %s", frame.Action)
	if payload, err := decoder.ReadValue(); err == nil && payload.Kind() == '{' {
		frame.Payload = payload
	}
	return frame, nil
}

func (s *Session) getFormatErrorCode() string {
	return s.config.Version.choose("FormationViolation", "FormatViolation")
}
