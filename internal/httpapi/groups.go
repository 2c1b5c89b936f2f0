package httpapi

import (
	"net/http"

	"github.com/portmere/coppice/internal/auth"
)

func (h *credentialHandler) listGroups() error {
	groups, err := h.server.options.Authenticator.ListGroups()
	return h.sendMember(http.StatusOK, "groups", groups, err)
}

func (h *credentialHandler) putGroup() error {
	var group auth.Group
	if err := h.decodeJSON(&group); err != nil {
		return err
	}
	if group.Name != "" && group.Name != h.documentID {
		return newBadRequestError("`name` differs from the name in the path.")
	}
	group.Name = h.documentID
	return h.confirmAuthChange(h.server.options.Authenticator.PutGroup(group))
}

func (h *credentialHandler) removeGroup() error {
	return h.confirmAuthChange(h.server.options.Authenticator.RemoveGroup(h.documentID))
}

func (h *credentialHandler) moveToGroups() error {
	var request auth.MoveRequest
	if err := h.decodeJSON(&request); err != nil {
		return err
	}
	return h.confirmAuthChange(h.server.options.Authenticator.MoveToGroups(request))
}
