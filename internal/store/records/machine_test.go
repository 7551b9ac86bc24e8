package records

import (
	"bytes"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/kv"
	"github.com/veltra-depots/ampgrant/internal/store/core/outbox"
	"github.com/veltra-depots/ampgrant/internal/store/core/recordstate"
)

const testGroupID = "test-1"

var crashImageCount = flag.Int("crash-images", 15, "how many moments of a power loss to replay")

// generateLog returns encoded entries with every kind of command, and the state that they build in memory.
func generateLog(t *testing.T, random *rand.Rand, entryCount int) (entries [][]byte, expected *kv.Memory) {
	expected = &kv.Memory{}
	for number := 1; number <= entryCount; number++ {
		entry := &wire.RecordEntry{FormatVersion: recordstate.FormatVersion, Number: uint64(number), UnixMicros: int64(number), BillingQuotaBytes: outbox.DefaultQuotaBytes}
		for range 4 {
			command := generateCommand(t, random, expected)
			require.NoError(t, recordstate.Validate(command))
			entry.Commands = []*wire.RecordCommand{command}
			_, err := recordstate.Apply(expected, entry.CloneVT())
			require.NoError(t, err)
			data, err := entry.MarshalVT()
			require.NoError(t, err)
			// Concatenated protobuf messages decode as their union.
			entries = append(entries[:number-1], append(getElement(entries, number-1), data...))
		}
	}
	return entries, expected
}

func getElement(entries [][]byte, index int) []byte {
	if index < len(entries) {
		return entries[index]
	}
	return nil
}

func generateCommand(t *testing.T, random *rand.Rand, state kv.Reader) *wire.RecordCommand {
	text := strconv.Itoa(random.IntN(1000))
	billing := &wire.BillingCommand{ChargerId: strconv.Itoa(random.IntN(3)), Claim: &wire.BillingClaim{ClientId: 1}}
	switch random.IntN(12) {
	case 0:
		return &wire.RecordCommand{Kind: &wire.RecordCommand_Batch{Batch: &wire.RecordBatch{Collection: "audit", Mutations: []*wire.RecordMutation{
			{Key: []byte(text[:1]), EndKey: []byte(text)}, {Key: []byte(text), Value: []byte(text)},
		}}}}
	case 1:
		billing.Operation = &wire.BillingCommand_ClaimQueue{ClaimQueue: &wire.ClaimBillingQueue{}}
	case 2:
		billing.Claim = nil
		billing.Operation = &wire.BillingCommand_Change{Change: &wire.BillingChange{Action: wire.BillingChange_Action(1 + random.IntN(2)), LastSequence: 1 << 60}}
	case 3, 4, 5:
		billing.Operation = &wire.BillingCommand_BeginAttempt{BeginAttempt: &wire.BeginBillingAttempt{}}
	case 6, 7, 8:
		page, err := outbox.ReadPage(state, &wire.BillingQuery{Kind: wire.BillingQuery_KIND_PENDING, ChargerId: billing.ChargerId, Limit: 1})
		require.NoError(t, err)
		billing.Operation = &wire.BillingCommand_FinishAttempt{FinishAttempt: &wire.FinishBillingAttempt{
			Sequence: page.LastSequence, Outcome: wire.FinishBillingAttempt_Outcome(1 + random.IntN(5)), UpstreamTransactionId: text,
		}}
	default:
		billing.Operation = &wire.BillingCommand_AppendMessage{AppendMessage: &wire.AppendBillingMessage{Message: &wire.BillingMessage{
			Digest: []byte(text), Payload: bytes.Repeat([]byte(text), 100), TransactionId: text[:1], AssignsTransactionId: random.IntN(4) == 0,
		}}}
	}
	return &wire.RecordCommand{Kind: &wire.RecordCommand_Billing{Billing: billing}}
}

func openTestMachine(t *testing.T, fileSystem vfs.FS, groupPath string) *machine {
	engine := engineConfig{fileSystem: fileSystem, logger: slog.New(slog.DiscardHandler), reportFailure: func(err error) { t.Error(err) }}
	opened, err := openMachine(engine, groupPath, testGroupID, func(appliedEntry) {})
	require.NoError(t, err)
	return opened
}

func listRecords(t *testing.T, reader kv.Reader) map[string]string {
	records := map[string]string{}
	require.NoError(t, reader.Scan(kv.Range{}, func(key, value []byte) bool {
		if !bytes.Equal(key, positionKey) {
			records[string(key)] = string(value)
		}
		return true
	}))
	return records
}

func requireState(t *testing.T, expected kv.Reader, actual *machine) {
	t.Helper()
	require.NoError(t, actual.readSnapshot(func(snapshot kv.Reader) error {
		require.Equal(t, listRecords(t, expected), listRecords(t, snapshot))
		return nil
	}))
}

// crashImage is what a power loss leaves: the files, and the newest snapshot that the log had stored.
type crashImage struct {
	files    *vfs.MemFS
	snapshot []byte
}

func TestDatabaseWithTornWritesReplaysToTheSameState(t *testing.T) {
	t.Parallel()
	seed := rand.Uint64()
	t.Log("seed", seed)
	random := rand.New(rand.NewPCG(seed, 0))
	entries, expected := generateLog(t, random, 120)
	files := vfs.NewCrashableMem()
	var mutex sync.Mutex
	var storedSnapshot []byte
	var images []crashImage
	m := openTestMachine(t, errorfs.Wrap(files, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		mutex.Lock()
		defer mutex.Unlock()
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && random.IntN(2) == 0 {
			images = append(images, crashImage{files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: random.IntN(101), RNG: random}), storedSnapshot})
		}
		return nil
	})), "/group")
	var snapshots sync.WaitGroup
	for index := 0; index < len(entries); index += 20 {
		snapshots.Wait()
		serialize := m.Snapshot()
		snapshots.Go(func() {
			var snapshot bytes.Buffer
			assert.NoError(t, serialize(&snapshot))
			mutex.Lock()
			defer mutex.Unlock()
			storedSnapshot = snapshot.Bytes()
		})
		require.NoError(t, m.Apply(entries[index:index+20]))
	}
	snapshots.Wait()
	requireState(t, expected, m)
	m.close()

	require.Greater(t, len(images), 10)
	random.Shuffle(len(images), func(a, b int) { images[a], images[b] = images[b], images[a] })
	for index, image := range images[:min(len(images), *crashImageCount)] {
		restarted := openTestMachine(t, image.files, "/group")
		require.NoError(t, restarted.Restore(bytes.NewReader(image.snapshot)), "image %d", index)
		checkpoint, err := readSnapshot(bytes.NewReader(image.snapshot))
		require.NoError(t, err)
		require.NoError(t, restarted.Apply(entries[checkpoint.EntryCount:]))
		requireState(t, expected, restarted)
		restarted.close()
	}
}

func TestMissingEntryStopsTheMachine(t *testing.T) {
	t.Parallel()
	entries, _ := generateLog(t, rand.New(rand.NewPCG(1, 0)), 3)
	m := openTestMachine(t, vfs.NewMem(), "/group")
	defer m.close()
	require.ErrorIs(t, m.Apply([][]byte{entries[0], entries[2]}), errCorrupt)

	later, err := (&wire.RecordEntry{Number: 2, FormatVersion: recordstate.FormatVersion + 1}).MarshalVT()
	require.NoError(t, err)
	err = m.Apply([][]byte{later})
	require.ErrorContains(t, err, fmt.Sprint("format_version ", recordstate.FormatVersion+1))
	require.NotErrorIs(t, err, errCorrupt, "the data of a later release must be kept")
}

// interleavingWriter calls afterWrite after each frame.
type interleavingWriter struct {
	io.Writer
	afterWrite func()
}

func (w interleavingWriter) Write(data []byte) (int, error) {
	defer w.afterWrite()
	return w.Writer.Write(data)
}

func loadTestExport(t *testing.T, export []byte) (*machine, error) {
	m := openTestMachine(t, vfs.NewMem(), "/group")
	t.Cleanup(m.close)
	position, err := stageDatabase(m.engine, m.groupPath, func(staged *database) (*wire.RecordPosition, error) {
		return staged.loadExport(bytes.NewReader(export))
	})
	if err == nil {
		err = m.installStaged(position)
	}
	return m, err
}

func TestCopyEndsAtThePresentHoweverSlowItIs(t *testing.T) {
	t.Parallel()
	entries, expected := generateLog(t, rand.New(rand.NewPCG(2, 0)), 700)
	source := openTestMachine(t, vfs.Default, t.TempDir())
	defer source.close()
	require.NoError(t, source.Apply(entries[:100]))
	var export bytes.Buffer
	require.NoError(t, source.exportWithEntries(interleavingWriter{&export, sync.OnceFunc(func() { assert.NoError(t, source.Apply(entries[100:])) })}))

	copied, err := loadTestExport(t, export.Bytes())
	require.NoError(t, err)
	require.Greater(t, len(slices.Concat(entries[100:]...)), targetFrameBytes, "the spool needs a second pass")
	assert.EqualValues(t, len(entries), copied.getPosition().EntryCount)
	requireState(t, expected, copied)
}

func TestDamagedExportIsRefused(t *testing.T) {
	t.Parallel()
	entries, _ := generateLog(t, rand.New(rand.NewPCG(3, 0)), 20)
	source := openTestMachine(t, vfs.Default, t.TempDir())
	defer source.close()
	require.NoError(t, source.Apply(entries))
	var export bytes.Buffer
	var frameEnds []int
	require.NoError(t, source.exportWithEntries(interleavingWriter{&export, func() { frameEnds = append(frameEnds, export.Len()) }}))
	require.Len(t, frameEnds, 3)

	intact := export.Bytes()
	damaged := map[string][]byte{"dropped frame": append(bytes.Clone(intact[:frameEnds[0]]), intact[frameEnds[1]:]...)}
	for _, offset := range []int{0, 5, frameEnds[0], frameEnds[0] + 20, frameEnds[1], len(intact) - 1} {
		flipped := bytes.Clone(intact)
		flipped[offset] ^= 0x40
		damaged[fmt.Sprint("cut at ", offset)], damaged[fmt.Sprint("flipped at ", offset)] = intact[:offset], flipped
	}
	for name, content := range damaged {
		_, err := loadTestExport(t, content)
		assert.ErrorContains(t, err, "the export of the records is", name)
	}
}
