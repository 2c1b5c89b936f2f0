package coppice

import (
	"encoding/pem"

	"github.com/portmere/coppice/internal/auth"
)

// ParseEnrollment returns the link in the output of `coppice credential issue --upstream`, for [DB.SetLink].
// It names no channels and follows groups, so the hubs decide what the device holds and where it syncs.
func (db *DB) ParseEnrollment(text string) (Link, error) {
	enrollment, err := auth.ParseEnrollment(text)
	if err != nil {
		return Link{}, wrapInvalid(err)
	}
	link := Link{Upstreams: enrollment.Upstreams, Token: enrollment.Token, FollowGroups: true}
	if err := enrollment.CheckReadGrant(db.name); err != nil {
		return Link{}, wrapInvalid(err)
	}
	for _, certificate := range enrollment.Authorities {
		link.Authority += string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}))
	}
	return link, nil
}

// Enroll sets the link of [DB.ParseEnrollment], which syncs continuously. It keeps OnDemand and
// AttachmentBudgetBytes of the link that it replaces.
func (db *DB) Enroll(text string) error {
	link, err := db.ParseEnrollment(text)
	if err != nil {
		return err
	}
	for _, previous := range db.node.Links() {
		if previous.Database == db.name {
			link.OnDemand, link.AttachmentBudgetBytes = previous.OnDemand, previous.AttachmentBudgetBytes
		}
	}
	return db.SetLink(link)
}
