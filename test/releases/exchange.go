package releases

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"time"
)

// requestTimeout also ends an event stream that has too few events.
const requestTimeout = 30 * time.Second

// Request is a request to the REST API or to a simulator.
type Request struct {
	// Route is the method and the path.
	Route  string      `json:"route"`
	Bearer string      `json:"bearer"`
	Header http.Header `json:"header,omitempty"`
	Body   any         `json:"body,omitempty"`
	// EventCount is how many events of a stream to read. Their list is the body of the response.
	EventCount int `json:"event_count,omitempty"`
}

// Response has the body as decoded JSON.
type Response struct {
	Status int    `json:"status"`
	ETag   string `json:"etag,omitempty"`
	Body   any    `json:"body"`
}

// Exchange is a request with the response of a released binary. That lacks the fields
// that depend on the time of the request, and sentences for people.
type Exchange struct {
	Request  Request  `json:"request"`
	Response Response `json:"response"`
}

// Send makes one attempt.
func (r Request) Send(baseURL string) (Response, error) {
	var content []byte
	if r.Body != nil {
		content, _ = json.Marshal(r.Body) // It consists of maps, lists and scalars.
	}
	method, path, _ := strings.Cut(r.Route, " ")
	request, err := http.NewRequest(method, baseURL+path, bytes.NewReader(content))
	if err != nil {
		return Response{}, err
	}
	maps.Copy(request.Header, r.Header)
	request.Header.Set("Authorization", "Bearer "+r.Bearer)
	response, err := (&http.Client{Timeout: requestTimeout}).Do(request)
	if err != nil {
		return Response{}, err
	}
	defer response.Body.Close()
	result := Response{Status: response.StatusCode, ETag: response.Header.Get("ETag")}
	if r.EventCount > 0 && response.StatusCode == http.StatusOK {
		result.Body, err = readEvents(response.Body, r.EventCount)
	} else if content, err = io.ReadAll(response.Body); err == nil && len(content) > 0 {
		err = json.Unmarshal(content, &result.Body)
	}
	return result, err
}

// readEvents returns the data of count events. The messages that only move the cursor have none.
func readEvents(stream io.Reader, count int) (events []any, err error) {
	lines := bufio.NewScanner(stream)
	for len(events) < count && lines.Scan() {
		if data, isData := strings.CutPrefix(lines.Text(), "data: "); isData && data != "{}" {
			var event any
			if err := json.Unmarshal([]byte(data), &event); err != nil {
				return nil, err
			}
			events = append(events, event)
		}
	}
	return events, lines.Err()
}

// Check sends the request, and lists each recorded value that the response lacks or has changed.
// A later release may add fields to an object, but no element to a list.
func (e Exchange) Check(baseURL string) error {
	actual, err := e.Request.Send(baseURL)
	if err != nil {
		return err
	}
	expected := e.Response
	differences := slices.Concat(compareValues("status", expected.Status, actual.Status),
		compareValues("ETag", expected.ETag, actual.ETag), compareValues("body", expected.Body, actual.Body))
	if len(differences) > 0 {
		return fmt.Errorf("%s:\n%s", e.Request.Route, strings.Join(differences, "\n"))
	}
	return nil
}

func compareValues(path string, expected, actual any) (differences []string) {
	expectedObject, isObject := expected.(map[string]any)
	expectedList, isList := expected.([]any)
	if actualObject, ok := actual.(map[string]any); isObject && ok {
		for _, key := range slices.Sorted(maps.Keys(expectedObject)) {
			differences = append(differences, compareValues(path+"."+key, expectedObject[key], actualObject[key])...)
		}
	} else if actualList, ok := actual.([]any); isList && ok {
		differences = compareValues("the length of "+path, len(expectedList), len(actualList))
		for index := range min(len(expectedList), len(actualList)) {
			differences = append(differences, compareValues(fmt.Sprintf("%s[%d]", path, index), expectedList[index], actualList[index])...)
		}
	} else if !reflect.DeepEqual(expected, actual) {
		differences = append(differences, fmt.Sprintf("%s is %.2000s, expected %.2000s", path, fmt.Sprint(actual), fmt.Sprint(expected)))
	}
	return differences
}
