package fleet

import (
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/facts"
)

// depotRecordsField is that of wire.StoredDepot.
const depotRecordsField = 10

// AppendStoredDepot appends the fields of a wire.StoredDepot.
func (d *Depot) AppendStoredDepot(data []byte) []byte {
	data = facts.AppendMessage(data, &wire.StoredDepot{
		Id: d.ID, Owner: d.Owner.GetName(), Epoch: d.Epoch, Revision: d.Revision, WriteNumber: d.WriteNumber,
		EditRevision: d.EditRevision, SumCeilings: d.SumCeilings, AreSumCeilingsOutdated: d.AreSumCeilingsOutdated, StepFreeSumCeilings: d.StepFreeSumCeilings,
		Demand: d.Demand, Readings: d.Readings, Delegation: d.Delegation,
	})
	data = append(data, d.Layout...)
	encoded := &wire.ChargerRecord{}
	for index := range d.Records {
		d.encodeRecord(index, encoded)
		bindingFields := d.Bindings.getFields(d.Records[index].Binding)
		data = facts.AppendFieldHeader(data, depotRecordsField, encoded.SizeVT()+len(bindingFields))
		data = append(facts.AppendMessage(data, encoded), bindingFields...)
	}
	return data
}
