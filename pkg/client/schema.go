package client

const (
	// SchemaHeader declares which fields of rules and topologies the sender of a write knows. The server
	// keeps the stored fields of later schemas, and removes any other that the write omits.
	SchemaHeader = "Ampgrant-Schema"
	// Schema is the schema of this package's types.
	Schema = 3
)
