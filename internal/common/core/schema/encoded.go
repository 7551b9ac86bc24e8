package schema

import (
	"slices"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// ruleFieldPaths has, for each row of ruleFields, the field numbers that lead to it from a wire.Rule.
var ruleFieldPaths = func() (paths [][]protowire.Number) {
	for _, f := range ruleFields {
		var path []protowire.Number
		message := (&wire.Rule{}).ProtoReflect().Descriptor()
		for name := range strings.SplitSeq(f.name, ".") {
			descriptor := message.Fields().ByName(protoreflect.Name(name))
			path, message = append(path, descriptor.Number()), descriptor.Message()
		}
		paths = append(paths, path)
	}
	return paths
}()

// HasLaterRuleField reports whether an encoded wire.Rule has a field of a later schema than Schema1. If not,
// Merger.MergeRule changes nothing, and so the rule need not be decoded.
func HasLaterRuleField(encoded []byte) bool {
	return hasAnyField(encoded, ruleFieldPaths...)
}

func hasAnyField(encoded []byte, paths ...[]protowire.Number) bool {
	for len(encoded) > 0 {
		number, wireType, tagBytes := protowire.ConsumeTag(encoded)
		value := encoded[tagBytes:]
		if slices.ContainsFunc(paths, func(path []protowire.Number) bool {
			if path[0] != number || len(path) == 1 {
				return path[0] == number
			}
			content, _ := protowire.ConsumeBytes(value)
			return hasAnyField(content, path[1:])
		}) {
			return true
		}
		encoded = value[protowire.ConsumeFieldValue(number, wireType, value):]
	}
	return false
}
