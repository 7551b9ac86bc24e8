package history

import "hash/crc32"

const (
	// TopologyFileName is the name of the fleet's topology in a history directory.
	TopologyFileName = "topology.json"
	// FileExtension ends the name of an event file.
	FileExtension = ".events"
	// CompressedFileExtension ends the name of a zstd-compressed event file.
	CompressedFileExtension = FileExtension + ".zst"
)

// The kinds of historypb.Marker that the verifier interprets.
const (
	MarkerMeasureStart = "measure_start"
	MarkerMeasureEnd   = "measure_end"
	MarkerFaultStart   = "fault_start"
	MarkerFaultEnd     = "fault_end"
	// MarkerGatewayFailure precedes the failure of a gateway within a fault. Its description is the gateway's OCPP address.
	MarkerGatewayFailure = "gateway_failure"
	// MarkerGatewayRecovery has the same description, and follows once a restarted gateway is ready.
	MarkerGatewayRecovery = "gateway_recovery"
	// MarkerUplinkCut follows the loss of a site's uplink, and MarkerUplinkRepair precedes its return. Their description is the depot's id, or empty for all sites.
	MarkerUplinkCut    = "uplink_cut"
	MarkerUplinkRepair = "uplink_repair"
	// MarkerRestore precedes the start of restored stores, and MarkerRestoreConfirmation the request that confirms them.
	MarkerRestore             = "restore"
	MarkerRestoreConfirmation = "restore_confirmation"
	// MarkerWriteStart is recorded before a write is sent, because its Request is
	// recorded only after the reply. Its time is that Request's ScheduledUnixNanos.
	MarkerWriteStart = "write_start"
)

// An event file is a header followed by records. Integers are little-endian.
const (
	magic = "AMPGHIST"
	// formatVersion 2 added status_received and previous_status_clock, and 3 order_changed. A Reader also opens the earlier ones.
	formatVersion = 3

	versionOffset = 8
	// committedOffset locates the size of the header and all complete records.
	committedOffset = 16
	// hostOffset locates the recording machine's name, padded with zero bytes.
	hostOffset  = 24
	headerBytes = 128

	// A record is the length and the CRC-32C of an Event, and then the Event.
	recordHeaderBytes = 8
	maxEventBytes     = 256 << 20
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)
