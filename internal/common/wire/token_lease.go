package wire

import "time"

// TokenLeaseDuration is the longest time for which an api node accepts a token after its revocation.
const TokenLeaseDuration = 30 * time.Second
