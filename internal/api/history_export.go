package api

import (
	"bufio"
	"bytes"
	"encoding/json"
	"io"
	"net/http"

	"github.com/danielgtaylor/huma/v2"

	"github.com/veltra-depots/ampgrant/internal/common/core/caphistory"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

const (
	csvContentType    = "text/csv"
	exportBufferBytes = 64 << 10
)

// historyPage is a response whose intervals are converted only as they are written,
// since a converted and encoded one takes over ten times the memory.
type historyPage struct {
	// head has an empty list of intervals.
	head      client.CapHistory
	intervals []caphistory.Interval
}

func (p *historyPage) convertIntervals(yield func(client.CapInterval) bool) {
	for _, interval := range p.intervals {
		if !yield(convertCapInterval(interval)) {
			return
		}
	}
}

func writeHistoryCSV(response huma.Context, page *historyPage) error {
	writeCSVResponse(response, func(body io.Writer) error { return client.WriteIntervalsCSV(body, page.convertIntervals) })
	return nil
}

func writeHistoryJSON(response huma.Context, page *historyPage) error {
	response.SetHeader("Content-Type", "application/json")
	response.SetStatus(http.StatusOK)
	head, err := json.Marshal(page.head)
	if err != nil {
		return err
	}
	// The intervals are the last field. Flush returns the first error of any write.
	const suffix = "]}"
	output := bufio.NewWriterSize(response.BodyWriter(), exportBufferBytes)
	_, _ = output.Write(bytes.TrimSuffix(head, []byte(suffix)))
	encoder, separator := json.NewEncoder(output), ""
	for interval := range page.convertIntervals {
		_, _ = output.WriteString(separator)
		if err := encoder.Encode(&interval); err != nil {
			return err
		}
		separator = ","
	}
	_, _ = output.WriteString(suffix + "\n")
	return output.Flush()
}
