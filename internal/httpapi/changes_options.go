package httpapi

import (
	"cmp"
	"errors"
	"math"
	"net/http"
	"strings"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/edit"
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

	// A row must pass every filter that is set.
	channels    []string
	documentIDs map[string]bool
	selector    *selector.Selector
	designOnly  bool
}

// parseChangesOptions omits the filters.
func (h *changesHandler) parseChangesOptions() (changesOptions, error) {
	mode, isKnownMode := feedModes[h.query.Get("feed")]
	if !isKnownMode {
		return changesOptions{}, newBadRequestError("Supported `feed` types: normal, continuous, live, longpoll, eventsource")
	}
	options := changesOptions{
		mode:             mode,
		since:            cmp.Or(h.request.Header.Get("Last-Event-ID"), h.query.Get("last-event-id"), h.query.Get("since"), "0"),
		limit:            h.getIntegerParameter("limit", math.MaxInt),
		timeout:          h.getDurationParameter("timeout", defaultFeedTimeout),
		descending:       h.getBooleanParameter("descending", false),
		allLeaves:        h.query.Get("style") == "all_docs",
		includeDocuments: h.getBooleanParameter("include_docs", false),
		removals:         h.getBooleanParameter("removals", false),
		read:             readOptions{conflicts: h.getBooleanParameter("conflicts", false), attachments: h.getBooleanParameter("attachments", false), stubsMissingContent: true},
	}
	if h.query.Get("heartbeat") == "true" {
		options.heartbeat = defaultFeedTimeout
	} else {
		options.heartbeat = h.getDurationParameter("heartbeat", 0)
		if options.heartbeat > 0 {
			options.heartbeat = max(options.heartbeat, minHeartbeat)
		}
	}
	return options, nil
}

// getDurationParameter reads a number of milliseconds.
func (h *changesHandler) getDurationParameter(name string, defaultValue time.Duration) time.Duration {
	milliseconds := h.getIntegerParameter(name, int(defaultValue.Milliseconds()))
	return time.Duration(min(int64(milliseconds), maxFeedWait.Milliseconds())) * time.Millisecond
}

// filterArguments is the body of _changes. As in CouchDB, the other options are read only from the query.
type filterArguments struct {
	DocumentIDs boundedList[string] `json:"doc_ids"`
	Channels    jsontext.Value      `json:"channels"`
	Selector    jsontext.Value      `json:"selector"`
	Fields      jsontext.Value      `json:"fields"`
}

func isPresent(value jsontext.Value) bool { return value != nil && value.Kind() != 'n' }

// parseChangesFilter applies the filter that the request names and ignores the arguments of the others.
// If it names none, every filter that it has an argument of applies.
func (h *changesHandler) parseChangesFilter(options *changesOptions) error {
	var body filterArguments
	if err := h.decodeOptionalJSON(&body); err != nil {
		return err
	}
	switch filter := h.query.Get("filter"); filter {
	case "":
		return h.parseImplicitFilters(options, &body)
	case "_design":
		options.designOnly = true
		return nil
	case "_doc_ids":
		return h.parseDocumentIDFilter(options, &body)
	case "_selector":
		return parseSelectorFilter(options, &body)
	case "_channel", channelFilterAlias:
		return h.parseChannelFilter(options, &body)
	case "_view":
		if !strings.Contains(h.query.Get("view"), "/") {
			return newBadRequestError("`view` filter parameter is not provided.")
		}
		return h.rejectFunction(h.query.Get("view"), "views")
	default:
		if !strings.Contains(filter, "/") {
			return newBadRequestError("`filter` must be _doc_ids, _selector, _design, _channel or coppice/channel.")
		}
		return h.rejectFunction(filter, "filters")
	}
}

func (h *changesHandler) parseImplicitFilters(options *changesOptions, body *filterArguments) error {
	if body.DocumentIDs != nil || h.query.Has("doc_ids") {
		h.recordQueryError(h.parseDocumentIDFilter(options, body))
	}
	if isPresent(body.Selector) {
		h.recordQueryError(parseSelectorFilter(options, body))
	}
	if isPresent(body.Channels) || h.query.Has("channels") {
		h.recordQueryError(h.parseChannelFilter(options, body))
	}
	return h.queryError
}

func (h *changesHandler) parseDocumentIDFilter(options *changesOptions, body *filterArguments) error {
	ids := body.DocumentIDs
	if ids == nil {
		h.decodeParameter("doc_ids", &ids, "a JSON array of ids")
	}
	if ids == nil {
		h.recordQueryError(newBadRequestError("`doc_ids` filter parameter is not a list of doc ids."))
	}
	options.documentIDs = make(map[string]bool, len(ids))
	for _, id := range ids {
		options.documentIDs[id] = true
	}
	return h.queryError
}

func parseSelectorFilter(options *changesOptions, body *filterArguments) (err error) {
	if !isPresent(body.Selector) {
		return newBadRequestError("Selector must be specified in POST payload")
	}
	if isPresent(body.Fields) && options.includeDocuments {
		return newUnimplementedError("Projections (`fields`)")
	}
	options.selector, err = selector.Parse(body.Selector)
	return err
}

// rejectFunction returns 501 for the function "design/name" in a section of a design document,
// or 404, like CouchDB, if there is no such function.
func (h *changesHandler) rejectFunction(path, section string) error {
	const advice = "use _selector, _doc_ids or coppice/channel"
	designName, functionName, _ := strings.Cut(path, "/")
	isDefined := false
	err := h.handle.View(document.DesignPrefix+designName, func(d *store.Document) error {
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

// parseChannelFilter selects the channels in the body, or else those of every `channels` parameter.
func (h *changesHandler) parseChannelFilter(options *changesOptions, body *filterArguments) (err error) {
	var channels boundedList[string]
	lists := h.query["channels"]
	if body.Channels.Kind() == '"' { // a client that repeats its query in the body
		lists = []string{""}
		err = json.Unmarshal(body.Channels, &lists[0])
	} else if isPresent(body.Channels) {
		lists, err = nil, json.Unmarshal(body.Channels, &channels)
	}
	if err != nil {
		return newBadRequestError("`channels` must be an array of 1 to %d names.", document.MaxChannelCount)
	}
	for _, text := range lists {
		names, err := h.parseChannelList(text)
		if err != nil {
			return err
		}
		channels = append(channels, names...)
		if len(channels) > document.MaxChannelCount {
			break
		}
	}
	if len(channels) == 0 || len(channels) > document.MaxChannelCount {
		return newBadRequestError("The _channel filter needs 1 to %d `channels`, but has %d.", document.MaxChannelCount, len(channels))
	}
	options.channels, err = auth.NormalizeChannels(channels)
	return err
}

// parseChannelList parses a JSON array, or names separated by commas. It refuses the second form if
// the text is also the name of one channel, which replication can bring in.
func (h *changesHandler) parseChannelList(text string) (channels []string, err error) {
	if strings.HasPrefix(text, `["`) {
		if json.Unmarshal([]byte(text), &channels) != nil {
			return nil, newParameterError("channels", text, "a JSON array of names")
		}
		return channels, nil
	}
	for name := range strings.SplitSeq(text, ",") {
		channels = append(channels, strings.TrimSpace(name))
	}
	if channels[0] == text || document.ValidateChannel(text) != nil {
		return channels, nil
	}
	isUsed, err := edit.IsChannelUsed(h.handle, text)
	if isUsed {
		return nil, newParameterError("channels", text, "a JSON array, because this is both a list and the name of a channel")
	}
	return channels, err
}
