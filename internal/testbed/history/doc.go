// Package history writes and reads the event files of a history directory.
//
// A history directory holds topology.json and any number of event files, which
// may lie in subdirectories.
//
// # Format
//
//   - topology.json: The fleet, as in a topology file.
//   - NAME-NUMBER.events: The events of one process. A restarted process adds a file.
//   - NAME-NUMBER.events.zst: The same, compressed with zstd.
//
// An event file is a 128-byte header and then records. Integers are little-endian.
//
//   - Offset 0, 8 bytes: AMPGHIST
//   - Offset 8, 4 bytes: The format version, 3. Versions 1 and 2 are read too. Both lack order_changed,
//     and version 1 also status_received and previous_status_clock.
//   - Offset 16, 8 bytes: The size of the header and all complete records. Bytes beyond it are ignored.
//   - Offset 24, 104 bytes: The host name, padded with zero bytes.
//   - Each record: The length n, the CRC-32C, and an Event of history.proto. The first two have 4 bytes
//     each.
//
// A process that is killed loses no event, but a power loss can. A file that is shorter than its header
// says is read up to its last complete record, with a warning; any other damage is an error.
package history
