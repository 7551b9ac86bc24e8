// Package disk stores a replica's data directory and its high-water mark.
//
//	DATA/lock                    held while a process uses the directory
//	DATA/raft/identity.json      format version, cluster ID, name, Raft ID and checksum
//	DATA/raft/superseded         present once a later cluster is known
//	DATA/raft/INDEX/snapshot     the state up to INDEX
//	DATA/raft/INDEX/wal/         the hard state and the entries after INDEX
//
// Each INDEX directory is a checkpoint. It is prepared in the background and
// becomes the active one with the first hard state in its WAL, so replacing the
// log costs the commit path no extra fsync, and no WAL holds entries from before
// its snapshot.
package disk

import (
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/veltra-depots/ampgrant/internal/store/replica/consensus"
	"github.com/veltra-depots/ampgrant/internal/store/replica/replicapb"
)

const (
	// formatVersion 5 has the layout of versions 1 to 4. It keeps earlier releases,
	// which would misread later log entries, from opening the directory. It is raised at a start, so it
	// must not exceed wire.MinPeerVersion: that release must be able to return until the upgrade is finalized.
	formatVersion = 5
	// recordOverheadBytes covers an entry's framing and a hard state after it.
	recordOverheadBytes = 64

	lockName     = "lock"
	raftName     = "raft"
	corruptName  = "corrupt"
	identityName = "identity.json"
)

// ErrCorrupt marks damaged content, as opposed to a failure to read it.
var ErrCorrupt = errors.New("corrupt data")

// Directory is a locked data directory. Write must be called from one goroutine;
// the snapshot methods and Prune may run concurrently with it.
type Directory struct {
	// stateName is empty, or the subdirectory that is read instead of the current state.
	stateName string
	path      string
	lock      *fileutil.LockedFile

	// active and hardState belong to the goroutine that calls Write.
	active    *checkpoint
	hardState *raftpb.HardState
	// activeBytes is about how much this process has written to active.
	activeBytes atomic.Int64
	// activeWriteCount counts the group commits to active.
	activeWriteCount atomic.Int64
	reserve          reserve

	mutex sync.Mutex
	// checkpoints is by the index of the snapshot.
	checkpoints map[uint64]*checkpoint
	activeIndex uint64
}

// Lock opens the data directory at path, creating it if needed.
func Lock(path string) (*Directory, error) {
	d := &Directory{path: path, checkpoints: map[uint64]*checkpoint{}}
	if err := os.MkdirAll(d.getPath(), 0o700); err != nil {
		return nil, err
	}
	lock, err := fileutil.TryLockFile(filepath.Join(path, lockName), os.O_WRONLY|os.O_CREATE, 0o600)
	if errors.Is(err, fileutil.ErrLocked) {
		return nil, fmt.Errorf("data directory %s is in use by a running store: %w", path, err)
	}
	if err != nil {
		return nil, err
	}
	d.lock = lock
	if err := errors.Join(d.AbortReplacement(), syncDirectory(path), syncDirectory(filepath.Dir(path))); err != nil {
		return nil, errors.Join(err, d.Close())
	}
	return d, nil
}

// Close releases the directory.
func (d *Directory) Close() error {
	var errs []error
	for _, log := range d.checkpoints {
		errs = append(errs, log.Close())
	}
	return errors.Join(append(errs, d.reserve.close(), d.lock.Close())...)
}

// IsEmpty reports whether the directory holds no Raft state at all.
func (d *Directory) IsEmpty() (bool, error) {
	entries, err := os.ReadDir(d.getPath())
	return len(entries) == 0, err
}

// Quarantine moves corrupt Raft state aside, in place of any earlier such state,
// and returns its path.
func (d *Directory) Quarantine() (string, error) {
	target := filepath.Join(d.path, corruptName)
	if err := os.RemoveAll(target); err != nil {
		return "", err
	}
	if err := d.moveRaftState(target); err != nil {
		return target, err
	}
	_ = releasePreallocatedSpace(target) // An unreadable file must not prevent the rejoin.
	return target, nil
}

// OpenQuarantine returns the quarantined state in the data directory at path, for Read and RestoreSnapshot. It takes no lock.
func OpenQuarantine(path string) *Directory {
	return &Directory{path: path, stateName: corruptName}
}

func (d *Directory) moveRaftState(target string) error {
	if err := os.Rename(d.getPath(), target); err != nil {
		return err
	}
	if err := os.Mkdir(d.getPath(), 0o700); err != nil {
		return err
	}
	return syncDirectory(d.path)
}

// Write makes write durable, except for its marks.
func (d *Directory) Write(write *consensus.Write) error {
	if write.Identity != nil {
		if err := d.writeIdentity(write.Identity); err != nil {
			return err
		}
	}
	entries := write.Entries
	if write.SnapshotIndex != 0 {
		d.mutex.Lock()
		d.active, d.hardState = d.checkpoints[write.SnapshotIndex], nil
		d.mutex.Unlock()
		if d.active == nil {
			return fmt.Errorf("no snapshot is stored at index %d", write.SnapshotIndex)
		}
		d.activeBytes.Store(int64(d.active.copiedBytes))
		d.activeWriteCount.Store(0)
		entries = entries[d.active.copiedCount:]
	}
	if write.HardState == nil {
		return nil
	}
	if err := d.writeLog(write.HardState, entries); err != nil {
		return err
	}
	if write.SnapshotIndex != 0 {
		d.mutex.Lock()
		d.activeIndex = write.SnapshotIndex
		d.mutex.Unlock()
	}
	return nil
}

func (d *Directory) writeLog(hardState *raftpb.HardState, entries []*raftpb.Entry) error {
	isSyncedBySave := raft.MustSync(hardState, d.hardState, len(entries))
	d.hardState = hardState
	d.activeWriteCount.Add(1)
	for _, entry := range entries {
		d.activeBytes.Add(int64(len(entry.GetData()) + recordOverheadBytes))
	}
	if err := d.active.Save(hardState, entries); err != nil || isSyncedBySave {
		return err
	}
	return d.active.Sync()
}

func (d *Directory) writeIdentity(identity *replicapb.Identity) error {
	identity = identity.CloneVT()
	identity.FormatVersion = formatVersion
	identity.Checksum = new(computeIdentityChecksum(identity))
	data, err := protojson.MarshalOptions{Multiline: true, UseProtoNames: true}.Marshal(identity)
	if err != nil {
		return err
	}
	temporaryPath, err := d.writeTemporaryFile(func(file *os.File) error {
		_, err := file.Write(data)
		return err
	})
	if err != nil {
		return err
	}
	if err := os.Rename(temporaryPath, d.getPath(identityName)); err != nil {
		return err
	}
	return syncDirectory(d.getPath())
}

// computeIdentityChecksum must not change with formatVersion, or this build would take the
// directory of a later release for a corrupt one.
func computeIdentityChecksum(identity *replicapb.Identity) uint32 {
	return crc32.Checksum(fmt.Appendf(nil, "%d %x %x %d", identity.GetFormatVersion(), identity.GetClusterId(), identity.GetName(), identity.GetRaftId()), checksumTable)
}

// readIdentity returns nil if there is no identity.
func (d *Directory) readIdentity() (*replicapb.Identity, error) {
	data, err := os.ReadFile(d.getPath(identityName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	identity := &replicapb.Identity{}
	if err := (protojson.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(data, identity); err != nil {
		return nil, fmt.Errorf("%w: %s: %w", ErrCorrupt, d.getPath(identityName), err)
	}
	if identity.Checksum != nil && identity.GetChecksum() != computeIdentityChecksum(identity) {
		return nil, fmt.Errorf("%w: %s does not match its checksum", ErrCorrupt, d.getPath(identityName))
	}
	if identity.GetFormatVersion() > formatVersion {
		return nil, fmt.Errorf("%s has format_version %d; this program reads up to version %d", d.getPath(identityName), identity.GetFormatVersion(), formatVersion)
	}
	if identity.GetFormatVersion() == 0 || identity.GetClusterId() == "" || identity.GetName() == "" || identity.GetRaftId() == 0 {
		return nil, fmt.Errorf("%w: %s lacks a field", ErrCorrupt, d.getPath(identityName))
	}
	return identity, nil
}

// writeTemporaryFile returns the path of a new, synced file that fill has written.
func (d *Directory) writeTemporaryFile(fill func(*os.File) error) (string, error) {
	file, err := os.CreateTemp(d.getPath(), "temporary-")
	if err != nil {
		return "", err
	}
	if err = fill(file); err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return "", errors.Join(err, os.Remove(file.Name()))
	}
	return file.Name(), nil
}

func (d *Directory) getPath(elements ...string) string {
	return filepath.Join(append([]string{d.path, cmp.Or(d.stateName, raftName)}, elements...)...)
}

func syncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
