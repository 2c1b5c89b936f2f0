package httpapi

import "slices"

var (
	// Attachments are stored decoded, so att_encoding_info finds no encoding to report.
	leafParameters = parameterTypes{
		"attachments": flagType, "revs": flagType, "revs_info": flagType, "local_seq": flagType, "latest": flagType,
	}
	readParameters = mergeParameters(leafParameters, parameterTypes{
		"rev": textType, "open_revs": jsonType, "atts_since": jsonType,
		"conflicts": flagType, "deleted_conflicts": flagType, "meta": flagType, "deleted": flagType,
	})
	editParameters  = parameterTypes{"rev": textType, "batch": textType, "w": integerType}
	writeParameters = mergeParameters(editParameters, parameterTypes{"new_edits": flagType})
	pageParameters  = parameterTypes{"skip": integerType, "limit": integerType}
	rangeParameters = mergeParameters(pageParameters, parameterTypes{
		"descending": booleanType, "inclusive_end": booleanType, "key": newAliasType(jsonType, "startkey", "endkey"),
		"startkey": jsonType, "start_key": newAliasType(jsonType, "startkey"),
		"endkey": jsonType, "end_key": newAliasType(jsonType, "endkey"),
	})

	bodyInput       = routeInput{readsBody: true}
	quorumBodyInput = routeInput{readsBody: true, parameters: parameterTypes{"w": integerType}}
	listingInput    = routeInput{parameters: mergeParameters(rangeParameters, parameterTypes{
		"keys": jsonType, "include_docs": booleanType, "conflicts": booleanType, "attachments": booleanType, "update_seq": booleanType,
		"startkey_docid": textType, "start_key_doc_id": newAliasType(textType, "startkey_docid"),
		"endkey_docid": textType, "end_key_doc_id": newAliasType(textType, "endkey_docid"),
		// A listing is always current, sorted and unreduced, which satisfies every value of these.
		"stale": newEnumType("ok", "update_after"), "update": newEnumType("true", "false", "lazy"), "stable": booleanType,
		"sorted": booleanType, "reduce": newEnumType("false"), "group": newEnumType("false"), "group_level": newEnumType("0"),
	})}
	changesInput = routeInput{ignoresNameCase: true, parameters: parameterTypes{
		"feed": textType, "style": newEnumType("main_only", "all_docs"), "since": textType, "last-event-id": textType,
		"descending": flagType, "include_docs": flagType, "attachments": flagType, "conflicts": flagType, "removals": booleanType,
		"filter": textType, "doc_ids": jsonType, "channels": textType, "view": textType, "timeout": integerType,
		"heartbeat": {expected: "milliseconds or true", isValid: func(value string) bool { return value == "true" || integerType.isValid(value) }},
		"limit":     integerType, "seq_interval": integerType, // every row has a sequence, which satisfies every seq_interval
	}}
)

// couchDBInputs has a row, by method and pattern, for each route that CouchDB also serves. Such a route
// ignores undeclared input, as CouchDB does, so a row must declare every parameter that changes CouchDB's answer.
var couchDBInputs = map[string]routeInput{
	"GET /":              {},
	"GET /_up":           {},
	"GET /_uuids":        {parameters: parameterTypes{"count": integerType}},
	"GET /_all_dbs":      {parameters: rangeParameters},
	"GET /_active_tasks": {},
	"POST /_replicate":   {},
	"GET /_utils/{path}": {},
	"GET /_session":      {parameters: parameterTypes{"basic": flagType}},
	"POST /_session":     {parameters: parameterTypes{"next": redirectType, "fail": redirectType}},
	"DELETE /_session":   {parameters: parameterTypes{"next": redirectType}},

	"GET /{db}":                      {},
	"PUT /{db}":                      {parameters: parameterTypes{"partitioned": booleanType, "q": integerType, "n": integerType}},
	"DELETE /{db}":                   {parameters: parameterTypes{"rev": textType}}, // refused with CouchDB's explanation
	"GET /{db}/_revs_limit":          {},
	"PUT /{db}/_revs_limit":          {},
	"GET /{db}/_security":            {},
	"PUT /{db}/_security":            {},
	"POST /{db}/_compact":            {},
	"POST /{db}/_view_cleanup":       {},
	"POST /{db}/_ensure_full_commit": {},

	"POST /{db}":                     {parameters: writeParameters},
	"GET /{db}/{id}":                 {parameters: readParameters},
	"PUT /{db}/{id}":                 {parameters: writeParameters},
	"DELETE /{db}/{id}":              {parameters: editParameters},
	"COPY /{db}/{id}":                {parameters: editParameters},
	"GET /{db}/{id}/{attachment}":    {parameters: parameterTypes{"rev": textType}},
	"PUT /{db}/{id}/{attachment}":    {parameters: editParameters},
	"DELETE /{db}/{id}/{attachment}": {parameters: editParameters},
	"GET /{db}/_local/{id}":          {},
	"PUT /{db}/_local/{id}":          {parameters: parameterTypes{"rev": textType}},
	"DELETE /{db}/_local/{id}":       {},
	"COPY /{db}/_local/{id}":         {parameters: parameterTypes{"rev": textType}},

	"POST /{db}/_bulk_docs":    {parameters: parameterTypes{"new_edits": flagType, "w": integerType}},
	"POST /{db}/_bulk_get":     {parameters: mergeParameters(leafParameters, parameterTypes{"routing": flagType})},
	"POST /{db}/_revs_diff":    {},
	"POST /{db}/_missing_revs": {},
	"GET /{db}/_changes":       changesInput,
	"POST /{db}/_changes":      changesInput,
	"GET /{db}/_all_docs":      listingInput,
	"POST /{db}/_all_docs":     listingInput,
	"GET /{db}/_design_docs":   listingInput,
	"POST /{db}/_design_docs":  listingInput,

	"POST /{db}/_find":               {},
	"POST /{db}/_explain":            {},
	"GET /{db}/_index":               {parameters: pageParameters},
	"POST /{db}/_index":              {},
	"POST /{db}/_index/_bulk_delete": {},
	"DELETE /{db}/_index/{path}":     {},
}

// routeInputs holds the input of each other route that has any. These routes refuse undeclared input.
var routeInputs = map[string]routeInput{
	"PUT /_online":             bodyInput,
	"PUT /_attachments_paused": bodyInput,
	"GET /_backup":             {parameters: parameterTypes{"object_references": booleanType}},
	"GET /_debug/pprof/{path}": {parameters: parameterTypes{"seconds": integerType, "debug": integerType, "gc": integerType}},
	"GET /_utils/api/{path}":   {parameters: parameterTypes{"database": textType, "state": textType, "search": textType, "skip": integerType}},

	"POST /_credentials":        bodyInput,
	"DELETE /_credentials/{id}": {parameters: parameterTypes{"force": newEnumType("true", "false")}},
	"POST /_device_reports":     bodyInput,
	"POST /_groups/_move":       bodyInput,
	"PUT /_providers/{id}":      bodyInput,
	"PUT /_groups/{id}":         bodyInput,
	"POST /_password_check":     bodyInput,
	"POST /_statements":         bodyInput,
	"PUT /_users/{id}":          bodyInput,

	"POST /_shards/move":        bodyInput,
	"PUT /_shards/hubs/{id}":    bodyInput,
	"DELETE /_shards/hubs/{id}": {parameters: parameterTypes{"force": newEnumType("true", "false")}},
	"POST /_shards/state":       {parameters: parameterTypes{"database": textType}, readsBody: true},
	"PUT /_shards/retention":    {parameters: parameterTypes{"database": textType, "key": textType, "time": integerType}, readsBody: true},

	"DELETE /{db}/_refused/{id}":  {parameters: parameterTypes{"digest": textType}},
	"GET /{db}/_conflicts":        {parameters: parameterTypes{"channel": textType, "after": textType, "limit": integerType, "include_docs": booleanType}},
	"POST /{db}/_count":           bodyInput,
	"POST /{db}/_resolve/{id}":    quorumBodyInput,
	"GET /{db}/_diff/{id}":        {parameters: parameterTypes{"merged": booleanType}},
	"GET /{db}/_history/{id}":     {parameters: parameterTypes{"after": textType, "limit": integerType}},
	"POST /{db}/_revert/{id}":     quorumBodyInput,
	"PUT /{db}/_policy":           bodyInput,
	"GET /{db}/_attachment":       {parameters: parameterTypes{"id": textType, "sha256": textType, "length": integerType, "offset": integerType, "channel": textType, "retained_after": textType, "report": integerType, "replicated": textType, "known": textType, "peer": textType, "forward": newEnumType("true", "false")}},
	"POST /{db}/_rollback_report": {parameters: parameterTypes{"epoch": textType, "proof": textType, "dropped": newEnumType("true", "false")}},
	"POST /{db}/_retained":        {readsBody: true},
	"PUT /{db}/_retained":         {parameters: parameterTypes{"key": textType, "time": integerType, "length": integerType, "offset": integerType}, readsBody: true},
	"PUT /{db}/_pins/{id}":        {parameters: parameterTypes{"attachment": textType}},
	"DELETE /{db}/_pins/{id}":     {parameters: parameterTypes{"attachment": textType}},
	"GET /{db}/_devices":          {parameters: deviceParameters},
	"PUT /{db}/_link":             bodyInput,

	"GET /{db}/_quarantine":                {parameters: parameterTypes{"document": textType, "sender": textType, "after": textType, "limit": integerType}},
	"POST /{db}/_quarantine/{id}/_release": {parameters: parameterTypes{"accept_move": newEnumType("true", "false")}},
}

// findRouteInput returns the input of route. An unimplemented feature answers 501 whatever the input.
func findRouteInput(route *Route) routeInput {
	key := route.Method + " " + route.Pattern
	input, isCouchDBRoute := couchDBInputs[key]
	if isCouchDBRoute || slices.ContainsFunc(unimplementedFeatures, func(f unimplementedFeature) bool { return f.pattern == route.Pattern }) {
		input.ignoresUnknown = true
		return input
	}
	return routeInputs[key]
}
