package localcluster

import "github.com/veltra-depots/ampgrant/internal/testbed/proxy"

// ListLinks returns the link from each sender to each receiver.
func ListLinks(senders, receivers []*Node) []proxy.Link {
	var links []proxy.Link
	for _, sender := range senders {
		for _, receiver := range receivers {
			links = append(links, proxy.Link{From: sender.SourceAddress, To: receiver.SourceAddress})
		}
	}
	return links
}
