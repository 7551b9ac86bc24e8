// Package consensus makes every decision of a store replica, with no I/O and no
// clock of its own: Raft (go.etcd.io/raft/v3), elections, membership, and
// recovery from a disk that may be old.
//
// The caller feeds a Node with ticks, messages and proposals, and after each
// call collects its four outputs:
//
//   - TakeMessages: send these to peers. They may be lost, duplicated or
//     reordered, but not delivered to a process that started after the sender's
//     process ended.
//   - TakeWrite: make this durable, then call FinishWrite.
//   - TakeTasks: give these to the state machine in order, calling FinishTask
//     after each.
//   - TakeReadResults: answer these reads.
//
// After each group commit, a leader holds its proposals until ReleaseBatch.
//
// A Node is not safe for concurrent use.
//
// # Why rejoining is safe
//
// Raft assumes that an ID never forgets a vote or an acknowledgement. Each way of rejoining keeps that
// true.
//
//  1. With the mark. The disk holds the marked term, vote and entry, so nothing was forgotten.
//  2. Under a new ID. To Raft, the old ID has crashed for good, and the new one has promised nothing.
//     The leader adds it as a learner, removes the old ID, and promotes the new one.
//  3. By comparing logs. Every committed entry and every term with a leader is on a majority of disks,
//     so some current disk reports it. The node moves past the highest reported term. Until its log is
//     as good as the best reported one, it does not campaign, and votes only for logs that are.
//
// A resume from a snapshot of the memory rolls back the mark too. So a node whose clocks show a gap
// discards the mark, and takes one of the other two ways.
//
// # Tests
//
// A simulation runs Raft and these decisions on a seeded clock, network and disks, under kills, torn
// writes, power loss, rollbacks, partitions and membership changes.
//
//	go test ./internal/store/replica/consensus -run RandomFaultsLoseNothing -v -seed-count 1000
//	go test ./internal/store/replica/consensus -run RandomFaultsLoseNothing -first-seed 7 -seed-count 1 -trace-simulation -v
package consensus
