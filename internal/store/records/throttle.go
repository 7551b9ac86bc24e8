package records

import (
	"io"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/veltra-depots/ampgrant/internal/common/batching"
)

// tableStepBytes take a flush or a compaction about a millisecond.
const tableStepBytes = 64 << 10

// throttledFileSystem slows the writing of Pebble's tables while the CPU is scarce.
type throttledFileSystem struct {
	vfs.FS
	policy *batching.Policy
}

func (f throttledFileSystem) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(path, category)
	if err != nil || !strings.HasSuffix(path, ".sst") {
		return file, err
	}
	return throttledFile{file, f.policy.ThrottleWriter(file, tableStepBytes)}, nil
}

type throttledFile struct {
	vfs.File
	writer io.Writer
}

func (f throttledFile) Write(data []byte) (int, error) {
	return f.writer.Write(data)
}
