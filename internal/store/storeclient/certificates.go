package storeclient

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/veltra-depots/ampgrant/internal/common/node"
	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

const (
	// certificateCheckInterval is short because reloaded files may have a certificate that has expired.
	certificateCheckInterval = 500 * time.Millisecond
	// certificateWarningInterval spaces the log lines of a lasting failure.
	certificateWarningInterval = time.Minute
)

// ExtendCertificates keeps the short-lived certificate of gateway valid until ctx ends.
func (c *Client) ExtendCertificates(ctx context.Context, gateway *node.Node) {
	credentials := gateway.Credentials
	gateway.Registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "ampgrant_gateway_short_certificate_expiry_timestamp_seconds", Help: "When the certificate for OCPP chargers expires, or 0 unless the store extends it.",
	}, func() float64 {
		if certificate, _ := credentials.GetShortLivedCertificate(time.Now()); certificate != nil {
			return float64(certificate.NotAfter.Unix())
		}
		return 0
	}))
	warnedAt := time.Now()
	for isRunning := true; isRunning; isRunning = wait.Sleep(ctx, certificateCheckInterval) == nil {
		certificate, needsExtension := credentials.GetShortLivedCertificate(time.Now())
		if !needsExtension {
			continue
		}
		err := c.extendCertificate(ctx, credentials, certificate.Raw)
		if err != nil && ctx.Err() == nil && time.Since(warnedAt) >= certificateWarningInterval {
			warnedAt = time.Now()
			gateway.Logger.Warn("the store has not extended the certificate for OCPP chargers", "expiry_time", certificate.NotAfter, "error", err)
		}
	}
}

func (c *Client) extendCertificate(ctx context.Context, credentials *pki.Credentials, der []byte) error {
	store := c.tracker.findBestLog()
	if store == nil {
		return ErrUnavailable
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	extended, err := store.ExtendCertificate(ctx, &wire.GatewayCertificate{Der: der})
	if err != nil {
		return err
	}
	return credentials.InstallExtendedCertificate(extended.Der)
}
