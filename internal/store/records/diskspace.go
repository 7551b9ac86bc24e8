package records

import (
	"fmt"
	"io/fs"
	"path/filepath"
	"sync/atomic"
	"time"
)

// The record store shares its file system with the control state, which stops at a failed write. These
// thresholds of free space keep it from being the cause.
const (
	// Below refuseBelowBytes, the leader refuses commands that add data, and a member stops copying.
	refuseBelowBytes = 1 << 30
	// Below stopBelowBytes, a member stops its replica until restartAboveBytes are free.
	stopBelowBytes    = 256 << 20
	restartAboveBytes = 512 << 20

	freeSpaceInterval = 500 * time.Millisecond
	usedSpaceInterval = 5 * time.Second
)

// diskMonitor has the latest measurements. Only one goroutine calls measure.
type diskMonitor struct {
	freeBytes, usedBytes           atomic.Uint64
	freeMeasuredAt, usedMeasuredAt time.Time
}

func (d *diskMonitor) measure(config Config) {
	if time.Since(d.freeMeasuredAt) >= freeSpaceInterval {
		d.freeMeasuredAt = time.Now()
		if usage, err := config.FileSystem.GetDiskUsage(config.DataDirectory); err == nil {
			d.freeBytes.Store(usage.AvailBytes)
		}
	}
	if time.Since(d.usedMeasuredAt) >= usedSpaceInterval {
		d.usedMeasuredAt = time.Now()
		d.usedBytes.Store(measureDirectory(filepath.Join(config.DataDirectory, rootName)))
	}
}

// measureDirectory skips what is deleted meanwhile.
func measureDirectory(path string) (sizeBytes uint64) {
	_ = filepath.Walk(path, func(_ string, info fs.FileInfo, _ error) error {
		if info != nil && info.Mode().IsRegular() {
			sizeBytes += uint64(info.Size())
		}
		return nil
	})
	return sizeBytes
}

func (d *diskMonitor) checkFreeBytes(requiredBytes uint64, purpose string) error {
	if freeBytes := d.freeBytes.Load(); freeBytes < requiredBytes {
		return fmt.Errorf("the store's disk has %d MiB free, and the record store needs %d MiB to %s", freeBytes>>20, requiredBytes>>20, purpose)
	}
	return nil
}

func (d *diskMonitor) checkSpace() error {
	return d.checkFreeBytes(refuseBelowBytes, "add data")
}

func (d *diskMonitor) checkReserve() error {
	return d.checkFreeBytes(stopBelowBytes, "run")
}

func (d *diskMonitor) checkRestart() error {
	return d.checkFreeBytes(restartAboveBytes, "start")
}
