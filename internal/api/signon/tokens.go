package signon

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"iter"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/token"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// maxNameLength leaves room for the rest of a token's id.
const maxNameLength = 100

// CreateToken returns a new token for person with role, or with the most privileged one if that is empty.
// It has the depots of all the person's groups with that role. Its record's GroupTokenIds is not empty.
func (p *Provider) CreateToken(person *Person, role string, tokens iter.Seq[*wire.Token]) (bearer string, record *wire.Token, err error) {
	name := url.PathEscape(person.Name)
	if len(name) > maxNameLength {
		return "", nil, fmt.Errorf("the claim %s has %d characters; the limit is %d", p.config.NameClaim, len(name), maxNameLength)
	}
	var grants []*wire.Token
	var disabledID string
	for candidate := range tokens {
		isMatch := candidate.Group != "" && slices.Contains(person.Groups, candidate.Group) && cmp.Or(role, candidate.Role) == candidate.Role
		switch {
		case !isMatch || candidate.HasExpired(time.Now().UnixMicro()):
		case candidate.IsDisabled:
			disabledID = max(disabledID, candidate.Id)
		default:
			grants = append(grants, candidate)
		}
	}
	if len(grants) == 0 && disabledID != "" {
		return "", nil, fmt.Errorf("the group's token %s %s", disabledID, wire.DisabledTokenMessage)
	}
	if len(grants) == 0 {
		return "", nil, fmt.Errorf("none of the %d groups of %s has a token with the role %s; an admin adds one with ampgrant token create --group",
			len(person.Groups), name, cmp.Or(role, "viewer or above"))
	}
	slices.SortFunc(grants, func(a, b *wire.Token) int {
		return cmp.Or(slices.Index(token.Roles, a.Role)-slices.Index(token.Roles, b.Role), strings.Compare(a.Id, b.Id))
	})
	bearer, record = token.Generate(name+token.PersonSeparator+strings.ToLower(rand.Text()[:8]), grants[0].Role)
	record.ExpiresUnixMicros = time.Now().Add(p.config.Validity).UnixMicro()
	grants = slices.DeleteFunc(grants, func(grant *wire.Token) bool { return grant.Role != record.Role })
	if index := slices.IndexFunc(grants, func(grant *wire.Token) bool { return !grant.IsLimited() }); index >= 0 {
		grants = grants[index : index+1]
	}
	for _, grant := range grants {
		record.GroupTokenIds, record.DepotIds = append(record.GroupTokenIds, grant.Id), append(record.DepotIds, grant.DepotIds...)
		record.ExpiresUnixMicros = min(record.ExpiresUnixMicros, cmp.Or(grant.ExpiresUnixMicros, record.ExpiresUnixMicros))
		if len(record.Labels) == 0 { // A token has only one set.
			record.Labels = grant.Labels
		}
	}
	record.DepotIds = slices.Compact(slices.Sorted(slices.Values(record.DepotIds)))
	return bearer, record, nil
}
