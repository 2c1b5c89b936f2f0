package httpapi

import (
	"cmp"
	"errors"
	"math"
	"net/http"
	"net/url"
	"regexp"
	"strings"
	"sync"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/edit"
	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/selector"
	"github.com/portmere/coppice/internal/store"
)

const (
	defaultFeedTimeout = time.Minute
	minHeartbeat       = 10 * time.Millisecond
	maxFeedWait        = 24 * time.Hour
	// channelFilterAlias is _channel for PouchDB and CouchDB's replicator, which need a name with a slash.
	channelFilterAlias = "coppice/channel"
)

type feedMode int

const (
	feedNormal feedMode = iota
	feedLongPoll
	feedContinuous
	feedEventSource
)

var feedModes = map[string]feedMode{
	"": feedNormal, "normal": feedNormal, "longpoll": feedLongPoll,
	"continuous": feedContinuous, "live": feedContinuous, "eventsource": feedEventSource,
}

// changesOptions holds the parameters of _changes.
type changesOptions struct {
	mode                       feedMode
	since                      string
	limit                      int
	timeout, heartbeat         time.Duration // a heartbeat disables the timeout
	descending, allLeaves      bool
	includeDocuments, removals bool
	read                       readOptions

	// At most one filter is set.
	channels    []string
	documentIDs map[string]bool
	selector    *selector.Selector
	designOnly  bool
}

func (e *exchange) parseChangesOptions() (changesOptions, error) {
	mode, isKnownMode := feedModes[e.query.Get("feed")]
	if !isKnownMode {
		return changesOptions{}, newBadRequestError("Supported `feed` types: normal, continuous, live, longpoll, eventsource")
	}
	options := changesOptions{
		mode:             mode,
		since:            cmp.Or(e.request.Header.Get("Last-Event-ID"), e.query.Get("last-event-id"), e.query.Get("since"), "0"),
		limit:            e.getIntegerParameter("limit", math.MaxInt),
		timeout:          e.getDurationParameter("timeout", defaultFeedTimeout),
		descending:       e.getBooleanParameter("descending", false),
		allLeaves:        e.query.Get("style") == "all_docs",
		includeDocuments: e.getBooleanParameter("include_docs", false),
		removals:         e.getBooleanParameter("removals", false),
		read:             readOptions{conflicts: e.getBooleanParameter("conflicts", false), attachments: e.getBooleanParameter("attachments", false)},
	}
	if e.query.Get("heartbeat") == "true" {
		options.heartbeat = defaultFeedTimeout
	} else if options.heartbeat = e.getDurationParameter("heartbeat", 0); options.heartbeat > 0 {
		options.heartbeat = max(options.heartbeat, minHeartbeat)
	}
	if options.descending && options.since != "0" && options.since != "now" {
		return options, newParameterError("since", options.since, "0 or now, because a descending feed starts at the end")
	}
	return options, e.parseChangesFilter(&options)
}

// getDurationParameter reads a number of milliseconds.
func (e *exchange) getDurationParameter(name string, defaultValue time.Duration) time.Duration {
	milliseconds := e.getIntegerParameter(name, int(defaultValue.Milliseconds()))
	return time.Duration(min(int64(milliseconds), maxFeedWait.Milliseconds())) * time.Millisecond
}

// hasFilterArguments reports whether the query of _changes may hold arguments of a JavaScript filter:
// of one in a design document, which is then refused itself, or of one that runs in the client.
func hasFilterArguments(rawQuery string, query url.Values) bool {
	switch filter := query.Get("filter"); filter {
	case "", "_doc_ids", "_selector":
		return query.Has("since") && (query.Has("limit") || query.Has("descending")) && clientFilterQuery().MatchString(rawQuery)
	default:
		return strings.Contains(filter, "/") && filter != channelFilterAlias
	}
}

// clientFilterQuery matches the parameter order of PouchDB with a filter function. PouchDB runs that
// function itself, but still sends its query_params, between include_docs and since.
var clientFilterQuery = sync.OnceValue(func() *regexp.Regexp {
	return regexp.MustCompile(`^(timeout=\d+&)?(style=\w+&)?include_docs=true&.*&(since|limit)=[^&]*(&_nonce=[^&]*)?$`)
})

// filterArguments is the body of _changes.
type filterArguments struct {
	DocumentIDs boundedList[string] `json:"doc_ids"`
	Channels    boundedList[string] `json:"channels"`
	Selector    jsontext.Value      `json:"selector"`
}

// selectFilter returns the filter that the request names or, failing that, has an argument of.
// It refuses the argument of any other built-in filter.
func (e *exchange) selectFilter(body *filterArguments) (string, error) {
	filter, hasFunctionArguments := e.query.Get("filter"), hasFilterArguments(e.request.URL.RawQuery, e.query)
	if filter == channelFilterAlias {
		filter = "_channel"
	}
	for _, argument := range []struct {
		name, filter string
		isInBody     bool
	}{
		{"doc_ids", "_doc_ids", body.DocumentIDs != nil},
		{"channels", "_channel", body.Channels != nil},
		{"selector", "_selector", body.Selector != nil},
		{"view", "_view", false},
	} {
		isRequired := filter == argument.filter && !argument.isInBody
		switch isInQuery := e.query.Has(argument.name) && (isRequired || !hasFunctionArguments); {
		case !isInQuery && !argument.isInBody:
		case isInQuery && argument.isInBody:
			return "", newQueryError("`%s` is both in the query and in the body", argument.name)
		case filter != "" && filter != argument.filter:
			return "", newBadRequestError("`%s` needs filter=%s, but the filter is %.100q; a feed has one filter.", argument.name, argument.filter, filter)
		default:
			filter = argument.filter
		}
	}
	return filter, nil
}

func (e *exchange) parseChangesFilter(options *changesOptions) error {
	var body filterArguments
	if err := e.decodeOptionalJSON(&body); err != nil {
		return err
	}
	filter, err := e.selectFilter(&body)
	if err != nil {
		return err
	}
	switch filter {
	case "":
	case "_design":
		options.designOnly = true
	case "_doc_ids":
		if e.decodeParameter("doc_ids", &body.DocumentIDs, "a JSON array of ids"); body.DocumentIDs == nil {
			e.recordQueryError(newBadRequestError("`doc_ids` filter parameter is not a list of doc ids."))
		}
		options.documentIDs = make(map[string]bool, len(body.DocumentIDs))
		for _, id := range body.DocumentIDs {
			options.documentIDs[id] = true
		}
		return e.queryError
	case "_selector":
		if body.Selector == nil {
			return newBadRequestError("Selector must be specified in POST payload")
		}
		options.selector, err = selector.Parse(body.Selector)
	case "_channel":
		options.channels, err = e.parseChannelFilter(body.Channels)
	case "_view":
		if !strings.Contains(e.query.Get("view"), "/") {
			return newBadRequestError("`view` filter parameter is not provided.")
		}
		return e.rejectFunction(e.query.Get("view"), "views")
	default:
		if !strings.Contains(filter, "/") {
			return newBadRequestError("`filter` must be _doc_ids, _selector, _design, _channel or coppice/channel.")
		}
		return e.rejectFunction(filter, "filters")
	}
	return err
}

// rejectFunction returns 501 for the function "design/name" in a section of a design document,
// or 404, like CouchDB, if there is no such function.
func (e *exchange) rejectFunction(path, section string) error {
	const advice = "use _selector, _doc_ids or coppice/channel"
	designName, functionName, _ := strings.Cut(path, "/")
	isDefined := false
	err := e.handle.View(document.DesignPrefix+designName, func(d *store.Document) error {
		winner, err := d.LoadLeaf(d.State.Winner())
		if err != nil || winner.Deleted {
			return err
		}
		var sections, functions map[string]jsontext.Value
		isDefined = json.Unmarshal(winner.Body, &sections) == nil && json.Unmarshal(sections[section], &functions) == nil && functions[functionName] != nil
		return nil
	})
	if err != nil && !errors.Is(err, store.ErrNotFound) {
		return err
	}
	if !isDefined {
		return newError(http.StatusNotFound, "not_found", "No design document defines %.200q, and JavaScript %s are not implemented by Coppice; %s.", path, section, advice)
	}
	return newUnimplementedError("JavaScript " + section + " (" + advice + ")")
}

func (e *exchange) parseChannelFilter(channels []string) ([]string, error) {
	if e.query.Has("channels") {
		var err error
		if channels, err = e.parseChannelList(e.query.Get("channels")); err != nil {
			return nil, err
		}
	}
	if len(channels) == 0 || len(channels) > document.MaxChannelCount {
		return nil, newBadRequestError("The _channel filter needs 1 to %d `channels`, but has %d.", document.MaxChannelCount, len(channels))
	}
	return node.NormalizeChannels(channels)
}

// parseChannelList parses a JSON array, or names separated by commas. It refuses the second form if
// the text is also the name of one channel, which replication can bring in.
func (e *exchange) parseChannelList(text string) (channels []string, err error) {
	if strings.HasPrefix(text, `["`) {
		e.decodeParameter("channels", &channels, "a JSON array of names")
		return channels, e.queryError
	}
	for name := range strings.SplitSeq(text, ",") {
		channels = append(channels, strings.TrimSpace(name))
	}
	if channels[0] == text || document.ValidateChannel(text) != nil {
		return channels, nil
	}
	isUsed, err := edit.IsChannelUsed(e.handle, text)
	if isUsed {
		return nil, newParameterError("channels", text, "a JSON array, because this is both a list and the name of a channel")
	}
	return channels, err
}
