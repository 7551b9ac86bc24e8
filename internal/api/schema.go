package api

import (
	"fmt"

	"github.com/veltra-depots/ampgrant/internal/common/core/schema"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

// SchemaParameters are the parameters of a write that replaces rules or depots.
type SchemaParameters struct {
	Schema uint32 `header:"Ampgrant-Schema" minimum:"1" doc:"The newest schema whose fields the client knows. The write keeps the stored fields of later schemas"`
}

// resolveClientSchema returns the declared schema, or else the newest one of which the request uses something.
// No client of Schema1 has Ampgrant-Call-Time or allow_loosening.
func (p SchemaParameters) resolveClientSchema(body *schema.Evidence, callTime int64, allowsLoosening bool) uint32 {
	switch {
	case p.Schema != 0:
		return min(p.Schema, schema.Latest)
	case callTime != 0 || allowsLoosening:
		return max(body.GetSchema(), schema.Schema2)
	}
	return body.GetSchema()
}

// describeOmittedFields returns the notices of a write whose client may not know all stored fields.
func describeOmittedFields(fields []*wire.OmittedField) (notices []string) {
	for _, field := range fields {
		subject := field.FirstSubject
		if field.SubjectCount > 1 {
			subject += fmt.Sprintf(" and of %d more", field.SubjectCount-1)
		}
		if field.IsKept {
			notices = append(notices, fmt.Sprintf("kept the stored %s of %s, which the request omits and its client may not know; to remove it, send the header %s: %d",
				field.Name, subject, client.SchemaHeader, schema.Latest))
		} else {
			notices = append(notices, fmt.Sprintf("removed the stored %s of %s, which the request omits and its client may not know", field.Name, subject))
		}
	}
	return notices
}
