package fleet

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/facts"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// MaxRetiredDeviceCount is how many retired devices a charger remembers.
const MaxRetiredDeviceCount = 16

// removedSessionRetention is how long the open sessions of a removed OCPP charger wait for it to be added again.
const removedSessionRetention = 24 * time.Hour

// Binding ties a charger id to a device (S12).
type Binding struct {
	DeviceID         []byte
	RetiredDeviceIDs [][]byte
	// OCPPDeviceState is an encoded chargerpb.OcppDeviceState. Only its billing messages outlast the device.
	OCPPDeviceState []byte
}

func (b Binding) canBind(deviceID []byte) bool {
	if len(b.DeviceID) > 0 {
		return bytes.Equal(b.DeviceID, deviceID)
	}
	return !b.HasRetired(deviceID)
}

// HasRetired reports whether deviceID is locked out.
func (b Binding) HasRetired(deviceID []byte) bool {
	return slices.ContainsFunc(b.RetiredDeviceIDs, func(retired []byte) bool { return bytes.Equal(retired, deviceID) })
}

// IsEqual compares all fields.
func (b Binding) IsEqual(other Binding) bool {
	return bytes.Equal(b.DeviceID, other.DeviceID) && bytes.Equal(b.OCPPDeviceState, other.OCPPDeviceState) &&
		slices.EqualFunc(b.RetiredDeviceIDs, other.RetiredDeviceIDs, bytes.Equal)
}

// RetireDevice returns the binding that the next device starts from.
func (f *Fleet) RetireDevice(b Binding) Binding {
	retired := b.RetiredDeviceIDs
	if len(b.DeviceID) > 0 {
		retired = append(retired, b.DeviceID)
	}
	return Binding{RetiredDeviceIDs: retired[max(0, len(retired)-MaxRetiredDeviceCount):], OCPPDeviceState: f.keepBillingCopies(b.OCPPDeviceState)}
}

// BindingSpan is the position of a binding in a BindingLog.
type BindingSpan struct {
	start, end uint32
}

// BindingLog holds each binding as the fields of a wire.ChargerRecord. It is only
// appended to, so a snapshot may share it.
type BindingLog []byte

// AppendBinding returns the position of added.
func (l *BindingLog) AppendBinding(added Binding) BindingSpan {
	start := len(*l)
	*l = facts.AppendMessage(*l, &wire.ChargerRecord{DeviceId: added.DeviceID, RetiredDeviceIds: added.RetiredDeviceIDs, OcppDeviceState: added.OCPPDeviceState})
	return BindingSpan{uint32(start), uint32(len(*l))}
}

func (l *BindingLog) getFields(span BindingSpan) []byte {
	return (*l)[span.start:span.end]
}

func (l *BindingLog) getBinding(span BindingSpan) Binding {
	return DecodeBinding(facts.MustDecode(l.getFields(span), &wire.ChargerRecord{}))
}

// DecodeBinding reads the fields of encoded that concern the device.
func DecodeBinding(encoded *wire.ChargerRecord) Binding {
	return Binding{encoded.DeviceId, encoded.RetiredDeviceIds, encoded.OcppDeviceState}
}

// WriteBinding applies the part of written that concerns the device. The records must be writable.
func (d *Depot) WriteBinding(written *wire.ChargerRecord) {
	if len(written.DeviceId) == 0 && written.OcppDeviceState == nil {
		return
	}
	next, previousCapacity := d.GetBinding(int(written.Index)), cap(d.Bindings)
	if len(next.DeviceID) == 0 {
		next.DeviceID = written.DeviceId
	}
	if written.OcppDeviceState != nil {
		next.OCPPDeviceState = written.OcppDeviceState
	}
	d.Records[written.Index].Binding = d.Bindings.AppendBinding(next)
	if cap(d.Bindings) != previousCapacity {
		d.compactBindings()
	}
}

// compactBindings drops the replaced bindings, and leaves room for as many bytes again.
func (d *Depot) compactBindings() {
	var compacted BindingLog
	for index := range d.Records {
		span, start := &d.Records[index].Binding, len(compacted)
		compacted = append(compacted, d.Bindings.getFields(*span)...)
		*span = BindingSpan{uint32(start), uint32(len(compacted))}
	}
	d.Bindings = slices.Grow(compacted, len(compacted))
}

// KeepRetiredDevices remembers the retired devices and the billing messages of a charger that leaves the
// topology. Otherwise removing its id and adding it again would admit a stolen one.
func (f *Fleet) KeepRetiredDevices(chargerID string, removed Binding) {
	billingCopies := f.keepBillingCopies(removed.OCPPDeviceState)
	if (len(removed.RetiredDeviceIDs) > 0 || billingCopies != nil) && !f.IsReplaying(migrate.NoRetiredDevicesAfterRemoval) {
		f.RemovedBindings[chargerID] = &wire.DeviceBinding{ChargerId: chargerID, RetiredDeviceIds: removed.RetiredDeviceIDs, OcppDeviceState: billingCopies}
	}
}

// takeRetiredDevices returns the binding that an added charger starts from.
func (f *Fleet) takeRetiredDevices(chargerID string) Binding {
	removed := f.RemovedBindings[chargerID]
	delete(f.RemovedBindings, chargerID)
	return Binding{RetiredDeviceIDs: slices.Clip(removed.GetRetiredDeviceIds()), OCPPDeviceState: f.getKeptDeviceState(removed)}
}

// KeepSessions follows KeepRetiredDevices. Otherwise the session of an OCPP charger that is added again would lose its id and its energy.
func (f *Fleet) KeepSessions(chargerID string, removed Binding) (isKept bool) {
	var device chargerpb.OcppDeviceState
	if f.IsReplaying(migrate.NoSessionsAfterRemoval) || device.UnmarshalVT(removed.OCPPDeviceState) != nil {
		return false
	}
	sessions := slices.DeleteFunc(device.Handover.GetSessions(), func(record *chargerpb.OcppSessionRecord) bool { return record.Session == nil })
	if len(sessions) == 0 {
		return false
	}
	kept := cmp.Or(f.RemovedBindings[chargerID].CloneVT(), &wire.DeviceBinding{ChargerId: chargerID})
	// An owner assumes MayHaveDisabled of a new record.
	kept.OcppDeviceState = facts.AppendMessage(nil, &chargerpb.OcppDeviceState{Handover: &chargerpb.OcppHandover{Sessions: sessions, MayHaveDisabled: true}})
	kept.SessionsUntilUnixMicros = f.Host.GetUnixMicros() + removedSessionRetention.Microseconds()
	f.RemovedBindings[chargerID] = kept
	return true
}

// getKeptDeviceState takes an element of RemovedBindings, or nil.
func (f *Fleet) getKeptDeviceState(kept *wire.DeviceBinding) []byte {
	if until := kept.GetSessionsUntilUnixMicros(); until != 0 && until <= f.Host.GetUnixMicros() {
		return nil
	}
	return kept.GetOcppDeviceState()
}

// KeepTimers follows KeepRetiredDevices. Otherwise removing a charger and adding it again would end its minimum pause.
func (f *Fleet) KeepTimers(chargerID string, removed *Record) (isKept bool) {
	if max(removed.pausedUntilUnixMicros, removed.pacedUntilUnixMicros) <= f.Host.GetUnixMicros() || f.IsReplaying(migrate.NoTimersAfterRemoval) {
		return false
	}
	kept := cmp.Or(f.RemovedBindings[chargerID].CloneVT(), &wire.DeviceBinding{ChargerId: chargerID})
	kept.PausedUntilUnixMicros, kept.PacedUntilUnixMicros = removed.pausedUntilUnixMicros, removed.pacedUntilUnixMicros
	f.RemovedBindings[chargerID] = kept
	return true
}

// DeleteEndedTimers deletes the entries of removed chargers that have nothing else.
func (f *Fleet) DeleteEndedTimers() {
	maps.DeleteFunc(f.RemovedBindings, func(_ string, kept *wire.DeviceBinding) bool {
		return len(kept.RetiredDeviceIds)+len(f.getKeptDeviceState(kept)) == 0 && max(kept.PausedUntilUnixMicros, kept.PacedUntilUnixMicros) <= f.Host.GetUnixMicros()
	})
}

// restoreTimers precedes takeRetiredDevices.
func (f *Fleet) restoreTimers(chargerID string, added *Record) {
	kept := f.RemovedBindings[chargerID]
	added.pausedUntilUnixMicros, added.pacedUntilUnixMicros = kept.GetPausedUntilUnixMicros(), kept.GetPacedUntilUnixMicros()
}

// IsPlanned reports whether config attests that the charger has no power, and no device has contradicted that (S20).
func (b Binding) IsPlanned(config *wire.Charger) bool {
	return config.GetIsPlanned() && len(b.DeviceID) == 0 && len(b.RetiredDeviceIDs) == 0
}

// AttestIsolation releases all current of a charger that has no power.
func (r *Record) AttestIsolation() {
	r.TargetAmps, r.LimitCeilingAmps, r.FallbackCeilingAmps, r.SuspectedAmps, r.IsOverdrawing = 0, 0, 0, 0, false
}
