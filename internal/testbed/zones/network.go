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

// Network forwards the packets between hosts.
type Network struct {
	config     Config
	device     io.ReadWriteCloser
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	// queues is indexed by the zones of the sender and the receiver, less 1.
	queues [Count][Count]chan delayedPacket

	mutex   sync.RWMutex
	blocked map[hostLink]int
}

// Start must follow EnterNamespace, and works once in a process. ctx bounds only the start. The caller closes the Network.
func Start(ctx context.Context, config Config, seed uint64) (*Network, error) {
	device, err := createDevice(ctx, config.CongestionControl)
	if err != nil {
		return nil, err
	}
	return startForwarding(config, seed, device), nil
}

func startForwarding(config Config, seed uint64, device io.ReadWriteCloser) *Network {
	ctx, cancel := context.WithCancel(context.Background())
	n := &Network{config: config, device: device, cancel: cancel, blocked: map[hostLink]int{}}
	for from := range Count {
		for to := range Count {
			if from != to {
				n.queues[from][to] = make(chan delayedPacket, maxDelayedPacketCount)
				n.goroutines.Go(func() { n.deliverPackets(ctx, n.queues[from][to]) })
			}
		}
	}
	n.goroutines.Go(func() { n.routePackets(rand.New(rand.NewPCG(seed, 0))) })
	return n
}

// routePackets runs until the device is closed.
func (n *Network) routePackets(random *rand.Rand) {
	buffer := make([]byte, maxPacketBytes)
	for {
		length, err := n.device.Read(buffer)
		if err != nil {
			return
		}
		packet := buffer[:length]
		link, isValid := translateAddresses(packet)
		from, to := link.from[2], link.to[2]
		switch {
		case !isValid || n.isBlocked(link):
		case from == to || from == 0 || to == 0:
			_, _ = n.device.Write(packet) // A failure is a lost packet.
		case 100*random.Float64() >= n.config.LossPercent:
			delay := (n.config.RoundTrip + time.Duration(random.Float64()*float64(n.config.Jitter))) / 2
			select {
			case n.queues[from-1][to-1] <- delayedPacket{slices.Clone(packet), time.Now().Add(delay)}:
			default:
			}
		}
	}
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

func (n *Network) deliverPackets(ctx context.Context, queue <-chan delayedPacket) {
	for {
		select {
		case packet := <-queue:
			if delay := time.Until(packet.dueAt); delay > 0 && wait.Sleep(ctx, delay) != nil {
				return
			}
			_, _ = n.device.Write(packet.data) // A failure is a lost packet.
		case <-ctx.Done():
			return
		}
	}
}

func (n *Network) isBlocked(link hostLink) bool {
	n.mutex.RLock()
	defer n.mutex.RUnlock()
	return n.blocked[link] > 0
}

// BlockLinks drops all packets of the links, which join owned addresses, until the returned function is called.
func (n *Network) BlockLinks(links []proxy.Link) (unblock func()) {
	addBlocks := func(count int) {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		for _, link := range links {
			n.blocked[hostLink{netip.MustParseAddr(link.From).As4(), netip.MustParseAddr(link.To).As4()}] += count
		}
	}
	addBlocks(1)
	return func() { addBlocks(-1) }
}

// Close removes the device.
func (n *Network) Close() {
	n.cancel()
	n.device.Close()
	n.goroutines.Wait()
}
