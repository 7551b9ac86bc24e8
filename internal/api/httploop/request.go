package httploop

import (
	"bufio"
	"bytes"
	"io"
	"net/http"

	"golang.org/x/net/http/httpguts"
)

// maxHeaderBytes is the size of the largest header that a loop reads.
const maxHeaderBytes = 4 << 10

var endOfHeader = []byte("\r\n\r\n")

// parser uses the parser of net/http's server, so both find the same end of a request.
type parser struct {
	source bytes.Reader
	reader bufio.Reader
}

// parseRequest returns a nil request unless data is exactly one plain request. isPartial means that more data may make it one.
func (p *parser) parseRequest(data []byte) (request *http.Request, body []byte, isPartial bool) {
	index := bytes.Index(data[:min(len(data), maxHeaderBytes)], endOfHeader)
	if index < 0 {
		return nil, nil, len(data) < maxHeaderBytes
	}
	header, body := data[:index+len(endOfHeader)], data[index+len(endOfHeader):]
	p.source.Reset(header)
	p.reader.Reset(&p.source)
	request, err := http.ReadRequest(&p.reader)
	// A line may also end with a bare line feed, and the header therefore earlier.
	if err != nil || p.reader.Buffered()+p.source.Len() > 0 || !isPlainRequest(request) || !hasValidHeader(request) {
		return nil, nil, false
	}
	if missingBytes := request.ContentLength - int64(len(body)); missingBytes != 0 {
		return nil, nil, missingBytes > 0
	}
	return request, body, false
}

// isPlainRequest reports whether request needs nothing of HTTP but a response on a connection that stays open.
func isPlainRequest(request *http.Request) bool {
	return request.Proto == "HTTP/1.1" && !request.Close && request.Method != http.MethodHead && request.URL.Host == "" &&
		request.ContentLength >= 0 && request.ContentLength <= MaxBodyBytes && request.Header["Expect"] == nil
}

// hasValidHeader has the checks that net/http's server adds to its parser.
func hasValidHeader(request *http.Request) bool {
	for name, values := range request.Header {
		for _, value := range values {
			if !httpguts.ValidHeaderFieldName(name) || !httpguts.ValidHeaderFieldValue(value) {
				return false
			}
		}
	}
	return request.Host != "" && httpguts.ValidHostHeader(request.Host)
}

// trackedBody shows whether the connection's next byte is that of a new request.
type trackedBody struct {
	io.ReadCloser
	unreadBytes int64
}

func (b *trackedBody) Read(buffer []byte) (int, error) {
	byteCount, err := b.ReadCloser.Read(buffer)
	b.unreadBytes -= int64(byteCount)
	return byteCount, err
}
