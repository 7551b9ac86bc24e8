package disk

import (
	"fmt"
	"os"
	"strconv"

	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
)

// ReadIntactPrefix returns the longest undamaged start of the log, uncommitted entries
// included, and changes nothing. No member may start from it.
func (d *Directory) ReadIntactPrefix() (snapshotIndex uint64, entries []*raftpb.Entry, err error) {
	files, err := os.ReadDir(d.getPath())
	if err != nil {
		return 0, nil, err
	}
	for _, file := range files {
		index, err := strconv.ParseUint(file.Name(), 10, 64)
		if err != nil {
			continue
		}
		if _, err := verifySnapshot(d.getSnapshotPath(index)); err != nil {
			continue
		}
		if intact := d.readIntactEntries(index); index+uint64(len(intact)) > snapshotIndex+uint64(len(entries)) {
			snapshotIndex, entries = index, intact
		}
	}
	if snapshotIndex == 0 {
		return 0, nil, fmt.Errorf("%s has no intact snapshot", d.getPath())
	}
	return snapshotIndex, entries, nil
}

func (d *Directory) readIntactEntries(snapshotIndex uint64) (entries []*raftpb.Entry) {
	_ = visitRecords(d.getWALPath(snapshotIndex), func(record *walpb.Record) {
		entry := &raftpb.Entry{}
		if record.GetType() != wal.EntryType || !decodesExactly(record.GetData(), entry) || entry.GetIndex() <= snapshotIndex {
			return
		}
		// An entry replaces those from its index on.
		if keptCount := entry.GetIndex() - snapshotIndex - 1; keptCount <= uint64(len(entries)) {
			entries = append(entries[:keptCount], entry)
		}
	})
	return entries
}

// ReadClusterID returns "" if the identity is absent or damaged.
func (d *Directory) ReadClusterID() string {
	identity, _ := d.readIdentity()
	return identity.GetClusterId()
}
