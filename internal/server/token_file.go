package server

import (
	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/internal/config"
	"github.com/portmere/coppice/internal/privatefile"
)

// renewedTokenSuffix names a file beside a token file that holds the token's latest renewal, with
// which a node can still catch up after the loss of its data directory. The token file itself
// belongs to the operator, who may be replacing it.
const renewedTokenSuffix = ".renewed"

func usesTokenFile(link config.Link) bool { return link.Token == "" && link.TokenFile != "" }

// readLatestToken ignores a renewal that is unreadable or belongs to another credential.
func readLatestToken(link config.Link) (string, error) {
	token, err := link.ReadToken()
	if err != nil || !usesTokenFile(link) {
		return token, err
	}
	if renewed, _ := config.ReadSecretFile("link.token_file", link.TokenFile+renewedTokenSuffix); auth.IsRenewalOf(renewed, token) {
		return renewed, nil
	}
	return token, nil
}

func saveRenewedToken(links []config.Link, database, token string) error {
	for _, link := range links {
		if link.Database != database || !usesTokenFile(link) {
			continue
		}
		saved, err := readLatestToken(link)
		if err != nil || !auth.IsRenewalOf(token, saved) {
			return err
		}
		return privatefile.Write(link.TokenFile+renewedTokenSuffix, []byte(token+"\n"))
	}
	return nil
}
