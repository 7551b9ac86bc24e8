package httploop

import (
	"bytes"
	"io"
	"maps"
	"net/http"
	"os"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// Response buffers a small response, whose status must allow a body.
type Response interface {
	http.ResponseWriter
	// Send ends the request, and never waits for the client. The Response must not be used afterwards.
	Send()
	// MeasureWaits costs a system call. Only StartRequest may call it.
	MeasureWaits() (Waits, error)
}

type bufferedResponse struct {
	connection *connection
	header     http.Header
	statusCode int
	body       []byte
}

func newResponse() *bufferedResponse {
	return &bufferedResponse{header: http.Header{}, statusCode: http.StatusOK}
}

func (r *bufferedResponse) Header() http.Header { return r.header }

func (r *bufferedResponse) WriteHeader(statusCode int) { r.statusCode = statusCode }

func (r *bufferedResponse) Write(data []byte) (int, error) {
	r.body = append(r.body, data...)
	return len(data), nil
}

func (r *bufferedResponse) Send() { r.connection.sendResponse() }

// Waits is what a connection has waited for between the starts of its previous and its current request.
type Waits struct {
	// Handler is the time until the previous response. Client is the time from the arrival of that response until the
	// client sent the current request. Socket is the time for which that has been unread. The last two are exact to 10 ms.
	Handler, Client, Socket time.Duration
}

func (r *bufferedResponse) MeasureWaits() (Waits, error) {
	c := r.connection
	info, err := unix.GetsockoptTCPInfo(c.socket.polled.GetDescriptor(), unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return Waits{}, os.NewSyscallError("getsockopt", err)
	}
	unreadTime, roundTrip := time.Duration(info.Last_data_recv)*time.Millisecond, time.Duration(info.Min_rtt)*time.Microsecond
	return Waits{Handler: c.answeredAt.Sub(c.activeAt), Client: max(time.Since(c.answeredAt)-unreadTime-roundTrip, 0), Socket: unreadTime}, nil
}

var messageBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// writeAndReset sends the response in one write, and prepares r for the connection's next one.
func (r *bufferedResponse) writeAndReset(stream io.Writer, isLast bool) error {
	message := messageBuffers.Get().(*bytes.Buffer)
	defer messageBuffers.Put(message)
	message.Reset()
	line := strconv.AppendInt(append(message.AvailableBuffer(), "HTTP/1.1 "...), int64(r.statusCode), 10)
	line = append(append(line, ' '), http.StatusText(r.statusCode)...)
	line = time.Now().UTC().AppendFormat(append(line, "\r\nDate: "...), http.TimeFormat)
	line = strconv.AppendInt(append(line, "\r\nContent-Length: "...), int64(len(r.body)), 10)
	if isLast {
		line = append(line, "\r\nConnection: close"...)
	}
	message.Write(append(line, "\r\n"...))
	_ = r.header.Write(message) // A Buffer returns no error.
	message.WriteString("\r\n")
	message.Write(r.body)
	clear(r.header)
	r.statusCode, r.body = http.StatusOK, r.body[:0]
	_, err := stream.Write(message.Bytes())
	return err
}

// recordedResponse holds a response of net/http's handler until it is known who sends it.
type recordedResponse struct {
	*bufferedResponse
	original http.ResponseWriter
}

// Unwrap lets an http.ResponseController set the deadline of the request's body.
func (r *recordedResponse) Unwrap() http.ResponseWriter { return r.original }

func (r *recordedResponse) copyToOriginal() {
	maps.Copy(r.original.Header(), r.header)
	r.original.WriteHeader(r.statusCode)
	_, _ = r.original.Write(r.body) // A failure means that the client has left.
}
