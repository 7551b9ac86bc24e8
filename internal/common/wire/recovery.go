package wire

import (
	"slices"
)

// Restricts reports whether the token is from before the restore. It may have been
// revoked in the lost writes, so it can only read and add safety caps. A nil
// Recovery restricts nothing, and neither does one without a token.
func (r *Recovery) Restricts(tokenID string) bool {
	return r.GetTokenId() != "" && tokenID != r.TokenId && !slices.Contains(r.LaterTokenIds, tokenID)
}

// ExplainRestriction returns the message for a request that Restricts forbids.
func (r *Recovery) ExplainRestriction() string {
	return "is from before a restore that is not confirmed yet, and can only read, add or lower safety caps and report a rise of the base load; use token " +
		r.TokenId + ", which the restore printed"
}

// DisabledTokenMessage explains the refusal of a token with IsDisabled.
const DisabledTokenMessage = "is disabled, because a restore may have lost its revocation; an admin can run 'ampgrant token enable'"
