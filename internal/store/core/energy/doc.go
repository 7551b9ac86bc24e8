// Package energy keeps charging sessions and each depot's quarters of an hour in the record store.
//
// An owner reports what each session has received so far, not what it has added. For each connector the store
// remembers the highest reading of its latest sessions, and adds only the rise above it. So a report can be lost,
// repeated, or overtaken by the next owner's, and each watt-hour still counts once. See journal/energy-records.md.
package energy
