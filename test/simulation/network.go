package simulation

import "time"

// The nodes are the store, then the controllers, then the gateways, and then the sites.
const (
	controllerCount = 2
	gatewayCount    = 2

	storeNode           = 0
	firstControllerNode = 1
	firstGatewayNode    = firstControllerNode + controllerCount
	firstSiteNode       = firstGatewayNode + gatewayCount
	maxNodeCount        = firstSiteNode + maxDepotCount

	minLatency = 100 * time.Microsecond
)

// network carries ordered streams between nodes, and unordered messages between
// chargers and gateways.
type network struct {
	*scheduler
	maxNodeLatency    time.Duration
	maxChargerLatency time.Duration
	// blockedUntil is indexed by sender and receiver. As in TCP, what is sent on a
	// blocked path arrives when the path recovers.
	blockedUntil [maxNodeCount][maxNodeCount]time.Duration
}

// pipe is one direction of a stream.
type pipe struct {
	sender      int
	receiver    int
	process     *process
	lastArrival time.Duration
}

func (n *network) drawNodeLatency() time.Duration {
	return n.drawDuration(minLatency, n.maxNodeLatency)
}

func (n *network) sendOrdered(p *pipe, receive func()) {
	if p.sender >= firstSiteNode && p.sender == p.receiver {
		n.schedule(n.now, p.process, receive)
		return
	}
	p.lastArrival = max(p.lastArrival, max(n.now, n.blockedUntil[p.sender][p.receiver])+n.drawNodeLatency())
	n.schedule(p.lastArrival, p.process, receive)
}

func (n *network) canConnect(client, server int) bool {
	return max(n.blockedUntil[client][server], n.blockedUntil[server][client]) <= n.now
}

func (n *network) blockPath(sender, receiver int, until time.Duration) {
	n.blockedUntil[sender][receiver] = max(n.blockedUntil[sender][receiver], until)
}

// impairment affects one direction of a charger's link up to the time until.
type impairment struct {
	until                time.Duration
	lossProbability      float64
	duplicateProbability float64
	// delayProbability is the chance that a message is held until the impairment
	// ends, or for a random part of that time.
	delayProbability float64
	// delay is added to every message, also after until.
	delay time.Duration
}

// sendUnordered reports whether at least one copy will arrive.
func (n *network) sendUnordered(link impairment, target *process, receive func()) bool {
	if link.until <= n.now {
		link = impairment{delay: link.delay}
	}
	if n.drawBool(link.lossProbability) {
		return false
	}
	for isSending := true; isSending; isSending = n.drawBool(link.duplicateProbability) {
		departure := n.now
		if n.drawBool(link.delayProbability) {
			departure = drawOne(n.scheduler, link.until, n.drawDuration(n.now, link.until))
		}
		n.schedule(departure+link.delay+n.drawDuration(minLatency, n.maxChargerLatency), target, receive)
	}
	return true
}

// isDisruptive reports whether a message that is sent now may be lost or held.
func (i *impairment) isDisruptive(now time.Duration) bool {
	return i.until > now && i.lossProbability+i.delayProbability > 0
}
