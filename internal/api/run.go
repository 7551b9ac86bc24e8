// Package api is the stateless REST server. It authenticates and validates
// requests, passes writes and linearizable reads to the store, which authorizes
// them, and asks a depot's owner for live state. Package client defines the
// JSON documents.
package api

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/veltra-depots/ampgrant/internal/api/httploop"
	"github.com/veltra-depots/ampgrant/internal/api/signon"
	"github.com/veltra-depots/ampgrant/internal/common/node"
	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/store/storeclient"
)

const (
	maxHeaderBytes    = 16 << 10
	readHeaderTimeout = 5 * time.Second
	// responseTimeout runs from the end of the request's header.
	responseTimeout = maxWaitTimeout + 30*time.Second
	idleTimeout     = 2 * time.Minute
	// drainTimeout is long enough for any write to get its answer.
	drainTimeout = 10 * time.Second
)

// Config configures an api node.
type Config struct {
	Node           *node.Node
	ListenAddress  string
	StoreAddresses []string
	// Without these two PEM files the node serves plain HTTP, and ListenAddress
	// must be a loopback address.
	TLSCertificateFile, TLSKeyFile string
	SignOn                         signon.Config
}

// Run serves until ctx ends, and then finishes the requests in progress.
func Run(ctx context.Context, config Config) error {
	provider, err := signon.NewProvider(config.SignOn)
	if err != nil {
		return err
	}
	listener, err := listen(config)
	if err != nil {
		return err
	}
	defer listener.Close()
	store, err := storeclient.New(config.Node, config.StoreAddresses)
	if err != nil {
		return err
	}
	defer store.Close()
	return serve(ctx, config.Node, store, listener, provider)
}

func listen(config Config) (net.Listener, error) {
	address, err := net.ResolveTCPAddr("tcp", config.ListenAddress)
	if err != nil {
		return nil, fmt.Errorf("listen address %q: %w", config.ListenAddress, err)
	}
	var tlsConfig *tls.Config
	if config.TLSCertificateFile != "" || config.TLSKeyFile != "" {
		files, err := pki.LoadKeyPairFiles(config.TLSCertificateFile, config.TLSKeyFile)
		if err != nil {
			return nil, err
		}
		config.Node.WatchCertificates("https", files)
		tlsConfig = &tls.Config{GetCertificate: files.GetCertificate, NextProtos: []string{"h2", "http/1.1"}}
	} else if !address.IP.IsLoopback() {
		return nil, fmt.Errorf("listen address %q is not a loopback address, so --tls-cert and --tls-key are required", config.ListenAddress)
	}
	listener, err := net.ListenTCP("tcp", address)
	if err != nil {
		return nil, err
	}
	if tlsConfig == nil {
		return plainListener{listener}, nil
	}
	pacer, err := newHandshakePacer()
	if err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	pacer.start()
	return pacedListener{listener, tlsConfig, pacer}, nil
}

// plainListener serves HTTP without TLS.
type plainListener struct {
	*net.TCPListener
}

func (l plainListener) Accept() (net.Conn, error) {
	connection, err := l.AcceptTCP()
	if err != nil {
		return nil, err
	}
	return httploop.NewSocket(connection, connection), nil
}

func serve(ctx context.Context, localNode *node.Node, store storeClient, listener net.Listener, provider *signon.Provider) error {
	probe, err := newPollerProbe()
	if err != nil {
		return err
	}
	defer probe.close()
	s := newServer(localNode, store, ctx.Done())
	s.signOn = provider
	if paced, isTLS := listener.(pacedListener); isTLS {
		s.shedder.handshakes = paced.pacer
	}
	defer s.directory.close()
	localNode.SetReadinessCheck(s.checkReadiness)

	// The watch and the probes outlive ctx, because draining requests still need them.
	watchCtx, stopWatch := context.WithCancel(context.WithoutCancel(ctx))
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	defer stopWatch()
	goroutines.Go(func() { store.WatchDirectory(watchCtx, s.updateDirectory) })
	goroutines.Go(func() { s.lease.runRenewals(watchCtx) })
	goroutines.Go(func() { s.watchQuorum(watchCtx) })
	goroutines.Go(func() { s.gate.run(watchCtx, probe.waitForPoller) })
	goroutines.Go(func() { s.pauses.run(watchCtx) })

	httpServer := newHTTPServer(s.newHandler(), responseTimeout)
	httpServer.ConnState, httpServer.ErrorLog = s.admission.trackConnection, localNode.NewHTTPErrorLog()
	loopServer, err := s.newLoopServer(httpServer, listener.Addr())
	if err != nil {
		return err
	}
	defer loopServer.Close()
	serveErrors := loopServer.Serve(listener)
	localNode.Logger.Info("serving the REST API", "address", listener.Addr().String())

	select {
	case err := <-serveErrors:
		return fmt.Errorf("serve the REST API: %w", err)
	case <-ctx.Done():
	}
	drainCtx, cancel := context.WithTimeout(watchCtx, drainTimeout)
	defer cancel()
	if errors.Is(loopServer.Shutdown(drainCtx), context.DeadlineExceeded) {
		localNode.Logger.Warn("closing connections that did not finish", "drain_timeout", drainTimeout.String())
	}
	return nil
}

func newHTTPServer(handler http.Handler, writeTimeout time.Duration) *http.Server {
	return &http.Server{
		Handler:           handler,
		MaxHeaderBytes:    maxHeaderBytes,
		ReadHeaderTimeout: readHeaderTimeout,
		ReadTimeout:       largeBodyTimeout,
		WriteTimeout:      writeTimeout,
		IdleTimeout:       idleTimeout,
		// With HTTP/2, WriteTimeout only queues a RST_STREAM frame behind the connection's blocked write.
		HTTP2: &http.HTTP2Config{WriteByteTimeout: writeTimeout},
	}
}
