package zones

import (
	"context"
	"io"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/internal/testbed/proxy"
)

const (
	maxPacketBytes = 1500
	// maxDelayedPacketCount is 0.8 s at 1 Gbit/s, for each direction between two zones. Further packets are lost.
	maxDelayedPacketCount = 1 << 16
	// maxQueueDelay is the wait for a link with a limited rate beyond which a packet is lost.
	maxQueueDelay = 100 * time.Millisecond
	// The offsets are those of an IPv4 header.
	sourceOffset, destinationOffset, minHeaderBytes = 12, 16, 20
)

type delayedPacket struct {
	data  []byte
	dueAt time.Time
}

// hostLink is one direction between two owned addresses.
type hostLink struct {
	from, to [4]byte
}

// forwarder delays, drops and forwards the packets between hosts.
type forwarder struct {
	config     Config
	device     io.ReadWriteCloser
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	// queues is indexed by the zones of the sender and the receiver, less 1.
	queues [Count][Count]chan delayedPacket
	// idleTimes is indexed alike, and has the time by which each link has sent its packets.
	idleTimes [Count][Count]time.Time

	mutex   sync.RWMutex
	blocked map[hostLink]int
}

func startForwarding(config Config, seed uint64, device io.ReadWriteCloser) *forwarder {
	ctx, cancel := context.WithCancel(context.Background())
	f := &forwarder{config: config, device: device, cancel: cancel, blocked: map[hostLink]int{}}
	for from := range Count {
		for to := range Count {
			if from != to {
				f.queues[from][to] = make(chan delayedPacket, maxDelayedPacketCount)
				f.goroutines.Go(func() { f.deliverPackets(ctx, f.queues[from][to]) })
			}
		}
	}
	f.goroutines.Go(func() { f.routePackets(rand.New(rand.NewPCG(seed, 0))) })
	return f
}

// routePackets runs until the device is closed.
func (f *forwarder) routePackets(random *rand.Rand) {
	buffer := make([]byte, maxPacketBytes)
	for {
		length, err := f.device.Read(buffer)
		if err != nil {
			return
		}
		packet := buffer[:length]
		link, isValid := translateAddresses(packet)
		from, to := link.from[2], link.to[2]
		switch {
		case !isValid || f.isBlocked(link):
		case from == to || from == 0 || to == 0:
			_, _ = f.device.Write(packet) // A failure is a lost packet.
		default:
			if dueAt, isLost := f.schedulePacket(from, to, length, random); !isLost {
				select {
				case f.queues[from-1][to-1] <- delayedPacket{slices.Clone(packet), dueAt}:
				default:
				}
			}
		}
	}
}

func (f *forwarder) schedulePacket(from, to byte, sizeBytes int, random *rand.Rand) (dueAt time.Time, isLost bool) {
	config, idleAt, sentAt := f.config.getLinkConfig(from, to), &f.idleTimes[from-1][to-1], time.Now()
	if 100*random.Float64() < config.LossPercent || idleAt.Sub(sentAt) > maxQueueDelay {
		return dueAt, true
	}
	if config.MegabitsPerSecond > 0 {
		sentAt = sentAt.Add(max(idleAt.Sub(sentAt), 0) + time.Duration(8*float64(sizeBytes)/config.MegabitsPerSecond*float64(time.Microsecond)))
		*idleAt = sentAt
	}
	return sentAt.Add((config.RoundTrip + time.Duration(random.Float64()*float64(config.Jitter))) / 2), false
}

// translateAddresses turns a packet from an owned to a dialed address into one from a dialed to an owned
// address. The two octets only trade places, so the checksums of IP, TCP and UDP stay right.
func translateAddresses(packet []byte) (link hostLink, isValid bool) {
	if len(packet) < minHeaderBytes || packet[0]>>4 != 4 {
		return link, false
	}
	source, destination := packet[sourceOffset:][:4], packet[destinationOffset:][:4]
	if source[1] != ownedOctet || destination[1] != dialedOctet || source[2] > Count || destination[2] > Count {
		return link, false
	}
	destination[1] = ownedOctet
	link = hostLink{[4]byte(source), [4]byte(destination)}
	source[1] = dialedOctet
	return link, true
}

func (f *forwarder) deliverPackets(ctx context.Context, queue <-chan delayedPacket) {
	for {
		select {
		case packet := <-queue:
			if delay := time.Until(packet.dueAt); delay > 0 && wait.Sleep(ctx, delay) != nil {
				return
			}
			_, _ = f.device.Write(packet.data) // A failure is a lost packet.
		case <-ctx.Done():
			return
		}
	}
}

func (f *forwarder) isBlocked(link hostLink) bool {
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	return f.blocked[link] > 0
}

// addBlocks adds count to the blocks of each of links. A link with a block drops all packets.
func (f *forwarder) addBlocks(links []proxy.Link, count int) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, link := range links {
		f.blocked[hostLink{netip.MustParseAddr(link.From).As4(), netip.MustParseAddr(link.To).As4()}] += count
	}
}

// close removes the device.
func (f *forwarder) close() {
	f.cancel()
	f.device.Close()
	f.goroutines.Wait()
}
