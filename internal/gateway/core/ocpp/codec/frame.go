// Package codec reads and writes the messages of OCPP 1.6J and 2.0.1. Its callers name what they mean, and
// a Version spells it. What a charger sends is read leniently, and what a CSMS sends strictly.
package codec

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// Version is an OCPP version, named as its WebSocket subprotocol.
type Version string

// The supported versions.
const (
	Version16  Version = "ocpp1.6"
	Version201 Version = "ocpp2.0.1"
)

// MaxMessageBytes admits a StopTransaction with a day of meter values.
const MaxMessageBytes = 1 << 20

// maxStrictBytes is the size up to which a charger's message is checked for duplicate names, because
// that takes 15 times the size of a message with many.
const maxStrictBytes = 32 << 10

// MaxIDLength is that of OCPP-J. It also bounds an action and an error code.
const MaxIDLength = 36

// ErrMalformed wraps the reason why a peer's message is not OCPP.
var ErrMalformed = errors.New("malformed message")

// FrameType is the first element of an OCPP-J message.
type FrameType int

// The frame types.
const (
	TypeCall   FrameType = 2
	TypeResult FrameType = 3
	TypeError  FrameType = 4
)

// Frame is one OCPP-J message.
type Frame struct {
	Type FrameType
	ID   string
	// Action is set for TypeCall.
	Action string
	// ErrorCode and ErrorDescription are set for TypeError.
	ErrorCode        string
	ErrorDescription string
	// Payload is a JSON object. For TypeError it holds the details.
	Payload jsontext.Value
}

// EmptyPayload is an object without fields.
var EmptyPayload = jsontext.Value("{}")

// acceptedText is the payload of the reply to nearly every grant.
const acceptedText = `{"status":"Accepted"}`

var acceptedPayload = slices.Clip(jsontext.Value(acceptedText))

// ParseFrame decodes a message. The result does not refer to message. Duplicate
// names are an error, since two parsers could pick different values.
func ParseFrame(message []byte) (Frame, error) {
	return parseFrame(message, false)
}

func parseFrame(message []byte, allowsDuplicateNames bool) (Frame, error) {
	if len(message) > MaxMessageBytes {
		return Frame{}, fmt.Errorf("message has %d bytes; the limit is %d", len(message), MaxMessageBytes)
	}
	if id, isAcceptance := parsePlainAcceptance(message); isAcceptance {
		return Frame{Type: TypeResult, ID: string(id), Payload: acceptedPayload}, nil
	}
	// A slice would let a message of a million commas allocate a million values.
	var elements boundedElements
	if err := elements.split(message, allowsDuplicateNames); err != nil {
		return Frame{}, err
	}
	number, err := strconv.Atoi(string(elements.values[0]))
	if err != nil {
		return Frame{}, fmt.Errorf("message type %.20q is not an integer", string(elements.values[0]))
	}
	frame := Frame{Type: FrameType(number)}
	if frame.Type == TypeError && elements.count >= 3 {
		elements.completeError()
	}
	switch {
	case frame.Type == TypeCall && elements.count == 4:
		frame.ID, frame.Action = elements.readText(1), elements.readText(2)
	case frame.Type == TypeResult && elements.count == 3:
		frame.ID = elements.readText(1)
	case frame.Type == TypeError && elements.count == 5:
		frame.ID, frame.ErrorCode, frame.ErrorDescription = elements.readText(1), elements.readText(2), elements.readText(3)
	default:
		return Frame{}, fmt.Errorf("message of type %d cannot have %d elements", frame.Type, elements.count)
	}
	if elements.textErr != nil {
		return Frame{}, elements.textErr
	}
	// OCPP-J 1.6 permits null for an empty payload.
	frame.Payload = elements.values[elements.count-1].Clone()
	if frame.Payload.Kind() == 'n' {
		frame.Payload = EmptyPayload
	}
	return frame, frame.validate()
}

// parsePlainAcceptance recognizes the usual spelling of the reply to a grant, which is most of what chargers send.
func parsePlainAcceptance(message []byte) (id []byte, isAcceptance bool) {
	rest, hasPrefix := bytes.CutPrefix(message, []byte(`[3,"`))
	id, hasSuffix := bytes.CutSuffix(rest, []byte(`",`+acceptedText+`]`))
	needsDecoder := func(b byte) bool { return b < ' ' || b > '~' || b == '"' || b == '\\' }
	return id, hasPrefix && hasSuffix && len(id) > 0 && len(id) <= MaxIDLength && !slices.ContainsFunc(id, needsDecoder)
}

// ParseUnknownType recognizes a message whose type is not of OCPP-J 1.6 or 2.0.1. Its payload is ignored, and
// OCPP 2.0.1 requires the error that reply then has. reply is nil in OCPP 1.6.
func (v Version) ParseUnknownType(message []byte) (reply *Frame, isUnknown bool) {
	decoder := jsontext.NewDecoder(bytes.NewBuffer(message))
	var texts [3]string
	for index, kind := range []jsontext.Kind{'[', '0', '"'} {
		token, err := decoder.ReadToken()
		if err != nil || token.Kind() != kind {
			return nil, false
		}
		texts[index] = token.String()
	}
	number, err := strconv.Atoi(texts[1])
	if id := texts[2]; err != nil || FrameType(number) >= TypeCall && FrameType(number) <= TypeError || id == "" || len(id) > MaxIDLength {
		return nil, false
	}
	if v == Version201 {
		reply = new(NewError(texts[2], "MessageTypeNotSupported", "the message type is unknown"))
	}
	return reply, true
}

// boundedElements refers to the elements of a message.
type boundedElements struct {
	values [5]jsontext.Value
	count  int
	// textErr is set once readText has met an element that is no string.
	textErr error
}

type pooledDecoder struct {
	jsontext.Decoder
	source bytes.Buffer
}

var decoders = sync.Pool{New: func() any { return &pooledDecoder{} }}

// split also validates message.
func (e *boundedElements) split(message []byte, allowsDuplicateNames bool) error {
	decoder := decoders.Get().(*pooledDecoder)
	// The decoder refers to message until its next use.
	if len(message) <= maxStrictBytes {
		defer decoders.Put(decoder)
	}
	decoder.source = *bytes.NewBuffer(message)
	decoder.Reset(&decoder.source, jsontext.AllowDuplicateNames(allowsDuplicateNames))
	if token, err := decoder.ReadToken(); err != nil || token.Kind() != '[' {
		return errors.Join(errors.New("message is not a JSON array"), err)
	}
	for ; decoder.PeekKind() != ']'; e.count++ {
		if e.count == len(e.values) {
			return fmt.Errorf("message has more than %d elements", len(e.values))
		}
		value, err := decoder.ReadValue()
		if err != nil {
			return err
		}
		end := int(decoder.InputOffset())
		e.values[e.count] = message[end-len(value) : end]
	}
	if _, err := decoder.ReadToken(); err != nil {
		return err
	}
	if len(bytes.TrimLeft(message[decoder.InputOffset():], " \t\r\n")) > 0 {
		return errors.New("message continues after its JSON array")
	}
	return nil
}

// readText takes null for an empty string.
func (e *boundedElements) readText(index int) string {
	if e.values[index].Kind() == 'n' {
		return ""
	}
	text, err := jsontext.AppendUnquote(make([]byte, 0, MaxIDLength), e.values[index])
	if err != nil {
		e.textErr = fmt.Errorf("element %d is not a string", index)
	}
	return string(text)
}

// completeError fills in the description and the details of a CALLERROR. Some firmware omits
// them, sends the details in place of the description, or sends a string as the details.
func (e *boundedElements) completeError() {
	e.count = len(e.values)
	if e.values[3].Kind() != '"' {
		e.values[3] = jsontext.Value(`""`)
	}
	if e.values[4].Kind() != '{' {
		e.values[4] = EmptyPayload
	}
}

func (f *Frame) validate() error {
	switch {
	case f.ID == "":
		return errors.New("message id is empty")
	case max(len(f.ID), len(f.Action), len(f.ErrorCode)) > MaxIDLength:
		return fmt.Errorf("message id, action or error code is longer than %d bytes", MaxIDLength)
	case f.Payload.Kind() != '{':
		return errors.New("payload is not a JSON object")
	}
	return nil
}

// Encode returns the message.
func (f Frame) Encode() []byte {
	message := append(make([]byte, 0, 16+len(f.ID)+len(f.Action)+len(f.Payload)), '[', '0'+byte(f.Type), ',')
	message = append(appendQuoted(message, f.ID), ',')
	switch f.Type {
	case TypeCall:
		message = append(appendQuoted(message, f.Action), ',')
	case TypeError:
		message = append(appendQuoted(message, f.ErrorCode), ',')
		message = append(appendQuoted(message, f.ErrorDescription), ',')
	case TypeResult:
	}
	return append(append(message, f.Payload...), ']')
}

func appendQuoted(encoded []byte, text string) []byte {
	encoded, _ = jsontext.AppendQuote(encoded, text) // The only error is for invalid UTF-8, which it replaces.
	return encoded
}

// NewResult returns the CALLRESULT for the CALL with this id.
func NewResult(id string, payload jsontext.Value) Frame {
	return Frame{Type: TypeResult, ID: id, Payload: payload}
}

// NewError returns the CALLERROR for the CALL with this id.
func NewError(id, code, description string) Frame {
	return Frame{Type: TypeError, ID: id, ErrorCode: code, ErrorDescription: description, Payload: EmptyPayload}
}

// GetStatus returns the status field of a CALLRESULT, or the code of a CALLERROR.
func (f Frame) GetStatus() string {
	if f.Type == TypeError {
		return f.ErrorCode
	}
	if string(f.Payload) == acceptedText {
		return "Accepted"
	}
	var result struct {
		Status string `json:"status"`
	}
	if len(f.Payload) > maxStrictBytes || json.Unmarshal(f.Payload, &result) != nil || result.Status == "" || len(result.Status) > MaxIDLength {
		return "no valid status"
	}
	return RemoveControlCharacters(result.Status)
}

// IsAccepted reports whether f is a CALLRESULT with the status Accepted.
func (f Frame) IsAccepted() bool {
	return f.Type == TypeResult && f.GetStatus() == "Accepted"
}

// FormatTime returns t in UTC with milliseconds, the most that OCPP 2.0.1 permits.
func FormatTime(t time.Time) string {
	return t.UTC().Format("2006-01-02T15:04:05.000Z")
}

// Choose returns the spelling of v.
func (v Version) Choose(for16, for201 string) string {
	if v == Version16 {
		return for16
	}
	return for201
}

// IsUnsupported reports whether f says that its call is not implemented.
func (f Frame) IsUnsupported() bool {
	status := f.GetStatus()
	return status == "NotSupported" || status == "NotImplemented"
}
