package records

import (
	"path/filepath"

	"github.com/veltra-depots/ampgrant/internal/store/replica/disk"
)

const (
	provenanceName          = "provenance.json"
	provenanceFormatVersion = 1
)

// Provenance ties an imported group to its cluster, also if no control state that names it is left.
type Provenance struct {
	// OriginUnixMicros is that of the cluster's wire.Lineage, and ImportUnixMicros the wall clock of the import.
	OriginUnixMicros int64 `json:"origin_unix_micros"`
	ImportUnixMicros int64 `json:"import_unix_micros"`
	// LossStartUnixMicros is as in a wire.RecordGroup.
	LossStartUnixMicros int64 `json:"loss_start_unix_micros"`
}

type provenanceFile struct {
	FormatVersion int `json:"format_version"`
	Provenance
}

func writeProvenance(groupPath string, provenance Provenance) error {
	return disk.WriteCheckedJSON(filepath.Join(groupPath, provenanceName), provenanceFile{provenanceFormatVersion, provenance})
}

// ReadProvenance fails for a group that a leader or v0.5.0 has created, and for a member that has joined it later.
func ReadProvenance(dataDirectory, groupID string) (Provenance, error) {
	var file provenanceFile
	err := disk.ReadCheckedJSON(filepath.Join(buildGroupPath(dataDirectory, groupID), provenanceName), provenanceFormatVersion, &file)
	return file.Provenance, err
}
