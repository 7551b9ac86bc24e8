package client

import (
	"bufio"
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"mime"
	"net/http"
	"net/url"
	"strconv"
	"strings"
)

// A backup file of any version starts with backupMagic, and ends with the SHA-256 of all earlier bytes.
const (
	backupMagic       = "ampgrant-backup "
	backupBufferBytes = 64 << 10
)

// DownloadBackup writes a backup file to output, and verifies its checksum. After an
// error, output is not a valid backup.
func (c *Client) DownloadBackup(ctx context.Context, output io.Writer) error {
	return c.downloadFile(ctx, newGetRequest("/v1/cluster/backup", nil), output, copyBackup)
}

// LogContentType is that of the result of ReadLog.
const LogContentType = "application/vnd.ampgrant.log"

// LogCursor is the end of what an archive has. The zero value asks for the present end of the logs.
type LogCursor struct {
	ClusterID string
	// Indexes has that of the last entry of each log.
	Indexes []uint64
}

// ReadLog returns the committed entries after cursor, as an encoded LogBatch of docs/data-formats.md.
func (c *Client) ReadLog(ctx context.Context, cursor LogCursor) ([]byte, error) {
	var encoded bytes.Buffer
	if err := c.DownloadLog(ctx, cursor, &encoded); err != nil {
		return nil, err
	}
	return encoded.Bytes(), nil
}

// DownloadLog writes the result of ReadLog as it arrives. HTTPClient.Timeout applies to each pause.
func (c *Client) DownloadLog(ctx context.Context, cursor LogCursor, output io.Writer) error {
	query := url.Values{}
	if cursor.ClusterID != "" && len(cursor.Indexes) > 0 {
		indexes := make([]string, len(cursor.Indexes))
		for logIndex, index := range cursor.Indexes {
			indexes[logIndex] = strconv.FormatUint(index, 10)
		}
		query = url.Values{"cluster_id": {cursor.ClusterID}, "indexes": {strings.Join(indexes, ",")}}
	}
	return c.downloadFile(ctx, newGetRequest("/v1/cluster/log", query), output, func(output io.Writer, response *http.Response) error {
		if contentType := response.Header.Get("Content-Type"); contentType != LogContentType {
			return fmt.Errorf("the response has the Content-Type %q, expected %s", contentType, LogContentType)
		}
		_, err := io.Copy(output, response.Body)
		return err
	})
}

// downloadFile leaves it to copyBody to detect a proxy's page with status 200.
func (c *Client) downloadFile(ctx context.Context, r request, output io.Writer, copyBody func(io.Writer, *http.Response) error) error {
	r.isStream = true
	response, err := c.send(ctx, r)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if err := copyBody(output, response); err != nil {
		return fmt.Errorf("download %s: %w", r.path, err)
	}
	return nil
}

func copyBackup(output io.Writer, response *http.Response) error {
	input, checksum := bufio.NewReaderSize(io.TeeReader(response.Body, output), backupBufferBytes), sha256.New()
	unhashed, err := input.Peek(backupBufferBytes)
	if len(unhashed) > 0 && !bytes.HasPrefix(unhashed, []byte(backupMagic)) {
		return fmt.Errorf("the response is not an ampgrant backup; it starts with %.40q", unhashed)
	}
	for ; err == nil; unhashed, err = input.Peek(backupBufferBytes) {
		hashedBytes, _ := checksum.Write(unhashed[:len(unhashed)-sha256.Size])
		_, _ = input.Discard(hashedBytes) // They are in the buffer.
	}
	if !errors.Is(err, io.EOF) {
		return err
	}
	end := max(len(unhashed)-sha256.Size, 0)
	if checksum.Write(unhashed[:end]); !bytes.Equal(checksum.Sum(nil), unhashed[end:]) {
		return errors.New("the backup is truncated or corrupt: its checksum does not match")
	}
	return nil
}

func copyCSV(output io.Writer, response *http.Response) error {
	contentType := response.Header.Get("Content-Type")
	if mediaType, _, _ := mime.ParseMediaType(contentType); mediaType != "text/csv" {
		return fmt.Errorf("the response has the Content-Type %q, expected text/csv", contentType)
	}
	_, err := io.Copy(output, response.Body)
	return err
}
