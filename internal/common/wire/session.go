package wire

import (
	"fmt"
	"slices"
	"strings"
)

// MaxStepCeilingCount allows for an owner's ten horizons with and without readings, the end of the readings, and one step that has passed.
const MaxStepCeilingCount = 22

// SortRules sorts list by id, and returns it.
func SortRules(list []*Rule) []*Rule {
	slices.SortFunc(list, func(a, b *Rule) int { return strings.Compare(a.Id, b.Id) })
	return list
}

// DecodeRules moves the content of EncodedRules to the other fields.
func (u *DepotUpdate) DecodeRules() {
	if len(u.EncodedRules) == 0 {
		return
	}
	decoded := &DepotUpdate{}
	if err := decoded.UnmarshalVT(u.EncodedRules); err != nil {
		panic(fmt.Sprintf("decode the encoded_rules of depot %s: %v", u.DepotId, err))
	}
	u.PutRules, u.ScheduledRules = append(decoded.PutRules, u.PutRules...), append(decoded.ScheduledRules, u.ScheduledRules...)
	u.DeletedRuleIds, u.EncodedRules = append(decoded.DeletedRuleIds, u.DeletedRuleIds...), nil
}

// SessionAssembler joins the fragments of one stream. Its zero value is ready.
type SessionAssembler struct {
	data []byte
}

// AddMessage returns the update that message is or completes, or nil if more fragments follow.
func (a *SessionAssembler) AddMessage(message *SessionUpdate) (*SessionUpdate, error) {
	if len(message.Fragment) == 0 {
		return message, nil
	}
	a.data = append(slices.Grow(a.data, len(message.Fragment)+int(message.RemainingBytes)), message.Fragment...)
	if message.RemainingBytes > 0 {
		return nil, nil
	}
	update, data := &SessionUpdate{}, a.data
	a.data = nil
	if err := update.UnmarshalVT(data); err != nil {
		return nil, fmt.Errorf("decode session update: %w", err)
	}
	return update, nil
}
