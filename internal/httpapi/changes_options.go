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

	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/selector"
	"github.com/portmere/coppice/internal/store"
)

const (
	defaultFeedTimeout = time.Minute
	minHeartbeat       = 10 * time.Millisecond
	maxFeedWait        = 24 * time.Hour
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
		e.recordQueryError(newBadRequestError("Supported `feed` types: normal, continuous, live, longpoll, eventsource"))
	}
	style := e.query.Get("style")
	if style != "" && style != "main_only" && style != "all_docs" {
		e.rejectParameter("style", "main_only or all_docs")
	}
	options := changesOptions{
		mode:             mode,
		since:            cmp.Or(e.request.Header.Get("Last-Event-ID"), e.query.Get("last-event-id"), e.query.Get("since"), "0"),
		limit:            e.getIntegerParameter("limit", math.MaxInt),
		timeout:          e.getDurationParameter("timeout", defaultFeedTimeout),
		descending:       e.getBooleanParameter("descending", false),
		allLeaves:        style == "all_docs",
		includeDocuments: e.getBooleanParameter("include_docs", false),
		removals:         e.getBooleanParameter("removals", false),
		read:             readOptions{conflicts: e.getBooleanParameter("conflicts", false), attachments: e.getBooleanParameter("attachments", false)},
	}
	if e.query.Get("heartbeat") == "true" {
		options.heartbeat = defaultFeedTimeout
	} else if options.heartbeat = e.getDurationParameter("heartbeat", 0); options.heartbeat > 0 {
		options.heartbeat = max(options.heartbeat, minHeartbeat)
	}
	e.getIntegerParameter("seq_interval", 1) // every row has a sequence, which costs nothing here
	if e.queryError != nil {
		return options, e.queryError
	}
	return options, e.parseChangesFilter(&options)
}

// getDurationParameter reads a number of milliseconds.
func (e *exchange) getDurationParameter(name string, defaultValue time.Duration) time.Duration {
	milliseconds := e.getIntegerParameter(name, int(defaultValue.Milliseconds()))
	return time.Duration(min(int64(milliseconds), maxFeedWait.Milliseconds())) * time.Millisecond
}

func (e *exchange) parseChangesFilter(options *changesOptions) (err error) {
	var body struct {
		DocumentIDs boundedList[string] `json:"doc_ids"`
		Channels    boundedList[string] `json:"channels"`
		Selector    jsontext.Value      `json:"selector"`
	}
	if err := e.decodeOptionalJSON(&body); err != nil {
		return err
	}
	switch filter := e.query.Get("filter"); filter {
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
	case "_channel", "coppice/channel": // PouchDB and CouchDB's replicator need a filter name with a slash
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
		channels = strings.Split(e.query.Get("channels"), ",")
	}
	if len(channels) == 0 || len(channels) > document.MaxChannelCount {
		return nil, newBadRequestError("The _channel filter needs 1 to %d `channels`, but has %d.", document.MaxChannelCount, len(channels))
	}
	return node.NormalizeChannels(channels)
}
