package meterbridge

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/eclipse/paho.golang/packets"
	"github.com/eclipse/paho.golang/paho"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
)

const (
	connectTimeout   = 5 * time.Second
	keepAliveSeconds = 3
	maxPacketBytes   = 256 << 10
	// maxPhaseSkew is how long a phase waits for the messages of the others.
	maxPhaseSkew = 2 * time.Second
	// omitRetained is the retain handling by which a broker sends no retained message, which may be of any age.
	omitRetained = 2
)

// errNoNumber is for a message that is no reading.
var errNoNumber = errors.New("has no number")

// integerErrorCodes are the missingBits of the Modbus registers, which a converter forwards without their type.
var integerErrorCodes = []float64{math.MinInt16, math.MaxInt16, math.MaxUint16, math.MinInt32, math.MaxInt32, math.MaxUint32}

var defaultPorts = map[string]string{"mqtt": "1883", "mqtts": "8883"}

// MQTTSource subscribes to a meter's topics with MQTT 5.
type MQTTSource struct {
	URL                string
	Username, Password string
	// Authorities is nil for the system's.
	Authorities *x509.CertPool
	// Topics has one topic for all phases, or one for each.
	Topics []string
	// Fields has the path to a number in a JSON message, with periods, for all phases or for each. It is empty if each message is a number.
	Fields []string
}

// Validate names the flags of `ampgrant meter bridge`.
func (s *MQTTSource) Validate() error {
	broker, err := url.Parse(s.URL)
	switch {
	case err != nil || defaultPorts[broker.Scheme] == "" || broker.Hostname() == "" || broker.User != nil || strings.Trim(broker.Path, "/") != "":
		return errors.New("--mqtt must have the form mqtts://HOST[:PORT] or mqtt://HOST[:PORT], without a user or a path")
	case len(s.Topics) != 1 && len(s.Topics) != topology.PhaseCount:
		return fmt.Errorf("--topics has %d topics; it needs one for all phases, or one for each of L1, L2 and L3", len(s.Topics))
	case slices.ContainsFunc(s.Topics, func(topic string) bool { return topic == "" || strings.ContainsAny(topic, "+#") }):
		return fmt.Errorf("--topics %q must not be empty or have a wildcard, which could match another meter", s.Topics)
	case len(s.Fields) != topology.PhaseCount && (len(s.Topics) == 1 || len(s.Fields) > 1):
		return fmt.Errorf("--fields has %d paths; it needs one for each of L1, L2 and L3, or at most one with a topic for each", len(s.Fields))
	}
	return nil
}

// Follow implements Source.
func (s *MQTTSource) Follow(ctx context.Context, handleSample func(Sample)) error {
	connectCtx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	connection, err := s.dialBroker(connectCtx)
	if err != nil {
		return fmt.Errorf("connect to the broker: %w", err)
	}
	return s.followConnection(ctx, connection, handleSample)
}

func (s *MQTTSource) followConnection(ctx context.Context, connection net.Conn, handleSample func(Sample)) error {
	defer connection.Close()
	connectCtx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	collector, pinger := phaseCollector{source: s, handleSample: handleSample}, &datingPinger{answeredAt: time.Now()}
	client := paho.NewClient(paho.ClientConfig{
		Conn: packets.NewThreadSafeConn(connection), PingHandler: pinger,
		OnPublishReceived: []func(paho.PublishReceived) (bool, error){func(received paho.PublishReceived) (bool, error) {
			if sentAfter, err := pinger.getAnsweredTime(); err == nil {
				collector.handleMessage(time.Now(), sentAfter, received.Packet.Topic, received.Packet.Payload)
			}
			return true, nil
		}},
	})
	answer, err := client.Connect(connectCtx, &paho.Connect{
		CleanStart: true, KeepAlive: keepAliveSeconds, Properties: &paho.ConnectProperties{MaximumPacketSize: new(uint32(maxPacketBytes))},
		Username: s.Username, UsernameFlag: s.Username != "", Password: []byte(s.Password), PasswordFlag: s.Password != "",
	})
	if answer != nil && err != nil {
		return fmt.Errorf("the broker refuses the connection: %s", (&packets.Connack{ReasonCode: answer.ReasonCode}).Reason())
	}
	if err != nil {
		return fmt.Errorf("connect to the broker: %w", err)
	}
	defer func() { _ = client.Disconnect(new(paho.Disconnect)) }() // It fails if the connection has.
	subscription := new(paho.Subscribe)
	for _, topic := range s.Topics {
		subscription.Subscriptions = append(subscription.Subscriptions, paho.SubscribeOptions{Topic: topic, RetainHandling: omitRetained})
	}
	if _, err := client.Subscribe(connectCtx, subscription); err != nil {
		return fmt.Errorf("subscribe to %q: %w", s.Topics, err)
	}
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-client.Done():
		_, err := pinger.getAnsweredTime()
		return cmp.Or(err, errors.New("the connection to the broker has ended"))
	}
}

func (s *MQTTSource) dialBroker(ctx context.Context) (net.Conn, error) {
	broker, err := url.Parse(s.URL)
	if err != nil {
		return nil, err
	}
	address := net.JoinHostPort(broker.Hostname(), cmp.Or(broker.Port(), defaultPorts[broker.Scheme]))
	if broker.Scheme == "mqtts" {
		return (&tls.Dialer{Config: &tls.Config{RootCAs: s.Authorities, MinVersion: tls.VersionTLS12}}).DialContext(ctx, "tcp", address)
	}
	return new(net.Dialer).DialContext(ctx, "tcp", address)
}

// phaseCollector makes a sample once each phase has a new value. It uses no value twice.
type phaseCollector struct {
	source                *MQTTSource
	handleSample          func(Sample)
	values                Values
	receivedAt, sentAfter [topology.PhaseCount]time.Time
}

func (c *phaseCollector) handleMessage(now, sentAfter time.Time, topic string, payload []byte) {
	topics, fields := c.source.Topics, c.source.Fields
	for phase := range c.values {
		if topics[phase%len(topics)] != topic {
			continue
		}
		var path []string
		if len(fields) > 0 {
			path = strings.Split(fields[phase%len(fields)], ".")
		}
		value, err := findNumber(payload, path)
		if err != nil {
			c.handleSample(Sample{Err: fmt.Errorf("a message on %s %w for L%d: %w", topic, errNoNumber, phase+1, err)})
			return
		}
		if slices.Contains(integerErrorCodes, value) {
			value = math.NaN()
		}
		c.values[phase], c.receivedAt[phase], c.sentAfter[phase] = value, now, sentAfter
	}
	if !slices.ContainsFunc(c.receivedAt[:], func(at time.Time) bool { return now.Sub(at) > maxPhaseSkew }) {
		clear(c.receivedAt[:])
		c.handleSample(Sample{Values: c.values, TakenAfter: slices.MinFunc(c.sentAfter[:], time.Time.Compare)})
	}
}

// findNumber follows path through the objects and arrays of a JSON document. The number may be in a string.
func findNumber(payload []byte, path []string) (float64, error) {
	var node any
	if err := json.Unmarshal(payload, &node); err != nil {
		return 0, errors.New("it is neither JSON nor a number")
	}
	for _, key := range path {
		switch parent := node.(type) {
		case map[string]any:
			node = parent[key]
		case []any:
			node = nil
			if index, err := strconv.Atoi(key); err == nil && index >= 0 && index < len(parent) {
				node = parent[index]
			}
		default:
			node = nil
		}
	}
	switch value := node.(type) {
	case float64:
		return value, nil
	case string:
		if number, err := strconv.ParseFloat(strings.TrimSpace(value), 64); err == nil {
			return number, nil
		}
	}
	return 0, fmt.Errorf("the field %q is missing or of another type", strings.Join(path, "."))
}
