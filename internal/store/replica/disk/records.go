package disk

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// verifyRecordTypes checks what the WAL's checksum omits: the type of each record.
// With one bit of it flipped, the library reads a hard state as an empty entry that
// replaces the committed one, or skips an entry.
func verifyRecordTypes(walPath string) error {
	return visitRecords(walPath, func(*walpb.Record) {})
}

// visitRecords calls visit for each record before the first damaged one.
func visitRecords(walPath string, visit func(*walpb.Record)) error {
	names, err := fileutil.ReadDir(walPath, fileutil.WithExt(".wal"))
	if err != nil {
		return err
	}
	var segments []fileutil.FileReader
	for _, name := range names {
		file, err := os.Open(filepath.Join(walPath, name))
		if err != nil {
			return err
		}
		defer file.Close()
		segments = append(segments, fileutil.NewFileReader(file))
	}
	decoder := wal.NewDecoder(segments...)
	for record := new(walpb.Record); ; {
		err := decoder.Decode(record)
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return nil
		}
		if err != nil {
			return err
		}
		if !matchesRecordType(record) {
			return fmt.Errorf("the record that ends at offset %d has type %d, but other content", decoder.LastOffset(), record.GetType())
		}
		if record.GetType() == wal.CrcType {
			decoder.UpdateCRC(record.GetCrc())
		}
		visit(record)
	}
}

// matchesRecordType relies on no content that this package writes being valid for
// two of the types that have data. Field 1 is at least 1 in a hard state (its term)
// and in a snapshot record (its index), whose field 3 is a message. In an entry it
// is the type, which is 0 unless there is data in field 4.
func matchesRecordType(record *walpb.Record) bool {
	data := record.GetData()
	switch record.GetType() {
	case wal.EntryType:
		entry := &raftpb.Entry{}
		return decodesExactly(data, entry) && entry.GetIndex() > 0 && (entry.GetType() == raftpb.EntryNormal || len(entry.GetData()) > 0)
	case wal.StateType:
		hardState := &raftpb.HardState{}
		return decodesExactly(data, hardState) && hardState.GetTerm() > 0
	case wal.SnapshotType:
		return decodesExactly(data, &walpb.Snapshot{})
	case wal.CrcType, wal.MetadataType:
		return len(data) == 0
	default:
		return false
	}
}

func decodesExactly(data []byte, message proto.Message) bool {
	return proto.Unmarshal(data, message) == nil && len(message.ProtoReflect().GetUnknown()) == 0
}
