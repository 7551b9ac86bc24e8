package archive

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

const (
	baseExtension    = ".backup"
	segmentExtension = ".log"
	numberDigitCount = 10
)

// ErrNoBase reports a directory from which nothing can be restored.
var ErrNoBase = errors.New("has no intact base backup")

func getFilePath(directory string, number int, extension string) string {
	return filepath.Join(directory, fmt.Sprintf("%0*d%s", numberDigitCount, number, extension))
}

// listNumbers returns those of the files with extension, in increasing order.
func listNumbers(directory, extension string) (numbers []int, err error) {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		digits, hasExtension := strings.CutSuffix(entry.Name(), extension)
		if number, err := strconv.ParseUint(digits, 10, 31); hasExtension && len(digits) == numberDigitCount && err == nil {
			numbers = append(numbers, int(number))
		}
	}
	return numbers, err
}

// SyncDirectory makes a new name in path durable, unless the user cannot read path or its file system has no such call.
func SyncDirectory(path string) error {
	directory, err := os.Open(path)
	if err == nil {
		defer directory.Close()
		err = directory.Sync()
	}
	if errors.Is(err, os.ErrPermission) || errors.Is(err, errors.ErrUnsupported) || errors.Is(err, syscall.EINVAL) {
		return nil
	}
	return err
}

// Reader reads the newest intact base of an archive, and the entries that follow it.
type Reader struct {
	*Backup
	// BasePath is the file of Backup.
	BasePath string
	// Warnings has the damage that may have cost entries. Replay adds to it.
	Warnings []string
	// LacksRecords is that of the latest wire.LogBatch that Replay has reached.
	LacksRecords bool

	file         *os.File
	info         os.FileInfo
	segmentPaths []string
}

// Open changes nothing, and may run while an archiver writes to directory.
func Open(directory string) (*Reader, error) {
	baseNumbers, baseErr := listNumbers(directory, baseExtension)
	segmentNumbers, segmentErr := listNumbers(directory, segmentExtension)
	if err := errors.Join(baseErr, segmentErr); err != nil {
		return nil, err
	}
	reader := &Reader{}
	for _, baseNumber := range slices.Backward(baseNumbers) {
		if err := reader.openBase(getFilePath(directory, baseNumber, baseExtension)); err != nil {
			reader.Warnings = append(reader.Warnings, fmt.Sprintf("skipped %s: %v", reader.BasePath, err))
			continue
		}
		firstIndex, _ := slices.BinarySearch(segmentNumbers, baseNumber)
		for _, number := range segmentNumbers[firstIndex:] {
			reader.segmentPaths = append(reader.segmentPaths, getFilePath(directory, number, segmentExtension))
		}
		return reader, nil
	}
	return nil, fmt.Errorf("archive %s %w%s", directory, ErrNoBase, strings.Join(slices.Insert(reader.Warnings, 0, ""), "; "))
}

func (r *Reader) openBase(path string) (err error) {
	r.BasePath = path
	if r.file, err = os.Open(path); err != nil {
		return err
	}
	if r.info, err = r.file.Stat(); err == nil {
		r.Backup, err = OpenBackup(r.file, r.info.Size())
	}
	if err != nil {
		r.file.Close()
	}
	return err
}

// Close releases the base.
func (r *Reader) Close() error {
	return r.file.Close()
}

// Replay calls apply with the proposals of one log that follow the base, in order and each once, up to the
// first missing entry. logIndex is an index of the manifest's positions. It returns the last entry that it has reached.
func (r *Reader) Replay(logIndex int, apply func(proposals [][]byte) error) (*wire.LogPosition, error) {
	if logIndex >= len(r.Manifest.Positions) {
		return &wire.LogPosition{}, nil
	}
	end, hasLaterEntries := r.Manifest.Positions[logIndex].CloneVT(), false
	applyBatch := func(batch *wire.LogBatch) error {
		if batch.ClusterId != r.Manifest.ClusterId || logIndex >= len(batch.Ranges) || batch.Ranges[logIndex].AfterIndex > end.Index {
			hasLaterEntries = true
			return nil
		}
		hasLaterEntries, r.LacksRecords = false, batch.LacksRecords
		var proposals [][]byte
		logRange := batch.Ranges[logIndex]
		for _, entry := range logRange.Entries[min(end.Index-logRange.AfterIndex, uint64(len(logRange.Entries))):] {
			if end.Term, end.Index = entry.Term, end.Index+1; len(entry.Proposal) > 0 {
				proposals = append(proposals, entry.Proposal)
			}
		}
		return apply(proposals)
	}
	var damage error
	for _, path := range r.segmentPaths {
		// The next segment repeats a torn tail, so only damage after the last reached entry costs anything.
		previousIndex := end.Index
		err := readSegment(path, applyBatch)
		if err != nil && !errors.Is(err, errDamaged) {
			return nil, err
		}
		if damage == nil || end.Index > previousIndex {
			damage = err
		}
	}
	if damage != nil {
		r.addWarning(damage.Error())
	}
	if hasLaterEntries {
		r.addWarning("the archive has later entries that do not continue its newest base, and they are not replayed")
	}
	return end, nil
}

func (r *Reader) addWarning(warning string) {
	if !slices.Contains(r.Warnings, warning) {
		r.Warnings = append(r.Warnings, warning)
	}
}

// prune deletes all files before the newest keptBaseCount bases.
func prune(directory string, keptBaseCount int) error {
	baseNumbers, err := listNumbers(directory, baseExtension)
	if err != nil || len(baseNumbers) == 0 {
		return err
	}
	firstKeptNumber := baseNumbers[max(len(baseNumbers)-keptBaseCount, 0)]
	for _, extension := range []string{baseExtension, segmentExtension} {
		numbers, err := listNumbers(directory, extension)
		for _, number := range numbers {
			if number < firstKeptNumber && err == nil {
				err = os.Remove(getFilePath(directory, number, extension))
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}
