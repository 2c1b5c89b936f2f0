package httpapi

import (
	"cmp"
	"math"
	"net/http"
	"time"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/node/devices"
)

var deviceParameters = mergeParameters(pageParameters, parameterTypes{
	"older_than": integerType, "prefix": textType, "search": textType, "state": newEnumType(devices.States...),
	"server": textType, "group": textType, "pending": newEnumType("true", "false"),
})

func (h *syncHandler) listDevices() error {
	const maxAgeSeconds = math.MaxInt32
	page, err := h.server.node.ListDevices(h.request.Context(), cmp.Or(h.storedName, h.databaseName), devices.Query{
		Prefix: h.query.Get("prefix"), Search: h.query.Get("search"), State: h.query.Get("state"), Server: h.query.Get("server"), Group: h.query.Get("group"),
		OlderThan: time.Duration(min(h.getIntegerParameter("older_than", 0), maxAgeSeconds)) * time.Second, HasPendingEdits: h.query.Get("pending") == "true",
		Skip: h.getIntegerParameter("skip", 0), Limit: h.getIntegerParameter("limit", math.MaxInt),
	})
	if err != nil {
		return err
	}
	return h.sendJSON(http.StatusOK, page)
}

func (h *credentialHandler) acceptDeviceReports() error {
	if !h.isCallerServer() {
		return newError(http.StatusForbidden, "forbidden", "Only depots, hubs and admins report devices.")
	}
	var request node.DeviceReports
	if err := h.decodeJSON(&request); err != nil {
		return err
	}
	return h.sendJSON(http.StatusOK, h.server.node.AcceptDeviceReports(request.Reports, h.principal.Role == auth.RoleHub))
}
