package history

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/klauspost/compress/zstd"

	"github.com/veltra-depots/ampgrant/internal/testbed/history/historypb"
)

// ExportFile adds a compressed copy of the event file at path to directory. The
// copy has the events for which isSelected is true.
func ExportFile(path, directory string, isSelected func(*historypb.Event) bool) error {
	reader, err := Open(path)
	if err != nil {
		return err
	}
	defer reader.Close()
	// The header holds the file's size, so the plain copy has to be complete first.
	name, _, _ := strings.Cut(filepath.Base(path), FileExtension)
	writer, err := CreateForHost(directory, name, reader.Host)
	if err != nil {
		return err
	}
	err = errors.Join(copyEvents(reader, writer, isSelected), writer.Close())
	if err == nil && reader.IsUnclosed {
		// A byte after the last record gives the copy Reader.IsUnclosed too.
		err = os.Truncate(writer.path, writer.committedBytes+1)
	}
	if err == nil {
		err = compressFile(writer.path, strings.TrimSuffix(writer.path, FileExtension)+CompressedFileExtension)
	}
	return errors.Join(err, os.Remove(writer.path))
}

func copyEvents(reader *Reader, writer *Writer, isSelected func(*historypb.Event) bool) error {
	for {
		encoded, err := reader.Next()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return err
		}
		var event historypb.Event
		if err := event.UnmarshalVT(encoded); err != nil {
			return fmt.Errorf("%s: %w", reader.file.Name(), err)
		}
		if isSelected(&event) {
			writer.Record(&event)
		}
	}
}

func compressFile(sourcePath, destinationPath string) error {
	source, err := os.Open(sourcePath)
	if err != nil {
		return err
	}
	defer source.Close()
	destination, err := os.Create(destinationPath)
	if err != nil {
		return err
	}
	encoder, err := zstd.NewWriter(destination, zstd.WithEncoderLevel(zstd.SpeedBetterCompression))
	if err != nil {
		return errors.Join(err, destination.Close())
	}
	_, err = encoder.ReadFrom(source)
	return errors.Join(err, encoder.Close(), destination.Close())
}
