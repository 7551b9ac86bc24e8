// Package token creates and checks the bearer tokens of the REST API.
//
// A bearer token is "<id>.<secret>". The store holds only a hash of the secret.
// The secret has at least 128 random bits, so an unsalted SHA-256 is sufficient.
package token

import (
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"regexp"
	"strings"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// The roles that a token can have.
const (
	RoleAdmin    = "admin"
	RoleSafety   = "safety"
	RoleUtility  = "utility"
	RoleOperator = "operator"
	RoleMeter    = "meter"
	RoleViewer   = "viewer"
)

// PersonSeparator follows the person's name in the id of a token from a single sign-on. No other id has it.
const PersonSeparator = "~"

var personalIDPattern = regexp.MustCompile(`^[!-~]{1,110}` + PersonSeparator + `[a-z0-9]{1,16}$`)

// IsPersonalID reports whether id is valid for a token from a single sign-on.
func IsPersonalID(id string) bool {
	return personalIDPattern.MatchString(id)
}

// ValidateID accepts the id of every token that can exist. The error names field.
func ValidateID(field, id string) error {
	if IsPersonalID(id) {
		return nil
	}
	return topology.ValidateID(field, id)
}

// Roles lists every role, the most privileged first.
var Roles = []string{RoleAdmin, RoleSafety, RoleUtility, RoleOperator, RoleMeter, RoleViewer}

// CanReportBaseLoad reports whether role may write a meter's reading.
func CanReportBaseLoad(role string) bool {
	return role == RoleMeter || role == RoleSafety || role == RoleAdmin
}

// Generate returns a new bearer token and the record that the store keeps of it.
func Generate(id, role string) (bearer string, record *wire.Token) {
	secret := rand.Text()
	return id + "." + secret, &wire.Token{
		Id:                id,
		Role:              role,
		SecretSha256:      HashSecret(secret),
		CreatedUnixMicros: time.Now().UnixMicro(),
	}
}

// HashSecret returns the value of wire.Token.SecretSha256.
func HashSecret(secret string) []byte {
	hash := sha256.Sum256([]byte(secret))
	return hash[:]
}

// Split separates bearer at its last dot, since an id may contain dots. ok is
// false if either part is empty.
func Split(bearer string) (id, secret string, ok bool) {
	index := strings.LastIndexByte(bearer, '.')
	if index <= 0 || index == len(bearer)-1 {
		return "", "", false
	}
	return bearer[:index], bearer[index+1:], true
}

// Matches reports, in constant time, whether secret is the secret of record. A
// nil record matches nothing.
func Matches(record *wire.Token, secret string) bool {
	return subtle.ConstantTimeCompare(HashSecret(secret), record.GetSecretSha256()) == 1
}
