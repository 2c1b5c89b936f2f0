package httpapi

import (
	"net/url"
	"slices"
)

// quorumType accepts the only quorum that a node has: it answers from its own copy.
var quorumType = parameterType{expected: "1, because a node holds one copy", isValid: func(value string) bool { return value == "1" }}

var (
	// Attachments are stored decoded, so att_encoding_info finds no encoding to report.
	renderParameters = parameterTypes{"attachments": booleanType, "att_encoding_info": booleanType}
	leafParameters   = mergeParameters(renderParameters, parameterTypes{
		"revs": booleanType, "revs_info": booleanType, "local_seq": booleanType, "latest": booleanType, "r": quorumType,
	})
	readParameters = mergeParameters(leafParameters, parameterTypes{
		"rev": textType, "open_revs": jsonType, "atts_since": jsonType,
		"conflicts": booleanType, "deleted_conflicts": booleanType, "meta": booleanType,
	})
	editParameters  = parameterTypes{"rev": textType, "batch": newEnumType("ok"), "w": quorumType}
	writeParameters = mergeParameters(editParameters, parameterTypes{"new_edits": booleanType})
	pageParameters  = parameterTypes{"skip": integerType, "limit": integerType}
	rangeParameters = mergeParameters(pageParameters, parameterTypes{
		"key": jsonType, "descending": booleanType, "inclusive_end": booleanType,
		"startkey": jsonType, "start_key": {aliasOf: "startkey", isJSON: true},
		"endkey": jsonType, "end_key": {aliasOf: "endkey", isJSON: true},
	})

	bodyInput    = routeInput{readsBody: true}
	anyInput     = routeInput{readsBody: true, acceptsUnknown: func(string, url.Values) bool { return true }}
	listingInput = routeInput{readsBody: true, parameters: mergeParameters(rangeParameters, renderParameters, parameterTypes{
		"keys": jsonType, "include_docs": booleanType, "conflicts": booleanType, "update_seq": booleanType,
		"startkey_docid": textType, "start_key_doc_id": {aliasOf: "startkey_docid"},
		"endkey_docid": textType, "end_key_doc_id": {aliasOf: "endkey_docid"},
		// A listing is always current, sorted and unreduced, which satisfies every value of these.
		"stale": newEnumType("ok", "update_after"), "update": newEnumType("true", "false", "lazy"), "stable": booleanType,
		"sorted": booleanType, "reduce": newEnumType("false"), "group": newEnumType("false"), "group_level": newEnumType("0"),
	})}
	changesInput = routeInput{readsBody: true, acceptsUnknown: hasFilterArguments, parameters: mergeParameters(renderParameters, parameterTypes{
		"feed": textType, "style": newEnumType("main_only", "all_docs"), "since": textType, "last-event-id": textType,
		"limit": integerType, "descending": booleanType, "include_docs": booleanType, "conflicts": booleanType, "removals": booleanType,
		"filter": textType, "doc_ids": jsonType, "channels": textType, "view": textType, "timeout": integerType,
		"heartbeat": {expected: "milliseconds or true", isValid: func(value string) bool { return value == "true" || integerType.isValid(value) }},
		// Every row has a sequence and every response has last_seq, which satisfies every value of these.
		"seq_interval": integerType, "update_seq": booleanType,
	})}
)

// routeInputs holds the input of each route that has any, by method and pattern.
var routeInputs = map[string]routeInput{
	"GET /_uuids":              {parameters: parameterTypes{"count": integerType}},
	"GET /_all_dbs":            {parameters: rangeParameters},
	"POST /_replicate":         bodyInput,
	"PUT /_online":             bodyInput,
	"GET /_debug/pprof/{path}": {parameters: parameterTypes{"seconds": integerType, "debug": integerType, "gc": integerType}},
	"GET /_utils/{path}":       anyInput,
	"GET /_utils/api/{path}":   {parameters: parameterTypes{"database": textType, "state": textType, "search": textType, "skip": integerType}},

	"GET /_session":             {parameters: parameterTypes{"basic": booleanType}},
	"POST /_session":            bodyInput,
	"POST /_credentials":        bodyInput,
	"DELETE /_credentials/{id}": {parameters: parameterTypes{"force": newEnumType("true", "false")}},
	"POST /_attestation_key":    bodyInput,
	"POST /_withdrawals":        bodyInput,
	"PUT /_users/{id}":          bodyInput,

	// q, CouchDB's shard count, changes no result.
	"PUT /{db}":                  {parameters: parameterTypes{"partitioned": booleanType, "q": integerType, "n": quorumType}},
	"DELETE /{db}":               {parameters: parameterTypes{"rev": textType}}, // refused with CouchDB's explanation
	"DELETE /{db}/_refused/{id}": {parameters: parameterTypes{"digest": textType}},
	"PUT /{db}/_revs_limit":      bodyInput,
	"PUT /{db}/_security":        bodyInput,

	"POST /{db}":                     {parameters: writeParameters, readsBody: true},
	"GET /{db}/{id}":                 {parameters: readParameters},
	"PUT /{db}/{id}":                 {parameters: writeParameters, readsBody: true},
	"DELETE /{db}/{id}":              {parameters: editParameters},
	"COPY /{db}/{id}":                {parameters: editParameters},
	"GET /{db}/{id}/{attachment}":    {parameters: parameterTypes{"rev": textType, "r": quorumType}},
	"PUT /{db}/{id}/{attachment}":    {parameters: editParameters, readsBody: true},
	"DELETE /{db}/{id}/{attachment}": {parameters: editParameters},
	// A local document has one revision, and no history, conflicts or attachments to include.
	"GET /{db}/_local/{id}":    {parameters: mergeParameters(leafParameters, parameterTypes{"conflicts": booleanType})},
	"PUT /{db}/_local/{id}":    {parameters: writeParameters, readsBody: true},
	"DELETE /{db}/_local/{id}": {parameters: editParameters},

	"POST /{db}/_bulk_docs":    {parameters: parameterTypes{"new_edits": booleanType, "w": quorumType}, readsBody: true},
	"POST /{db}/_bulk_get":     {parameters: leafParameters, readsBody: true},
	"POST /{db}/_revs_diff":    bodyInput,
	"POST /{db}/_missing_revs": bodyInput,
	"GET /{db}/_changes":       changesInput,
	"POST /{db}/_changes":      changesInput,
	"GET /{db}/_all_docs":      listingInput,
	"POST /{db}/_all_docs":     listingInput,
	"GET /{db}/_design_docs":   listingInput,
	"POST /{db}/_design_docs":  listingInput,

	"GET /{db}/_conflicts":     {parameters: parameterTypes{"channel": textType, "after": textType, "limit": integerType, "include_docs": booleanType}},
	"POST /{db}/_resolve/{id}": bodyInput,
	"GET /{db}/_devices":       {parameters: mergeParameters(pageParameters, parameterTypes{"older_than": integerType, "prefix": textType})},
	"PUT /{db}/_link":          bodyInput,
}

// findRouteInput returns the input of route. An unimplemented feature answers 501 whatever the input.
func findRouteInput(route *Route) routeInput {
	if slices.ContainsFunc(unimplementedFeatures, func(f unimplementedFeature) bool { return f.pattern == route.Pattern }) {
		return anyInput
	}
	return routeInputs[route.Method+" "+route.Pattern]
}
