package records

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/veltra-depots/ampgrant/internal/common/pebbleguard"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// The layout under a store's data directory:
//
//	records/GROUP/raft/      the group's log, as package disk lays it out
//	records/GROUP/db-N/      the Pebble database, which was copied or created at entry count N
//	records/GROUP/staging/   a copy in progress
//	records/GROUP.corrupt/   the group's directory after a failed check, until the member has caught up
const (
	rootName       = "records"
	databasePrefix = "db-"
	stagingName    = "staging"
	corruptSuffix  = ".corrupt"
)

// buildGroupID is unique, since a term has one leader. A restore or override uses term 0.
func buildGroupID(clusterID string, term uint64) string {
	return fmt.Sprintf("%s-%d", clusterID, term)
}

func isGroupOf(clusterID, groupID string) bool {
	term, hasPrefix := strings.CutPrefix(groupID, clusterID+"-")
	return hasPrefix && strings.Trim(term, "0123456789") == ""
}

func buildGroupPath(dataDirectory, groupID string) string {
	return filepath.Join(dataDirectory, rootName, groupID)
}

// createGroupDirectory precedes Pebble, which would create it readable for all users.
func createGroupDirectory(dataDirectory, groupID string) error {
	if err := os.MkdirAll(buildGroupPath(dataDirectory, groupID), 0o700); err != nil {
		return err
	}
	return errors.Join(pebbleguard.SyncDirectory(vfs.Default, filepath.Join(dataDirectory, rootName)), pebbleguard.SyncDirectory(vfs.Default, dataDirectory))
}

// buildDatabasePath pads entryCount, so that names sort by it.
func buildDatabasePath(groupPath string, entryCount uint64) string {
	return filepath.Join(groupPath, fmt.Sprintf("%s%020d", databasePrefix, entryCount))
}

// listDatabasePaths returns the current database last. It need not exist yet.
func listDatabasePaths(fileSystem vfs.FS, groupPath string) ([]string, error) {
	names, err := fileSystem.List(groupPath)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	paths := []string{buildDatabasePath(groupPath, 0)}
	for _, name := range names {
		if strings.HasPrefix(name, databasePrefix) {
			paths = append(paths, filepath.Join(groupPath, name))
		}
	}
	slices.Sort(paths)
	return slices.Compact(paths), nil
}

// openCurrentDatabase also deletes what an interrupted copy has left.
func openCurrentDatabase(config engineConfig, groupPath string) (*database, error) {
	paths, err := listDatabasePaths(config.fileSystem, groupPath)
	if err != nil {
		return nil, err
	}
	currentPath := paths[len(paths)-1]
	paths[len(paths)-1] = filepath.Join(groupPath, stagingName)
	for _, path := range paths {
		if err := config.fileSystem.RemoveAll(path); err != nil {
			return nil, err
		}
	}
	return openDatabase(config, currentPath, false)
}

func classifyOpenError(err error) error {
	if !pebbleguard.IsCorruption(err) {
		return err
	}
	return fmt.Errorf("%w: %w", errCorrupt, err)
}

// quarantineGroup moves a group's directory aside, in place of any earlier such one.
func quarantineGroup(dataDirectory, groupID string) (path string, err error) {
	path = buildGroupPath(dataDirectory, groupID+corruptSuffix)
	if err := os.RemoveAll(path); err != nil {
		return path, err
	}
	return path, os.Rename(buildGroupPath(dataDirectory, groupID), path)
}

// deleteUnusedGroups deletes the established group's quarantine, and the cluster's groups that were never established.
// Those of other clusters stay, because a restore may have left bills in them.
func deleteUnusedGroups(dataDirectory, clusterID, establishedID string) error {
	entries, err := os.ReadDir(filepath.Join(dataDirectory, rootName))
	for _, entry := range entries {
		if name := entry.Name(); name == establishedID+corruptSuffix || name != establishedID && isGroupOf(clusterID, name) {
			err = errors.Join(err, deleteGroup(dataDirectory, name))
		}
	}
	return err
}

func deleteGroup(dataDirectory, groupID string) error {
	return os.RemoveAll(buildGroupPath(dataDirectory, groupID))
}

// stageDatabase builds a durable database with fill, for installDatabase. It returns the result of fill.
func stageDatabase(config engineConfig, groupPath string, fill func(*database) (*wire.RecordPosition, error)) (*wire.RecordPosition, error) {
	stagingPath := filepath.Join(groupPath, stagingName)
	if err := config.fileSystem.RemoveAll(stagingPath); err != nil {
		return nil, err
	}
	staged, err := openDatabase(config, stagingPath, false)
	if err != nil {
		return nil, err
	}
	position, err := fill(staged)
	if err == nil {
		err = staged.flush()
	}
	if staged.release(); err != nil {
		return nil, errors.Join(err, config.fileSystem.RemoveAll(stagingPath))
	}
	return position, nil
}

// installDatabase atomically makes the staged database, which is at position, the current one.
func installDatabase(config engineConfig, groupPath string, position *wire.RecordPosition) (path string, err error) {
	path = buildDatabasePath(groupPath, position.EntryCount)
	if err := config.fileSystem.Rename(filepath.Join(groupPath, stagingName), path); err != nil {
		return "", err
	}
	return path, pebbleguard.SyncDirectory(config.fileSystem, groupPath)
}
