package api

import (
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

func convertOfflineReport(report *wire.OfflineReport) *client.OfflineStatus {
	if report == nil {
		return nil
	}
	status := &client.OfflineStatus{
		LimitAmps: report.LimitAmps, MaxAmps: report.MaxAmps, KeptAmps: report.KeptAmps, PresentAmps: report.PresentAmps, StandbyCount: report.StandbyCount,
	}
	if report.SinceUnixMicros != 0 {
		status.Since = time.UnixMicro(report.SinceUnixMicros).UTC().Round(time.Second)
	}
	return status
}
