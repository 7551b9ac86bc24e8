// Package archive has the formats of backup files and of log archives, and the process that
// keeps an archive current. It treats the state and the log entries as opaque bytes.
//
// An archive is a directory of numbered files:
//
//	0000000007.backup   a base: an ordinary backup file
//	0000000007.log      a segment: the entries that were committed from the start of that download on
//	0000000008.log      a later segment
//
// The log is followed while a base is downloaded, because a store keeps only seconds of it at
// the peak load. No file is modified after its writer has ended, so a torn tail needs no repair:
// the next segment starts at the last intact entry. See docs/data-formats.md.
package archive
