// Package facts moves immutable records from the control state to the record store, each exactly once.
//
// The state appends numbered facts to a Queue for each Stream. Queues are replicated, so a fact is as
// durable as the write that caused it. The control leader then repeats three steps, none of which delays the state:
//
//  1. BuildAppendBatch copies the facts above a stream's cursor in the record store. The batch moves that cursor
//     and has its old value as a condition, so a retry or a deposed leader cannot store a fact twice.
//  2. ListPositions reads the cursors, and a log entry passes them to Queue.Confirm, which removes the facts.
//  3. BuildCompactionBatch merges or deletes stored facts that exceed their Budget.
//
// A Supervisor bounds the queues: by holding writes back while the record store works, and by an entry that drops facts while it is down.
//
// A Log reads the stored facts and then the queued ones, so a fact is readable once its entry is applied.
// Whatever a full queue, a budget or a restore has dropped, the Log reports as a loss.
package facts
