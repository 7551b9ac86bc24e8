// Package reportorder tells the new reports of a depot's owners from repeated ones. Each owner sends its reports
// in their order, but those of a former owner can follow its successor's, as from the spool of a site node.
package reportorder

import (
	"cmp"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/kv"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
)

// MaxFormerEpochCount is part of the format: all members must apply the same.
const MaxFormerEpochCount = 64

// Order relates a report to the earlier ones of its depot.
type Order int

const (
	// Repeated is a report that has been recorded before.
	Repeated Order = iota
	// Latest is a new report of the latest epoch.
	Latest
	// Late is a new report of a former epoch.
	Late
	// Unknown is a report of an epoch that is no longer remembered.
	Unknown
)

// Prefixes start a depot's keys for its latest report, and for those of its former epochs.
type Prefixes struct {
	Latest, Former string
}

// Report is one of energy or of events.
type Report interface {
	GetDepotId() string
	GetEpoch() uint64
	GetNumber() uint64
}

// RecordReport returns the order of report, which is Repeated from then on unless it is Unknown.
func RecordReport(store kv.Writer, formatVersion uint32, prefixes Prefixes, report Report) (Order, error) {
	key, latest := []byte(prefixes.Latest+report.GetDepotId()), &wire.DepotAccount{}
	next := &wire.DepotAccount{Epoch: report.GetEpoch(), Number: report.GetNumber()}
	if _, err := kv.ReadMessage(store, key, latest); err != nil || next.Epoch == latest.Epoch && next.Number <= latest.Number {
		return Repeated, err
	}
	formerKey := []byte(prefixes.Former + report.GetDepotId())
	switch {
	case migrate.NoLateReports.AppliesTo(formatVersion):
		if next.Epoch < latest.Epoch {
			return Unknown, nil
		}
	case next.Epoch < latest.Epoch:
		return recordFormerReport(store, formerKey, next)
	case next.Epoch > latest.Epoch && latest.Epoch != 0:
		if _, err := recordFormerReport(store, formerKey, latest); err != nil {
			return Repeated, err
		}
	}
	_, err := kv.WriteMessage(store, key, next)
	return Latest, err
}

func recordFormerReport(store kv.Writer, key []byte, position *wire.DepotAccount) (Order, error) {
	former := &wire.FormerReports{}
	if _, err := kv.ReadMessage(store, key, former); err != nil || position.Epoch <= former.ForgottenEpoch {
		return Unknown, err
	}
	index, exists := slices.BinarySearchFunc(former.Positions, position.Epoch, func(known *wire.DepotAccount, epoch uint64) int { return cmp.Compare(known.Epoch, epoch) })
	switch {
	case !exists:
		former.Positions = slices.Insert(former.Positions, index, position)
	case position.Number > former.Positions[index].Number:
		former.Positions[index] = position
	default:
		return Repeated, nil
	}
	if len(former.Positions) > MaxFormerEpochCount {
		former.ForgottenEpoch, former.Positions = former.Positions[0].Epoch, former.Positions[1:]
	}
	_, err := kv.WriteMessage(store, key, former)
	return Late, err
}
